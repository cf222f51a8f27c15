"""The records of single parameters, which can be fewer than those of their module, and their sparse rows.

A parameter is credited with the declared rows of each applied pass in which it had a gradient from data.
"""

# mypy: allow-untyped-calls

from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
from torch import Tensor

from moefed.errors import InvalidInputError
from moefed.torch import _compat
from moefed.torch.model.binding import Location
from moefed.torch.model.sharding import get_local_shard
from moefed.torch.observe.declared_rows import BackwardRows, DeclaredRows
from moefed.torch.observe.gradient_support import Measurement, SupportCounts, measure_gradient
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.penalties import can_fit_penalty, is_penalty_gradient
from moefed.torch.observe.updates import GradientMeter, Priority, UpdateTracker
from moefed.usage import Indexes, Usage


class LayerCall(NamedTuple):
    rows: DeclaredRows
    measurement: Measurement | None


class TensorUsage(Usage):
    def __init__(self, record_limit: int) -> None:
        super().__init__(1, record_limit, 0)
        self.support = SupportCounts()
        self._rows: BackwardRows | None = None
        self._unit_counts: dict[int, Indexes] = {}
        """The part of `support` that is from `_rows`."""

    def add_measurement(self, rows: BackwardRows, counts: SupportCounts) -> None:
        """Calls and backward passes on the same `rows` may repeat units, so only the largest count is added."""
        if rows is not self._rows:
            self._rows, self._unit_counts = rows, {}
            self.support.patient_counts.update(rows.patient_counts)
        new_counts = {}
        for axis, unit_counts in counts.unit_counts.items():
            new_counts[axis] = np.maximum(unit_counts - self._unit_counts.get(axis, 0), 0)
            self._unit_counts[axis] = new_counts[axis] + self._unit_counts.get(axis, 0)
        self.support.add_counts(SupportCounts(new_counts, counts.sparse_axes))


class TensorMeter(GradientMeter[TensorUsage]):
    """One weight with its adapters. `axes` are those whose indexes are withheld unless they are common."""

    def __init__(
        self, updates: UpdateTracker, index: int, location: Location, rows_key: str | None, is_shared: bool
    ) -> None:
        self.index, self.location, self.rows_key, self._is_shared = index, location, rows_key, is_shared
        self.axes: list[int] = []
        self.measures_gradient = False
        """Whether its gradient is measured as long as no call of its layer is."""
        self.is_layer_called = False
        """Once its layer has been called, only a gradient through such a call counts, so that a penalty does not."""
        super().__init__(updates, np.array([index], np.int64))

    def _create_usage(self) -> TensorUsage:
        return TensorUsage(self._tracker.log.record_limit)

    def _list_parameters(self) -> Iterable[Tensor]:
        return self.location.get_tensor(), *self._handles

    def reset_usage(self) -> None:
        super().reset_usage()
        self.has_data_gradient: bool | None = None
        """None until it has had a gradient."""
        self.has_penalty = False
        self._initial_values: dict[Tensor, Tensor] = {}
        self._reached_calls: list[LayerCall] = []
        self._call_backward_id = -1

    def needs_support(self) -> bool:
        return bool(self.axes) and not self._tracker.log.supports[self.index].is_complete

    def _needs_records(self) -> bool:
        return not self._tracker.log.stable_total.records.is_full[self.index]

    def needs_gradient(self) -> bool:
        is_checked = self.rows_key is not None and self._tracker.tracks_records
        return is_checked or not self.has_data_gradient or self._needs_records() or self.needs_support()

    def add_call(self, call: LayerCall) -> None:
        """The running backward pass has reached a call of the layer."""
        if (backward_id := _compat.get_backward_id()) != self._call_backward_id:
            self._call_backward_id, self._reached_calls = backward_id, []
        self._reached_calls.append(call)

    def _receive_gradient(self, parameter: Tensor, gradient: Tensor | None) -> None:
        tracker, rows = self._tracker, self._tracker.backward_rows
        if gradient is None or tracker.diverted_passes is not None:
            return
        rows.has_gradient = tracker.has_new_pass = True
        if not self.needs_gradient():
            return
        if self._is_shared and not self.has_data_gradient and can_fit_penalty(gradient):
            values = parameter.detach()
            if is_penalty_gradient(gradient, values, self._initial_values.get(parameter, values)):
                if parameter.is_leaf and parameter not in self._initial_values:
                    self._initial_values[parameter] = values.clone()
                self.has_data_gradient, self.has_penalty = False, self.has_penalty or bool(gradient.any())
                return
            self.has_data_gradient, self._initial_values = True, {}
        if self.is_layer_called:
            calls = self._reached_calls if self._call_backward_id == _compat.get_backward_id() else []
        else:
            is_measured = self.measures_gradient and gradient.shape == self.location.get_tensor().shape
            measurement = measure_gradient(gradient) if is_measured and self.needs_support() else None
            calls = [LayerCall(declared, measurement) for declared in rows.declarations]
        if calls := [*calls] if tracker.batches.has_records else []:
            self._begin_backward()
            tracker.active_meters[self] = None
        values, priority = get_local_shard(gradient), (rows.is_training, not rows.has_input_gradient)
        is_nonzero = copy_to_host((values.coalesce().values() if values.is_sparse else values).any())
        tracker.queue.add_task(partial(self._count_pass, is_nonzero, rows, priority, calls), gradient.device)

    def _count_pass(self, is_nonzero: Tensor, rows: BackwardRows, priority: Priority, calls: list[LayerCall]) -> None:
        self.has_data_gradient = bool(self.has_data_gradient or is_nonzero)
        if not (calls and is_nonzero):
            return
        supports = [measure() for measure in {call.measurement for call in calls} if measure is not None]
        for usage in self._select_usages(priority):
            for declared in {call.rows for call in calls}:
                self._credit_rows(usage, declared)
            for support in supports:
                unit_counts = {axis: counts for axis, counts in support.unit_counts.items() if axis in self.axes}
                usage.add_measurement(rows, replace(support, unit_counts=unit_counts))

    def _credit_rows(self, usage: TensorUsage, rows: DeclaredRows) -> None:
        if self.rows_key is not None and self.rows_key not in rows.masks:
            usage.error = InvalidInputError(
                f'shared declares {self.rows_key!r} as "named_rows", but it had a gradient from a batch whose rows '
                f"were not named; call add_records(ids, rows={{{self.rows_key!r}: mask}})"
            )
        elif self._needs_records():
            keys = rows.keys if self.rows_key is None else rows.keys[rows.masks[self.rows_key]]
            members = keys.reshape(-1, keys.shape[-1])
            usage.add_records(np.zeros(len(members), np.int64), members)

    def _commit_usage(self, usage: TensorUsage) -> None:
        super()._commit_usage(usage)
        if usage.support.patient_counts:
            self._tracker.log.add_support(self.index, usage.support)
