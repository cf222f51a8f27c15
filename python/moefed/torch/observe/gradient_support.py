"""Bounds from below the patients that trained each row and each column of a matrix.

A *unit* is a row of a batch, or a whole backward pass where the rows cannot be told apart. If an index has a non-zero
gradient in more units than any k - 1 patients are in together, at least k patients gave it a gradient. That holds for
any graph and any order of the rows.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np
import torch
from torch import Tensor, nn

from moefed.torch._compat import Convolution
from moefed.torch.model.sharding import get_local_shard, is_sharded
from moefed.torch.observe.hooks import copy_to_host
from moefed.usage import Flags, Indexes

MIN_PATIENT_COUNT = 8
MEASURED_LAYERS = (nn.Linear, nn.Embedding, nn.EmbeddingBag, Convolution)


@dataclass
class SupportCounts:
    """The evidence of some passes about one matrix."""

    unit_counts: dict[int, Indexes] = field(default_factory=dict)
    """By axis, the fewest units in which each index can have had a gradient."""
    sparse_axes: set[int] = field(default_factory=set)
    """The axes on which a record may have given only some of the indexes a gradient."""
    patient_counts: Counter[int] = field(default_factory=Counter)
    """The most units that each patient was in."""

    def add_counts(self, other: "SupportCounts") -> None:
        for axis, counts in other.unit_counts.items():
            self.unit_counts[axis] = counts + self.unit_counts.get(axis, 0)
        self.sparse_axes |= other.sparse_axes
        self.patient_counts.update(other.patient_counts)


Measurement: TypeAlias = Callable[[], SupportCounts]
"""It reads copies from the device, so only a task of the `HostQueue` may call it."""


class GradientSupport:
    """The applied evidence about one matrix. An index that is common stays so."""

    def __init__(self, record_limit: int) -> None:
        self._min_patient_count = min(MIN_PATIENT_COUNT, record_limit)
        self.is_common: dict[int, Flags] = {}
        self.counts = SupportCounts()
        self.clear_counts()

    def clear_counts(self) -> None:
        self.is_common = {axis: np.zeros_like(flags) for axis, flags in self.is_common.items()}
        self.counts, self.is_complete = SupportCounts(sparse_axes=self.counts.sparse_axes), False
        self._largest_patients: list[int] = []

    def add_counts(self, counts: SupportCounts) -> list[tuple[int, Indexes]]:
        """Return each axis with the indexes that have become common."""
        self.counts.add_counts(counts)
        totals, candidates = self.counts.patient_counts, {*self._largest_patients, *counts.patient_counts}
        self._largest_patients = heapq.nlargest(self._min_patient_count - 1, candidates, totals.__getitem__)
        threshold, proofs = sum(totals[patient] for patient in self._largest_patients), []
        for axis, unit_counts in self.counts.unit_counts.items():
            is_common = self.is_common.setdefault(axis, np.zeros(len(unit_counts), bool))
            if len(indexes := np.flatnonzero((unit_counts > threshold) & ~is_common)):
                is_common[indexes] = True
                proofs.append((axis, indexes))
        self.is_complete = bool(self.is_common) and all(flags.all() for flags in self.is_common.values())
        return proofs


def list_long_axes(shape: Collection[int]) -> list[int]:
    """Return the axes of a matrix's rows and columns, or that of a vector."""
    return [axis for axis, length in enumerate(shape) if length > 1][:2]


def measure_gradient(gradient: Tensor) -> Measurement:
    """The whole backward pass is one unit. A vector, such as a scale or a bias, is dense until it has a zero."""
    if is_sharded(gradient):
        return SupportCounts
    is_nonzero, axes = gradient.to_dense() != 0, list_long_axes(gradient.shape)
    flags = {axis: copy_to_host(is_nonzero.movedim(axis, 0).reshape(gradient.shape[axis], -1).any(1)) for axis in axes}
    return lambda: SupportCounts(
        {axis: flags[axis].numpy().astype(np.int64) for axis in axes},
        {axis for axis in axes if len(axes) > 1 or not flags[axis].all()},
    )


@dataclass(frozen=True)
class RowShape:
    """How a layer's input may hold a batch's rows."""

    counts: tuple[int, ...]
    """The rows of the batch, and those that were named for the layer."""
    may_be_second_axis: bool
    row_lengths: Mapping[int, int]
    """The tokens of each row, by the number of tokens, for the rectangular inputs of the enclosing modules."""

    def list_axes(self, shape: Sequence[int]) -> list[int]:
        """Return the axes that may have the rows. `shape` has no feature axis."""
        axes = [axis for axis, length in enumerate(shape[:2]) if length in self.counts]
        return axes if 0 in axes or self.may_be_second_axis else []


def is_measured_layer(module: nn.Module) -> bool:
    """A subclass with its own `forward` may use its input or its weight in another way."""
    return isinstance(module, MEASURED_LAYERS) and type(module).forward.__module__.startswith("torch.nn.")


def measure_call(layer: Any, inputs: list[Any], rows: RowShape) -> Callable[[Tensor], Measurement]:
    """Return a function of the gradient of the output of `layer`, for which `is_measured_layer` holds."""
    values = get_local_shard(inputs[0]).to_dense()
    if isinstance(layer, nn.Embedding | nn.EmbeddingBag):
        offsets, weights = [
            None if tensor is None else copy_to_host(tensor.detach()) for tensor in (*inputs[1:], None, None)[:2]
        ]
        words = copy_to_host(values)

        def measure_lookup(gradient: Tensor) -> Measurement:
            has_gradient = copy_to_host(get_local_shard(gradient).any(-1))
            return lambda: _count_words(layer, words, offsets, weights, has_gradient.numpy(), rows)

        return measure_lookup
    spatial_axis_count, input_axis = 0, 1
    if isinstance(layer, Convolution):
        spatial_axis_count, input_axis = len(layer.kernel_size), int(not layer.transposed)
        lengths = [layer.out_channels, layer.in_channels][:: 1 if input_axis else -1]
        lengths[1] //= layer.groups
    else:
        lengths = [layer.out_features, layer.in_features]

    def find_nonzero(tensor: Tensor) -> Tensor:
        return tensor.flatten(-spatial_axis_count).any(-1) if spatial_axis_count else tensor != 0

    has_input = find_nonzero(values)

    def measure_product(gradient: Tensor) -> Measurement:
        has_gradient = find_nonzero(get_local_shard(gradient))
        is_trained, results = has_gradient.any(-1, keepdim=True), {}
        for axis, flags in ((input_axis, has_input & is_trained), (1 - input_axis, has_gradient)):
            # The features of a grouped or a tensor-parallel layer are not the indexes of its weight.
            if flags.shape[-1] == lengths[axis]:
                results[axis] = copy_to_host(_count_features(flags, rows)), copy_to_host((flags != is_trained).any())
        return lambda: SupportCounts(
            {axis: counts.numpy() for axis, (counts, _) in results.items()},
            {axis for axis, (_, is_sparse) in results.items() if is_sparse},
        )

    return measure_product


def _count_features(flags: Tensor, rows: RowShape) -> Tensor:
    if axes := rows.list_axes(flags.shape[:-1]):
        grids = (flags.movedim(axis, 0).reshape(flags.shape[axis], -1, flags.shape[-1]) for axis in axes)
        return torch.stack([grid.any(1).sum(0) for grid in grids]).amin(0)
    # The tokens are in an unknown order, and unless they fill a grid, one row may have all of them.
    tokens = flags.reshape(-1, flags.shape[-1])
    return -torch.div(-tokens.sum(0), rows.row_lengths.get(len(tokens), len(tokens)), rounding_mode="floor")


def _count_words(
    layer: Any, indexes: Tensor, offsets: Tensor | None, weights: Tensor | None, has_gradient: Flags, rows: RowShape
) -> SupportCounts:
    words, size = indexes.numpy().astype(np.int64), layer.num_embeddings
    if isinstance(layer, nn.EmbeddingBag):
        elements = np.arange(words.size)
        bags = elements // words.shape[-1] if offsets is None else offsets.numpy().searchsorted(elements, "right") - 1
        is_trained = np.append(has_gradient, False)[bags] & (weights is None or (weights != 0).numpy().reshape(-1))
        candidates = [bags] if len(has_gradient) in rows.counts else []
    else:
        is_trained, elements, shape = has_gradient.reshape(-1), np.arange(words.size), words.shape
        candidates = [elements // math.prod(shape[axis + 1 :]) % shape[axis] for axis in rows.list_axes(shape)]
    pairs = (np.unique((units * size + words.reshape(-1))[is_trained]) for units in candidates or [0 * elements])
    return SupportCounts({0: np.min([np.bincount(keys % size, minlength=size) for keys in pairs], 0)}, {0})
