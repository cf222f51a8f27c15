"""Tests of the gradients at an optimizer's step. Each result is on the host once the device has finished its work."""

from collections.abc import Sequence

import torch
from torch import Tensor

from moefed.torch.observe.hooks import copy_to_host

NORM_TOLERANCE = 1e-3
COMPARED_ELEMENT_COUNT = 1024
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


def _split_flat_copies(gradients: Sequence[Tensor], copies: Sequence[Tensor]) -> Sequence[Tensor] | None:
    """Return a slice for each gradient if `copies` may concatenate them. It waits for the device.

    Only non-zero elements are matched, because a flat tensor has zeros for padding and for unused parameters.
    """
    lengths = [int(it.count_nonzero()) for it in gradients]
    if sum(lengths) != sum(int(it.count_nonzero()) for it in copies):
        return None
    chunks = (chunk for it in copies for chunk in torch.split(it.detach(), CHUNK_ELEMENT_COUNT))
    return torch.split(torch.cat([it[it != 0].cpu() for it in chunks]), lengths)


def _find_largest_magnitudes(tensors: Sequence[Tensor], device: torch.device) -> Tensor:
    """Return `COMPARED_ELEMENT_COUNT` magnitudes in descending order, padded with zeros."""
    chunks = (chunk for it in tensors for chunk in torch.split(it.detach().reshape(-1), CHUNK_ELEMENT_COUNT))
    candidates = [it.abs().topk(min(len(it), COMPARED_ELEMENT_COUNT)).values.to(device).float() for it in chunks]
    padding = torch.zeros(COMPARED_ELEMENT_COUNT, dtype=torch.float32, device=device)
    return torch.cat([*candidates, padding]).topk(COMPARED_ELEMENT_COUNT).values


def compare_gradients(gradients: Sequence[Tensor], copies: Sequence[Tensor]) -> Tensor:
    """Return whether `copies` are `gradients` times one factor, in any order, and possibly flattened."""
    is_flat = len(copies) < len(gradients) and all(it.ndim == 1 for it in copies)
    if not is_flat or (slices := _split_flat_copies(gradients, copies)) is None:
        return copy_to_host(_compare_norms(gradients, copies))
    if _compare_norms(gradients, slices):
        return torch.tensor(True, device="cpu")
    expected, actual = (_find_largest_magnitudes(it, gradients[0].device) for it in (gradients, copies))
    is_equal = torch.isclose(expected / expected[0], actual / actual[0], rtol=NORM_TOLERANCE, atol=0).all()
    # Equal magnitudes, as after clipping by value, would also match those of a sum.
    return copy_to_host(is_equal & ((expected > 0) & (expected < expected[0])).any())


def _compare_norms(gradients: Sequence[Tensor], copies: Sequence[Tensor]) -> Tensor:
    """Return whether `copies` have the non-zero norms of `gradients`, in any order, times one factor."""
    device = gradients[0].device
    norms = torch.zeros(2, max(len(gradients), len(copies)), dtype=torch.float32, device=device)
    for row, tensors in enumerate((gradients, copies)):
        norms[row, : len(tensors)] = torch.stack(
            [torch.linalg.vector_norm(it.detach().float()).to(device) for it in tensors]
        )
    shares = (norms / norms.sum(1, keepdim=True)).sort().values
    is_equal = torch.isclose(shares[0], shares[1], rtol=NORM_TOLERANCE, atol=0).all()
    return is_equal & (norms[0].count_nonzero() > 1)
