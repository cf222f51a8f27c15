"""Checks the order of tokens that autograd cannot connect to an input, as after NumPy or a buffer of earlier batches.

The pass is repeated with half of its rows permuted, which preserves the statistics of the batch. The tokens of those
rows must change, and no others. Tokens that no argument affects, even in later passes, are in an attribute that the
caller has set, and `add_records` describes their order.
"""

import copy
from collections.abc import Callable
from numbers import Number
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from moefed.torch.observe.calls import Call
from moefed.torch.observe.shadow import IMMUTABLE_TYPES, SavedCall, ValueCopier
from moefed.usage import Indexes

RowMeter: TypeAlias = Callable[[SavedCall], NDArray[np.float32] | None]

REPETITION_COUNT = 8
MIN_ROW_COUNT = 3
MAX_PARTNER_COUNT = 4
MIN_CONCLUSIVE_ROW_COUNT = 7
"""In a smaller batch, the partners of two rows can be most of the others."""
MAX_DELAY = 8
"""The number of later passes in which the rows of an argument are searched for."""
MAX_OUTSIDE_SHARE = 1 / 20
"""The largest mean change of the other rows, relative to that of the permuted rows. It allows for rounding."""
ROUNDING_SHARE = 1e-5
MAX_NOISE_FACTOR = 8
"""A change is inconclusive below this multiple of the difference between two replays of one call."""
MIN_NOISE_SHARE = 1 / 2
"""Tokens are noise, as in a generator, if another seed changes them by this share of the difference between rows."""


class _RowPermuter(ValueCopier):
    def __init__(self, order: Indexes, row_axis: int, has_row_list: bool) -> None:
        super().__init__()
        self._order, self._row_axis, self._has_row_list = order.tolist(), row_axis, has_row_list
        self.has_rows = False
        self.has_unknown_rows = False
        """Whether an argument may have rows that were not permuted, as a ragged tensor or an opaque object may."""

    def copy_call(self, saved_call: SavedCall) -> SavedCall:
        duplicate, call = copy.copy(saved_call), saved_call.call
        duplicate.call = Call(call.names, tuple(map(self.copy_value, call.arguments)), self.copy_value(call.keywords))
        return duplicate

    def _create_copy(self, value: Any, depth: int) -> Any:
        row_count = len(self._order)
        if isinstance(value, Tensor | np.ndarray):
            for axis in (it for it in (self._row_axis, 0) if value.shape[it : it + 1] == (row_count,)):
                self.has_rows = True
                return value[:, self._order] if axis else value[self._order]
            self.has_unknown_rows |= value.ndim > 0 and len(value) > row_count
        elif type(value) in (list, tuple) and len(value) == row_count:
            if self._has_row_list or not all(getattr(it, "shape", ())[:1] == (row_count,) for it in value):
                self.has_rows = True
                return type(value)(value[index] for index in self._order)
        elif not isinstance(value, (dict, list, tuple, Number, *IMMUTABLE_TYPES)):
            self.has_unknown_rows = True
        return super()._create_copy(value, depth)


def has_partner_rows(
    saved_call: SavedCall, row_axis: int, has_row_list: bool, measure_rows: RowMeter, random: np.random.Generator
) -> bool:
    """Return whether a swap of the last two rows changes a few others. It tests an order that autograd has confirmed.

    Random values that are drawn row by row stay the same for the earlier rows. A shifted random stream, or an argument
    that has the batch's length by chance, changes most rows.
    """
    baseline = measure_rows(saved_call)
    if baseline is None or len(baseline) < MIN_ROW_COUNT:
        return False
    min_change = max(
        MAX_OUTSIDE_SHARE * np.abs(np.diff(baseline, axis=0)).mean(), ROUNDING_SHARE * np.abs(baseline).max()
    )

    last_pair, max_count = len(baseline) - 2, min(MAX_PARTNER_COUNT, (len(baseline) - 3) // 2)

    def count_changed_rows(call: SavedCall, pair_index: int = last_pair) -> int:
        """Return how many rows other than `pair_index` and the next one change, or 0 if no earlier one does."""
        values = measure_rows(call)
        if values is None or values.shape != baseline.shape:
            return len(baseline)
        is_changed = np.delete(np.abs(values - baseline).mean(1) > min_change, [pair_index, pair_index + 1])
        return int(is_changed.sum()) if is_changed[:pair_index].any() else 0

    def create_permuter(pair_index: int) -> _RowPermuter:
        order = np.arange(len(baseline))
        order[pair_index : pair_index + 2] = pair_index + 1, pair_index
        return _RowPermuter(order, row_axis, has_row_list)

    permuter = create_permuter(last_pair)
    swapped_call = permuter.copy_call(saved_call)
    if not permuter.has_rows or permuter.has_unknown_rows:
        return False
    changed_count = count_changed_rows(swapped_call)
    is_small = len(baseline) < MIN_CONCLUSIVE_ROW_COUNT
    # In a small batch, the last two rows are often partners of no other row.
    other_pairs = range(1, last_pair) if is_small and max_count and changed_count == 0 else ()
    other_counts = (count_changed_rows(create_permuter(it).copy_call(saved_call), it) for it in other_pairs)
    is_conclusive = any(0 < count <= max_count for count in (changed_count, *other_counts))
    if not (is_conclusive or (is_small and changed_count)):
        return False
    # A generator outside of the model does not repeat its values.
    if any(count_changed_rows(saved_call) for _ in range(REPETITION_COUNT)):
        return False
    return is_conclusive or contradicts_row_order(saved_call, row_axis, has_row_list, measure_rows, random)


def contradicts_row_order(
    saved_call: SavedCall,
    row_axis: int,
    has_row_list: bool,
    measure_rows: RowMeter,
    random: np.random.Generator,
) -> bool:
    """`measure_rows` replays a call, and returns the [rows, values] of the tokens in their assumed order."""
    baseline = measure_rows(saved_call)
    if baseline is None or len(baseline) < MIN_ROW_COUNT:
        return False

    def measure_changes(call: SavedCall) -> NDArray[np.float32] | None:
        values = measure_rows(call)
        return None if values is None or values.shape != baseline.shape else np.abs(values - baseline).mean(1)

    order = np.arange(len(baseline))
    rows, other_rows = np.array_split(random.permutation(order), 2)
    order[rows] = np.roll(rows, 1)
    permuter = _RowPermuter(order, row_axis, has_row_list)
    permuted_call = permuter.copy_call(saved_call)
    if not permuter.has_rows or permuter.has_unknown_rows or np.allclose(baseline[order], baseline, atol=1e-5):
        return False
    if (changes := measure_changes(permuted_call)) is None:
        return False
    if changes[other_rows].mean() < MAX_OUTSIDE_SHARE * changes[rows].mean():
        return False
    if changes.max() <= ROUNDING_SHARE * np.abs(baseline).max():
        # A sort undoes any permutation, so this call repeats its first row.
        uniform_call = _RowPermuter(np.zeros_like(order), row_axis, has_row_list).copy_call(saved_call)
        repeated_calls = [copy.copy(saved_call), uniform_call]
        for repeated_call in repeated_calls:
            repeated_call.warm_up_count = MAX_DELAY
        values, uniform_values = map(measure_rows, repeated_calls)
        if (
            values is not None
            and uniform_values is not None
            and values.shape == uniform_values.shape
            and np.abs(values - uniform_values).max() <= ROUNDING_SHARE * np.abs(values).max()
        ):
            return False
    noise = measure_changes(saved_call)  # A generator outside of the model does not repeat its values.
    if noise is None or changes[other_rows].mean() < MAX_NOISE_FACTOR * noise.mean():
        return False
    noise = measure_changes(saved_call.copy_with_current_random_state())
    return noise is not None and bool(noise.mean() < MIN_NOISE_SHARE * np.abs(baseline[order] - baseline)[rows].mean())
