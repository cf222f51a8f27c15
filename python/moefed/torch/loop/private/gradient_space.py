"""The parameters of a private step, as one vector. They follow from the model and the chosen experts alone."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from typing import NamedTuple, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from moefed.torch import _compat
from moefed.torch.model.adapters import Adapter
from moefed.torch.model.binding import ModelBinding

Floats: TypeAlias = NDArray[np.float32]
Gradients: TypeAlias = dict[tuple[Tensor, int | None], Tensor]
"""By parameter, and by an expert's row of a fused one."""


class PartView(NamedTuple):
    """The location of a part in the vector, in elements."""

    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    def select_values(self, vector: Floats) -> Floats:
        return np.ndarray(self.shape, np.float32, vector.data, 4 * self.offset, [4 * it for it in self.strides])


def compute_norm(tensors: Iterable[Tensor]) -> float:
    return math.hypot(*(float(values.to_dense().float().norm()) for values in tensors))


class GradientSpace:
    """The trainable tensors of the gate and of `experts`. For a weight with a LoRA adapter, that is the B matrix."""

    def __init__(self, binding: ModelBinding, experts: Collection[int]) -> None:
        self._binding = binding
        self._adapters = {it.get_b_matrix(): it for it in binding.tensors.adapter_set.adapters if it.is_applied}
        self._factors = factors = defaultdict[Tensor, list[Tensor]](list)
        for matrix, adapter in self._adapters.items():
            factors[adapter.get_weight()].append(matrix)
        layout, rows, whole_parameters = binding.layout, defaultdict[Tensor, set[int | None]](set), set[Tensor]()
        self.part_names: set[str] = set()
        self.trainable_experts: set[int] = set()
        """Of the whole model."""
        for expert, group in enumerate((layout.gate, *layout.experts), -1):
            for part in (it for it in group.parts if it.name in binding.locations and not it.is_statistic):
                location = binding.locations[part.name]
                weight = binding.get_current_tensor(part.name)
                for parameter in (it for it in (weight, *factors[weight]) if it.requires_grad):
                    chosen_rows, row = rows[parameter], location.row if parameter is weight else None
                    if row is None:
                        whole_parameters.add(parameter)
                    self.trainable_experts |= {expert} - {-1}
                    if expert < 0 or expert in experts:
                        chosen_rows.add(row)
                        self.part_names.add(part.name)
        self.parameters = rows.keys()
        """Also those of the other experts, whose tokens count only if the backward pass reaches them."""
        self.fused_parameters = self.parameters - whole_parameters
        self.offsets: dict[tuple[Tensor, int | None], int] = {}
        self.length = 0
        for parameter, chosen_rows in rows.items():
            is_fused = parameter in self.fused_parameters
            for row in sorted(it or 0 for it in chosen_rows) if is_fused else [None] * bool(chosen_rows):
                self.offsets[parameter, row] = self.length
                self.length += math.prod(parameter.shape[is_fused:])

    def list_segments(self, gradients: Gradients) -> list[tuple[int, Tensor]]:
        segments = [(offset, it) for key, it in gradients.items() if (offset := self.offsets.get(key)) is not None]
        return sorted(segments, key=lambda segment: (segment[0], segment[1].numel()))

    def remove_adapter_scale(self, parameter: Tensor, gradient: Tensor) -> Tensor:
        """Otherwise lora_alpha would set B's share of the norm beside the other tensors."""
        adapter = self._adapters.get(parameter)
        return gradient if adapter is None else gradient.float() / adapter.layer.scaling[adapter.name]

    def locate_parts(self) -> dict[str, PartView]:
        """Return the parts that are views of the vector. An adapter, or a conversion that copies, needs the model."""
        get_placeholder, views = cache(lambda weight: torch.empty(weight.shape, device="meta")), {}
        for name, part in self._binding.convert_to_parts(self.part_names, get_placeholder):
            weight, row = self._binding.get_current_tensor(name), self._binding.locations[name].row
            size = math.prod(weight.shape[row is not None :])
            start = int(part.storage_offset()) - (row or 0) * size
            last = start + sum((length - 1) * step for length, step in zip(part.shape, part.stride(), strict=True))
            is_view = _compat.get_base(part) is get_placeholder(weight) and 0 <= start <= last < size
            if is_view and (weight, row) in self.offsets and not any(it.requires_grad for it in self._factors[weight]):
                views[name] = PartView(self.offsets[weight, row] + start, tuple(part.shape), part.stride())
        return views

    def iterate_parts(self, names: Iterable[str], vector: Floats) -> Iterator[tuple[str, Floats]]:
        """Yield the change of the parts `names` that a change of the parameters by `vector` causes."""

        def compute_change(weight: Tensor) -> Tensor:
            change = self._select_change(weight, vector)
            for matrix in (it for it in self._factors[weight] if (it, None) in self.offsets):
                change += _multiply_factors(self._adapters[matrix], self._select_change(matrix, vector))
            return change

        return ((name, part.numpy()) for name, part in self._binding.convert_to_parts(names, compute_change))

    def get_noise_fraction(self, part_name: str) -> float:
        """Return the variance of a part's noise over that of the vector's. An adapter spreads B's over its weight."""
        weight = self._binding.get_current_tensor(part_name)
        return sum(it.numel() for it in (weight, *self._factors[weight]) if it.requires_grad) / max(1, weight.numel())

    def _select_change(self, parameter: Tensor, vector: Floats) -> Tensor:
        change = np.zeros(parameter.shape, np.float32)
        for row in range(len(parameter)) if parameter in self.fused_parameters else [None]:
            if (offset := self.offsets.get((parameter, row))) is not None:
                target = change if row is None else change[row, ...]
                target[...] = vector[offset:][: target.size].reshape(target.shape)
        return torch.from_numpy(change)


@torch.no_grad()
def _multiply_factors(adapter: Adapter, b_matrix: Tensor) -> Tensor:
    """Return the adapter's product with the norm of `b_matrix`, so that the step does not depend on lora_alpha."""
    parameter = adapter.get_b_matrix()
    own_data, parameter.data = parameter.data, b_matrix.to(parameter)
    try:
        product = adapter.compute_product().to("cpu", torch.float32)
    finally:
        parameter.data = own_data
    return product * (b_matrix.square().sum() / product.square().sum()).sqrt()
