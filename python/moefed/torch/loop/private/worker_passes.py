"""Runs a callback once for each patient in the worker, and adds the results to bounded sums.

Invariant: a patient adds at most one vector to each sum. It depends only on that patient's records and the model.
"""

import os
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from itertools import cycle
from typing import Any, NamedTuple

import torch

from moefed._state_files import LOGGER
from moefed.torch.loop.private.bounded_sum import BoundedSum, SumSpec
from moefed.torch.loop.private.channel import Encoded, EncodedError, encode_error
from moefed.torch.loop.private.isolation import hold_evaluation_mode, list_statistic_modules, seed_generators
from moefed.torch.loop.private.measurements import ONE, Measurement, MeasurePatient, Vectors
from moefed.torch.loop.private.model_state import ModelState
from moefed.torch.loop.private.object_state import ParameterWriteError
from moefed.torch.loop.private.worker_model import WorkerModel, decode_function


class PassRequest(NamedTuple):
    callback: Encoded
    measurement: Measurement
    specs: Mapping[str, SumSpec]
    failure_names: frozenset[str]
    """A failed pass adds one to the last element of these sums, and nothing else."""
    timeout_seconds: float


class Patient(NamedTuple):
    seed: int
    cost: int
    records: Encoded | EncodedError
    """The error is that of their loading, or of an earlier pass that ended the worker."""


def check_callback(model: WorkerModel, name: str, callback: Encoded) -> None:
    decode_function(name, callback, "model", "records")


def sum_patients(model: WorkerModel, request: PassRequest, copies_parameters: bool) -> None:
    """Answer each `Patient` with its error or None. Answer None with chunks of the sums, or None for a repetition."""
    callback, module = request.callback.decode(), model.module
    with hold_evaluation_mode(
        list_statistic_modules(module, model.binding) if request.measurement.is_training else [module]
    ):
        state = ModelState(module, callback, copies_parameters)
        sums, error = {name: _create_sum(model, name, spec) for name, spec in request.specs.items()}, None
        while True:
            with ExitStack() as stack:
                measure_patient = _observe_buffers(model, request.measurement.observe_model(model, stack))
                while (patient := model.exchange(error)) is not None:
                    with _exit_on_error():
                        error = _add_patient(sums, request, patient, measure_patient, partial(callback, module))
                        state.restore_model()
            if not state.detect_untracked_writes():
                break
            error = None
            for total in sums.values():
                total.values.zero_()
    slots = cycle(enumerate(torch.from_numpy(model.slots).view(torch.int64)))
    for name, total in sums.items():
        for chunk, (index, slot) in zip(torch.split(total.values, model.slots.shape[1] // 8), slots, strict=False):
            slot[: len(chunk)].copy_(chunk)
            model.exchange((name, index, len(chunk)))


def _create_sum(model: WorkerModel, name: str, spec: SumSpec) -> BoundedSum:
    """The other sums' vectors are short, and are computed on the host."""
    parameters = (it for it in model.module.parameters() if it.requires_grad and it.is_cuda)
    if name == "gradient" and (parameter := next(parameters, None)) is not None:
        try:
            return BoundedSum(spec, parameter.device)
        except torch.OutOfMemoryError:
            LOGGER.warning("%s lacks %d bytes for the sum, so the host adds it", parameter.device, 8 * spec.length)
    return BoundedSum(spec, torch.device("cpu"))


def _add_patient(
    sums: Mapping[str, BoundedSum],
    request: PassRequest,
    patient: Patient,
    measure_patient: MeasurePatient,
    run_callback: Callable[[Any], Any],
) -> EncodedError | None:
    vectors: Vectors = {name: [(request.specs[name].length - 1, ONE[0][1])] for name in request.failure_names}
    error = patient.records if isinstance(patient.records, EncodedError) else None
    if isinstance(records := patient.records, Encoded):
        seed_generators(patient.seed)
        try:
            with torch.set_grad_enabled(request.measurement.is_training):
                started_at, results = time.monotonic(), measure_patient(lambda: run_callback(records.decode()))
            # The site's own wait begins only after it has loaded the next patient, who must not decide this.
            if time.monotonic() - started_at > request.timeout_seconds:
                raise TimeoutError(f"the pass exceeded patient_timeout_seconds={request.timeout_seconds:g}")
            vectors = results
        except Exception as exception:
            error = encode_error(exception)
        _synchronize_devices()
    for name in sums.keys() & vectors.keys():
        segments, weight = vector if isinstance(vector := vectors.pop(name), tuple) else (vector, 1)
        sums[name].add_patient(patient.cost, segments, weight)
    return error


@contextmanager
def _exit_on_error() -> Iterator[None]:
    """After a pass that left a device or the model unusable, the site starts another worker without that patient."""
    try:
        yield
    except ParameterWriteError:
        raise
    except Exception:
        traceback.print_exc()
        os._exit(1)


def _synchronize_devices() -> None:
    """A kernel's assertion, as for an invalid index, makes this and every later call on its device raise."""
    for device in range(len(torch.cuda.default_generators)):
        if torch.cuda.memory_reserved(device):
            torch.cuda.synchronize(device)


def _observe_buffers(model: WorkerModel, measure_patient: MeasurePatient) -> MeasurePatient:
    """Warn if the first successful pass updates a published buffer even so."""
    locations = model.binding.locations.values()
    buffers = {
        location: tensor.clone()
        for location in locations
        if location.row is None and not isinstance(tensor := location.get_tensor(), torch.nn.Parameter)
    }

    def measure_and_compare(run_callback: Callable[[], Any]) -> Any:
        vectors = measure_patient(run_callback)
        for location, saved in buffers.items():
            if not torch.equal(location.get_tensor().nan_to_num(), saved.nan_to_num()):
                _warn_about_buffer(location.path)
                break
        buffers.clear()
        return vectors

    return measure_and_compare


@cache
def _warn_about_buffer(path: str) -> None:
    LOGGER.warning(
        "a patient's pass changed the buffer %s. The change is discarded, so the published model keeps the imported "
        "value. If it is a running statistic, call eval() on its module in create_model",
        path,
    )
