"""Counts the tokens, and the distinct records, that trained each expert.

inference.py proposes what to observe, observers.py describes each call, verification.py checks that description
against autograd, and updates.py decides if the call counts.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from torch import Tensor
from torch.nn import Embedding, Module, Parameter
from torch.utils.hooks import RemovableHandle

from moefed.errors import InvalidInputError
from moefed.torch._compat import HookGuards
from moefed.torch.model.binding import Location, ModelBinding
from moefed.torch.observe.batches import BatchTracker, is_within
from moefed.torch.observe.description import ModelDescription, find_declared
from moefed.torch.observe.hooks import HookSet, call_observer, create_handle
from moefed.torch.observe.inference import ModelStructure, find_vocabularies
from moefed.torch.observe.observers import (
    BranchObserver,
    DispatcherObserver,
    ManualObserver,
    ModuleObserver,
    ObservedModel,
    SubsetObserver,
)
from moefed.torch.observe.penalties import PenaltyDetector
from moefed.torch.observe.replay import ProbedModules
from moefed.torch.observe.replicas import propose_replica_ranks
from moefed.torch.observe.rollbacks import RollbackDetector, SampleObserver
from moefed.torch.observe.row_contents import RowOwners
from moefed.torch.observe.row_matching import INDEX_DTYPES, RowSources
from moefed.torch.observe.step_log import StepLog
from moefed.torch.observe.tensor_records import TensorRecords
from moefed.torch.observe.updates import UpdateTracker, UsageMeter
from moefed.torch.observe.verification import Verifier
from moefed.torch.observe.words import LabelObserver, MatrixObserver, TokenizerObserver, WordObserver
from moefed.usage import (
    EXTRA_INDEX_COUNTS,
    ExpertGroup,
    FrozenExperts,
    Indexes,
    RoundUsage,
    Subject,
    Usage,
    Vocabulary,
    hash_rows,
)


class TokenCounter:
    """Keeps up to `record_limit` records and `position_limit` (record, position) pairs for each expert."""

    def __init__(
        self,
        binding: ModelBinding,
        record_limit: int = 0,
        position_limit: int = 0,
        description: ModelDescription | None = None,
        is_manual: bool = False,
    ) -> None:
        self._binding, self._model = binding, binding.model
        self._record_limit, self._position_limit = record_limit, position_limit
        self._structure = ModelStructure(binding)
        self._description = self._structure.complete_description(description or ModelDescription(), not is_manual)
        is_declared = description is not None and description.position_tables is not None
        self._proposed_position_tables = () if is_declared else self._description.position_tables or ()
        self.hooks = HookSet()
        self._parameter_handles: list[RemovableHandle] = []
        self._meters: list[tuple[Subject, UsageMeter]] = []
        self._observers: list[ModuleObserver] = []
        self.expert_modules: dict[int, tuple[str, Module]] = {}
        """The path and the module of each expert whose own calls are counted."""
        self._dispatchers: list[DispatcherObserver] = []
        self._sources: dict[str, RowSources] = {}
        self._replica_ranks: tuple[int, ...] | None = None
        self._batches = batches = BatchTracker(
            self._model, self.hooks, self._description, self._structure.experts_by_path
        )
        self._probed = ProbedModules({module: path for path, module in self._model.named_modules()})
        self._verifier = verifier = Verifier(self._description, batches, self._probed)
        self._guards, self._updates = HookGuards(), UpdateTracker(batches)
        tracks_records = record_limit + position_limit > 0
        self._observed = ObservedModel(self._model, self.hooks, batches, self._updates, verifier, tracks_records)
        batches.verify_later = lambda batch: self._updates.queue.add_task(partial(verifier.verify_sample, batch))
        batches.needs_records = lambda: any(observer.needs_records() for observer in self._observers)
        batches.observe_rows = RowOwners(self._updates).observe_batch
        self._tensor_records = TensorRecords(binding, self.hooks, batches, record_limit)
        self._rollbacks = RollbackDetector(binding, self._updates, self._meters)
        self._penalties = PenaltyDetector(
            binding, lambda: batches.is_replaying or self._updates.diverted_passes is not None
        )
        self._updates.list_parameters = self._model.parameters
        self._updates.observe_parameters = self._observe_step
        self._updates.observe_step_end = self._tensor_records.remember_checksums
        self._updates.observe_weights = self._rollbacks.observe_weights
        try:
            if is_manual:
                self._observe_manual_routing()
            else:
                self._observe_experts()
            if tracks_records:
                self._observe_shared_tensors()
        except BaseException:
            self.remove_hooks()
            raise

    def _observe_step(self, parameters: Iterable[Tensor]) -> None:
        self._tensor_records.observe_step(parameters)
        self._penalties.exclude_frozen_parameters()

    def remove_hooks(self) -> None:
        self.hooks.remove_hooks()
        self._updates.remove_hooks()
        self._tensor_records.remove_hooks()
        self._penalties.remove_hooks()
        self._guards.close()
        for handle in self._parameter_handles:
            handle.remove()
        for _, meter in self._meters:
            meter.remove_hooks()

    def reset_counts(self) -> None:
        """A load keeps `.grad`, so the tokens that are accumulated in it count in the round that applies them."""
        meters = (meter for subject, meter in self._meters if isinstance(subject, ExpertGroup))
        accumulating_meters = {meter for meter in meters if meter.awaits_step()}
        self.hooks.reset_passes()
        self._batches.reset_round()
        self._verifier.reset_round()
        self._updates.reset_state()
        self._tensor_records.reset_round()
        self._rollbacks.reset_round()
        self._penalties.reset_round()
        self._replica_ranks = None
        for _, meter in self._meters:
            if meter in accumulating_meters:
                meter.retain_accumulated_tokens()
            else:
                meter.reset_usage()

    def select_step_log(self, state_directory: Path, base_version: int | None, rank_index: int = 0) -> None:
        """`base_version` is None outside a round of the site's own loop, where no step is stored."""
        self._rollbacks.step_log = (
            None if base_version is None else self._open_step_log(state_directory, base_version, rank_index)
        )

    def holds_logged_step(self, state_directory: Path, base_version: int) -> bool:
        """Return whether the first rank's trainable parameters are those of an earlier run's step on `base_version`."""
        step_log = self._open_step_log(state_directory, base_version, 0)
        return self._rollbacks.find_checkpoint_sampler(step_log) is not None

    def has_logged_steps(self, state_directory: Path, base_version: int) -> bool:
        return self._open_step_log(state_directory, base_version, 0).has_entries

    def observe_samples(self, observer: SampleObserver) -> None:
        self._rollbacks.sample_observer = observer

    def report_start(self) -> None:
        self._rollbacks.report_start()

    def _open_step_log(self, state_directory: Path, base_version: int, rank_index: int) -> StepLog:
        length = sum(len(subject.experts) for subject, _ in self._meters if isinstance(subject, ExpertGroup))
        return StepLog(state_directory, base_version, length, rank_index)

    def get_description(self) -> ModelDescription:
        """Return the description, with what the passes so far have shown."""
        description, axes = self._description, set(self._batches.row_axes.values())
        return replace(
            description,
            batch_input=self._batches.input_name,
            batch_axis=axes.pop() if len(axes) == 1 else description.batch_axis,
            expert_indexes={it.path: it.index_input for it in self._dispatchers if it.index_input}
            or description.expert_indexes,
            token_orders={**description.token_orders, **self._verifier.token_orders},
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

    def add_records(self, ids: Any, *mixed_ids: Any) -> None:
        keys = hash_rows(ids, *mixed_ids)
        if self._observed.tracks_records:
            self._batches.add_records(keys)
            self._tensor_records.add_records(keys)
            self._updates.poll_tasks()

    def hold_records(self, add_records: Callable[[], None]) -> AbstractContextManager[None]:
        return self._batches.hold_records(add_records)

    @contextmanager
    def count_passes(self) -> Iterator[Callable[[], Indexes]]:
        """Yield a function that returns each expert's tokens in the backward passes since its last call.

        Within this context nothing is verified or added to the round's usage, and no pass affects another's counts.
        """
        updates, experts_by_meter = self._updates, {meter: subject for subject, meter in self._meters}

        def take_counts() -> Indexes:
            updates.queue.run_tasks(may_wait=True)
            counts = np.zeros(len(self._binding.layout.experts), np.int64)
            while updates.diverted_passes:
                meter, forward_pass, gradient_flags = updates.diverted_passes.pop()
                if isinstance(group := experts_by_meter[meter], ExpertGroup):
                    size, is_real = len(group.experts), forward_pass.find_real_tokens(gradient_flags)[0]
                    choices = forward_pass.list_choices(size)[is_real].reshape(-1)
                    counts[list(group.experts)] += np.bincount(choices, minlength=size)[:size]
            self._batches.reset_batch()
            return counts

        updates.run_tasks(may_wait=True)
        self._batches.reset_batch()
        settings = self._observed.tracks_records, self._batches.is_verifying
        self._observed.tracks_records, self._batches.is_verifying, updates.diverted_passes = False, False, []
        try:
            yield take_counts
        finally:
            (self._observed.tracks_records, self._batches.is_verifying), updates.diverted_passes = settings, None

    def read_usage(self) -> RoundUsage:
        usages, records = self._read_meters(may_wait=True).usages, self._tensor_records
        shares, sources = records.read_record_shares(), self._penalties.read_sources()
        usages = [(self._rollbacks.select_tables(subject), usage) for subject, usage in usages]
        names = records.read_names_with_gradient()
        return RoundUsage(
            usages, records.read_parameter_records(), shares, gradient_sources=sources, names_with_gradient=names
        )

    def _read_meters(self, may_wait: bool) -> RoundUsage:
        """Without `may_wait`, it may leave out the last two steps on a device."""
        for meter in list(self._updates.active_meters):
            meter.detect_update()
        if may_wait:
            self._rollbacks.observe_weights()
            self._updates.run_tasks(may_wait)
        else:
            self._updates.poll_tasks()
        self._verifier.raise_fault()
        return RoundUsage([(subject, usage) for subject, meter in self._meters for usage in meter.list_usages()])

    def read_counts(self) -> dict[int, int]:
        return self._read_meters(may_wait=True).token_counts

    def peek_counts(self) -> dict[int, int]:
        return self._read_meters(may_wait=False).token_counts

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
        observer = ManualObserver(
            self._observed, path, self._add_expert_meter(range(len(self._binding.layout.experts)))
        )
        self._observers.append(observer)
        self._manual_handle = create_handle(observer.observe_call)

    def _observe_experts(self) -> None:
        """Hook the module that dispatches a layer's tokens where there is one, and each expert's module elsewhere."""
        dispatchers: dict[str, dict[int, int]] = defaultdict(dict)
        for expert in sorted(self._structure.experts_by_path[""]):
            path, row = self._structure.find_expert_module(expert, self._description)
            if row is None:
                self._register_experts(path, [expert])
                self.expert_modules[expert] = path, self._model.get_submodule(path)
                meter, sources = self._add_expert_meter([expert]), self._find_sources(path)
                self._observers.append(SubsetObserver(self._observed, path, meter, sources))
            else:
                dispatchers[path][row] = expert
        holders: dict[int, list[str]] = defaultdict(list)
        for path, module in self._model.named_modules():
            for parameter in module.parameters(recurse=False):
                holders[id(parameter)].append(path)
        for path, experts_by_row in dispatchers.items():
            # An encoder and a decoder may share their experts' parameters.
            parameter = next(self._model.get_submodule(path).parameters(recurse=False), None)
            experts = [experts_by_row[row] for row in sorted(experts_by_row)]
            self._observe_dispatcher(path, holders.get(id(parameter), [path]), experts)
        self._observers += self._dispatchers

    def _observe_dispatcher(self, first_path: str, paths: list[str], experts: list[int]) -> None:
        dispatch, meter = self._description.dispatch[first_path], self._add_expert_meter(experts)
        for path in paths:
            hooked_path = f"{path}.input_linear" if dispatch == "sorted_tokens" else path
            locations = self._register_experts(hooked_path, experts, "" if hooked_path == path else hooked_path)
            observer = DispatcherObserver(self._observed, hooked_path, meter, locations, self._dispatchers)
            if dispatch == "repeated_tokens":
                observer.observe_repeated_tokens()
            elif dispatch == "sorted_tokens":
                observer.observe_sorted_tokens(self._model.get_submodule(f"{path}.router"))
            else:
                observer.observe_indexes(find_declared(self._description.expert_indexes, path), dispatch == "one_hot")

    def _register_experts(self, path: str, experts: list[int], prefix: str = "") -> list[list[Location]]:
        """Declare that only calls of `path` may use the experts' parameters below `prefix`, and return those."""
        locations = [
            [
                it
                for it in self._binding.list_expert_locations(expert)
                if isinstance(it.get_tensor(), Parameter) and is_within(prefix, it.path)
            ]
            for expert in experts
        ]
        names = {(it.module, it.path.rpartition(".")[2]) for group in locations for it in group}
        self._probed.experts[self._model.get_submodule(path)] = list(names)
        return locations

    def _observe_shared_tensors(self) -> None:
        observed, branches = self._observed, self._structure.list_branches(self._description.branches or ())
        sources = RowSources(self._model, "", [], self.hooks, self._batches)
        for branch in branches:
            self._probed.branches.add(self._model.get_submodule(branch.path))
            meter = self._add_meter(branch, 1)
            self._observers.append(
                BranchObserver(observed, branch.path, meter, sources, self._structure.find_counting_parent(branch.path))
            )
        for path, module in self._model.named_modules():
            if isinstance(module, Embedding) and path in self._proposed_position_tables:
                self._probed.position_tables.add(module)
        matrices = MatrixObserver(observed)
        for vocabulary, size in find_vocabularies(self._binding, self._description):
            index_count = size + EXTRA_INDEX_COUNTS.get(vocabulary.kind, 0)
            meters = [self._add_meter(it, index_count) for it in self._split_vocabulary(vocabulary)]
            if vocabulary.kind == "parameter":
                parameter = self._model.get_parameter(vocabulary.path)
                self._parameter_handles.append(matrices.observe_matrix(parameter, meters[0]))
            elif vocabulary.kind == "tokenizer":
                self._observers.append(TokenizerObserver(observed, vocabulary.path, meters))
            elif vocabulary.kind in ("output", "possible output"):
                self._observers.append(LabelObserver(observed, vocabulary.path, meters))
            else:
                self._observers.append(WordObserver(observed, vocabulary.path, meters, vocabulary.kind == "linear"))

    def _split_vocabulary(self, vocabulary: Vocabulary) -> list[Vocabulary]:
        """Each tensor may be restored alone. A router's experts share two counts, since each would repeat them."""
        axes_by_tensor: dict[int, list[tuple[str, int]]] = defaultdict(list)
        gate_names = {part.name for part in self._binding.layout.gate.parts}
        for name, axis in vocabulary.axes:
            key = name in gate_names if vocabulary.kind == "linear" else id(self._binding.locations[name].get_tensor())
            axes_by_tensor[key].append((name, axis))
        groups = [replace(vocabulary, axes=tuple(axes)) for axes in axes_by_tensor.values()]
        return groups + [replace(it, is_restarted=True) for it in groups if it.kind == "linear" and len(it.axes) > 1]

    def _add_expert_meter(self, experts: Sequence[int]) -> UsageMeter:
        meter = self._add_meter(ExpertGroup(tuple(experts)), len(experts))
        if self._observed.tracks_records:
            meter.frozen_meter = self._add_meter(FrozenExperts(tuple(experts)), len(experts))
        return meter

    def _add_meter(self, subject: Subject, size: int) -> UsageMeter:
        meter = UsageMeter(self._updates, partial(Usage, size, self._record_limit, self._position_limit))
        self._meters.append((subject, meter))
        return meter

    def _find_sources(self, path: str) -> RowSources | None:
        """Return the sources of the innermost block around `path` that has a router."""
        if not self._observed.tracks_records:
            return None
        block, children = self._structure.find_block(path)
        if block not in self._sources:
            self._sources[block] = RowSources(self._model, block, children, self.hooks, self._batches)
        return self._sources[block]
