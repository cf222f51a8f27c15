"""Recognizes the writes to a model's parameters that are a round's own training, wherever they lead."""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from moefed.torch.model.weight_copies import find_present_copies, may_hold_outdated_copy
from moefed.torch.model.weight_sampler import WeightSampler, sample_tensor


class WriteSources:
    """Build one after each load. `earlier_samples` are of the weights from before it."""

    def __init__(self, sampler: WeightSampler, loaded: Tensor, earlier_samples: Sequence[Tensor]) -> None:
        self._sampler, self._earlier_samples = sampler, earlier_samples
        self._is_current = WeakIdKeyDictionary()
        """Whether each optimizer was without an outdated copy at its first step."""
        self._masters: dict[str, list[Tensor]] = {}
        """The tensors that such an optimizer trains in place of the model, and that began equal to each parameter."""
        self._descents = {name: (loaded[it], loaded.new_zeros(())) for name, it in sampler.iterate_slices()}
        """The samples of each parameter and of its gradient, at its last backward pass."""
        self._directions: dict[str, Tensor] = {}
        """The sign of each sampled element's last descent, which momentum may continue."""
        self._has_other_write: dict[str, Tensor] = {}

    def is_training_step(self, optimizer: Optimizer) -> bool:
        """Return whether `optimizer` writes the model's own parameters, and refers to no outdated copy of them.

        The first call for an optimizer must precede its step.
        """
        parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        is_in_place = any(id(parameter) in self._sampler.parameter_ids for parameter in parameters)
        if is_in_place and type(optimizer).__module__.startswith("torch.optim."):
            return True
        if optimizer not in self._is_current:
            self._is_current[optimizer] = not may_hold_outdated_copy(optimizer, self._sampler, self._earlier_samples)
            if self._is_current[optimizer] and not is_in_place:
                self._masters |= find_present_copies(self._sampler, parameters)
        return is_in_place and bool(self._is_current[optimizer])

    def exclude_master_writes(self, before: Tensor, after: Tensor) -> Tensor:
        """Return the sample `before`, with the values of `after` for each parameter that equals its master weights."""
        before = before.clone() if self._masters else before
        for name, elements in self._sampler.iterate_slices() if self._masters else ():
            if name in self._masters:
                samples = torch.stack([sample_tensor(it).to(after) for it in self._masters[name]])
                is_copied = (samples.to(self._sampler.parameters[name].dtype) == after[elements]).all(1).any()
                before[elements] = torch.where(is_copied, after[elements], before[elements])
        return before

    def release_masters(self) -> None:
        self._masters = {}

    def observe_gradient(self, name: str, parameter: Tensor) -> None:
        if parameter.grad is not None and parameter.grad.layout == torch.strided:
            values, gradient = (sample_tensor(it).clone() for it in (parameter, parameter.grad))
            self._has_other_write[name] = self._detect_other_write(name, values)
            if (previous := self._descents[name][0].to(values)).shape == values.shape:
                direction = self._get_direction(name, values)
                self._directions[name] = torch.where(previous == values, direction, (previous - values).sign())
            self._descents[name] = values, gradient

    def _get_direction(self, name: str, values: Tensor) -> Tensor:
        direction = self._directions.get(name)
        return direction.to(values) if direction is not None and direction.shape == values.shape else values * 0

    def _detect_other_write(self, name: str, values: Tensor) -> Tensor:
        previous, gradient = (it.to(values) for it in self._descents[name])
        if previous.shape != values.shape:
            return values.new_ones((), dtype=torch.bool)
        signs = (previous - values).sign()
        is_other = ((signs != 0) & (signs != gradient.sign()) & (signs != self._get_direction(name, values))).any()
        return is_other | self._has_other_write.get(name, is_other).to(values.device)

    def has_only_descended(self, name: str, trained: Tensor) -> bool:
        """Return whether every sampled element always moved against its gradient, or on in its last direction.

        That holds for manual steps of SGD, momentum and Adam without weight decay.
        """
        return not self._detect_other_write(name, trained)
