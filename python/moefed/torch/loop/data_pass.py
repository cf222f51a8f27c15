"""A round's pass over a site's rows, which begins where the previous round's ended. See journal/one-pass.md.

Invariants:
- The rows form a cycle, in the order of a key for each. A row's key depends on the seed and its index alone, so rows
  that are appended to a dataset leave the order of the others as it was.
- A pass has every row once. Passes that the deadline ends therefore repeat no row until all have been trained.
- A pass that ends within its round selects another order for the next one.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray

from moefed._state_files import read_record, write_record

FORMAT_VERSION = 1
KEY_COUNT = 2**62
MIN_SHRUNK_BATCH_SIZE = 2


@dataclass
class DataPass:
    row_count: int
    is_shuffled: bool
    seed: int
    first_key: int
    trained_row_count: int = 0
    """Of all ranks together. The caller increases it."""

    def _compute_keys(self) -> NDArray[np.int64]:
        if self.is_shuffled:
            return np.random.default_rng(self.seed).integers(KEY_COUNT, size=self.row_count)
        return np.arange(self.row_count)

    @cached_property
    def rows(self) -> NDArray[np.int64]:
        return np.argsort((self._compute_keys() - self.first_key) % KEY_COUNT)

    @property
    def is_complete(self) -> bool:
        return self.trained_row_count >= self.row_count

    def compute_next_start(self) -> tuple[int, int]:
        """Return the `seed` and the `first_key` of the next round's pass."""
        if self.is_complete:
            return self.seed + 1, 0
        return self.seed, int(self._compute_keys()[self.rows[self.trained_row_count]])

    def avoid_passes(self, earlier_passes: Sequence["DataPass"]) -> None:
        """Move the start, before `rows` is read, if an incomplete pass of the round may have begun with the same rows.

        A rebuilt dataset may have other rows too, so each pass keeps a cycle of its own. Successive passes begin at
        1/2, 1/4, 3/4, 1/8 and so on of it.
        """
        passes = [it for it in earlier_passes if it.row_count == self.row_count and not it.is_shuffled]
        if not self.is_shuffled and any(it.first_key == self.first_key and not it.is_complete for it in passes):
            digits = f"{len(passes):b}"[::-1]
            self.first_key = (self.first_key + (int(digits, 2) * self.row_count >> len(digits))) % self.row_count

    def split_batches(
        self, batch_size: int, rank_index: int, rank_count: int, min_step_count: int = 1
    ) -> list[tuple[list[int], int]]:
        """Return one rank's rows for each step, with the row count of that step on all ranks.

        The batches have nearly equal sizes, because a last batch of one row fails in BatchNorm. A step with fewer rows
        than ranks repeats some.
        """
        min_step_count = min(min_step_count, self.row_count // (MIN_SHRUNK_BATCH_SIZE * rank_count))
        steps = np.array_split(self.rows, max(min_step_count, -(-self.row_count // (batch_size * rank_count))))
        return [(rows[rank_index % len(rows) :: rank_count].tolist(), len(rows)) for rows in steps]


class PassHistory:
    """Where each of a round's passes begins, in the state directory. A round with two datasets makes two passes."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "data-passes.json"
        self._starts: list[tuple[int, int]] = read_record(self._path, FORMAT_VERSION).get("starts", [])

    def create_pass(self, index: int, row_count: int, is_shuffled: bool) -> DataPass:
        if index < len(self._starts):
            return DataPass(row_count, is_shuffled, *self._starts[index])
        seed = np.random.default_rng([torch.initial_seed(), index]).integers(KEY_COUNT)
        return DataPass(row_count, is_shuffled, int(seed), 0)

    def record_round(self, passes: Sequence[DataPass]) -> None:
        if passes:
            self._starts[: len(passes)] = [data_pass.compute_next_start() for data_pass in passes]
            write_record(self._path, FORMAT_VERSION, {"starts": self._starts})
