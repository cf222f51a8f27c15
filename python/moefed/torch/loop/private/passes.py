"""Sends a cohort to the worker one patient at a time, and adds noise to the sums that it returns.

Invariants:
- A patient whose pass raises an exception, ends the worker or exceeds the timeout adds only to a count of failures.
- In differential mode, no exact result decides anything but the site's own log.
"""

import hashlib
import os
import random
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from moefed import _native
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.torch.loop.private.bounded_sum import SumSpec
from moefed.torch.loop.private.channel import EncodedError, encode_error, encode_value
from moefed.torch.loop.private.estimates import NoisySum
from moefed.torch.loop.private.isolation import seed_generators
from moefed.torch.loop.private.measurements import Measurement
from moefed.torch.loop.private.object_state import ParameterWriteError
from moefed.torch.loop.private.worker import Worker, WorkerExitError, encode_function
from moefed.torch.loop.private.worker_passes import PassRequest, Patient, check_callback, sum_patients
from moefed.usage import index_patients

FAILURE_SUM_NAMES = frozenset({"routing", "metrics"})
"""Every pass has one of these sums. A failed pass adds nothing else, so one more element counts those at no cost."""
MIN_FAILURE_DEVIATIONS, MAX_SUCCESS_DEVIATIONS = 5.5, 4.0


class FailedPassesError(Exception):
    """Noisy counts show that nearly all passes failed. The caller charges them, and raises `error`."""

    def __init__(self, error: Exception) -> None:
        self.error = error


class PatientPasses:
    """One call's patients and callback. The constructor's errors do not depend on any record or the cohort's size."""

    def __init__(
        self,
        worker: Worker,
        patients: Mapping[Any, Any],
        callback_name: str,
        callback: object,
        timeout_seconds: float,
        is_differential: bool,
    ) -> None:
        self.worker, self.patients = worker, patients
        self._timeout_seconds, self._is_differential = timeout_seconds, is_differential
        self._callback_name, self._callback = callback_name, encode_function(callback_name, callback)
        worker.call(check_callback, callback_name, self._callback)
        self.keys = index_patients(patients)
        """The keys of `patients`, by the identifier of their budget."""
        self._errors: dict[bytes, EncodedError] = {}
        self._exit_errors: dict[bytes, EncodedError] = {}
        """Of the patients whose pass has ended the worker, and is not repeated."""

    def compute_noisy_sums(
        self, charge: _native.Charge, measurement: Measurement, specs: dict[str, SumSpec], max_cost: int | None = None
    ) -> dict[str, NoisySum]:
        """`charge` was planned for `keys`. No patient weighs more than one of `max_cost`."""
        costs = {key: min(cost, max_cost or cost) for key, cost in zip(self.keys, charge.costs, strict=True) if cost}
        failure_names = self._list_failure_sums(specs)
        specs = {name: spec._replace(length=spec.length + (name in failure_names)) for name, spec in specs.items()}
        totals = {name: charge.start_sum(spec.length, spec.cost_share) for name, spec in specs.items()}
        self._compute_sums(costs, measurement, specs, totals)
        first_error = next(iter(self._errors.values()), None)
        if first_error is not None and len(self._errors) == len(costs) and not self._is_differential:
            raise first_error.decode()
        self._log_omissions(len(costs), first_error)
        results = {name: total.finish() for name, total in totals.items()}
        sums = {name: NoisySum(np.frombuffer(data, np.float32), noise) for name, (data, noise) in results.items()}
        for name in failure_names:
            (values, deviation), (counts, count_deviation) = sums[name], sums["patients"]
            failure_count, sums[name] = values[-1], NoisySum(values[:-1], deviation)
            success_count = measurement.decode_counts(counts).max()
            has_successes = success_count > min(failure_count, MAX_SUCCESS_DEVIATIONS * count_deviation)
            if failure_count > max(0.5, MIN_FAILURE_DEVIATIONS * deviation) and not has_successes:
                error = InvalidInputError("by a noisy count, most patients' passes failed")
                raise FailedPassesError(error if first_error is None else first_error.decode())
        return sums

    def _log_omissions(self, patient_count: int, first_error: EncodedError | None) -> None:
        name, consequence = self._callback_name, "so the result is only noise, and still uses a part of the campaign"
        if not self.keys:
            LOGGER.warning("the cohort for %s is empty, %s. Check the query of the patients", name, consequence)
        elif patient_count == 0:
            LOGGER.warning("none of the %d patients for %s has any budget left, %s", len(self.keys), name, consequence)
        elif first_error is not None and len(self._errors) == patient_count:
            message = "%s failed for all %d patients, %s and of their budget. Stop the site and correct this:\n%s"
            LOGGER.error(message, name, patient_count, consequence, first_error.stack_trace)
        elif first_error is not None:
            message = "%d patients add nothing: their passes failed, the first with %s"
            LOGGER.warning(message, len(self._errors), first_error.summary)

    def _list_failure_sums(self, specs: Mapping[str, SumSpec]) -> frozenset[str]:
        return FAILURE_SUM_NAMES.intersection(specs if self._is_differential else ())

    def _compute_sums(
        self,
        costs: dict[bytes, int],
        measurement: Measurement,
        specs: dict[str, SumSpec],
        totals: Mapping[str, _native.NoisySumBuilder],
    ) -> None:
        worker = self.worker
        request = PassRequest(self._callback, measurement, specs, self._list_failure_sums(specs), self._timeout_seconds)
        queue, salt, chunk = deque(costs), os.urandom(16), None
        with worker.stop_on_error(), _preserve_generators():
            while chunk is None:
                worker.call(sum_patients, request, worker.copies_parameters)
                try:
                    chunk = self._run_passes(queue, costs, salt)
                except ParameterWriteError as error:
                    LOGGER.warning("%s", error)
                    worker.stop()
                    worker.copies_parameters = True
            while chunk is not None:
                worker.send(None)  # The worker fills the other slot meanwhile.
                name, slot_index, length = chunk
                totals[name].add_values(worker.slots[slot_index].view(np.int64)[:length])
                chunk = worker.receive()

    def _run_passes(self, queue: deque[bytes], costs: dict[bytes, int], salt: bytes) -> Any:
        """Return the first chunk of the sums, or None if a pass has ended the worker."""
        while (exit_index := self._send_patients(queue, costs, salt)) is None:
            if (chunk := self.worker.exchange(None)) is not None:
                return chunk
        # The sums are lost. With the untried patients first, no pass runs more than twice.
        queue.rotate(-exit_index - 1)
        return None

    def _send_patients(self, queue: deque[bytes], costs: dict[bytes, int], salt: bytes) -> int | None:
        """Return the index of a patient whose pass has ended the worker. The next patient loads during each pass."""
        patients = (self._load_patient(identifier, costs[identifier], salt) for identifier in queue)
        self._errors, patient = {}, next(patients, None)
        for index, identifier in enumerate(queue):
            self.worker.send(patient)
            patient = next(patients, None)
            try:
                if (error := self.worker.receive(self._timeout_seconds)) is not None:
                    self._errors[identifier] = error
            except WorkerExitError as exit_error:
                if identifier in self._exit_errors:
                    raise  # No code of the site ran.
                self._exit_errors[identifier] = encode_error(exit_error)
                return index
        return None

    def _load_patient(self, identifier: bytes, cost: int, salt: bytes) -> Patient:
        digest = hashlib.blake2b(identifier, digest_size=16, key=salt).digest()
        seed_generators(int.from_bytes(digest[:8]))
        try:
            records = self._exit_errors.get(identifier) or encode_value(self.patients[self.keys[identifier]])
        except Exception as error:
            records = encode_error(error)
        return Patient(int.from_bytes(digest[8:]), cost, records)


@contextmanager
def _preserve_generators() -> Iterator[None]:
    states = random.getstate(), np.random.get_state()
    try:
        with torch.random.fork_rng(range(len(torch.cuda.default_generators))):
            yield
    finally:
        random.setstate(states[0])
        np.random.set_state(states[1])
