"""A fixed-point sum to which each patient adds one vector, on the device that holds the vectors.

Invariant: whatever the values are, a patient adds an integer vector whose L2 norm is at most `compute_max_norm`. The
norm is that of the very float64 values that are scaled, and the scale leaves a margin for their rounding.
"""

import math
from collections.abc import Iterable
from typing import Any, NamedTuple, TypeAlias

import torch
from numpy.typing import NDArray
from torch import Tensor

from moefed import _native

Segments: TypeAlias = Iterable[tuple[int, Tensor | NDArray[Any]]]
"""One patient's values with their offsets, in ascending order. The vector is zero elsewhere."""

NORM_TOLERANCE = 1e-6
"""Exceeds the relative error of a float64 norm of 2^32 elements in any order, and of the few operations after it."""
ROUNDING_OFFSET, OFFSET_BITS = 3.0 * 2**51, 0x4338 << 48
"""Adding it to a value below 2^51 leaves the nearest integer in the low bits. Unlike a cast, that is vectorized."""


class SumSpec(NamedTuple):
    length: int
    cost_share: float
    min_norm: float = 1.0
    """A patient's vector is divided by the larger of this and its norm."""


def get_chunk_length(device: torch.device) -> int:
    """A chunk's temporaries stay in a CPU's cache, and its kernels on a GPU outlast their launches."""
    return (1 << 17) * torch.get_num_threads() if device.type == "cpu" else 1 << 24


class _Chunk(NamedTuple):
    offset: int
    lengths: list[int]
    pieces: list[Tensor]


class BoundedSum:
    def __init__(self, spec: SumSpec, device: torch.device) -> None:
        self._spec, chunk_length = spec, min(spec.length, get_chunk_length(device))
        self.values = torch.zeros(spec.length, dtype=torch.int64, device=device)
        self._floats = torch.empty(chunk_length, dtype=torch.float64, device=device)
        self._offset = torch.full((), ROUNDING_OFFSET, dtype=torch.float64, device=device)

    def add_patient(self, cost: int, segments: Segments, weight: float = 1) -> None:
        """`weight` is clamped to [0, 1], and multiplies the bounded vector. A vector that is not finite adds zero."""
        if not (weight > 0 and (chunks := self._list_chunks(segments))):
            return
        squares = [torch.dot(floats, floats) for floats in map(self._load_chunk, chunks)]
        norm = math.sqrt((torch.stack(squares).sum() if len(squares) > 1 else squares[0]).item())
        max_norm = _native.compute_max_norm(self._spec.cost_share, cost) * (1 - NORM_TOLERANCE)
        # Rounding moves each element by at most a half.
        scale = (max_norm - math.sqrt(self._spec.length) / 2) * min(weight, 1) / max(norm, self._spec.min_norm)
        for chunk in reversed(chunks) if math.isfinite(norm) and scale > 0 else ():
            floats = self._floats[: sum(chunk.lengths)] if chunk is chunks[-1] else self._load_chunk(chunk)
            integers = torch.add(self._offset, floats, alpha=scale, out=floats).view(torch.int64).sub_(OFFSET_BITS)
            self.values[chunk.offset : chunk.offset + integers.numel()].add_(integers)

    def _list_chunks(self, segments: Segments) -> list[_Chunk]:
        """Split long segments, and join adjacent short ones."""
        chunks, end, max_length = list[_Chunk](), 0, self._floats.numel()
        for offset, values in segments:
            flat = (values.detach() if isinstance(values, Tensor) else torch.from_numpy(values)).reshape(-1)
            assert end <= offset <= self._spec.length - flat.numel(), "the segments overlap, or exceed the sum"
            for piece in torch.split(flat, max_length) if flat.numel() > max_length else [flat]:
                if not chunks or offset != end or end + piece.numel() > chunks[-1].offset + max_length:
                    chunks.append(_Chunk(offset, [], []))
                chunks[-1].lengths.append(piece.numel())
                chunks[-1].pieces.append(piece)
                offset = end = offset + piece.numel()
        return chunks

    def _load_chunk(self, chunk: _Chunk) -> Tensor:
        floats = self._floats[: sum(chunk.lengths)]
        for target, piece in zip(floats.split_with_sizes(chunk.lengths), chunk.pieces, strict=True):
            target.copy_(piece)
        return floats
