"""Tests of the gradients at an optimizer's step. Each result is on the host once the device has finished its work."""

from collections.abc import Sequence

import torch
from torch import Tensor

from moefed.torch.observe.hooks import copy_to_host

NORM_TOLERANCE = 1e-3
CHUNK_ELEMENT_COUNT = 1 << 22
"""Bounds the device memory that the selection of non-zero elements takes."""


def are_dense(gradients: Sequence[Tensor]) -> bool:
    """Return False if `gradients` is empty, or has a sparse or a sharded tensor."""
    return bool(gradients) and all(type(it) is Tensor and not it.is_sparse for it in gradients)


def find_nonzero_rows(gradients: Sequence[Tensor]) -> Tensor:
    """Return, for each index of the first axis, whether any of `gradients` has a non-zero element there."""
    matrices = (it.detach().reshape(len(it), -1) for it in gradients)
    flags = [((it.amax(1) != 0) | (it.amin(1) != 0)).to(gradients[0].device) for it in matrices]
    return copy_to_host(torch.stack(flags).any(0))


def _split_flat_copies(gradients: Sequence[Tensor], copies: Sequence[Tensor]) -> Sequence[Tensor]:
    """Return a slice for each gradient if `copies` concatenate them, and else `copies`. It may wait for the device.

    Only non-zero elements are matched, because a flat tensor has zeros for padding and for unused parameters.
    """
    if len(copies) >= len(gradients) or any(it.ndim != 1 for it in copies):
        return copies
    lengths = [int(it.count_nonzero()) for it in gradients]
    if sum(lengths) != sum(int(it.count_nonzero()) for it in copies):
        return copies
    chunks = (chunk for it in copies for chunk in torch.split(it.detach(), CHUNK_ELEMENT_COUNT))
    return torch.split(torch.cat([it[it != 0].cpu() for it in chunks]), lengths)


def compare_norms(gradients: Sequence[Tensor], copies: Sequence[Tensor]) -> Tensor:
    """Return whether `copies` have the non-zero norms of `gradients`, in any order, times one factor."""
    device, copies = gradients[0].device, _split_flat_copies(gradients, copies)
    norms = torch.zeros(2, max(len(gradients), len(copies)), dtype=torch.float32, device=device)
    for row, tensors in enumerate((gradients, copies)):
        norms[row, : len(tensors)] = torch.stack(
            [torch.linalg.vector_norm(it.detach().float()).to(device) for it in tensors]
        )
    shares = (norms / norms.sum(1, keepdim=True)).sort().values
    is_equal = torch.isclose(shares[0], shares[1], rtol=NORM_TOLERANCE, atol=0).all()
    return copy_to_host(is_equal & (norms[0].count_nonzero() > 1))
