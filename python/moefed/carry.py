"""Progress that a site has trained and not yet sent, on the site's disk.

Invariants:
- The index names the files that count. A file is durable before the index names it, and is never modified.
- What a submission sends has left the store before it is spooled. Its changes take effect if and only if the cluster
  acknowledges it: until `settle_submission`, the index also keeps the entries from before those changes. Carried
  progress is therefore merged exactly once, whenever the process ends.
- Each round starts from the published weights, so a sum of rounds would overshoot. What is sent is the multiple of the
  sum that is closest to the last round's update, with that round's tokens. A much larger earlier update sets the
  multiple instead, less the distance that versions have moved those weights since. See journal/carried-progress.md.
- Stored records are keyed hashes, whose key is not in the state directory.
"""

import math
import re
import shutil
import uuid
import zipfile
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from moefed._state_files import LOGGER, convert_os_errors, read_record, replace_file, sync_directory, write_record
from moefed.errors import StorageError
from moefed.usage import KEY_MASK

FORMAT_VERSION = 2
MIN_LAST_ROUND_SHARE = 1 / 2
"""Below this share of what remains of an earlier update, the last round's does not set the size of the sum."""
BASE_SAMPLE_LENGTH = 4096
OWN_FILE_NAME = re.compile(r"[0-9a-f]{32}\.(npz|tmp)")

Key: TypeAlias = int | str
"""An expert's index, or a name for a part of the gate."""
Entries: TypeAlias = dict[Key, tuple[str, int]]
"""The file name and the token count of each key."""


@dataclass(frozen=True)
class Progress:
    deltas: dict[str, NDArray[np.float32]] = field(default_factory=dict)
    token_count: int = 0
    record_sets: dict[str, NDArray[Any]] = field(default_factory=dict)
    """Named sets of what shaped the deltas, each a sorted array without duplicates."""
    scale: float = 1.0
    """The factor with which the deltas are sent. One factor for all rounds keeps each record's share of the sum."""
    round_token_count: int = 0
    """The tokens of the last round, with which the deltas are sent."""
    base_sample: NDArray[np.float32] | None = None
    """The `sample_weights` that the last round started from. Release 0.3.1 stored none."""

    def __add__(self, other: "Progress") -> "Progress":
        deltas, record_sets = self.deltas | other.deltas, self.record_sets | other.record_sets
        for name in self.deltas.keys() & other.deltas.keys():
            deltas[name] = self.deltas[name] + other.deltas[name]
        for name in self.record_sets.keys() & other.record_sets.keys():
            record_sets[name] = np.union1d(self.record_sets[name], other.record_sets[name])
        return Progress(deltas, self.token_count + other.token_count, record_sets)

    def has_changes(self) -> bool:
        return any(delta.any() for delta in self.deltas.values())

    def compute_product(self, other: "Progress") -> float:
        """Return the inner product of the deltas."""
        names = sorted(self.deltas.keys() & other.deltas.keys())
        return sum(float((self.deltas[name] * other.deltas[name]).sum()) for name in names)


class CarryStore:
    def __init__(self, state_directory: Path, compute_keyed_hashes: Callable[[bytes], bytes]) -> None:
        self._compute_keyed_hashes = compute_keyed_hashes
        self._key_id = compute_keyed_hashes(b"\xff" * 8).hex()
        self.max_abs_delta = math.inf
        """The cluster's limit. Progress beyond it would make every submission that includes it invalid."""
        self._directory = state_directory / "carry"
        self._index_path = self._directory / "index.json"
        index = read_record(self._index_path, FORMAT_VERSION)
        self._summaries: dict[str, Progress] = {}
        """The progress, without its deltas, of the files that have been read or written, by file name."""
        self.pending_base_version: int | None = index.get("pending_base_version")
        """The base version of the submission that awaits `settle_submission`."""
        self._republished_version: int = index.get("republished_version", 0)
        self._entries = self._verify_entries(index.get("entries", []))
        self._previous_entries = self._verify_entries(index.get("previous_entries", []))
        self._remove_unindexed_files()
        if index and index.get("key_id") != self._key_id:
            entries = [self._migrate_entries(it, index["format"]) for it in (self._entries, self._previous_entries)]
            self._write_index(entries[0], entries[1], self.pending_base_version)

    def hash_record_sets(self, record_sets: dict[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
        """Return a round's sets in the form that the store holds. The bits above a record's hash stay."""

        def hash_keys(keys: NDArray[np.int64]) -> NDArray[np.int64]:
            hashes = np.frombuffer(self._compute_keyed_hashes((keys & KEY_MASK).tobytes()), np.int64)
            return np.unique(keys & ~KEY_MASK | hashes & KEY_MASK)

        return {name: hash_keys(keys) for name, keys in record_sets.items()}

    def _migrate_entries(self, entries: Entries, format_version: int) -> Entries:
        """Key the hashes of format 1. Those of a replaced token cannot be matched, so their count starts again."""
        migrated_entries: Entries = {}
        for key, entry in entries.items():
            progress = self._read_file(*entry)
            record_sets = progress.record_sets
            if format_version > 1:
                # One position remains, because the floor of positions applies only to a set that has any.
                record_sets = {name: keys[: int(name == "positions")] for name, keys in record_sets.items()}
            progress = replace(progress, record_sets=self.hash_record_sets(record_sets))
            migrated_entries[key] = self._write_file(progress), progress.token_count
        return migrated_entries

    def replace_records(self, key: Key, record_sets: dict[str, NDArray[Any]]) -> None:
        """Keep the carried deltas of `key`. `record_sets` are in the form that the store holds."""
        progress = replace(self.read_progress(key), record_sets=record_sets)
        entries = self._entries | {key: (self._write_file(progress), progress.token_count)}
        self._write_index(entries, self._previous_entries, self.pending_base_version)

    def discard_progress(self, key: Key) -> None:
        entries = {other: entry for other, entry in self._entries.items() if other != key}
        self._write_index(entries, self._previous_entries, self.pending_base_version)

    def move_deltas(self, source: str, targets: Mapping[str, str]) -> None:
        """Move each delta of `source` that `targets` names to the key that it gives, atomically.

        The records of `source` may not have reached those tensors, so they do not count for the new key.
        """
        entries = [self._move_entries(it, source, targets) for it in (self._entries, self._previous_entries)]
        if entries != [self._entries, self._previous_entries]:
            self._write_index(entries[0], entries[1], self.pending_base_version)

    def _move_entries(self, entries: Entries, source: str, targets: Mapping[str, str]) -> Entries:
        if source not in entries or not self._read_file(*entries[source], targets.__contains__).deltas:
            return entries
        progress = self._read_file(*entries[source])
        groups: dict[str, dict[str, NDArray[np.float32]]] = {}
        for name, delta in progress.deltas.items():
            groups.setdefault(targets.get(name, source), {})[name] = delta
        entries = {key: entry for key, entry in entries.items() if key != source}
        for key, deltas in groups.items():
            moved = replace(progress, deltas=deltas, record_sets=progress.record_sets if key == source else {})
            if key in entries:
                stored = self._read_file(*entries[key])
                moved = replace(stored, deltas=(stored + moved).deltas)
            if moved.has_changes():
                entries[key] = self._write_file(moved), moved.token_count
        return entries

    def _verify_entries(self, items: list[Any]) -> Entries:
        entries: Entries = {}
        for key, (file_name, token_count) in items:
            if _is_intact(self._directory / file_name):
                entries[key] = file_name, token_count
            else:
                LOGGER.warning("discarding the damaged carried progress of %r, with %d tokens", key, token_count)
        return entries

    def get_token_counts(self) -> dict[Key, int]:
        return {key: token_count for key, (_, token_count) in self._entries.items()}

    def read_progress(self, key: Key, *, includes_deltas: bool = True) -> Progress:
        """Return empty progress if none is carried for `key`."""
        if key not in self._entries:
            return Progress()
        file_name, token_count = self._entries[key]
        if includes_deltas or file_name not in self._summaries:
            progress = self._read_file(file_name, token_count, lambda _: includes_deltas)
            self._summaries[file_name] = replace(progress, deltas={})
            return progress
        return self._summaries[file_name]

    def _read_file(
        self, file_name: str, token_count: int, includes_delta: Callable[[str], bool] = lambda _: True
    ) -> Progress:
        groups: dict[str, dict[str, NDArray[Any]]] = {"deltas": {}, "record_sets": {}, "sum": {}}
        try:
            with np.load(self._directory / file_name) as archive:
                for member in archive:
                    group, name = member.split("/", 1)
                    if group != "deltas" or includes_delta(name):
                        groups[group][name] = archive[member]
        except (OSError, EOFError, ValueError, zipfile.BadZipFile) as error:
            raise StorageError(f"cannot read {self._directory / file_name} ({error}); open the site again") from error
        progress, summary = Progress(groups["deltas"], token_count, groups["record_sets"]), groups["sum"]
        if "scale" in summary:
            progress = replace(progress, base_sample=summary.get("base_sample"))
            return replace(progress, scale=float(summary["scale"]), round_token_count=int(summary["round_token_count"]))
        # Format 1 has only the norm of the largest round.
        scale = min(1.0, float(summary["max_round_norm"]) / (math.sqrt(progress.compute_product(progress)) or 1))
        return replace(progress, scale=scale, round_token_count=max(1, round(scale * token_count)))

    def compute_total(self, key: Key, progress: Progress) -> Progress:
        """Return the carried progress plus one round's, whose tokens and records count only if it changed something."""
        carried = self.read_progress(key)
        if not progress.has_changes():
            return carried
        total = carried + replace(progress, record_sets=self.hash_record_sets(progress.record_sets))
        scale, previous_base, base = 1.0, carried.base_sample, progress.base_sample
        if carried.deltas:
            squared_norm = total.compute_product(total) or 1
            scale = total.compute_product(progress) / squared_norm
            if base is not None and previous_base is not None and base.shape == previous_base.shape:
                # Other sites can have made at most as much of the earlier update as the weights have moved.
                carried_norm = math.sqrt(carried.compute_product(carried)) or 1
                remaining_scale = max(0.0, carried.scale - float(np.linalg.norm(base - previous_base)) / carried_norm)
                carried_scale = remaining_scale * total.compute_product(carried) / squared_norm
                scale = carried_scale if scale < MIN_LAST_ROUND_SHARE * carried_scale else scale
        scale = min(max(scale, 0.0), 1.0)
        return replace(total, scale=scale, round_token_count=progress.token_count, base_sample=base)

    def compute_scale(self, total: Progress) -> float:
        """Return the factor of the deltas to send, which keeps them within the cluster's limit."""
        magnitude = max(map(compute_magnitude, total.deltas.values()), default=0.0)
        return total.scale if total.scale * magnitude < self.max_abs_delta else self.max_abs_delta / magnitude / 2

    def discard_stale_progress(self, republished_version: int) -> None:
        """Discard everything, once, before the site trains on `republished_version` or a later one."""
        if republished_version > self._republished_version:
            self._republished_version = republished_version
            if self._entries or self._previous_entries:
                LOGGER.warning(
                    "discarding the carried progress: version %d is a revert or restore", republished_version
                )
                self._write_index({}, {}, self.pending_base_version)

    def check_free_space(self, byte_count: int) -> None:
        with convert_os_errors():
            free_count = shutil.disk_usage(self._directory.parent).free
        if free_count < byte_count:
            raise StorageError(f"{self._directory.parent} has {free_count} free bytes, expected at least {byte_count}")

    def write_progress(self, updates: Iterable[tuple[Key, Progress | None]], base_version: int | None = None) -> None:
        """Replace the progress of each key, or remove it for None, atomically. `updates` is consumed one at a time.

        With `base_version`, the updates belong to the submission for that base. Those that remove what it sends must
        be written before it is spooled; others may follow until it is settled.
        """
        assert self.pending_base_version in (None, base_version), "the previous submission is not settled"
        entries = dict(self._entries)
        try:
            for key, progress in updates:
                entries.pop(key, None)
                if progress is not None:
                    entries[key] = self._write_file(progress), progress.token_count
        except BaseException:
            with convert_os_errors():
                for file_name, _ in set(entries.values()) - set(self._entries.values()):
                    (self._directory / file_name).unlink()
            raise
        if entries != self._entries:
            previous_entries = self._entries if self.pending_base_version is None else self._previous_entries
            self._write_index(entries, {} if base_version is None else previous_entries, base_version)

    def settle_submission(self, is_acknowledged: bool, *, is_outlier: bool = False) -> None:
        """Keep or undo the pending updates. Call it only once no spooled submission for their base is undecided.

        Progress that an outlier sent is discarded: if it caused the refusal, every later submission would be refused.
        """
        if self.pending_base_version is not None:
            entries = self._entries if is_acknowledged else self._previous_entries
            if is_outlier:
                entries = {key: entry for key, entry in entries.items() if key in self._entries}
            self._write_index(entries, {}, None)

    def _write_file(self, progress: Progress) -> str:
        members: dict[str, Any] = {f"record_sets/{name}": array for name, array in progress.record_sets.items()}
        members |= {f"deltas/{name}": delta for name, delta in progress.deltas.items()}
        members |= {"sum/scale": progress.scale, "sum/round_token_count": progress.round_token_count}
        if progress.base_sample is not None:
            members["sum/base_sample"] = progress.base_sample
        if not self._directory.exists():
            with convert_os_errors():
                self._directory.mkdir(mode=0o700)
                sync_directory(self._directory.parent)
        file_name = f"{uuid.uuid4().hex}.npz"
        with replace_file(self._directory / file_name) as file:
            np.savez(file, **members)
        self._summaries[file_name] = replace(progress, deltas={})
        return file_name

    def _write_index(self, entries: Entries, previous_entries: Entries, base_version: int | None) -> None:
        fields = {"entries": list(entries.items()), "previous_entries": list(previous_entries.items())}
        versions = {"pending_base_version": base_version, "republished_version": self._republished_version}
        write_record(self._index_path, FORMAT_VERSION, {**fields, **versions, "key_id": self._key_id})
        self._entries, self._previous_entries, self.pending_base_version = entries, previous_entries, base_version
        self._remove_unindexed_files()

    def _remove_unindexed_files(self) -> None:
        file_names = {file_name for file_name, _ in [*self._entries.values(), *self._previous_entries.values()]}
        self._summaries = {name: self._summaries[name] for name in file_names & self._summaries.keys()}
        with convert_os_errors():
            for path in self._directory.glob("*"):
                if OWN_FILE_NAME.fullmatch(path.name) and path.name not in file_names:
                    path.unlink()


def sample_weights(arrays: Mapping[str, NDArray[np.float32]], names: Iterable[str]) -> NDArray[np.float32]:
    """Return a vector whose distance from that of other values of these arrays estimates their distance."""
    vectors = [arrays[name].reshape(-1) for name in sorted(names)]
    stride = sum(map(len, vectors)) // BASE_SAMPLE_LENGTH | 1
    return np.concatenate([np.zeros(0, np.float32), *(vector[::stride] * stride**0.5 for vector in vectors)])


def compute_magnitude(delta: NDArray[np.float32]) -> float:
    return float(np.maximum(delta.max(initial=0), -delta.min(initial=0)))


def _is_intact(path: Path) -> bool:
    with convert_os_errors():
        try:
            with zipfile.ZipFile(path) as archive:
                return archive.testzip() is None
        except (FileNotFoundError, zipfile.BadZipFile):
            return False
