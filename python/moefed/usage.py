"""The tokens and the distinct records that trained each expert.

A record is known by a 40-bit hash of its identifier, and a set keeps only as many of the smallest hashes as its floor
requires. Sets therefore have a bounded size and merge in any order, and a hash collision can only lower a count.

A row that mixes several records counts as one, and only if none of them has counted already. Any one of them may be
what selected the expert, so the count must not exceed the fewest records that could explain every row.
"""

import copy
import hashlib
import itertools
import numbers
import os
import uuid
from collections import Counter
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import cached_property
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from moefed.errors import InvalidInputError

Keys: TypeAlias = NDArray[np.int64]
Indexes: TypeAlias = NDArray[np.int64]
Flags: TypeAlias = NDArray[np.bool_]
RecordSets: TypeAlias = dict[str, Keys]

KEY_BITS = 40
KEY_MASK = 2**KEY_BITS - 1
MAX_WORD_DENSITY = 0.25
USAGE_OVERHEAD_BYTES = 2048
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


def _hash_identifier(identifier: Any) -> int:
    return int.from_bytes(hashlib.blake2b(encode_identifier(identifier), digest_size=KEY_BITS // 8).digest())


def rank_duplicates(values: NDArray[np.int64]) -> Indexes:
    """Return, for each element of `values`, the number of equal elements before it."""
    order = np.argsort(values, kind="stable")
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return ranks


class KeySets:
    """A set of at most `limit` keys for each of `set_count` indexes, as one sorted array of (index, key) entries."""

    def __init__(self, set_count: int, limit: int) -> None:
        self._set_count, self._limit = set_count, limit
        self._entries = NO_KEYS
        self._additions: list[Keys] = []
        self._addition_count = 0
        self.is_full: Flags = np.zeros(set_count, bool) if limit else np.ones(set_count, bool)
        """May lag behind the latest additions."""
        self.are_all_full = limit == 0

    def copy_sets(self) -> "KeySets":
        (sets := copy.copy(self))._additions = list(self._additions)
        return sets

    def add_keys(self, indexes: Indexes, keys: Keys) -> None:
        self._add_entries([indexes << KEY_BITS | keys & KEY_MASK])

    def add_sets(self, other: "KeySets") -> None:
        if other._additions or len(other._entries):
            self._add_entries([other._entries, *other._additions])

    def _add_entries(self, arrays: list[Keys]) -> None:
        # Sorting waits until the size has doubled, which keeps the cost per key logarithmic.
        if self._addition_count > len(self._entries):
            self._merge_additions()
        self._additions += filter(len, arrays)
        self._addition_count += sum(map(len, arrays))

    def _merge_additions(self) -> None:
        if self._additions:
            entries = np.sort(np.concatenate([self._entries, *self._additions]))
            entries = entries[np.diff(entries, prepend=-1) != 0]
            indexes, is_kept = entries >> KEY_BITS, np.ones(len(entries), bool)
            is_kept[self._limit :] = indexes[self._limit :] != indexes[: max(0, len(indexes) - self._limit)]
            self._entries = entries[is_kept]
            self._additions, self._addition_count = [], 0
            self._update_full_flags()

    def retain_sets(self, is_kept: Flags) -> None:
        entries = self.get_entries()
        self._entries = entries[is_kept[entries >> KEY_BITS]]
        self._update_full_flags()

    def _update_full_flags(self) -> None:
        self.is_full = self.count_keys() >= self._limit
        self.are_all_full = bool(self.is_full.all())

    def count_keys(self) -> Indexes:
        self._merge_additions()
        return np.bincount(self._entries >> KEY_BITS, minlength=self._set_count)

    def get_entries(self) -> Keys:
        self._merge_additions()
        return self._entries

    def get_keys(self, index: int) -> Keys:
        self._merge_additions()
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

    def add_sets(self, other: "MixedSets") -> None:
        self._add_entries(other._rows)

    def _add_entries(self, rows: Keys) -> None:
        while len(rows) and len(rows := rows[~np.isin(rows, self._rows).any(1)]):
            _, first_indexes, inverse = np.unique(rows, return_index=True, return_inverse=True)
            first_rows = (first_indexes // rows.shape[1])[inverse.reshape(rows.shape)]
            new_rows = rows[(first_rows == np.arange(len(rows))[:, None]).all(1)]
            width = max(self._rows.shape[1], rows.shape[1])
            merged = np.concatenate([it.take(range(width), 1, mode="clip") for it in (self._rows, new_rows)])
            self._rows = merged[rank_duplicates(merged[:, 0] >> KEY_BITS) < self._limit]
            rows = rows[self.count_rows(NO_KEYS)[rows[:, 0] >> KEY_BITS] < self._limit]

    def retain_sets(self, is_kept: Flags) -> None:
        self._rows = self._rows[is_kept[self._rows[:, 0] >> KEY_BITS]]

    def count_rows(self, counted_entries: Keys) -> Indexes:
        """Return, for each index, the rows that have no record in `counted_entries`."""
        rows = self._rows[~np.isin(self._rows, counted_entries).any(1)]
        return np.bincount(rows[:, 0] >> KEY_BITS, minlength=self._set_count)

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
    """Token counts, records and (record, position) pairs for the `size` experts, or words, of one module."""

    def __init__(self, size: int, record_limit: int, position_limit: int) -> None:
        self.token_counts: Indexes = np.zeros(size, np.int64)
        self.has_output_gradient: Flags = np.zeros(size, bool)
        """Whether any of the counted tokens had a gradient."""
        self._record_limit, self._position_limit = record_limit, position_limit
        self.clear_records()
        self.error: InvalidInputError | None = None
        """Why some tokens could not be assigned to records."""
        self.has_skipped_step = False
        self.has_gradient = False
        """Whether the module was called, and its parameters then had a gradient, even if no token was counted."""
        self.is_uncountable = False
        """Whether the module or matrix was used in a way that hides its records."""
        self.has_only_placeholders = False
        """Whether the branch's input was constant on this rank. Its records then count only if it was on all ranks."""

    def copy_counts(self) -> "Usage":
        """The copy shares the arrays of keys, which are never modified in place."""
        usage = copy.copy(self)
        usage.token_counts, usage.has_output_gradient = self.token_counts.copy(), self.has_output_gradient.copy()
        usage.records, usage.positions = self.records.copy_sets(), self.positions.copy_sets()
        usage.mixed_rows = copy.copy(self.mixed_rows)
        return usage

    def clear_records(self) -> None:
        self.records = KeySets(len(self.token_counts), self._record_limit)
        self.mixed_rows = MixedSets(len(self.token_counts), self._record_limit)
        self.positions = KeySets(len(self.token_counts), self._position_limit)

    def add_records(self, indexes: Indexes, keys: Keys) -> None:
        """Credit each of `indexes` with a row of `keys`, which has a column for each record that is mixed."""
        if keys.shape[1] > 1:
            is_mixed = (keys != keys[:, :1]).any(1)
            self.mixed_rows.add_rows(indexes[is_mixed], keys[is_mixed])
            indexes, keys = indexes[~is_mixed], keys[~is_mixed]
        self.records.add_keys(indexes, keys[:, 0])

    def count_records(self) -> Indexes:
        return self.records.count_keys() + self.mixed_rows.count_rows(self.records.get_entries())

    def estimate_bytes(self) -> int:
        arrays = self.token_counts, self.records.get_entries(), self.positions.get_entries(), self.mixed_rows._rows
        return USAGE_OVERHEAD_BYTES + sum(array.nbytes for array in arrays)

    def retain_indexes(self, is_kept: Flags) -> None:
        self.token_counts[~is_kept] = 0
        for sets in (self.records, self.mixed_rows, self.positions):
            sets.retain_sets(is_kept)

    def add_usage(self, other: "Usage") -> None:
        self.token_counts += other.token_counts
        self.has_output_gradient |= other.has_output_gradient
        self.records.add_sets(other.records)
        self.mixed_rows.add_sets(other.mixed_rows)
        self.positions.add_sets(other.positions)
        self.error = self.error or other.error


@dataclass(frozen=True)
class ExpertGroup:
    """Index `i` of the usage is expert `experts[i]`."""

    experts: tuple[int, ...]


@dataclass(frozen=True)
class FrozenExperts:
    """Index `i` of the usage has the tokens that reached `experts[i]` while it was frozen. They shape its router."""

    experts: tuple[int, ...]


@dataclass(frozen=True)
class Branch:
    """A module whose shared tensors are `names`. Only some of the records may reach it."""

    path: str
    names: tuple[str, ...]
    is_fallback: bool = False
    """Whether it counts only if the model bypasses the `forward` of the branch around it."""


@dataclass(frozen=True)
class Vocabulary:
    """Index `i` of the usage is a word. `axes` pairs each tensor that has an element per word with that axis."""

    path: str
    axes: tuple[tuple[str, int], ...]
    kind: Literal["embedding", "linear", "parameter", "tokenizer", "output", "possible output"]
    """A linear layer's words are its non-zero inputs, and its usage has a last index for all tokens. The words of a
    bare parameter cannot be seen: index 0 counts its rows without a gradient, and index 1 those with one. An output
    layer's words are its labels, and its last two indexes count the tokens that resemble a label's, and the others. A
    tokenizer multiplies each row of a bare parameter by one input, and has the indexes of a linear layer."""
    padding_count: int = 0
    """The last outputs, which would only align the layer. If most of them are labels, its outputs are no words."""
    is_restarted: bool = False
    """Whether it counts only the words since one of its tensors alone was assigned earlier values."""


EXTRA_INDEX_COUNTS = {"linear": 1, "tokenizer": 1, "output": 2, "possible output": 2}


Subject: TypeAlias = ExpertGroup | FrozenExperts | Branch | Vocabulary


class GradientSource(IntEnum):
    """What gave a parameter its gradients in a round. `PENALTY` includes gradients that are zero."""

    NONE = 0
    PENALTY = 1
    DATA = 2


@dataclass
class RoundUsage:
    """What one process trained in a round. Adding those of several ranks sums the tokens and unites the records."""

    usages: list[tuple[Subject, Usage]] = field(default_factory=list)
    parameter_records: dict[str, set[int]] = field(default_factory=dict)
    """By part name, the records of the steps that trained it."""
    record_shares: dict[str, float] = field(default_factory=dict)
    """By the name of a running statistic, the largest weight of one record in it."""
    first_rank: "RoundUsage | None" = None
    """In a sum, the usage of the rank whose buffers are sent."""
    gradient_sources: dict[str, GradientSource] = field(default_factory=dict)
    """By the name of a shared part, where it is known."""
    names_with_gradient: set[str] = field(default_factory=set)
    """The parts that have had a gradient, or whose adapter has. With FSDP, `parameter_records` lacks them."""

    def __add__(self, other: "RoundUsage") -> "RoundUsage":
        if not self.usages:
            return other
        records = {
            name: keys | self.parameter_records.get(name, set()) for name, keys in other.parameter_records.items()
        }
        names = self.gradient_sources.keys() & other.gradient_sources.keys()
        return RoundUsage(
            self.usages + other.usages,
            self.parameter_records | records,
            self.record_shares,
            self.first_rank or self,
            {name: max(self.gradient_sources[name], other.gradient_sources[name]) for name in names},
            self.names_with_gradient | other.names_with_gradient,
        )

    def select_frozen_experts(self) -> "RoundUsage":
        return RoundUsage(
            [(ExpertGroup(it.experts), usage) for it, usage in self.usages if isinstance(it, FrozenExperts)]
        )

    @property
    def token_counts(self) -> dict[int, int]:
        counts: Counter[int] = Counter()
        for subject, usage in self.usages:
            if isinstance(subject, ExpertGroup):
                for expert, count in zip(subject.experts, usage.token_counts.tolist(), strict=True):
                    counts[expert] += count
        return dict(sorted((+counts).items()))

    @property
    def has_skipped_step(self) -> bool:
        return any(usage.has_skipped_step for _, usage in self.usages)

    @cached_property
    def _indexes(self) -> dict[int | Subject, list[tuple[Usage, int]]]:
        indexes: dict[int | Subject, list[tuple[Usage, int]]] = {}
        for subject, usage in self.usages:
            for index, key in enumerate(subject.experts if isinstance(subject, ExpertGroup) else [subject]):
                if usage.token_counts[index]:
                    indexes.setdefault(key, []).append((usage, index))
        return {
            key: [it for it in entries if not it[0].has_only_placeholders] or entries
            for key, entries in indexes.items()
        }

    def has_gradient(self, branch: Branch) -> bool:
        return any(usage.has_gradient for subject, usage in self.usages if subject == branch)

    def has_data(self, branch: Branch) -> bool:
        return any(not usage.has_only_placeholders for usage, _ in self._indexes.get(branch, ()))

    def count_tokens(self, branch: Branch) -> int:
        return sum(int(usage.token_counts[index]) for usage, index in self._indexes.get(branch, ()))

    def get_record_sets(self, *keys: int | Branch) -> RecordSets:
        """Return the records, and the (record, position) pairs, that reached any of the experts or branches `keys`."""
        indexes = [entry for key in keys for entry in self._indexes.get(key, ())]
        members = _unite_keys([usage.mixed_rows.get_members(index) for usage, index in indexes])
        return {
            "records": _unite_keys([usage.records.get_keys(index) for usage, index in indexes]),
            "positions": _unite_keys([usage.positions.get_keys(index) for usage, index in indexes]),
        } | ({"mixed": members} if len(members) else {})

    def find_rare_words(self, min_records: int) -> dict[Vocabulary, Flags]:
        """Return, for each word, whether it occurred in fewer than `min_records` records."""
        totals: dict[Vocabulary, Usage] = {}
        for subject, usage in self.usages:
            if isinstance(subject, Vocabulary):
                totals.setdefault(subject, Usage(len(usage.token_counts), min_records, 0)).add_usage(usage)
        rare_words = {}
        for vocabulary, usage in totals.items():
            record_counts, token_counts = usage.count_records(), usage.token_counts
            if vocabulary.kind == "parameter":
                rare_words[vocabulary] = np.full(len(token_counts), token_counts[0] > 0 or token_counts[1] == 0)
                continue
            if vocabulary.kind == "embedding":
                rare_words[vocabulary] = record_counts < min_records
                continue
            if vocabulary.kind in ("output", "possible output"):
                padding_counts = token_counts[-2 - vocabulary.padding_count : -2]
                if 2 * np.count_nonzero(padding_counts) > len(padding_counts):
                    rare_words[vocabulary] = np.zeros(len(token_counts) - 2, bool)
                elif vocabulary.kind == "output" or token_counts[-2] > token_counts[-1]:
                    rare_words[vocabulary] = record_counts[:-2] < min_records
                continue
            # A feature that many of the tokens have is no word, unless nearly all of them belong to a few records.
            is_word = token_counts[:-1] < MAX_WORD_DENSITY * token_counts[-1]
            is_word |= record_counts[:-1] < MAX_WORD_DENSITY * record_counts[-1]
            rare_words[vocabulary] = is_word & (record_counts[:-1] < min_records)
        for tokenizer in (it for it in totals if it.kind == "tokenizer"):
            record_counts = totals[tokenizer].count_records()
            # A gradient in every step does not make a word common, since one record may be in every step. Sorted or
            # selected rows have no known records, so their counts cannot override that rule.
            if record_counts[-1] > 0:
                rare_words[replace(tokenizer, kind="parameter")] |= rare_words[tokenizer]
            rare_words[tokenizer] = record_counts[:-1] < min_records
        return rare_words


def _unite_keys(arrays: list[Keys]) -> Keys:
    return arrays[0] if len(arrays) == 1 else np.unique(np.concatenate([NO_KEYS, *arrays]))
