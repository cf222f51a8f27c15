"""Counts the tokens, and the distinct records, that trained each expert and each shared tensor.

structure.py proposes what to observe, observers.py describes each call, updates.py decides if the call counts, and
write_guard.py keeps the counts in usage_log.py at the step whose weights the model holds.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np
from torch import Tensor
from torch.nn import Module
from torch.optim import Optimizer

from moefed.errors import InvalidInputError
from moefed.torch import _compat
from moefed.torch.model.binding import Location, ModelBinding
from moefed.torch.model.optimizer_steps import add_step_observer, remove_step_observer
from moefed.torch.observe.batches import BatchTracker
from moefed.torch.observe.declared_rows import DeclaredRows
from moefed.torch.observe.description import ModelDescription, find_declared
from moefed.torch.observe.expert_meter import ExpertMeter, UncalledExperts
from moefed.torch.observe.hooks import HookSet, call_observer, create_handle
from moefed.torch.observe.layouts import TokenOrders
from moefed.torch.observe.observers import (
    INDEX_DTYPES,
    DispatcherObserver,
    ManualObserver,
    ObservedModel,
    SubsetObserver,
)
from moefed.torch.observe.replicas import propose_replica_ranks
from moefed.torch.observe.row_matching import RowSources
from moefed.torch.observe.shared import SharedDeclaration, SharedRows
from moefed.torch.observe.statistics import StatisticShares
from moefed.torch.observe.structure import ModelStructure
from moefed.torch.observe.tensor_tracker import TensorTracker, index_tensors
from moefed.torch.observe.updates import GradientMeter, UpdateTracker
from moefed.torch.observe.usage_log import UsageLog
from moefed.torch.observe.write_guard import WriteGuard
from moefed.usage import Indexes, RoundUsage, hash_rows

T = TypeVar("T")
MAX_DECLARED_RECORD_COUNT = 1 << 18


class TokenCounter:
    """Keeps up to `record_limit` records and `position_limit` (record, position) pairs for each expert."""

    def __init__(
        self,
        binding: ModelBinding,
        record_limit: int = 0,
        position_limit: int = 0,
        description: ModelDescription | None = None,
        is_manual: bool = False,
        shared: Mapping[str, SharedRows] | None = None,
    ) -> None:
        self._binding, self._model, self._expert_count = binding, binding.model, len(binding.layout.experts)
        self._structure = ModelStructure(binding)
        description = self._structure.complete_description(description or ModelDescription(), not is_manual)
        self.shared = SharedDeclaration(binding, {} if shared is None else shared, description.output_layers or ())
        if record_limit + position_limit > 0:
            self.shared.check_trainable_parts()
        self._description, self._tensor_indexes, self.hooks = description, index_tensors(binding), HookSet()
        self._meters: list[ExpertMeter] = []
        self.declared_records: set[int] = set()
        """The keys that `add_records` has received in this round, until there are `MAX_DECLARED_RECORD_COUNT`."""
        self._dispatchers: list[DispatcherObserver] = []
        self._replica_ranks: tuple[int, ...] | None = None
        self._guarded_backward_id, self._is_stepping = -1, False
        self._batches = BatchTracker(self._model, self.hooks, description, self._structure.experts_by_path)
        index_count = max(self._tensor_indexes.values(), default=self._expert_count) + 1
        self._log = UsageLog(index_count, record_limit, position_limit)
        self._updates = UpdateTracker(self._batches, self._log)
        self._observed = ObservedModel(self._model, self.hooks, self._batches, TokenOrders(description))
        self._write_guard = WriteGuard(binding, self._updates)
        try:
            if is_manual:
                self._observe_manual_routing()
            else:
                self._observe_experts()
            self._tensors = TensorTracker(binding, self.hooks, self._updates, description, self.shared)
            self._statistics = StatisticShares(binding, self.hooks, self._updates)
        except BaseException:
            self.hooks.remove_hooks()
            raise
        self._uncalled_experts = UncalledExperts(self._updates, [] if is_manual else self._meters)
        self._hook_guards = _compat.HookGuards()
        add_step_observer(self, observes_all_threads=True)

    def _list_meters(self) -> list[GradientMeter[Any]]:
        return [*self._meters, *self._tensors.list_meters()]

    def remove_hooks(self) -> None:
        remove_step_observer(self)
        self.hooks.remove_hooks()
        self._hook_guards.close()
        for meter in self._list_meters():
            meter.remove_hooks()

    def reset_counts(self) -> None:
        """A load keeps `.grad`, so the tokens that are accumulated in it count in the round that applies them."""
        accumulating_meters = {meter for meter in self._meters if meter.awaits_step()}
        self.hooks.reset_passes()
        self.declared_records.clear()
        self._batches.reset_round()
        self._updates.reset_state()
        self._log.reset_steps()
        self._statistics.reset_round()
        self._uncalled_experts.reset_round()
        self._replica_ranks, self._is_stepping = None, False
        for meter in self._list_meters():
            if isinstance(meter, ExpertMeter) and meter in accumulating_meters:
                meter.retain_accumulated_tokens()
            else:
                meter.reset_usage()
        self._write_guard.record_base()

    def guard_weights(self, is_active: bool) -> None:
        """Undeclared writes are refused from a round's load until its submission."""
        self._write_guard.is_active = is_active

    def check_weights(self, admits_adapters: bool = False) -> None:
        self._write_guard.check_weights(admits_adapters=admits_adapters)
        self._updates.run_tasks(may_wait=True)

    def has_changed_weights(self) -> bool:
        self._write_guard.check_weights(may_raise=False)
        self._updates.queue.run_tasks(may_wait=True)
        return self._write_guard.has_changed

    def has_writer(self) -> bool:
        return self._write_guard.has_writer

    def create_writer(self, factory: Callable[[], T]) -> T:
        if not callable(factory) or isinstance(factory, Module):
            raise InvalidInputError(
                f"factory has type {type(factory).__name__}, expected a function without arguments that creates the "
                "writer, such as `lambda: AveragedModel(model)`"
            )
        self.check_weights(admits_adapters=True)
        self._write_guard.has_writer = True
        return factory()

    def observe_step(self, optimizer: Optimizer, has_stepped: bool) -> None:
        """It is called for every optimizer of the process. A step with a closure runs its passes before it ends."""
        guard, updates = self._write_guard, self._updates
        parameter_ids = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
        if _compat.is_initializing_optimizer():
            return
        if parameter_ids.isdisjoint(map(id, self._model.parameters())):
            if guard.has_writer and has_stepped and threading.get_ident() == self._batches.thread_id:
                updates.apply_step(optimizer, None)
                updates.run_tasks()
            return
        # With an optimizer for each parameter, the steps within one backward pass are one step of the guard.
        backward_id = _compat.get_backward_id()
        if not has_stepped and guard.is_active and (backward_id < 0 or backward_id != self._guarded_backward_id):
            guard.check_weights(admits_adapters=True)
            if backward_id >= 0:
                self._guarded_backward_id = backward_id
                _compat.call_after_backward(lambda: guard.record_step(optimizer))
            else:
                updates.poll_tasks()
        updates.apply_step(optimizer, parameter_ids)
        if backward_id < 0 and has_stepped:
            self._is_stepping = False
            guard.record_step(optimizer)
            updates.run_tasks()
        elif backward_id < 0:
            updates.poll_tasks()
            self._is_stepping = True

    def _follow_weights(self) -> None:
        """Notice a rollback. Within a step's closure, the weights are the optimizer's own trial values."""
        if not self._is_stepping:
            self._write_guard.check_weights(may_raise=False)

    def get_description(self) -> ModelDescription:
        """Return the description, with what the passes so far have shown."""
        description, axes = self._description, set(self._batches.row_axes.values())
        index_inputs = {observer.path: observer.index_input for observer in self._dispatchers if observer.index_input}
        return replace(
            description,
            batch_input=self._batches.input_name,
            batch_axis=axes.pop() if len(axes) == 1 else description.batch_axis,
            expert_indexes=index_inputs or description.expert_indexes,
            token_orders={**description.token_orders, **self._observed.orders.observed},
            replica_ranks=list(self.get_replica_ranks()),
        )

    def get_replica_ranks(self) -> tuple[int, ...]:
        """A model may be parallelized until the round's first pass."""
        if self._description.replica_ranks is not None:
            return tuple(sorted(self._description.replica_ranks))
        ranks = propose_replica_ranks(self._model) if self._replica_ranks is None else self._replica_ranks
        self._replica_ranks = ranks if self._updates.has_pass_run else None
        return ranks

    def read_fingerprint(self) -> object:
        """Return a value that is equal on ranks that have received the same batches."""
        input_sum = self._batches.first_input_sum
        return None if input_sum is None else input_sum.item(), self.read_counts()

    def has_forward_run(self) -> bool:
        return self._updates.has_pass_run or self.hooks.has_base_pass or bool(self.hooks.has_evaluation_run)

    def has_only_base_passes(self) -> bool:
        """Return whether the model has run since the last load, and always with its adapters disabled."""
        return self.hooks.has_only_base_passes() and not self._updates.has_pass_run

    def add_records(self, ids: Any, *mixed_ids: Any, rows: Mapping[str, Any] | None = None) -> None:
        keys = hash_rows(ids, *mixed_ids)
        masks = self.shared.convert_rows(rows, len(keys))
        if len(self.declared_records) < MAX_DECLARED_RECORD_COUNT:
            self.declared_records.update(np.unique(keys).tolist())
        if self._updates.tracks_records:
            self._follow_weights()
            self._tensors.add_records(DeclaredRows(keys, masks))
            self._batches.add_records(keys)
            self._updates.poll_tasks()

    def hold_records(self, add_records: Callable[[], None]) -> AbstractContextManager[None]:
        return self._batches.hold_records(add_records)

    @contextmanager
    def count_passes(self) -> Iterator[Callable[[], Indexes]]:
        """Yield a function that returns each expert's tokens in the backward passes since its last call.

        Within this context nothing is added to the round's usage, and no pass affects another's counts.
        """
        updates = self._updates

        def take_counts() -> Indexes:
            updates.queue.run_tasks(may_wait=True)
            counts = np.zeros(self._expert_count, np.int64)
            while updates.diverted_passes:
                experts, forward_pass, gradient_flags = updates.diverted_passes.pop()
                choices = forward_pass.list_choices(len(experts))[forward_pass.find_real_tokens(gradient_flags)[0]]
                counts[experts] += np.bincount(choices.reshape(-1), minlength=len(experts))[: len(experts)]
            self._batches.reset_batch()
            return counts

        updates.run_tasks(may_wait=True)
        self._batches.reset_batch()
        updates.diverted_passes = []
        try:
            yield take_counts
        finally:
            updates.diverted_passes = None

    def read_usage(self) -> RoundUsage:
        self._finish_tasks()
        (total := self._log.create_usage()).add_usage(self._log.total)
        for meter in self._list_meters():
            if (pending := meter.get_pending_usage()) is not None:
                total.add_usage(pending, meter.indexes)
        usage = RoundUsage(self._expert_count, self._tensor_indexes, [total], [self._log.frozen_usage])
        usage.has_skipped_step, usage.record_shares = self._log.has_skipped_step, self._statistics.read_shares()
        self._tensors.complete_usage(usage)
        return usage

    def _finish_tasks(self) -> None:
        self._follow_weights()
        self._updates.run_tasks(may_wait=True)

    def read_counts(self) -> dict[int, int]:
        self._finish_tasks()
        return self.peek_counts()

    def peek_counts(self) -> dict[int, int]:
        """It may leave out the last two steps on a device."""
        self._updates.poll_tasks()
        counts = self._log.total.token_counts[: self._expert_count].copy()
        for meter in self._meters:
            if (pending := meter.get_pending_usage()) is not None:
                counts[meter.indexes] += pending.token_counts
        return {expert: count for expert, count in enumerate(counts.tolist()) if count}

    def record_routing(self, experts: Tensor, is_training: bool, mask: Tensor | None) -> None:
        if experts.dtype not in INDEX_DTYPES:
            raise InvalidInputError(f"experts has dtype {experts.dtype}, expected int64 or int32")
        if mask is not None and mask.shape != experts.shape[: mask.ndim]:
            raise InvalidInputError(f"mask has shape {list(mask.shape)}, expected a prefix of {list(experts.shape)}")
        if not is_training or experts.numel() == 0:
            return
        if experts.ndim < 2 or (mask is not None and mask.ndim == experts.ndim):
            experts = experts[..., None]
        if mask is not None:
            mask = (mask.reshape(-1, 1) != 0).expand(-1, experts[..., 0].numel() // mask.numel())
        call_observer(self._manual_handle, [experts, mask])

    def _observe_manual_routing(self) -> None:
        path = self._binding.list_expert_locations(min(self._structure.experts_by_path[""]))[0].path
        observer = ManualObserver(self._observed, path, "", self._add_meter(range(self._expert_count), ""))
        self._manual_handle = create_handle(observer.observe_call)

    def _observe_experts(self) -> None:
        """Hook the module that dispatches a layer's tokens where there is one, and each expert's module elsewhere."""
        dispatchers: dict[str, dict[int, int]] = defaultdict(dict)
        blocks: dict[tuple[str, tuple[str, ...]], list[ExpertMeter]] = defaultdict(list)
        for expert in sorted(self._structure.experts_by_path[""]):
            path, row = self._structure.find_expert_module(expert, self._description)
            if row is None:
                block, children = self._structure.find_block(path)
                blocks[block, tuple(children)].append(self._add_meter([expert], path))
            else:
                dispatchers[path][row] = expert
        for (block, block_children), meters in blocks.items():
            self._observe_block(block, list(block_children), meters)
        holders: dict[int, list[str]] = defaultdict(list)
        for path, module in self._model.named_modules():
            for parameter in module.parameters(recurse=False):
                holders[id(parameter)].append(path)
        for path, experts_by_row in dispatchers.items():
            # An encoder and a decoder may share their experts' parameters.
            parameter = next(self._model.get_submodule(path).parameters(recurse=False), None)
            experts = [experts_by_row[row] for row in sorted(experts_by_row)]
            self._observe_dispatcher(path, holders.get(id(parameter), [path]), experts)

    def _observe_block(self, block: str, children: list[str], meters: list[ExpertMeter]) -> None:
        def needs_records() -> bool:
            return any(meter.needs_records() for meter in meters)

        sources = None
        if self._updates.tracks_records:
            sources = RowSources(self._model, block, children, self.hooks, self._batches, needs_records)
        for meter in meters:
            SubsetObserver(self._observed, meter.path, meter, sources)

    def _observe_dispatcher(self, first_path: str, paths: list[str], experts: list[int]) -> None:
        dispatch = self._description.dispatch[first_path]
        suffix = ".input_linear" if dispatch == "sorted_tokens" else ""
        fused = [location for location in self._binding.list_expert_locations(experts[0]) if location.row == 0]
        meter = self._add_meter(experts, first_path + suffix, fused)
        for path in paths:
            self._dispatchers.append(observer := DispatcherObserver(self._observed, path + suffix, path, meter))
            if dispatch == "repeated_tokens":
                observer.observe_repeated_tokens()
            elif dispatch == "sorted_tokens":
                observer.observe_sorted_tokens(self._model.get_submodule(f"{path}.router"))
            else:
                observer.observe_indexes(find_declared(self._description.expert_indexes, path), dispatch == "one_hot")

    def _add_meter(self, experts: Sequence[int], path: str, fused_locations: Sequence[Location] = ()) -> ExpertMeter:
        self._meters.append(ExpertMeter(self._updates, experts, self._model, path, fused_locations))
        return self._meters[-1]
