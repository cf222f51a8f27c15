"""The records of single tensors, which can be fewer than those of their module.

A parameter may be frozen, inactive or outside of the optimizer in some steps, and a running statistic also changes in
passes without gradients. Both are credited with whole batches, so these are upper bounds: they can only withhold.
"""

# mypy: allow-untyped-calls

import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.utils.hooks import RemovableHandle

from moefed.torch._compat import get_running_node
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.sharding import is_sharded
from moefed.torch.observe.batches import Batch, BatchTracker
from moefed.torch.observe.graph_uses import iterate_matrix_uses
from moefed.torch.observe.hooks import HookSet
from moefed.torch.observe.shadow import LIBRARY_PREFIXES
from moefed.usage import Keys

DEFAULT_MOMENTUM = 0.1
MAX_PASS_COUNT = 256
MAX_CHECKSUM_COUNT = 4096
CHECKSUM_WIDTH = 256
UNKNOWN_RECORDS = frozenset({-1})
"""All passes without identifiers may have the same patient."""


@dataclass
class _ParameterRecords:
    applied_keys: set[int] = field(default_factory=set)
    accumulated_keys: set[int] = field(default_factory=set)
    """Those of the gradients in `.grad`."""
    unapplied_keys: set[int] = field(default_factory=set)
    """Those since the parameter's last step, whether or not `.grad` was cleared."""
    get_gradient: Callable[[], Tensor | None] = lambda: None
    initial_checksum: int | None = None
    early_keys: dict[int, frozenset[int]] = field(default_factory=dict)
    """`applied_keys` after each step that left them below the limit, by the checksum of the parameter."""
    last_keys: frozenset[int] = frozenset()

    def find_current_keys(self, parameter: Tensor) -> set[int]:
        """A checkpoint may have restored the values of an early step, for only some of the model's parameters."""
        if self.early_keys and (keys := self.early_keys.get(_compute_checksum(parameter))):
            return set(keys)
        return self.applied_keys or self.unapplied_keys


class TensorRecords:
    def __init__(self, binding: ModelBinding, hooks: HookSet, batches: BatchTracker, record_limit: int) -> None:
        self._binding, self._batches, self._record_limit = binding, batches, record_limit
        self._handles: list[RemovableHandle] = []
        parts = [part for group in (binding.layout.gate, *binding.layout.experts) for part in group.parts]
        self._locations = {part.name: binding.locations[part.name] for part in parts if part.name in binding.locations}
        self._statistic_names = {part.name for part in parts if part.is_statistic} & self._locations.keys()
        for module in {self._locations[name].module for name in self._statistic_names if record_limit}:
            hooks.observe_training_calls(module, _select_gradient_mode, partial(self._observe_statistics, module))
        shared_names = {part.name for part in parts if part.role == "shared" and len(part.shape) > 1}
        self._bare_locations = [
            location
            for name, location in self._locations.items()
            if name in shared_names and not type(location.module).__module__.startswith(("torch.", *LIBRARY_PREFIXES))
        ]
        batches.backward_observers.append(self._count_data_rows)
        self.reset_round()

    def remove_hooks(self) -> None:
        while self._handles:
            self._handles.pop().remove()

    def reset_round(self) -> None:
        self.remove_hooks()
        self._records: dict[Tensor, _ParameterRecords] = defaultdict(_ParameterRecords)
        self._data_row_counts: dict[Tensor, float] = {}
        """The rows of data that each bare matrix has read. It cannot have more records."""
        self._read_keys: dict[Tensor, set[int]] = defaultdict(set)
        """The records of the batches that had those rows. A later epoch may read the same rows, so it adds none."""
        self._stepped_parameters: set[Tensor] = set()
        self._unhooked_parameters: list[Tensor] | None = None
        self._batch_keys = self._backward_keys = self._step_keys = frozenset[int]()
        self._has_backward_run = self._has_step_run = False
        self._passes: dict[Module, deque[frozenset[int]]] = defaultdict(lambda: deque(maxlen=MAX_PASS_COUNT))
        self._previous_keys: dict[Module, frozenset[int]] = {}

    def add_records(self, keys: Keys) -> None:
        new_keys = frozenset(np.unique(keys)[: self._record_limit].tolist())
        self._backward_keys = new_keys if self._has_backward_run else self._unite_keys(self._backward_keys, new_keys)
        self._step_keys = new_keys if self._has_step_run else self._unite_keys(self._step_keys, new_keys)
        self._batch_keys, self._has_backward_run, self._has_step_run = new_keys, False, False
        if self._unhooked_parameters is None:
            self._unhooked_parameters = list(self._binding.model.parameters())
            matrices = (location.get_tensor() for location in self._bare_locations)
            self._data_row_counts = {matrix: 0 for matrix in matrices if matrix.requires_grad}
        for parameter in (it for it in self._unhooked_parameters if it.requires_grad and it.is_leaf):
            self._handles += [
                parameter.register_hook(partial(self._receive_gradient, parameter)),
                parameter.register_post_accumulate_grad_hook(self._remember_gradient),
            ]
        self._unhooked_parameters = [it for it in self._unhooked_parameters if not it.requires_grad]

    def _count_data_rows(self, batch: Batch) -> None:
        if matrices := {matrix for matrix, count in self._data_row_counts.items() if count < self._record_limit}:
            row_counts: dict[Tensor, float] = defaultdict(float)
            for matrix, _use, row_count in iterate_matrix_uses(get_running_node(), matrices):
                row_counts[matrix] += row_count
            keys = set() if isinstance(batch.record_keys, str) else set(batch.record_keys.reshape(-1).tolist())
            for matrix, row_count in row_counts.items():
                if row_count >= len(keys) or not keys <= self._read_keys[matrix]:
                    self._data_row_counts[matrix] += row_count
                self._read_keys[matrix] |= keys

    def _unite_keys(self, keys: frozenset[int], new_keys: frozenset[int]) -> frozenset[int]:
        return keys | new_keys if len(keys) < self._record_limit else keys

    def _receive_gradient(self, parameter: Tensor, gradient: Tensor | None) -> None:
        records = self._records[parameter]
        if gradient is None or len(records.applied_keys) >= self._record_limit:
            return
        if records.initial_checksum is None and len(self._backward_keys) < self._record_limit:
            records.initial_checksum = _compute_checksum(parameter)
        if parameter.grad is None:
            records.accumulated_keys = set()
        for keys in (records.accumulated_keys, records.unapplied_keys):
            if len(keys) < self._record_limit:
                keys.update(self._backward_keys)

    def _remember_gradient(self, parameter: Tensor) -> None:
        self._has_backward_run = True
        if parameter.grad is not None:
            self._records[parameter].get_gradient = weakref.ref(parameter.grad)

    def observe_step(self, parameters: Iterable[Tensor]) -> None:
        """A gradient that autograd did not accumulate, as with FSDP or a manual sum, has all records of the step."""
        self._has_step_run = True
        for parameter in (it for it in parameters if self._step_keys and it.requires_grad and it.grad is not None):
            if len((records := self._records[parameter]).applied_keys) < self._record_limit:
                is_direct = parameter.grad is records.get_gradient()
                keys = records.accumulated_keys if is_direct else records.unapplied_keys | self._step_keys
                records.applied_keys |= keys
                records.accumulated_keys, records.unapplied_keys = set(), set()
                self._stepped_parameters.add(parameter)

    def remember_checksums(self) -> None:
        while self._stepped_parameters:
            records = self._records[parameter := self._stepped_parameters.pop()]
            if len(records.applied_keys) < self._record_limit and len(records.early_keys) < MAX_CHECKSUM_COUNT:
                if records.last_keys != records.applied_keys:
                    records.last_keys = frozenset(records.applied_keys)
                if (checksum := _compute_checksum(parameter)) != records.initial_checksum:
                    records.early_keys[checksum] = records.last_keys

    def _iterate_trained_tensors(self) -> Iterator[tuple[str, Tensor]]:
        """Yield each part's name with its parameter and the factors of its active adapters, if they had a gradient."""
        factors: dict[int, list[Tensor]] = defaultdict(list)
        for adapter in self._binding.tensors.adapter_set.adapters if self._records else ():
            if adapter.is_applied:
                factors[id(adapter.get_weight())] += (factor.weight for factor in adapter.list_factors())
        for name, location in self._locations.items() if self._records else ():
            tensors = (weight := location.get_tensor(), *factors.get(id(weight), ()))
            yield from ((name, it) for it in tensors if it in self._records)

    def read_names_with_gradient(self) -> set[str]:
        return {name for name, _ in self._iterate_trained_tensors()}

    def read_parameter_records(self) -> dict[str, set[int]]:
        """Return, by part name, the records of the steps that trained a parameter or its active adapters."""
        keys_by_name: dict[str, set[int]] = {}
        for name, tensor in self._iterate_trained_tensors():
            if keys := self._records[tensor].find_current_keys(tensor):
                if 0 < (row_count := self._data_row_counts.get(tensor, 0)) < len(keys):
                    keys = set(sorted(keys)[: int(row_count)])
                keys_by_name[name] = keys | keys_by_name.get(name, set())
        return keys_by_name

    def _observe_statistics(self, module: Module, is_gradient_enabled: bool) -> None:
        """One pass after a step, as for its accuracy, is taken to repeat that step's batch."""
        if self._batches.is_replaying:
            return
        if self._step_keys and self._batches.has_records and (is_gradient_enabled or not self._has_backward_run):
            keys = self._previous_keys[module] = self._batch_keys
        else:
            keys = self._previous_keys.pop(module, UNKNOWN_RECORDS)
        self._passes[module].append(keys)

    def read_record_shares(self) -> dict[str, float]:
        """Return, by part name, the largest weight of one record in a running statistic."""
        shares: dict[Module, float] = {}
        for module, passes in self._passes.items():
            momentum = vars(module).get("momentum") if type(module).__module__.startswith("torch.") else None
            momentum = momentum or DEFAULT_MOMENTUM
            weights: dict[int, float] = defaultdict(float)
            for age, keys in enumerate(reversed(passes)):
                for key in keys:
                    weights[key] += momentum * (1 - momentum) ** age / len(keys)
            shares[module] = max(weights.values(), default=0)
        return {name: shares.get(self._locations[name].module, 0) for name in self._statistic_names}


def _compute_checksum(parameter: Any) -> int:
    """Return a hash of sums of the bit patterns of this rank's elements, which are exact on every device."""
    values = (parameter.detach().to_local() if is_sharded(parameter) else parameter.detach()).to_dense().reshape(-1)
    bits = values.view({1: torch.int8, 2: torch.int16}.get(values.itemsize, torch.int32))
    blocks, remainder = bits.tensor_split([len(bits) - len(bits) % CHECKSUM_WIDTH])
    sums = blocks.view(-1, CHECKSUM_WIDTH).sum(0, dtype=torch.int32)
    return hash(torch.cat([sums, remainder]).cpu().numpy().tobytes())


def _select_gradient_mode(*_: Any) -> list[bool]:
    return [torch.is_grad_enabled()]
