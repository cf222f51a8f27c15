"""Requires that only `torch.optim` changes the weights during a round, unless the round has created a writer.

Invariant: before each step and at the submission, a sample of the weights has the hash of the round's base or of one of
its steps in this process. The `UsageLog` is then at that step.
"""

import hashlib
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import torch
from torch import Tensor
from torch.nn import Parameter
from torch.optim import Optimizer

from moefed.errors import InvalidInputError
from moefed.torch.model.adapters import Adapter, list_adapters
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.sharding import get_local_shard, is_sharded
from moefed.torch.model.weight_sampler import WeightSampler
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.updates import UpdateTracker
from moefed.torch.observe.usage_log import Step

TRUSTED_PACKAGES = ("torch.optim.", "torch.distributed.optim.")
"""Their optimizers keep no copy of the weights."""
UNDECLARED_WRITE = (
    "the model's weights were changed by something other than a step of a torch.optim optimizer, and are those of no "
    "step of this round and process; nothing was sent. A copy from before this round would undo the other sites' "
    "training, so restore no checkpoint of an earlier round or process. Create anything else that writes weights, such "
    "as another optimizer, master weights, an average or a merge of adapters, inside the round: "
    "`writer = training_round.create_writer(lambda: ...)`. For manual updates, call "
    "`training_round.create_writer(lambda: None)` first"
)


class Sample(NamedTuple):
    values: Tensor
    """Of the bound parameters, and then of each adapter's A and B."""
    lengths: list[int]
    adapters: list[Adapter]
    sharded_flags: list[bool]

    def split_values(self) -> list[Tensor]:
        """Return those of the bound parameters together, and then those of each factor."""
        bound_count = len(self.sharded_flags)
        return list(torch.split(self.values, [sum(self.lengths[:bound_count]), *self.lengths[bound_count:]]))


def is_trusted(optimizer: Optimizer) -> bool:
    return type(optimizer).step.__module__.startswith(TRUSTED_PACKAGES)


class WriteGuard:
    """One rank's guard. Samples are compared in tasks of the `HostQueue`, so that no step waits for the device."""

    def __init__(self, binding: ModelBinding, updates: UpdateTracker) -> None:
        self._model, self._updates = binding.model, updates
        parts = (part for group in (binding.layout.gate, *binding.layout.experts) for part in group.parts)
        locations = (binding.locations[part.name] for part in parts if part.name in binding.locations)
        paths = {location.path: location for location in locations if isinstance(location.get_tensor(), Parameter)}
        self._locations = list(paths.values())
        self._sampler = WeightSampler([location.get_tensor() for location in self._locations])
        self.is_active = self.has_writer = False
        self.has_changed = False
        """Whether the bound parameters had been stepped or changed when they were last sampled."""
        self._steps: dict[bytes, Step] = {}

    def record_base(self) -> None:
        """Call it after a load, when no task is pending."""
        self.has_writer = self._is_violated = self.has_changed = False
        self._initial_adapters: dict[Adapter, Tensor] = {}
        self._sampler = WeightSampler([location.get_tensor() for location in self._locations])
        self._submit_sample(self._reset_steps)
        self._updates.queue.run_tasks(may_wait=True)

    def _reset_steps(self, sample: Sample) -> None:
        self._sharded_flags, self._values = sample.sharded_flags, self._select_values(sample, admits_adapters=True)
        self._steps = {_hash_values(self._values): self._updates.log.get_last_step()}
        self._base_values = sample.split_values()[0]

    def check_weights(self, *, admits_adapters: bool = False, may_raise: bool = True) -> None:
        """With `admits_adapters`, an adapter that no sample has had yet is taken to be as it was created."""
        if self._steps:
            self._submit_sample(partial(self._compare_sample, admits_adapters, may_raise and self.is_active))

    def record_step(self, optimizer: Optimizer) -> None:
        if self.is_active and (self.has_writer or is_trusted(optimizer)):
            self._submit_sample(partial(self._add_step, self._find_outer_gradients(optimizer)))
        self._updates.has_new_pass = False

    def _find_outer_gradients(self, optimizer: Optimizer) -> list[Tensor]:
        """Return whether each gradient is non-zero, unless a backward pass has run since the last step."""
        groups = () if self._updates.has_new_pass else optimizer.param_groups
        gradients = (parameter.grad for group in groups for parameter in group["params"])
        return [
            copy_to_host(get_local_shard(grad).any()) for grad in gradients if grad is not None and not grad.is_sparse
        ]

    def _submit_sample(self, task: Callable[[Sample], None]) -> None:
        # After a pass without a backward, FSDP2 leaves gathered parameters in place of the shards.
        pairs = zip(self._sampler.parameters, self._locations, strict=False)
        with torch.no_grad():
            tensors = [tensor if is_sharded(tensor) else location.get_tensor() for tensor, location in pairs]
        sharded_flags, adapters = list(map(is_sharded, tensors)), list_adapters(self._model)
        tensors += (factor.weight for adapter in adapters for factor in adapter.list_factors())
        if list(map(id, tensors)) != list(map(id, self._sampler.parameters)):
            self._sampler = WeightSampler(tensors)
        values = self._sampler.read_sample().nan_to_num()
        sample = Sample(copy_to_host(values), self._sampler.list_lengths(), adapters, sharded_flags)
        self._updates.queue.add_task(partial(task, sample), values.device)

    def _select_values(self, sample: Sample, admits_adapters: bool) -> Tensor:
        """Leave out the adapters that add nothing, or that are as they began, which `AdapterSet` examines."""
        bound_values, *factors = sample.split_values()
        selected = [bound_values]
        for adapter, a_values, b_values in zip(sample.adapters, factors[::2], factors[1::2], strict=True):
            values = torch.cat([a_values, b_values])
            if admits_adapters:
                self._initial_adapters.setdefault(adapter, values)
            if b_values.any() and not values.equal(self._initial_adapters.get(adapter, values[:0])):
                selected.append(values)
        return torch.cat(selected)

    def _compare_sample(self, admits_adapters: bool, may_raise: bool, sample: Sample) -> None:
        log = self._updates.log
        if sample.sharded_flags != self._sharded_flags and not self.has_changed:
            self._reset_steps(sample)  # A model may be sharded until the round's first step.
        self.has_changed = not _is_rounded(sample.split_values()[0], self._base_values)
        values = self._select_values(sample, admits_adapters)
        key, is_unchanged = _hash_values(values), values.equal(self._values)
        if not is_unchanged and self.has_writer and not self._updates.optimized_ids:
            # Without an optimizer of the model's parameters, each of the writer's changes ends a step.
            for meter in list(self._updates.active_meters):
                meter.apply_pending_passes()
            log.finish_step()
        if not is_unchanged and key in self._steps:
            log.return_to_step(self._steps[key])
        elif not is_unchanged and _is_rounded(values, self._values):
            self._steps[key] = self._steps.get(_hash_values(self._values), log.get_last_step())
        elif not is_unchanged and self.has_writer:
            log.include_undone_tokens()
        elif not is_unchanged:
            self._is_violated = True
            if may_raise:
                raise InvalidInputError(UNDECLARED_WRITE)
            return
        self._values, self._is_violated = values, False

    def _add_step(self, outer_gradients: list[Tensor], sample: Sample) -> None:
        log = self._updates.log
        if log.has_returned and any(outer_gradients):
            (log.include_undone_steps if self.has_writer else log.include_undone_tokens)()
        step, self.has_changed = log.finish_step(), True
        if not self._is_violated:
            self._values = self._select_values(sample, admits_adapters=False)
            self._steps.setdefault(_hash_values(self._values), step)


def _hash_values(values: Tensor) -> bytes:
    return hashlib.blake2b(values.numpy().data, digest_size=16).digest()


def _is_rounded(values: Tensor, previous: Tensor) -> bool:
    """Return whether a conversion of some parameters to half precision turns `previous` into `values`."""
    if values.shape != previous.shape:
        return False
    return bool(((values == previous) | (values == previous.bfloat16()) | (values == previous.half())).all())
