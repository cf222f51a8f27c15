"""Restores a round's counts when the model returns to the weights of an earlier step, as from a checkpoint.

A step's weights are known by the hash of a sample. Token counts are kept for every step. Records are kept only for
steps at growing intervals, so a rollback may restore too few of them, but never too many. A round that loads
an earlier process's checkpoint has that step's tokens, and none of its records.

The steps that a rollback undoes are a trial. Their counts return if the weights are later averaged with its last ones.
"""

import hashlib
import weakref
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Optimizer

from moefed.torch.model.adapters import list_adapters
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.weight_sampler import WeightSampler
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.phases import LaterPhases, collect_trainable_ids, create_sampler, hash_sample
from moefed.torch.observe.step_log import StepLog
from moefed.torch.observe.table_rollbacks import TableHistory
from moefed.torch.observe.updates import UpdateTracker, UsageMeter
from moefed.usage import ExpertGroup, Indexes, Subject, Usage, Vocabulary

SNAPSHOT_STEP_RATIO = 9 / 8
MAX_SNAPSHOT_PHASE_COUNT = 64
"""The later phases of a round at which the intervals between snapshots begin again at one step."""
MAX_TRIAL_COUNT = 64
"""The trials of a round that can have their own weight in an average. Later ones are combined into one."""
MAX_LATE_SNAPSHOT_BYTES = 2**28
"""Bounds the snapshots of the later trials' last steps."""
AVERAGE_TOLERANCE = 0.01
MAX_ROUNDING_SHARE = 1 / 2
"""A change that is mostly rounding error is no evidence of an average."""
MIN_RELATIVE_WEIGHT = 1 / 4
"""The weight with which a trial counts in an average, relative to that of a uniform average."""


@dataclass
class _Trial:
    start_sample: NDArray[np.float32]
    end_sample: NDArray[np.float32]
    snapshot: list[Usage]
    token_counts: Indexes
    member_count: int = 1
    """The number of trials whose mean the samples are."""

    def add_trial(self, other: "_Trial") -> None:
        self.member_count += 1
        self.start_sample = self.start_sample + (other.start_sample - self.start_sample) / self.member_count
        self.end_sample = self.end_sample + (other.end_sample - self.end_sample) / self.member_count
        self.token_counts = self.token_counts + other.token_counts
        for usage, other_usage in zip(self.snapshot, other.snapshot, strict=True):
            usage.add_usage(other_usage)


class SampleObserver(Protocol):
    def observe_start(self, sampler: WeightSampler, sample: Tensor) -> None:
        """Receive the sample from before the round's first step, on the host."""

    def record_step(self, sampler: WeightSampler, sample: Tensor) -> None:
        """Receive each later sample that is new in the round."""


class RollbackDetector:
    def __init__(
        self, binding: ModelBinding, updates: UpdateTracker, meters: Sequence[tuple[Subject, UsageMeter]]
    ) -> None:
        self._binding, self._model, self._updates, self._meters = binding, binding.model, updates, meters
        self.step_log: StepLog | None = None
        self.sample_observer: SampleObserver | None = None
        """Called while `step_log` is set."""
        self.reset_round()

    @cached_property
    def _meter_indexes(self) -> dict[Vocabulary, int]:
        """The caller fills `meters` after the constructor."""
        return {it: index for index, (it, _) in enumerate(self._meters) if isinstance(it, Vocabulary)}

    @cached_property
    def _restarted_indexes(self) -> dict[int, int]:
        """By the index of a meter that several tables share, that of the meter of its `restarted_names`."""
        indexes = self._meter_indexes
        return {indexes[replace(it, is_restarted=False)]: index for it, index in indexes.items() if it.is_restarted}

    def reset_round(self) -> None:
        self._sampler: WeightSampler | None = None
        self._examined_optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()
        self._counts_by_hash: dict[bytes, tuple[list[Usage], Indexes]] = {}
        self._counts_by_first_hash: dict[bytes, tuple[list[Usage], Indexes]] = {}
        """By the hash of the first phase's parameters alone, for a checkpoint that restores no others."""
        self._last_hash = self._last_first_hash = b""
        self._restart_sampler: WeightSampler | None = None
        """In a later phase, the sampler that a process would create if it resumed the round there."""
        self._last_restart_hash = b""
        self._phase_count = 0
        """The later phases that `_last_sample` and the trials' samples include."""
        self._snapshot: list[Usage] = []
        self._first_snapshot: list[Usage] = []
        self._snapshot_step = self._step_count = self._trial_count = self._late_snapshot_bytes = 0
        self._last_sample = np.empty(0, np.float32)
        self._trials: list[_Trial] = []
        self._tables: dict[int, TableHistory] = {}
        """By the index of the meter."""

    def select_tables(self, subject: Subject) -> Subject:
        """Return `subject` with only the tables to which its counts apply."""
        if not isinstance(subject, Vocabulary):
            return subject
        if (index := self._meter_indexes[replace(subject, is_restarted=False)]) not in self._restarted_indexes:
            return subject
        names = self._tables[index].restarted_names if index in self._tables else ()
        return replace(subject, axes=tuple(it for it in subject.axes if (it[0] in names) == subject.is_restarted))

    def observe_weights(self, optimizer: Optimizer | None = None, is_before_step: bool = False) -> None:
        """Sample the trainable parameters, from the first step of an optimizer that has any of them."""
        had_sampler = self._sampler is not None
        if not had_sampler and optimizer is not None and optimizer not in self._examined_optimizers:
            self._examined_optimizers.add(optimizer)
            self._sampler = create_sampler(self._model, collect_trainable_ids(optimizer))
        elif not had_sampler and optimizer is None and not self._updates.has_pass_run:
            self._sampler = self.find_checkpoint_sampler(self.step_log)
        if self._sampler is not None and not had_sampler:
            self._tables, self._phases = dict(self._create_table_histories()), LaterPhases(self._model)
        elif had_sampler and optimizer is not None and self._phases.detect_phase(optimizer):
            self._restart_sampler = create_sampler(self._model, collect_trainable_ids(optimizer))
        if self._sampler is not None:
            table_samples = {index: table.read_samples() for index, table in self._tables.items()}
            sample = self._sampler.read_sample()
            samples = [copy_to_host(sample), *self._phases.read_samples(self._updates.queue)]
            process_samples = partial(self._process_samples, samples, table_samples, is_before_step)
            self._updates.queue.add_task(process_samples, sample.device)
            self._updates.has_manual_pass = False
        if self._restart_sampler is not None and self.step_log is not None:
            sample, is_after_step = self._restart_sampler.read_sample(), optimizer is not None and not is_before_step
            log_sample = partial(self._log_restart_sample, copy_to_host(sample), is_after_step)
            self._updates.queue.add_task(log_sample, sample.device)

    def _log_restart_sample(self, sample: Tensor, is_after_step: bool) -> None:
        last_hash, self._last_restart_hash = self._last_restart_hash, _derive_restart_hash(hash_sample(sample))
        if is_after_step and last_hash != self._last_restart_hash:
            self._synchronize_step_log(self._last_restart_hash)

    def find_checkpoint_sampler(self, step_log: StepLog | None) -> WeightSampler | None:
        """Return a sampler if the weights are those of a logged step. No step follows a run's last checkpoint."""
        if step_log is None:
            return None
        sampler = self._create_checkpoint_sampler()
        counts = None if sampler is None else step_log.find_counts(hash_sample(sampler.read_sample().cpu()))
        return sampler if counts is not None and counts.any() else None

    def _create_checkpoint_sampler(self) -> WeightSampler | None:
        """It equals the sampler of a run whose first optimizer has every trainable parameter."""
        return create_sampler(self._model, set(map(id, self._model.parameters())))

    def report_start(self) -> None:
        """Pass the present weights to `sample_observer` as the round's start, before a load overwrites some."""
        if self.sample_observer and self.step_log and (sampler := self._create_checkpoint_sampler()):
            self.sample_observer.observe_start(sampler, sampler.read_sample().cpu())

    def _create_table_histories(self) -> Iterator[tuple[int, TableHistory]]:
        layout, factors = self._binding.layout, defaultdict[int, list[Tensor]](list)
        vector_names = {it.name for group in (layout.gate, *layout.experts) for it in group.parts if len(it.shape) == 1}
        for adapter in list_adapters(self._model):
            factors[id(adapter.get_weight())] += (factor.weight for factor in adapter.list_factors())
        for index, (subject, meter) in enumerate(self._meters):
            if isinstance(subject, Vocabulary) and subject.kind != "parameter" and not subject.is_restarted:
                tables = {}
                for name, axis in subject.axes:
                    tensors = [table := self._binding.locations[name].get_tensor(), *factors[id(table)]]
                    if any(it.requires_grad for it in tensors) and (table.ndim > 1 or name in vector_names):
                        tables[name] = tensors, axis
                if tables:
                    yield index, TableHistory(tables, meter)

    def _process_samples(
        self, samples: list[Tensor], table_samples: dict[int, list[Tensor]], is_before_step: bool
    ) -> None:
        """The tokens that `record_routing` has counted before a step belong to that step, and not to the sample."""
        meters = [meter for subject, meter in self._meters if is_before_step and isinstance(subject, ExpertGroup)]
        early_counts = [(meter, meter.count_early_tokens()) for meter in meters if meter.has_early_passes]
        for meter, counts in early_counts:
            meter.get_token_counts()[:] -= counts
        self._compare_samples(samples, table_samples, is_before_step)
        for meter, counts in early_counts:
            meter.get_token_counts()[:] += counts
            meter.restore_early_records()
        for _, meter in self._meters:
            meter.accept_early_passes()

    def _compare_samples(
        self, tensors: list[Tensor], table_samples: dict[int, list[Tensor]], is_before_step: bool
    ) -> None:
        """`tensors` has one sample for each phase."""
        if self._phase_count < len(tensors) - 1 <= MAX_SNAPSHOT_PHASE_COUNT:
            self._snapshot_step = self._step_count = 0
        self._pad_samples(tensors[1:])
        sample, token_counts = np.concatenate([it.numpy() for it in tensors]), self._read_token_counts()
        first_hash, last_counts = hash_sample(tensors[0]), self._counts_by_hash.get(self._last_hash)
        sample_hash = self._phases.extend_hash(first_hash, tensors[1:])
        is_assigned = last_counts is not None and np.array_equal(last_counts[1], token_counts)
        first_counts = self._counts_by_hash.get(first_hash) or self._counts_by_first_hash.get(first_hash)
        if self.sample_observer and self.step_log and self._sampler and first_counts is None:
            if self._last_hash:
                self.sample_observer.record_step(self._sampler, tensors[0])
            else:
                self.sample_observer.observe_start(self._sampler, tensors[0])
        if sample_hash not in self._counts_by_hash:
            counts = self._find_logged_counts(sample_hash, token_counts)
            if counts is None and first_hash != self._last_first_hash:
                counts = first_counts or self._find_logged_counts(first_hash, token_counts)
            if counts is not None:
                self._counts_by_hash[sample_hash] = counts
        is_rollback = sample_hash != self._last_hash and sample_hash in self._counts_by_hash
        for index, samples in table_samples.items():
            if usage := self._tables[index].restore_counts(samples, is_assigned and not is_rollback):
                self._replace_snapshot(index, usage)
            if self._tables[index].has_restored_table and index in self._restarted_indexes:
                _, meter = self._meters[restarted_index := self._restarted_indexes[index]]
                meter.restore_usage(usage := self._first_snapshot[restarted_index])
                self._replace_snapshot(restarted_index, usage)
        if sample_hash != self._last_hash:
            self._observe_change(sample, sample_hash, token_counts, is_assigned, is_before_step)
        if first_counts is None and first_hash != sample_hash:
            self._counts_by_first_hash[first_hash] = self._counts_by_hash[sample_hash]
            if not is_rollback:
                self._synchronize_step_log(first_hash)
        self._last_first_hash = first_hash
        for index in table_samples:
            self._tables[index].record_snapshot(self._snapshot[index])

    def _pad_samples(self, later_samples: list[Tensor]) -> None:
        """A new phase's parameters had their present values in the earlier steps."""
        for sample in later_samples[self._phase_count :]:
            self._last_sample = np.append(self._last_sample, values := sample.numpy())
            for trial in self._trials:
                trial.start_sample = np.append(trial.start_sample, values)
                trial.end_sample = np.append(trial.end_sample, values)
        self._phase_count = len(later_samples)

    def _find_logged_counts(self, sample_hash: bytes, token_counts: Indexes) -> tuple[list[Usage], Indexes] | None:
        """Return the counts of an earlier process's step. Deterministic training repeats it with equal counts."""
        counts = self.step_log.find_counts(sample_hash) if self.step_log is not None and self._last_hash else None
        return None if counts is None or np.array_equal(counts, token_counts) else (self._first_snapshot, counts)

    def _replace_snapshot(self, index: int, usage: Usage) -> None:
        self._snapshot = [*self._snapshot[:index], usage, *self._snapshot[index + 1 :]]

    def _observe_change(
        self,
        sample: NDArray[np.float32],
        sample_hash: bytes,
        token_counts: Indexes,
        is_assigned: bool,
        is_before_step: bool,
    ) -> None:
        if sample_hash in self._counts_by_hash:
            self._snapshot, restored_counts = self._counts_by_hash[sample_hash]
            if is_assigned:
                usages = self._copy_usages(has_early_passes=False)
                trial = _Trial(sample, self._last_sample, usages, (token_counts - restored_counts).clip(0))
                self._record_trial(trial, token_counts)
            self._restore_counts(self._snapshot, restored_counts)
        else:
            if is_assigned and self._trials:
                self._add_averaged_trials(sample)
            self._synchronize_step_log(sample_hash)
            if self._step_count >= SNAPSHOT_STEP_RATIO * self._snapshot_step:
                self._snapshot, self._snapshot_step = self._copy_snapshot(is_before_step), self._step_count
            self._first_snapshot = self._first_snapshot or self._snapshot
            for index in () if self._last_hash else (*self._tables, *self._restarted_indexes.values()):
                self._snapshot[index].clear_records()  # Words count in their pass, before the first step applies it.
            self._step_count += 1
            self._counts_by_hash[sample_hash] = self._snapshot, self._read_token_counts()
        self._last_hash, self._last_sample = sample_hash, sample

    def _record_trial(self, trial: _Trial, token_counts: Indexes) -> None:
        self._trial_count += 1
        if self._trial_count <= MAX_TRIAL_COUNT:
            self._snapshot_step = self._step_count = 0
        else:
            self._late_snapshot_bytes += sum(usage.estimate_bytes() for usage in trial.snapshot)
        if self._late_snapshot_bytes <= MAX_LATE_SNAPSHOT_BYTES:
            self._counts_by_hash[self._last_hash] = trial.snapshot, token_counts
        if len(self._trials) < MAX_TRIAL_COUNT:
            self._trials.append(trial)
        elif len(self._trials) == MAX_TRIAL_COUNT:
            # `add_trial` modifies the snapshot.
            self._trials.append(replace(trial, snapshot=self._copy_usages(has_early_passes=False)))
        else:
            self._trials[-1].add_trial(trial)

    def _synchronize_step_log(self, sample_hash: bytes) -> None:
        if self.step_log is None:
            return
        if (token_counts := self._read_token_counts()).any():
            self.step_log.append_counts(sample_hash, token_counts)
        elif not self._last_hash:
            if (stored_counts := self.step_log.find_counts(sample_hash)) is None:
                stored_counts = self.step_log.find_counts(_derive_restart_hash(sample_hash))
            if stored_counts is None:
                self.step_log.append_counts(sample_hash, token_counts)  # A resumed round may return to the base.
            else:
                self._set_token_counts(stored_counts)

    def _add_averaged_trials(self, sample: NDArray[np.float32]) -> None:
        samples = [*(it.end_sample for it in self._trials), *(it.start_sample for it in self._trials)]
        matrix = np.nan_to_num(np.stack(samples, 1) - self._last_sample[:, None], posinf=0, neginf=0)
        if not np.isfinite(change := sample - self._last_sample).all():
            return
        weights = np.linalg.lstsq(matrix, change, rcond=None)[0]
        residual, change_norm = np.abs(matrix @ weights - change), np.linalg.norm(change)
        excess = (residual - self._compute_rounding_errors(sample)).clip(0)
        if np.linalg.norm(excess) > AVERAGE_TOLERANCE * change_norm:
            return
        if np.linalg.norm(residual) > MAX_ROUNDING_SHARE * change_norm:
            return
        trials, self._trials = self._trials, []
        usages, token_counts = self._copy_usages(), self._read_token_counts()
        member_count = sum(trial.member_count for trial in trials)
        for trial, weight in zip(trials, weights, strict=False):
            if weight * (member_count + 1) < MIN_RELATIVE_WEIGHT * trial.member_count:
                self._trials.append(trial)
                continue
            token_counts, self._snapshot_step = token_counts + trial.token_counts, 0
            for usage, trial_usage in zip(usages, trial.snapshot, strict=True):
                usage.add_usage(trial_usage)
        self._restore_counts(usages, token_counts)

    def _compute_rounding_errors(self, sample: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return a bound for each element of `sample`, from the dtype of its parameter."""
        assert self._sampler is not None
        errors, offset = np.abs(sample), 0
        for sampler in (self._sampler, *self._phases.samplers):
            for name, elements in sampler.iterate_slices():
                errors[offset:][elements] *= torch.finfo(sampler.parameters[name].dtype).eps
            offset += elements.stop
        return errors

    def _copy_usages(self, has_early_passes: bool = True) -> list[Usage]:
        return [meter.copy_usage(has_early_passes) for _, meter in self._meters]

    def _copy_snapshot(self, is_before_step: bool) -> list[Usage]:
        """The first snapshot keeps a vocabulary's early tokens, without which no input of a linear layer is a word."""
        return [
            meter.copy_usage(not is_before_step or (not self._last_hash and isinstance(subject, Vocabulary)))
            for subject, meter in self._meters
        ]

    def _read_token_counts(self) -> Indexes:
        meters = (meter for subject, meter in self._meters if isinstance(subject, ExpertGroup))
        return np.concatenate([meter.get_token_counts() for meter in meters])

    def _restore_counts(self, usages: list[Usage], token_counts: Indexes) -> None:
        for (_, meter), usage in zip(self._meters, usages, strict=True):
            meter.restore_usage(usage)
        self._set_token_counts(token_counts)

    def _set_token_counts(self, token_counts: Indexes) -> None:
        remaining_counts = iter(token_counts)
        for subject, meter in self._meters:
            if isinstance(subject, ExpertGroup):
                meter.get_token_counts()[:] = [next(remaining_counts) for _ in subject.experts]


def _derive_restart_hash(sample_hash: bytes) -> bytes:
    """`sample_observer` has not received such a step, so `find_checkpoint_sampler` must not find it in the log."""
    return hashlib.sha256(b"restart" + sample_hash).digest()
