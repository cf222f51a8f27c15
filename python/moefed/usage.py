"""The tokens and the distinct records that trained each expert.

A record is known by a 40-bit hash of its identifier, and a set keeps only as many of the smallest hashes as its floor
requires. Sets therefore have a bounded size and merge in any order, and a hash collision can only lower a count.

A row that mixes several records counts as one, and only if none of them has counted already. Any one of them may be
what selected the expert, so the count must not exceed the fewest records that could explain every row.
"""

import hashlib
import itertools
import numbers
import os
import uuid
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, field, replace
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from moefed.errors import InvalidInputError

Keys: TypeAlias = NDArray[np.int64]
Indexes: TypeAlias = NDArray[np.int64]
Flags: TypeAlias = NDArray[np.bool_]
RecordSets: TypeAlias = dict[str, Keys]

KEY_BITS = 40
KEY_MASK = 2**KEY_BITS - 1
NO_KEYS: Keys = np.empty(0, np.int64)


def hash_identifiers(ids: Any) -> Keys:
    """Return an array of the shape of `ids`. An integer and its decimal string are the same identifier."""
    ids = ids.tolist() if hasattr(ids, "tolist") else ids
    if isinstance(ids, str | bytes | Set | Mapping) or not isinstance(ids, Iterable):
        raise InvalidInputError(f"ids has type {type(ids).__name__}, expected a sequence with one identifier per row")
    identifiers = np.array(list(ids), dtype=object)
    if identifiers.ndim > 2:
        raise InvalidInputError(f"ids has shape {list(identifiers.shape)}, expected [rows] or [rows, positions]")
    return np.array([_hash_identifier(value) for value in identifiers.flat], np.int64).reshape(identifiers.shape)


def hash_rows(ids: Any, *mixed_ids: Any) -> Keys:
    """Return an array of the shape of `ids`, with a last axis for the records that each element mixes."""
    members = [hash_identifiers(it) for it in (ids, *mixed_ids)]
    if len({keys.shape for keys in members}) > 1:
        raise InvalidInputError(
            f"ids and mixed_ids have shapes {[list(it.shape) for it in members]}, expected one shape"
        )
    keys = np.stack(members, -1)
    return keys[:, 0] if keys.shape[1:-1] == (1,) else keys


def encode_identifier(identifier: Any) -> bytes:
    identifier = identifier.tolist() if hasattr(identifier, "tolist") else identifier
    if isinstance(identifier, bool) or not isinstance(identifier, str | bytes | numbers.Integral | uuid.UUID):
        raise InvalidInputError(f"an identifier is a {type(identifier).__name__}, expected str, bytes, int or UUID")
    return identifier if isinstance(identifier, bytes) else str(identifier).encode(errors="surrogatepass")


def index_patients(patients: Mapping[Any, Any]) -> dict[bytes, Any]:
    """Return the keys of `patients`, by the identifier of their budget."""
    if not isinstance(patients, Mapping):
        raise InvalidInputError(
            f"patients has type {type(patients).__name__}, expected a mapping from each patient's identifier to all of "
            "that patient's records"
        )
    keys = list(patients)
    if len(index := {encode_identifier(key): key for key in keys}) < len(keys):
        raise InvalidInputError('patients has two keys for one identifier, such as 7 and "7"; join their records')
    return index


def _hash_identifier(identifier: Any) -> int:
    return int.from_bytes(hashlib.blake2b(encode_identifier(identifier), digest_size=KEY_BITS // 8).digest())


def rank_duplicates(values: NDArray[np.int64]) -> Indexes:
    """Return, for each element of `values`, the number of equal elements before it."""
    order = np.argsort(values, kind="stable")
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return ranks


def _map_entries(entries: Keys, indexes: Indexes | None) -> Keys:
    return entries if indexes is None else indexes[entries >> KEY_BITS] << KEY_BITS | entries & KEY_MASK


class KeySets:
    """A set of at most `limit` keys for each of `set_count` indexes, as one sorted array of (index, key) entries."""

    def __init__(self, set_count: int, limit: int) -> None:
        self._set_count, self._limit = set_count, limit
        self._entries = NO_KEYS
        self._additions: list[Keys] = []
        self._addition_count = 0
        self.is_full: Flags = np.zeros(set_count, bool) if limit else np.ones(set_count, bool)
        """May lag behind the latest additions."""

    def add_keys(self, indexes: Indexes, keys: Keys) -> None:
        self._add_entries([indexes << KEY_BITS | keys & KEY_MASK])

    def add_sets(self, other: "KeySets", indexes: Indexes | None) -> None:
        if other._additions or len(other._entries):
            self._add_entries([_map_entries(entries, indexes) for entries in (other._entries, *other._additions)])

    def _add_entries(self, arrays: list[Keys]) -> None:
        # Sorting waits until the size has doubled, which keeps the cost per key logarithmic.
        if self._addition_count > len(self._entries):
            self.merge_additions()
        self._additions += filter(len, arrays)
        self._addition_count += sum(map(len, arrays))

    def merge_additions(self) -> None:
        if self._additions:
            entries = np.sort(np.concatenate([self._entries, *self._additions]))
            entries = entries[np.diff(entries, prepend=-1) != 0]
            indexes, is_kept = entries >> KEY_BITS, np.ones(len(entries), bool)
            is_kept[self._limit :] = indexes[self._limit :] != indexes[: max(0, len(indexes) - self._limit)]
            self._entries = entries[is_kept]
            self._additions, self._addition_count = [], 0
            self.is_full = self.count_keys() >= self._limit

    def retain_sets(self, is_kept: Flags) -> None:
        entries = self.get_entries()
        self._entries = entries[is_kept[entries >> KEY_BITS]]
        self.is_full = self.count_keys() >= self._limit

    def count_keys(self) -> Indexes:
        self.merge_additions()
        return np.bincount(self._entries >> KEY_BITS, minlength=self._set_count)

    def get_entries(self) -> Keys:
        self.merge_additions()
        return self._entries

    def get_keys(self, index: int) -> Keys:
        self.merge_additions()
        start, end = np.searchsorted(self._entries, [index << KEY_BITS, (index + 1) << KEY_BITS])
        keys: Keys = self._entries[start:end] & KEY_MASK
        return keys


class MixedSets:
    """For each of `set_count` indexes, at most `limit` mixed rows, no two of which have a record in common."""

    def __init__(self, set_count: int, limit: int) -> None:
        self._set_count, self._limit = set_count, limit
        self._rows: Keys = NO_KEYS.reshape(0, 1)
        """The (index, key) entries of each row's records."""

    def add_rows(self, indexes: Indexes, keys: Keys) -> None:
        self._add_entries(indexes[:, None] << KEY_BITS | keys)

    def add_sets(self, other: "MixedSets", indexes: Indexes | None) -> None:
        if len(other._rows):
            self._add_entries(_map_entries(other._rows, indexes))

    def _add_entries(self, rows: Keys) -> None:
        while len(rows) and len(rows := rows[~np.isin(rows, self._rows).any(1)]):
            _, first_indexes, inverse = np.unique(rows, return_index=True, return_inverse=True)
            first_rows = (first_indexes // rows.shape[1])[inverse.reshape(rows.shape)]
            new_rows = rows[(first_rows == np.arange(len(rows))[:, None]).all(1)]
            width = max(self._rows.shape[1], rows.shape[1])
            merged = np.concatenate([it.take(range(width), 1, mode="clip") for it in (self._rows, new_rows)])
            self._rows = merged[rank_duplicates(merged[:, 0] >> KEY_BITS) < self._limit]
            row_counts = np.bincount(self._rows[:, 0] >> KEY_BITS, minlength=self._set_count)
            rows = rows[row_counts[rows[:, 0] >> KEY_BITS] < self._limit]

    def retain_sets(self, is_kept: Flags) -> None:
        self._rows = self._rows[is_kept[self._rows[:, 0] >> KEY_BITS]]

    def get_members(self, index: int) -> Keys:
        """Return (row number, key) entries. The numbers are random, so that those of other ranks and rounds differ."""
        if not len(self._rows):
            return NO_KEYS
        keys = self._rows[self._rows[:, 0] >> KEY_BITS == index] & KEY_MASK
        row_numbers = np.frombuffer(os.urandom(8 * len(keys)), np.int64) & (2**63 - 1 - KEY_MASK)
        return np.unique(row_numbers[:, None] | keys)


def select_mixed_rows(members: Keys, counted_keys: Keys) -> Keys:
    """Return the entries of those rows of `members` that share no record with each other or with `counted_keys`."""
    used_keys = set(counted_keys.tolist())
    entries: list[int] = []
    for _, row in itertools.groupby(members.tolist(), lambda entry: entry >> KEY_BITS):
        if used_keys.isdisjoint(row_entries := {entry & KEY_MASK: entry for entry in row}):
            used_keys.update(row_entries)
            entries += row_entries.values()
    return np.array(entries, np.int64)


def count_records(record_sets: RecordSets) -> int:
    keys = record_sets.get("records", NO_KEYS)
    if "mixed" not in record_sets:
        return len(keys)
    return len(keys) + len(np.unique(select_mixed_rows(record_sets["mixed"], keys) >> KEY_BITS))


class Usage:
    """Token counts, records and (record, position) pairs for each of `size` experts or tensors."""

    def __init__(self, size: int, record_limit: int, position_limit: int) -> None:
        self.token_counts: Indexes = np.zeros(size, np.int64)
        self.has_output_gradient: Flags = np.zeros(size, bool)
        """Whether any of the counted tokens had a gradient."""
        self.records = KeySets(size, record_limit)
        self.mixed_rows = MixedSets(size, record_limit)
        self.positions = KeySets(size, position_limit)
        self.error: InvalidInputError | None = None
        """Why some tokens could not be assigned to records."""

    def add_records(self, indexes: Indexes, keys: Keys) -> None:
        """Credit each of `indexes` with a row of `keys`, which has a column for each record that is mixed."""
        if keys.shape[1] > 1:
            is_mixed = (keys != keys[:, :1]).any(1)
            self.mixed_rows.add_rows(indexes[is_mixed], keys[is_mixed])
            indexes, keys = indexes[~is_mixed], keys[~is_mixed]
        self.records.add_keys(indexes, keys[:, 0])

    def retain_indexes(self, is_kept: Flags) -> None:
        self.token_counts[~is_kept] = 0
        for sets in (self.records, self.mixed_rows, self.positions):
            sets.retain_sets(is_kept)

    def add_usage(self, other: "Usage", indexes: Indexes | None = None) -> None:
        """Index `i` of `other` is `indexes[i]` here."""
        selection = slice(None) if indexes is None else indexes
        self.token_counts[selection] += other.token_counts
        self.has_output_gradient[selection] |= other.has_output_gradient
        self.records.add_sets(other.records, indexes)
        self.mixed_rows.add_sets(other.mixed_rows, indexes)
        self.positions.add_sets(other.positions, indexes)
        self.error = self.error or other.error


@dataclass
class RoundUsage:
    """What one process trained in a round. Adding those of several ranks sums the tokens and unites the records."""

    expert_count: int
    tensor_indexes: Mapping[str, int]
    """By part name, the index of its parameter in each of `usages`. The experts' own indexes precede those."""
    usages: list[Usage]
    """One for each rank."""
    frozen_usages: list[Usage] = field(default_factory=list)
    """The tokens that reached an expert while it was frozen. They shape its router."""
    has_skipped_step: bool = False
    has_gradient: dict[str, bool] = field(default_factory=dict)
    """For each part whose parameter or adapter has had a gradient, whether any came from data."""
    common_indexes: dict[tuple[str, int], Flags] = field(default_factory=dict)
    """By part name and axis, the rows or columns that enough patients have trained."""
    sparse_indexes: dict[tuple[str, int], Flags] = field(default_factory=dict)
    """Those that any patient has trained, for the axes on which a record may have trained only some."""
    record_shares: dict[str, float] = field(default_factory=dict)
    """By the name of a running statistic, the largest weight of one record in it on the first rank."""

    def __add__(self, other: "RoundUsage") -> "RoundUsage":
        return replace(
            self,
            usages=self.usages + other.usages,
            frozen_usages=self.frozen_usages + other.frozen_usages,
            has_skipped_step=self.has_skipped_step or other.has_skipped_step,
            has_gradient=_unite_flags(self.has_gradient, other.has_gradient),
            common_indexes=_unite_flags(self.common_indexes, other.common_indexes),
            sparse_indexes=_unite_flags(self.sparse_indexes, other.sparse_indexes),
        )

    def select_first_rank(self) -> "RoundUsage":
        return replace(self, usages=self.usages[:1])

    def select_frozen_experts(self) -> "RoundUsage":
        return replace(self, usages=self.frozen_usages)

    @property
    def token_counts(self) -> dict[int, int]:
        counts = np.sum([usage.token_counts[: self.expert_count] for usage in self.usages], 0)
        return {expert: count for expert, count in enumerate(counts.tolist()) if count}

    def get_record_sets(self, *keys: int | str) -> RecordSets:
        """Return the records, and the (record, position) pairs, that trained any of the experts or parts `keys`."""
        indexes = {key if isinstance(key, int) else self.tensor_indexes[key] for key in keys}
        entries = [(usage, index) for usage in self.usages for index in indexes]
        members = _unite_keys([usage.mixed_rows.get_members(index) for usage, index in entries])
        return {
            "records": _unite_keys([usage.records.get_keys(index) for usage, index in entries]),
            "positions": _unite_keys([usage.positions.get_keys(index) for usage, index in entries]),
        } | ({"mixed": members} if len(members) else {})


def _unite_flags(first: dict[Any, Any], second: dict[Any, Any]) -> dict[Any, Any]:
    return first | {key: flags | first.get(key, False) for key, flags in second.items()}


def _unite_keys(arrays: list[Keys]) -> Keys:
    return arrays[0] if len(arrays) == 1 else np.unique(np.concatenate([NO_KEYS, *arrays]))
