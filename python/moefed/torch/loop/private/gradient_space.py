"""The parameters of a private step, as one vector. They follow from the model and the chosen experts alone."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from moefed.torch.model.adapters import Adapter
from moefed.torch.model.binding import ModelBinding

Floats: TypeAlias = NDArray[np.float32]


def compute_norm(values: Tensor) -> float:
    return float(values.to_dense().float().norm())


class GradientSpace:
    """The trainable tensors of the gate and of `experts`. For a weight with a LoRA adapter, that is the B matrix."""

    def __init__(self, binding: ModelBinding, experts: Collection[int]) -> None:
        self._binding = binding
        self._adapters = {it.get_b_matrix(): it for it in binding.tensors.adapter_set.adapters if it.is_applied}
        self._factors = factors = defaultdict[Tensor, list[Tensor]](list)
        for matrix, adapter in self._adapters.items():
            factors[adapter.get_weight()].append(matrix)
        layout, rows = binding.layout, defaultdict[Tensor, set[int | None]](set)
        self._part_names: set[str] = set()
        self.trainable_experts: set[int] = set()
        """Of the whole model."""
        for expert, group in enumerate((layout.gate, *layout.experts), -1):
            for part in (it for it in group.parts if it.name in binding.locations and not it.is_statistic):
                location = binding.locations[part.name]
                weight = binding.get_current_tensor(part.name)
                for parameter in (it for it in (weight, *factors[weight]) if it.requires_grad):
                    chosen_rows = rows[parameter]
                    self.trainable_experts |= {expert} - {-1}
                    if expert < 0 or expert in experts:
                        chosen_rows.add(location.row if parameter is weight else None)
                        self._part_names.add(part.name)
        self.parameters = list(rows)
        """Also those of the other experts, whose tokens count only if the backward pass reaches them."""
        self.length = 0
        self._segments: dict[int, list[tuple[int, slice]]] = defaultdict(list)
        """By index in `parameters`, offsets in the vector with their ranges of the flattened parameter."""
        for index, (parameter, chosen_rows) in enumerate(rows.items()):
            is_whole = None in chosen_rows or parameter.shape[:1] == (len(chosen_rows),)
            for row in [0] if is_whole else sorted(row or 0 for row in chosen_rows):
                size = parameter.numel() // (1 if is_whole else len(parameter))
                self._segments[index].append((self.length, slice(row * size, (row + 1) * size)))
                self.length += size

    def list_segments(self, gradients: Sequence[Tensor | None]) -> list[tuple[int, Floats]]:
        """Take one patient's gradients of `parameters`, and return the arguments of `BoundedSum.add_patient`."""
        arrays = []
        for index, segments in self._segments.items():
            if (gradient := gradients[index]) is not None:
                values = self._remove_adapter_scale(index, gradient).ravel()
                arrays += [(offset, values[span].to("cpu", torch.float32).numpy()) for offset, span in segments]
        return arrays

    def compute_gradient_norm(self, gradients: Sequence[Tensor | None]) -> float:
        """Return the norm over all `parameters`, whichever experts are chosen."""
        parts = (self._remove_adapter_scale(index, part) for index, part in enumerate(gradients) if part is not None)
        return math.hypot(*map(compute_norm, parts))

    def _remove_adapter_scale(self, index: int, gradient: Tensor) -> Tensor:
        """Otherwise lora_alpha would set B's share of the norm beside the other tensors."""
        adapter, values = self._adapters.get(self.parameters[index]), gradient.to_dense()
        return values if adapter is None else values.float() / adapter.layer.scaling[adapter.name]

    def iterate_parts(self, vector: Floats) -> Iterator[tuple[str, Floats]]:
        """Yield the change of each trainable part that a change of the parameters by `vector` causes."""
        indexes = defaultdict(list)
        for index in self._segments:
            adapter = self._adapters.get(parameter := self.parameters[index])
            indexes[parameter if adapter is None else adapter.get_weight()].append(index)

        def compute_change(weight: Tensor) -> Tensor:
            changes = [self._compute_change(index, vector) for index in indexes[weight]]
            return (
                sum(changes[1:], changes[0])
                if changes
                else torch.zeros(weight.shape, dtype=torch.float32, device="cpu")
            )

        return ((name, part.numpy()) for name, part in self._binding.convert_to_parts(self._part_names, compute_change))

    def get_noise_fraction(self, part_name: str) -> float:
        """Return the variance of a part's noise over that of the vector's. An adapter spreads B's over its weight."""
        weight = self._binding.get_current_tensor(part_name)
        return sum(it.numel() for it in (weight, *self._factors[weight]) if it.requires_grad) / max(1, weight.numel())

    def _compute_change(self, index: int, vector: Floats) -> Tensor:
        parameter = self.parameters[index]
        values = np.zeros(parameter.numel(), np.float32)
        for offset, span in self._segments[index]:
            values[span] = vector[offset:][: span.stop - span.start]
        change = torch.from_numpy(values).view(parameter.shape)
        return change if parameter not in self._adapters else _multiply_factors(self._adapters[parameter], change)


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
