"""Restores the counts of words when a table alone is assigned the values of an earlier step.

A checkpoint may restore only some parameters. The floors apply to each row of a table, so the records of the steps that
remain can be enough for the tensor and too few for a word.
"""

import hashlib
from collections.abc import Mapping, Sequence

import torch
from torch import Tensor

from moefed.torch.model.sharding import get_local_shard
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.updates import UsageMeter
from moefed.usage import Usage

MIN_SAMPLE_LENGTH = 4096


class TableHistory:
    """`tables` has, by name, each tensor and its adapters' factors with its axis of words, which `meter` counts."""

    def __init__(self, tables: Mapping[str, tuple[Sequence[Tensor], int]], meter: UsageMeter) -> None:
        self._tables, self._meter = tables, meter
        self._usages_by_hash: dict[tuple[int, bytes], Usage] = {}
        """By the index of a table and the hash of its sample."""
        self._first_hashes: set[tuple[int, bytes]] = set()
        self._last_hashes: set[tuple[int, bytes]] = set()
        self.restarted_names: set[str] = set()
        """The tables that have returned to the base without the others, so that `meter` has too many words for them."""
        self.has_restored_table = False
        """Whether the last call of `restore_counts` found a table that was assigned earlier values."""

    def read_samples(self) -> list[Tensor]:
        """Start to copy at least one element of each word to the host."""
        groups = ([_sample_words(it, axis) for it in tensors] for tensors, axis in self._tables.values())
        return [copy_to_host(torch.cat([it.to(group[0].device) for it in group])) for group in groups]

    def restore_counts(self, samples: Sequence[Tensor], may_restore: bool) -> Usage | None:
        """Return the restored counts if `may_restore` is set and one of `samples` has changed to an earlier one."""
        hashes = {(index, hashlib.sha256(it.numpy().tobytes()).digest()) for index, it in enumerate(samples)}
        last_hashes, self._last_hashes = self._last_hashes, hashes
        self._first_hashes, changed_hashes = self._first_hashes or hashes, hashes - last_hashes
        self.has_restored_table = may_restore and any(it in self._usages_by_hash for it in changed_hashes)
        if not hashes <= self._first_hashes:
            if may_restore:
                names = list(self._tables)
                self.restarted_names.update(names[index] for index, _ in changed_hashes & self._first_hashes)
            changed_hashes -= self._first_hashes  # Such a table has no delta, and the others keep their training.
        usages = [self._usages_by_hash[it] for it in changed_hashes if it in self._usages_by_hash]
        if not (usages and may_restore):
            return None
        self._usages_by_hash |= dict.fromkeys(last_hashes - hashes, self._meter.copy_usage(has_early_passes=False))
        self._meter.restore_usage(usage := min(usages, key=lambda it: int(it.token_counts.sum())))
        return usage

    def record_snapshot(self, usage: Usage) -> None:
        """`usage` has at most the counts of the last samples."""
        for key in self._last_hashes:
            self._usages_by_hash.setdefault(key, usage)


def _sample_words(tensor: Tensor, axis: int) -> Tensor:
    rows = get_local_shard(tensor).movedim(axis, 0)[..., None]
    return rows[:, : MIN_SAMPLE_LENGTH // max(1, len(rows)) + 1].flatten().float()
