"""Counts the records of each part of a round's training, with the progress carried into it, and decides what to carry.

The Rust client defines the privacy floors, and removes from a submission whatever these counts leave below them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray
from torch.nn import Linear, SyncBatchNorm

from moefed._state_files import LOGGER
from moefed.carry import CarryStore, Key, Progress, sample_weights
from moefed.layout import TensorPart
from moefed.privacy import RecordCount
from moefed.site import Site
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.gradient_support import MIN_PATIENT_COUNT
from moefed.torch.observe.shared import SharedDeclaration, SharedGroup
from moefed.usage import NO_KEYS, Flags, RecordSets, RoundUsage, count_records

Arrays = dict[str, NDArray[np.float32]]

DATA_MARKER = "has_data"
"""The name of an empty record set. Earlier releases left it out where a module's records may be placeholders."""
POSITIONS_MARKER = "has_several_tokens"
"""Likewise. Release 0.3.1 and earlier also stored the positions of rows of which one token had a gradient."""
SHARED_KEY = "shared tensors"
"""The group of the whole model, and the tensors of no group."""
MIN_NEW_KEY_SHARE = 1 / 16
"""A round is carried only if its new records or positions are this share of its own, or of those still missing."""
MAX_RECORD_SHARE = 1 / 4
"""The largest weight of one record in a running statistic that is sent."""
MAX_RESIDUAL_SHARE = 1 / 3
"""The rows of a router cancel if their sum without the weight decay is less than this share of that with it."""
MIN_ROW_LENGTH = 8
"""Shorter vectors are parallel by chance."""


class Withholding:
    def __init__(
        self, site: Site, binding: ModelBinding, shared: SharedDeclaration, usage: RoundUsage, carry: CarryStore
    ) -> None:
        self._site, self._carry, self._usage = site, carry, usage
        self._parts = {part.name: part for group in (site.layout.gate, *site.layout.experts) for part in group.parts}
        self.token_counts, self.has_skipped_step = usage.token_counts, usage.has_skipped_step
        self.has_gradient, self.shared = usage.has_gradient, shared
        self.scales: dict[Key, float] = {}
        """The factors below 1 that `bound_deltas` has applied."""
        self._statistics = {part.name for part in site.layout.gate.parts if part.is_statistic}
        shared_names = (part.name for part in site.layout.gate.parts if part.role == "shared")
        self._groups = {name: shared.groups.get(name, SharedGroup("")) for name in shared_names}
        self._shared_keys = {name: group.path or SHARED_KEY for name, group in self._groups.items()}
        self.record_sets = self._collect_record_sets(usage)
        """This round's records, of each expert and of each group of shared tensors."""
        self.site_count = _count_keys(usage.get_record_sets(*self.token_counts))
        self._migrate_carried_progress()
        self._carried_keys = carry.get_token_counts().keys()
        counts = self.counts = {key: self._count_records(key) for key in self.record_sets.keys() | self._carried_keys}
        self.expert_counts = {key: count for key, count in counts.items() if isinstance(key, int)}
        self.shortfalls = {key: text for key, count in counts.items() if (text := site._find_shortfall(key, count))}
        self._rare_indexes: dict[str, dict[int, Flags]] = defaultdict(dict)
        """By part name and axis, the rows and columns that too few patients have trained."""
        self._rare_counts: dict[str, dict[int, str]] = defaultdict(dict)
        """Describes those of them that any patient has trained."""
        self._discarded_tensors: dict[str, str] = {}
        """By part name, why it has fewer records than its expert or module."""
        self._edits: dict[str, str] = {}
        """By part name, what has been removed from a non-zero delta."""
        self._protected_routers: set[str] = set()
        """Those with a withheld or carried expert, whose rows the Rust client searches for small combinations."""
        self.record_buffers: list[str] = []
        """The buffers whose rows may each be one record's, so that no round could send a change."""
        if site._floors.min_records:
            self._examine_tensors(binding)
            self._find_rare_indexes(binding)

    def _collect_record_sets(self, usage: RoundUsage) -> dict[Key, RecordSets]:
        """A group that receives all rows has the positions of all experts, and without parameters their records too."""
        record_sets: dict[Key, RecordSets] = {expert: usage.get_record_sets(expert) for expert in self.token_counts}
        expert_sets = usage.get_record_sets(*self.token_counts)
        names_by_group: dict[SharedGroup, list[str]] = defaultdict(list)
        for name, group in self._groups.items():
            names_by_group[group].append(name)
        for group, names in names_by_group.items():
            parameter_names = usage.tensor_indexes.keys() & names
            sets = usage.get_record_sets(*parameter_names) if parameter_names or group.rows_key else expert_sets
            positions = expert_sets["positions"] if group.rows_key is None and count_records(sets) else NO_KEYS
            record_sets[group.path or SHARED_KEY] = sets | {"positions": positions, DATA_MARKER: NO_KEYS}
        return {
            key: sets | ({POSITIONS_MARKER: NO_KEYS} if len(sets["positions"]) else {})
            for key, sets in record_sets.items()
        }

    def _migrate_carried_progress(self) -> None:
        """An earlier release or declaration may have carried a tensor under another key, or with other counts."""
        for source in [key for key in self._carry.get_token_counts() if isinstance(key, str)]:
            self._carry.move_deltas(source, {name: key for name, key in self._shared_keys.items() if key != source})
        for key in self._carry.get_token_counts().keys() & self.record_sets.keys():
            carried_sets, own = self._carry.read_progress(key, includes_deltas=False).record_sets, self.record_sets[key]
            if not (carried_sets and count_records(own)):
                continue
            if isinstance(key, str) and key != SHARED_KEY and DATA_MARKER not in carried_sets:
                self._carry.replace_records(key, {})
            elif len(own["positions"]) or not _count_keys(carried_sets).positions:
                continue
            elif POSITIONS_MARKER not in carried_sets:
                self._carry.replace_records(key, carried_sets | {"positions": NO_KEYS})
            elif self.needs_records(key):
                # No round without positions could lift it over their floor.
                LOGGER.warning("discarding the carried progress of %r, whose records had several tokens each", key)
                self._carry.discard_progress(key)

    def _examine_tensors(self, binding: ModelBinding) -> None:
        layout, usage, frozen_usage = self._site.layout, self._usage, self._usage.select_frozen_experts()
        frozen_experts = frozen_usage.token_counts.keys() - self.expert_counts.keys()
        keys: dict[str, Key] = {part.name: it for it in self.token_counts for part in layout.experts[it].parts}
        for part in (part for part in layout.gate.parts if part.role == "router"):
            experts = set(range(part.first_expert or 0, (part.first_expert or 0) + part.shape[0]))
            if trained_experts := experts & self.token_counts.keys():
                keys[part.name] = max(trained_experts, key=lambda it: count_records(self.record_sets[it]))
                for expert in experts & frozen_experts if usage.has_gradient.get(part.name, True) else ():
                    self.expert_counts[expert] = _count_keys(frozen_usage.get_record_sets(expert))
                counts = ((it, self.expert_counts[it]) for it in experts & self.expert_counts.keys())
                if any(it in self._carried_keys or self._site._find_shortfall(it, count) for it, count in counts):
                    self._protected_routers.add(part.name)
        min_records = self._site._floors.min_records
        for name, key in {**keys, **self._shared_keys}.items():
            part, location = self._parts[name], binding.locations.get(name)
            if location is None:
                continue
            if part.is_statistic:
                is_synchronized = isinstance(location.module, SyncBatchNorm) or len(usage.usages) == 1
                record_sets = (
                    self.record_sets if is_synchronized else self._collect_record_sets(usage.select_first_rank())
                )
                self._examine_statistic(part, key, record_sets.get(key, {}))
            elif name not in usage.tensor_indexes:
                self.record_buffers += [name] if sum(length > 1 for length in part.shape) > 1 else []
            elif name in usage.has_gradient or name in self._shared_keys:
                record_count = count_records(usage.get_record_sets(name))
                if record_count < min(min_records, max(1, count_records(self.record_sets[key]))) and (
                    record_count or name in self._shared_keys
                ):
                    self._discarded_tensors[name] = f"its steps had {record_count} of {min_records} records"

    def _examine_statistic(self, part: TensorPart, key: Key, record_sets: RecordSets) -> None:
        share = self._usage.record_shares.get(part.name, 0)
        if shortfall := self._site._find_shortfall(key, _count_keys(record_sets)):
            self._discarded_tensors[part.name] = shortfall
        elif share > max(MAX_RECORD_SHARE, 1 / self._site._floors.min_records):
            self._discarded_tensors[part.name] = (
                f"one record, or passes in training mode without add_records, supplied {share:.0%} of it"
            )

    def _find_rare_indexes(self, binding: ModelBinding) -> None:
        for (name, axis), is_trained in self._usage.sparse_indexes.items():
            part, is_rare = self._parts[name], ~self._usage.common_indexes[name, axis]
            parts = [part]
            if part.role == "router":
                # Experts read what their router reads.
                experts = self._site.layout.experts[part.first_expert or 0 :][: part.shape[0]]
                others = (other for expert in experts for other in expert.parts if other.name in binding.locations)
                parts += (other for other in others if isinstance(binding.locations[other.name].module, Linear))
            for part in parts if is_rare.any() else ():
                if tuple(part.shape[axis : axis + 1]) == is_rare.shape:
                    self._rare_indexes[part.name][axis] = is_rare
                    if count := np.count_nonzero(is_rare & is_trained):
                        self._rare_counts[part.name][axis] = (
                            f"{count} of {len(is_rare)} {'columns' if axis else 'rows'}"
                        )

    def list_edited_parts(self) -> set[str]:
        """Return the parts that `edit_deltas` may change."""
        return {*self._rare_indexes, *self._discarded_tensors}

    def _count_records(self, key: Key) -> RecordCount:
        record_sets = self.record_sets.get(key, {})
        if key not in self._carried_keys:
            return _count_keys(record_sets)
        record_sets = self._carry.hash_record_sets(record_sets)
        total = self._carry.read_progress(key, includes_deltas=False) + Progress(record_sets=record_sets)
        return _count_keys(total.record_sets, _count_keys(record_sets).records)

    def needs_records(self, key: Key) -> bool:
        """Return whether the carried progress alone is below the floors."""
        record_sets = self._carry.read_progress(key, includes_deltas=False).record_sets
        return self._site._find_shortfall(key, _count_keys(record_sets)) is not None

    def approaches_floors(self, key: Key) -> bool:
        """Return whether carrying this round would bring `key` closer to the floors.

        Routing drifts, so even a round on the same records has a few new positions.
        """
        if key not in self._carried_keys:
            return True
        carried_sets = self._carry.read_progress(key, includes_deltas=False).record_sets
        round_sets = self._carry.hash_record_sets(self.record_sets.get(key, {}))
        total_sets = (Progress(record_sets=carried_sets) + Progress(record_sets=round_sets)).record_sets
        carried, own, total = (
            (count_records(it), len(it.get("positions", ()))) for it in (carried_sets, round_sets, total_sets)
        )
        missing = self._site._floors.count_missing(key if isinstance(key, int) else None, RecordCount(*carried))
        return any(0 < MIN_NEW_KEY_SHARE * min(missing[it], own[it]) <= total[it] - carried[it] for it in (0, 1))

    def count_sent_tokens(self, expert: int) -> int:
        carried_count = self._carry.read_progress(expert, includes_deltas=False).round_token_count
        return self.token_counts.get(expert, carried_count)

    def count_shared_records(self) -> dict[str, RecordCount]:
        """Return the count of each shared tensor. Statistics are never carried, so theirs is this round's alone."""
        return {
            name: _count_keys(self.record_sets[key]) if name in self._statistics else self.counts[key]
            for name, key in self._shared_keys.items()
        }

    def withholds_statistics(self, expert: int) -> bool:
        """Statistics are never carried, so this round's records alone must meet the floors."""
        names = (part.name for part in self._site.layout.experts[expert].parts if part.is_statistic)
        shortfall = self._site._find_shortfall(expert, _count_keys(self.record_sets.get(expert, {})))
        return shortfall is not None or not self._discarded_tensors.keys().isdisjoint(names)

    def edit_deltas(self, deltas: Arrays) -> None:
        """Remove from this round's `deltas` what is neither sent nor carried. A NaN remains, to show the divergence."""
        patient_count = min(MIN_PATIENT_COUNT, self._site._floors.min_records)
        for name in deltas.keys() & self._rare_indexes.keys():
            for axis, is_rare in self._rare_indexes[name].items():
                np.moveaxis(deltas[name], axis, 0)[is_rare] *= 0
            if counts := " and ".join(text for _, text in sorted(self._rare_counts[name].items())):
                self._edits[name] = f"{counts}, each not shown to have {patient_count} patients"
        for name in deltas.keys() & self._discarded_tensors.keys():
            if deltas[name].any():
                self._edits[name] = self._discarded_tensors[name]
            deltas[name] *= 0

    def compute_router_decay(
        self, name: str, delta: NDArray[np.float32], base: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """Return the part of this round's `delta` that would hide a withheld row's trace. Carried rows keep theirs."""
        if name not in self._protected_routers or not (factor := _estimate_decay(delta, base)):
            return np.zeros_like(base)
        decay = np.float32(-factor) * base
        first_expert = self._parts[name].first_expert or 0
        decay[[first_expert + row in self._carried_keys for row in range(len(base))]] = 0
        return decay

    def compute_total(self, key: Key, progress: Progress, *, is_sent: bool = False) -> Progress:
        """Add `progress` to the carried one. The records of either count only for the tensors that it changed."""
        if key not in self._carried_keys or not progress.has_changes():
            return self._carry.compute_total(key, progress)
        shortfall = self._site._find_shortfall(key, _count_keys(progress.record_sets))
        is_round_short = shortfall is not None
        rows = {name: it for name, it in progress.deltas.items() if self._parts[name].role == "router"}
        # The rows that a round sends may sum to the row that it carries, which then hides no other round's records.
        if is_round_short and not self.needs_records(key):
            progress = replace(progress, deltas=progress.deltas | {name: np.zeros_like(rows[name]) for name in rows})
            self._edits |= dict.fromkeys(rows, f"this round's row of expert {key} has {shortfall}")
        total = self._carry.compute_total(key, progress)
        deltas = dict(total.deltas)
        if not (is_round_short or is_sent) and self.needs_records(key):
            deltas |= rows
        for name, delta in total.deltas.items():
            if name in progress.deltas and progress.deltas[name].any():
                is_discarded = is_round_short and np.array_equal(delta, progress.deltas[name])
            else:
                is_discarded = self.needs_records(key) and bool(delta.any())
            if is_discarded:
                deltas[name] = np.zeros_like(delta)
                self._edits[name] = f"only some of the carried rounds of {key!r} trained it"
        return replace(total, deltas=deltas)

    def bound_deltas(self, key: Key, total: Progress) -> Arrays:
        if (scale := self._carry.compute_scale(total)) == 1:
            return total.deltas
        self.scales[key] = scale
        return {name: delta * np.float32(scale) for name, delta in total.deltas.items()}

    def split_shared_deltas(
        self, base: Arrays, compute_deltas: Callable[[Iterable[str]], Arrays], has_submission: bool
    ) -> tuple[Arrays, dict[Key, Progress | None]]:
        """Return the deltas to send in place of this round's own, and the updates of the carry store."""
        released_deltas: Arrays = {}
        updates: dict[Key, Progress | None] = {}
        for key in set(self._shared_keys.values()):
            is_released = has_submission and key not in self.shortfalls
            if not (key in self._carried_keys or key in self.shortfalls) or not (
                is_released or self.approaches_floors(key)
            ):
                continue
            names = {name for name, other_key in self._shared_keys.items() if other_key == key} - self._statistics
            progress = Progress(
                compute_deltas(names),
                max(self.token_counts.values(), default=0),
                self.record_sets[key],
                base_sample=sample_weights(base, names),
            )
            if is_released and (progress.has_changes() or not self.needs_records(key)):
                deltas, updates[key] = self.bound_deltas(key, self.compute_total(key, progress)), None
                released_deltas |= {name: deltas[name] for name in names & deltas.keys()}
            elif progress.has_changes():
                updates[key] = self.compute_total(key, progress)
        return released_deltas, updates

    def describe_withheld_tensors(self) -> dict[str, str]:
        """Call it after the deltas have been read. It leaves out the groups that nothing has trained."""
        keys = (key for key in self._shared_keys.values() if key in self._carried_keys or self.counts[key].records)
        descriptions = {key: self.shortfalls[key] for key in keys if key in self.shortfalls}
        edits = {name: text for name, text in self._edits.items() if self._shared_keys.get(name) not in descriptions}
        return descriptions | edits


def count_missing_tokens(site: Site, carry: CarryStore) -> list[int]:
    """Return, for each expert, the fewest further tokens with which it could meet the floors."""
    floors, experts = site._floors, range(len(site.layout.experts))
    if floors.min_records == floors.min_positions == 0:
        return [0] * len(experts)
    counts = [_count_keys(carry.read_progress(expert, includes_deltas=False).record_sets) for expert in experts]
    if any(count.positions for count in counts):
        counts = [RecordCount(count.records, count.positions or 0) for count in counts]
    return [max(floors.count_missing(expert, count)) for expert, count in enumerate(counts)]


def _estimate_decay(delta: NDArray[np.float32], base: NDArray[np.float32]) -> float:
    """Return the factor for which the rows of `delta + factor * base` cancel, as a softmax's do, or else 0."""
    delta_sum, base_sum = delta.sum(0, np.float64).reshape(-1), base.sum(0, np.float64).reshape(-1)
    if len(base_sum) < MIN_ROW_LENGTH or not base_sum.any():
        return 0.0
    factor = float(-(delta_sum @ base_sum) / (base_sum @ base_sum))
    is_cancelled = np.linalg.norm(delta_sum + factor * base_sum) < MAX_RESIDUAL_SHARE * np.linalg.norm(delta_sum)
    return factor if is_cancelled and 0 < factor < 1 else 0.0


def _count_keys(record_sets: RecordSets, round_records: int | None = None) -> RecordCount:
    return RecordCount(count_records(record_sets), len(record_sets.get("positions", ())) or None, round_records)
