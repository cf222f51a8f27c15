"""Finds the shared parameters whose gradients never came from data.

The gradient of L2, L1 and proximal penalties is a linear combination of the parameter, its sign and its change in the
round. A parameter is examined, which waits for its device, until one of its gradients is no such combination.
"""

# mypy: allow-untyped-calls

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from torch import Tensor
from torch.nn import Parameter
from torch.utils.hooks import RemovableHandle

from moefed.torch._compat import call_after_backward
from moefed.torch.model.binding import ModelBinding
from moefed.usage import GradientSource

Coefficients = tuple[float, ...]

MIN_FITTED_ELEMENT_COUNT = 16
"""A smaller parameter could fit by chance, so it must have the coefficients of a larger one."""
SAMPLED_ELEMENT_COUNT = 256
MIN_RELATIVE_TOLERANCE = 1e-4


@dataclass
class _Observation:
    gradient: Tensor
    values: Tensor
    initial_values: Tensor

    def take_sample(self) -> "_Observation":
        tensors = self.gradient, self.values, self.initial_values
        return _Observation(*(it.flatten()[:SAMPLED_ELEMENT_COUNT].to("cpu", copy=True) for it in tensors))

    def list_terms(self) -> list[Tensor]:
        return [self.values, self.values.sign(), self.values - self.initial_values]

    def fit_coefficients(self) -> Coefficients:
        columns = torch.stack([*self.list_terms(), self.gradient], 1)
        matrix = columns.double().nan_to_num(0, 0, 0).numpy()
        return tuple(map(float, np.linalg.lstsq(matrix[:, :-1], matrix[:, -1], rcond=None)[0]))

    def matches_penalty(self, coefficients: Coefficients) -> bool:
        if not any(coefficients):
            return not self.gradient.any()
        tolerance = max(MIN_RELATIVE_TOLERANCE, 4 * torch.finfo(self.gradient.dtype).eps)
        penalty = torch.zeros_like(self.values)
        for coefficient, term in zip(coefficients, self.list_terms(), strict=True):
            penalty += coefficient * term
        return bool((self.gradient - penalty).abs().max() <= tolerance * penalty.abs().max())


class PenaltyDetector:
    def __init__(self, binding: ModelBinding, is_suspended: Callable[[], bool]) -> None:
        names = (part.name for part in binding.layout.gate.parts if part.role == "shared")
        self._locations = {name: binding.locations[name] for name in names if name in binding.locations}
        self._is_suspended = is_suspended
        self._handles: list[RemovableHandle] = []
        self._sources: dict[Tensor, GradientSource] = {}
        self._initial_values: dict[Tensor, Tensor] = {}
        """Of the parameters whose source is `PENALTY`."""
        self._coefficients: set[Coefficients] = set()
        self._small_observations: list[tuple[Tensor, _Observation]] = []

    def remove_hooks(self) -> None:
        while self._handles:
            self._handles.pop().remove()

    def reset_round(self) -> None:
        self.remove_hooks()
        tensors = (location.get_tensor() for location in self._locations.values())
        self._sources = {it: GradientSource.NONE for it in tensors if type(it) is Parameter and it.requires_grad}
        self._initial_values, self._coefficients, self._small_observations = {}, set(), []
        self._handles = [it.register_hook(partial(self._receive_gradient, it)) for it in self._sources]

    def _receive_gradient(self, parameter: Tensor, gradient: Tensor | None) -> None:
        if gradient is None or self._sources[parameter] == GradientSource.DATA or self._is_suspended():
            return
        values = parameter.detach()
        if gradient.is_sparse or gradient.shape != values.shape or not values.numel():
            self._mark_trained(parameter)
            return
        observation = _Observation(gradient.detach(), values, self._initial_values.get(parameter, values).to(values))
        sample = observation.take_sample()
        if values.numel() < MIN_FITTED_ELEMENT_COUNT:
            self._small_observations.append((parameter, sample))
        elif sample.matches_penalty(fit := sample.fit_coefficients()) and observation.matches_penalty(fit):
            # Each penalty may exclude the biases.
            self._coefficients.update(itertools.product(*((0.0, it) for it in fit)))
        else:
            self._mark_trained(parameter)
            return
        call_after_backward(self._examine_small_parameters)
        if parameter not in self._initial_values:
            self._sources[parameter], self._initial_values[parameter] = GradientSource.PENALTY, values.clone()

    def _examine_small_parameters(self) -> None:
        for parameter, observation in self._small_observations:
            if not any(map(observation.matches_penalty, [(0.0, 0.0), *self._coefficients])):
                self._mark_trained(parameter)
        self._coefficients, self._small_observations = set(), []

    def _mark_trained(self, parameter: Tensor) -> None:
        self._sources[parameter] = GradientSource.DATA
        self._initial_values.pop(parameter, None)

    def exclude_frozen_parameters(self) -> None:
        """An adapter may train a frozen parameter."""
        for parameter in [it for it in self._initial_values if not it.requires_grad]:
            self._mark_trained(parameter)

    def read_sources(self) -> dict[str, GradientSource]:
        """Return the known sources by part name. If no hook has run, as with FSDP, none is known."""
        self.exclude_frozen_parameters()
        if not any(self._sources.values()):
            return {}
        tensors = {name: location.get_tensor() for name, location in self._locations.items()}
        return {name: self._sources[it] for name, it in tensors.items() if it in self._sources and it.requires_grad}
