"""Counts the records of each part of a round's training, with the progress carried into it, and decides what to carry.

The Rust client defines the privacy floors, and removes from a submission whatever these counts leave below them.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray
from torch.nn import Parameter, SyncBatchNorm

from moefed.carry import CarryStore, Key, Progress, compute_checksum
from moefed.layout import TensorPart
from moefed.privacy import RecordCount
from moefed.site import Site
from moefed.torch.loop.softmax_rows import center_common_rows, estimate_decay
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.description import format_remedy
from moefed.usage import NO_KEYS, Branch, Flags, GradientSource, RecordSets, RoundUsage, Vocabulary, count_records

Arrays = dict[str, NDArray[np.float32]]

DATA_MARKER = "has_data"
"""The name of an empty record set, which marks the progress of a branch whose input was not constant.

Release 0.3.0 wrote no marker, so its records may be placeholders."""
SHARED_KEY = "shared tensors"
"""The shared tensors that are in no branch. Every record that reaches an expert counts for them."""
MIN_NEW_KEY_SHARE = 1 / 16
"""A round is carried only if its new records or positions are this share of its own, or of those still missing."""
MAX_RECORD_SHARE = 1 / 4
"""The largest weight of one record in a running statistic that is sent."""


class Withholding:
    """Adds to `trained_branches` the paths of the branches that have a gradient in this round.

    `is_resumed` is true if the model may hold an earlier run's training, whose records are not in `usage`.
    """

    def __init__(
        self,
        site: Site,
        binding: ModelBinding,
        usage: RoundUsage,
        carry: CarryStore,
        trained_branches: set[str],
        is_resumed: bool,
    ) -> None:
        self._site, self._carry, self._is_resumed = site, carry, is_resumed
        self._carried_keys = carry.get_token_counts().keys()
        self.token_counts, self.has_skipped_step = usage.token_counts, usage.has_skipped_step
        self.record_sets: dict[Key, RecordSets] = {it: usage.get_record_sets(it) for it in self.token_counts}
        """This round's records, of each expert and of each group of shared tensors."""
        self.record_sets[SHARED_KEY] = usage.get_record_sets(*self.token_counts)
        self.scales: dict[Key, float] = {}
        """The factors below 1 that `bound_deltas` has applied."""
        self._shared_tokens: dict[Key, int] = {SHARED_KEY: max(self.token_counts.values(), default=0)}
        self._shared_keys = {part.name: SHARED_KEY for part in site.layout.gate.parts if part.role == "shared"}
        self._statistics = {part.name for part in site.layout.gate.parts if part.is_statistic}
        branches = {subject for subject, _ in usage.usages if isinstance(subject, Branch)}
        # A tensor belongs to the innermost observable branch around it.
        for branch in sorted(branches, key=lambda branch: branch.path):
            record_sets = self._read_branch_records(usage, branch)
            if usage.has_gradient(branch):
                trained_branches.add(branch.path)
            # Without a gradient, momentum still moves a branch that was trained earlier, and a pass without
            # gradients changes its statistics. Other parameters change only if the model uses them without a call.
            is_observable = branch.path in trained_branches or branch.path in self._carried_keys
            statistics = () if branch.is_fallback else self._statistics
            if names := [name for name in branch.names if is_observable or name in statistics]:
                self.record_sets[branch.path] = record_sets
                self._shared_tokens[branch.path] = usage.count_tokens(branch)
                self._shared_keys |= dict.fromkeys(names, branch.path)
        self._move_carried_deltas()
        self.gradient_sources = usage.gradient_sources
        counts = self.counts = {key: self._count_records(key) for key in self.record_sets.keys() | self._carried_keys}
        self.expert_counts = {key: count for key, count in counts.items() if isinstance(key, int)}
        self.shortfalls = {key: text for key, count in counts.items() if (text := site._find_shortfall(key, count))}
        self._parts = {part.name: part for group in (site.layout.gate, *site.layout.experts) for part in group.parts}
        rare_words = self._find_rare_words(usage, site._floors.min_records)
        self.rare_words = {name: axes for name, axes in rare_words.items() if any(map(np.any, axes.values()))}
        self._absent_words = self._find_rare_words(usage, 1) if self.rare_words else {}
        self._discarded_tensors: dict[str, str] = {}
        """By part name, why it has fewer records than its expert or module."""
        self._discarded_progress: dict[str, str] = {}
        self._protected_routers: set[str] = set()
        """Those with a withheld or carried expert, whose rows the Rust client searches for small combinations."""
        self.unsendable_tensors: dict[str, str] = {}
        """By part name, why no round could send a change of it."""
        if site._floors.min_records:
            self._examine_tensors(binding, usage)
            self._find_uncountable_tensors(usage)
            self._find_uncalled_embeddings(binding, usage)

    def _read_branch_records(self, usage: RoundUsage, branch: Branch) -> RecordSets:
        """Placeholders add no record to a sum with data, whether they are this round's or the carried progress's."""
        record_sets = usage.get_record_sets(branch)
        carried_sets = self._carry.read_progress(branch.path, includes_deltas=False).record_sets
        if usage.has_data(branch):
            if carried_sets and DATA_MARKER not in carried_sets and usage.has_gradient(branch):
                self._carry.clear_records(branch.path)
            return record_sets | {DATA_MARKER: NO_KEYS}
        if DATA_MARKER in carried_sets:
            return usage.get_record_sets()
        return record_sets

    def _find_rare_words(self, usage: RoundUsage, min_records: int) -> dict[str, dict[int, Flags]]:
        """Return flags by tensor name and axis. A word is not rare if it is common in any module of the tensor."""
        rare_words: dict[str, dict[int, Flags]] = {}
        for vocabulary, is_rare in usage.find_rare_words(min_records).items():
            for name, axis in vocabulary.axes:
                axes = rare_words.setdefault(name, {})
                length = self._parts[name].shape[axis]  # An output layer may be padded.
                flags = np.pad(is_rare[:length], (0, max(0, length - len(is_rare))), constant_values=True)
                axes[axis] = flags & axes.get(axis, True)
        return rare_words

    def _move_carried_deltas(self) -> None:
        """An earlier release or round may have carried a branch's tensors under the key of a module around it."""
        for source in (key for key in self._carried_keys if isinstance(key, str)):
            prefix = "" if source == SHARED_KEY else f"{source}."
            if targets := {
                name: it for name, it in self._shared_keys.items() if it != source and it.startswith(prefix)
            }:
                self._carry.move_deltas(source, targets)
        self._carried_keys = self._carry.get_token_counts().keys()

    def _examine_tensors(self, binding: ModelBinding, usage: RoundUsage) -> None:
        layout, frozen_usage = self._site.layout, usage.select_frozen_experts()
        frozen_experts = frozen_usage.token_counts.keys() - self.expert_counts.keys()
        keys: dict[str, Key] = {part.name: it for it in self.token_counts for part in layout.experts[it].parts}
        for part in (part for part in layout.gate.parts if part.role == "router"):
            experts = set(range(part.first_expert or 0, (part.first_expert or 0) + part.shape[0]))
            if trained_experts := experts & self.token_counts.keys():
                keys[part.name] = max(trained_experts, key=lambda it: count_records(self.record_sets[it]))
                for expert in experts & frozen_experts if part.name in usage.parameter_records else ():
                    self.expert_counts[expert] = _count_keys(frozen_usage.get_record_sets(expert))
                counts = ((it, self.expert_counts[it]) for it in experts & self.expert_counts.keys())
                if any(it in self._carried_keys or self._site._find_shortfall(it, count) for it, count in counts):
                    self._protected_routers.add(part.name)
        branches = [it for it, _ in usage.usages if isinstance(it, Branch) and self._is_resumed]
        paths_without_data = {it.path for it in branches if not usage.has_data(it)}
        has_trained = bool(usage.names_with_gradient or count_records(self.record_sets[SHARED_KEY]))
        # If these were carried, a later round's placeholders would count as their records.
        uncounted_names = {name for it in branches if not has_trained for name in it.names}
        for name, key in {**keys, **self._shared_keys}.items():
            part, location = self._parts[name], binding.locations.get(name)
            if location is None:
                continue
            if part.is_statistic:
                is_synchronized = isinstance(location.module, SyncBatchNorm)
                self._examine_statistic(part, key, usage, None if is_synchronized else usage.first_rank)
            elif isinstance(location.get_tensor(), Parameter) and (
                key in paths_without_data
                or name in uncounted_names
                or self._lacks_gradient_since_resume(name, key, usage)
            ):
                self._discarded_tensors[name] = "no record has trained it since the round was resumed"
            elif name in usage.parameter_records:
                record_count, min_records = len(usage.parameter_records[name]), self._site._floors.min_records
                if record_count < min(min_records, count_records(self.record_sets[key])):
                    self._discarded_tensors[name] = f"its steps had {record_count} of {min_records} records"
            elif not isinstance(location.get_tensor(), Parameter) and sum(length > 1 for length in part.shape) > 1:
                self.unsendable_tensors[name] = (
                    "it is a buffer whose rows may each be one record's, as in a queue of features. Have the operator "
                    "give it the role local, or the role statistic if it is a running average"
                )

    def _lacks_gradient_since_resume(self, name: str, key: Key, usage: RoundUsage) -> bool:
        """A round without any gradient or record since its checkpoint is carried, apart from its branches."""
        names = usage.names_with_gradient
        return self._is_resumed and bool(names) and name not in names and count_records(self.record_sets[key]) > 0

    def _examine_statistic(self, part: TensorPart, key: Key, usage: RoundUsage, first_rank: RoundUsage | None) -> None:
        record_sets = self.record_sets[key]
        if first_rank is not None:
            branches = (it for it, _ in first_rank.usages if isinstance(it, Branch) and it.path == key)
            experts = (it for it in first_rank.token_counts if key in (it, SHARED_KEY))
            record_sets = first_rank.get_record_sets(*branches, *experts)
        if shortfall := self._site._find_shortfall(key, _count_keys(record_sets)):
            self._discarded_tensors[part.name] = shortfall
        elif (share := usage.record_shares.get(part.name, 0)) > max(
            MAX_RECORD_SHARE, 1 / self._site._floors.min_records
        ):
            self._discarded_tensors[part.name] = (
                f"one record, or passes in training mode without add_records, supplied {share:.0%} of it"
            )

    def _find_uncountable_tensors(self, usage: RoundUsage) -> None:
        for subject in (subject for subject, it in usage.usages if it.is_uncountable):
            if isinstance(subject, Vocabulary) and (name := subject.axes[0][0]) in self.rare_words:
                self.unsendable_tensors[name] = (
                    "it is indexed without a module, so the records of its rows are unknown. Call an nn.Embedding "
                    f"instead; or, if no row is a word, {format_remedy(f'position_tables={[subject.path]}')}"
                )
            elif isinstance(subject, Branch) and subject.path in self.counts and not self.counts[subject.path].records:
                is_large = usage.count_tokens(subject) >= self._site._floors.min_records
                self.unsendable_tensors |= dict.fromkeys(
                    (name for name in subject.names if is_large and self._shared_keys[name] == subject.path),
                    f"module {subject.path!r} is called outside of the model's forward, without one row for each "
                    "identifier, so its records are unknown. Pass it the whole batch, or move the call into forward",
                )

    def _find_uncalled_embeddings(self, binding: ModelBinding, usage: RoundUsage) -> None:
        """Find the tables that data has trained although no module that holds them has counted a token."""
        tables = [(subject, it) for subject, it in usage.usages if isinstance(subject, Vocabulary)]
        counted_names = {name for table, it in tables if it.token_counts.any() for name, _ in table.axes}
        for table in (table for table, _ in tables if table.kind == "embedding"):
            for name in {name for name, _ in table.axes} - counted_names:
                is_trained = usage.gradient_sources.get(name) == GradientSource.DATA
                if is_trained and binding.locations[name].path.startswith(f"{table.path}."):
                    self.unsendable_tensors[name] = (
                        f"the model reads it without calling module {table.path!r}, so the records of its rows are "
                        "unknown. Call the module with the indexes, or with torch.arange for all rows; or, if no row "
                        f"is a word, {format_remedy(f'position_tables={[table.path]}')}"
                    )

    def list_edited_parts(self) -> set[str]:
        """Return the parts that `edit_deltas` may change."""
        return {*self.rare_words, *self._discarded_tensors}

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

    def edit_deltas(self, deltas: Arrays, base: Arrays) -> None:
        """Remove from this round's `deltas` what is neither sent nor carried."""
        for name in deltas.keys() & self.rare_words.keys():
            if 0 in self.rare_words[name]:
                center_common_rows(deltas[name], base[name], self.rare_words[name][0], self._absent_words[name][0])
            for axis, is_rare in self.rare_words[name].items():
                np.moveaxis(deltas[name], axis, 0)[is_rare] = 0
        for name in deltas.keys() & self._discarded_tensors.keys():
            deltas[name] *= 0  # A NaN remains, and shows the divergence.

    def compute_router_decay(
        self, name: str, delta: NDArray[np.float32], base: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """Return the part of this round's `delta` that would hide a withheld row's trace. Carried rows keep theirs."""
        if name not in self._protected_routers or not (factor := estimate_decay(delta, base)):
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
            self._discarded_progress |= dict.fromkeys(rows, f"this round's row of expert {key} has {shortfall}")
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
                self._discarded_progress[name] = f"only some of the carried rounds of {key!r} trained it"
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
                self._shared_tokens[key],
                self.record_sets[key],
                base_checksum=compute_checksum(base, names),
            )
            if is_released and (progress.has_changes() or not self.needs_records(key)):
                deltas, updates[key] = self.bound_deltas(key, self.compute_total(key, progress)), None
                released_deltas |= {name: deltas[name] for name in names & deltas.keys()}
            elif progress.has_changes():
                updates[key] = self.compute_total(key, progress)
        return released_deltas, updates

    def describe_withheld_tensors(self) -> dict[str, str]:
        descriptions = {key: self.shortfalls[key] for key in self._shared_keys.values() if key in self.shortfalls}
        for name, axes in self.rare_words.items():
            words = " and ".join(f"{it.sum()} of {len(it)} words" for it in axes.values() if it.any())
            descriptions[name] = f"{words}, each in fewer than {self._site._floors.min_records} records"
        for name, description in (self._discarded_progress | self._discarded_tensors).items():
            if self._shared_keys.get(name) not in descriptions:
                descriptions[name] = description
        return descriptions


def count_missing_tokens(site: Site, carry: CarryStore) -> list[int]:
    """Return, for each expert, the fewest further tokens with which it could meet the floors."""
    floors, experts = site._floors, range(len(site.layout.experts))
    if floors.min_records == floors.min_positions == 0:
        return [0] * len(experts)
    counts = [_count_keys(carry.read_progress(expert, includes_deltas=False).record_sets) for expert in experts]
    if any(count.positions for count in counts):
        counts = [RecordCount(count.records, count.positions or 0) for count in counts]
    return [max(floors.count_missing(expert, count)) for expert, count in enumerate(counts)]


def _count_keys(record_sets: RecordSets, round_records: int | None = None) -> RecordCount:
    return RecordCount(count_records(record_sets), len(record_sets.get("positions", ())) or None, round_records)
