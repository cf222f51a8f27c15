"""The private loop: resume, wait for a version, load it into the worker, and yield a round."""

import atexit
import inspect
import itertools
import json
import os
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import replace
from os import PathLike
from types import FrameType
from typing import Any, Literal, SupportsFloat

from torch.nn import Module

import moefed
from moefed._arguments import Encoding, WeightsFormat, check_positive
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.receipts import Status
from moefed.rounds import RoundInfo, RoutingInstructions
from moefed.snapshot import Snapshot
from moefed.torch.loop.private.charges import RoundCharges
from moefed.torch.loop.private.evaluation import Bounds, evaluate_version
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.release import ReleaseSchedule
from moefed.torch.loop.private.round import PrivateRound
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.private.worker import Worker, encode_function
from moefed.torch.loop.private.worker_model import ModelSettings, RoutingSettings, WorkerModel
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.loop.site import Site, check_site_options, open_client
from moefed.torch.loop.upload_planner import UploadPlanner, UploadPolicy
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.description import ModelDescription
from moefed.torch.observe.hooks import HookSet

PATIENT_TIMEOUT_SHARE, MIN_PATIENT_TIMEOUT_SECONDS = 0.1, 10.0


class PrivateSite(Site):
    """Trains a model that a worker process builds by calling `model`, an importable function without arguments.

    Args, beyond those of `Site`:
        patient_timeout_seconds: A longer pass ends the worker, and adds nothing. By default a tenth of a round, and at
            least 10 s.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        model: Callable[[], Module],
        policy: UploadPolicy | None = None,
        *,
        study: str | None = None,
        routing: Literal["hooks", "manual"] = "hooks",
        description: ModelDescription | None = None,
        working_set: Iterable[int] | None = None,
        timeout_seconds: float | None = None,
        patient_timeout_seconds: float | None = None,
        weights_format: WeightsFormat | Literal["auto"] = "auto",
        max_uplink_mbps: float | None = None,
        max_downlink_mbps: float | None = None,
    ) -> None:
        check_site_options(routing, timeout_seconds)
        check_positive("patient_timeout_seconds", patient_timeout_seconds)
        create_model = encode_function("create_model", model)
        self._patient_timeout_seconds, self._routing = patient_timeout_seconds, RoutingSettings()
        self._last_round: PrivateRound | None = None
        self._masked_copies: dict[Module, ReservedRouting] = {}
        self._process_id, self._outer_exception, self.resumed_receipts = os.getpid(), sys.exception(), []
        with ExitStack() as cleanup:
            self.client: moefed.Site = cleanup.enter_context(
                open_client(config_path, study, timeout_seconds, weights_format, max_uplink_mbps, max_downlink_mbps)
            )
            planner = UploadPlanner(self.client, policy or UploadPolicy(), is_private=True)
            self._worker = Worker(ModelSettings(create_model, self.client.layout, description, routing == "manual"))
            cleanup.callback(self._worker.stop)
            self._session = PrivateSession(self.client, self._worker, planner, working_set, weights_format)
            cleanup.callback(atexit.unregister, atexit.register(lambda: self._close(getattr(sys, "last_value", None))))
            self._cleanup = cleanup.pop_all()

    @property
    def description(self) -> ModelDescription:
        """What the client takes to be true of the model."""
        return self._worker.call(WorkerModel.get_description)

    def close(self) -> None:
        """Unless an error or a signal ends the script, first send the metrics, at their release time."""
        self._close(None if sys.exception() is self._outer_exception else sys.exception())

    def _close(self, exception: BaseException | None) -> None:
        last_round, self._last_round = self._last_round, None
        if os.getpid() != self._process_id:
            return
        with self._cleanup:
            has_report = last_round is not None and last_round.charges.has_report
            # The time of a signal would show how far the passes had got, so it discards their results, like a kill.
            if exception is not None and _is_interruption(exception):
                if has_report or self._session.held_writes:
                    LOGGER.warning("a signal ends the round; its results are discarded unless their upload has begun")
                return
            if last_round is not None and has_report and _is_normal_exit(exception):
                return last_round.charges.send_last_reports()
            # The exit may follow from a noisy result, so that is charged.
            self.client._native_site.release_charges()
            self._session.run_held_writes()
            if has_report:
                message = "the last metrics are charged but not sent, because of %s; the next iterate_rounds sends them"
                LOGGER.warning(message, type(exception).__name__)

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[PrivateRound]:
        session = self._session
        self._finish_last_round()
        self.resumed_receipts += session.resume_submissions()
        for _ in itertools.count() if round_count is None else range(round_count):
            if not session.load_round():
                self._follow_reservations(self.client.get_round())
                break
            assert session.snapshot is not None
            self._last_round = private_round = PrivateRound(session, session.snapshot, self._create_passes)
            self._follow_reservations(private_round._round_info)
            yield private_round
            self._finish_last_round()
        session.finish_loop()

    def _finish_last_round(self) -> None:
        if self._last_round is not None:
            self._last_round._finish()
            self._last_round = None

    def _create_passes(
        self, patients: Mapping[Any, Any], name: str, callback: object, round_seconds: float
    ) -> PatientPasses:
        default_seconds = max(MIN_PATIENT_TIMEOUT_SECONDS, PATIENT_TIMEOUT_SHARE * round_seconds)
        timeout_seconds, mode = self._patient_timeout_seconds or default_seconds, self.client.privacy_mode
        return PatientPasses(self._worker, patients, name, callback, timeout_seconds, mode == "differential")

    def _follow_reservations(self, round_info: RoundInfo) -> None:
        experts, instructions = round_info.reserved_experts, round_info.routing
        self._set_routing(replace(self._routing, reserved_experts=experts, instructions=instructions))

    def _set_routing(self, routing: RoutingSettings) -> None:
        self._routing = routing
        self._worker.set_routing(routing)

    def set_router_loss_weight(self, weight: float) -> None:
        """Scale the loss that trains the routers to choose this site's reserved experts. The default, 1, suits a mean.

        A model that chooses its experts by task needs no such loss: pass 0.
        """
        check_positive("weight", weight or None)
        self._set_routing(replace(self._routing, loss_weight=weight))

    def set_encodings(
        self, *, encoding: Encoding | Literal["auto"], weights_format: WeightsFormat | Literal["auto"]
    ) -> None:
        """Select the encoding of the next submissions, and the format of the next rounds' downloads."""
        self._session.set_encodings(encoding, weights_format)

    def load_latest(self, min_version: int = 0, *, weights_format: WeightsFormat | None = None) -> int:
        """Load every tensor of the latest version, once `min_version` is published, and return that version."""
        version = self._session.load_latest(min_version, weights_format)
        self._follow_reservations(self.client.get_round())
        return version

    def _get_whole_snapshot(self) -> Snapshot:
        if self._session.snapshot is None or self._session.whole_snapshot is None:
            raise InvalidInputError("the site holds no whole version; call load_latest, or load_experts in a round")
        return self._session.whole_snapshot

    def copy_weights(self, model: Module) -> int:
        """Write the newest whole version that the site holds into `model`, the caller's, and return that version.

        Hooks on its routers mask the experts that the site's export masks.
        """
        snapshot, binding = self._get_whole_snapshot(), ModelBinding(model, self.client.layout)
        binding.tensors.reset_adapters()
        binding.load_arrays(snapshot.read_frozen())
        binding.load_groups(self._session.read_groups(snapshot))
        mask = self._routing.instructions.evaluation_mask
        if mask.masked_experts and model not in self._masked_copies:
            LOGGER.warning(
                "hooks mask the reserved experts in this module, but not in its state_dict; deploy an export"
            )
            self._masked_copies[model] = ReservedRouting(model, binding, HookSet())
        if model in self._masked_copies:
            self._masked_copies[model].set_experts((), RoutingInstructions(mask, mask, is_automatic=True))
        return snapshot.version

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, version: int, record_count: int) -> Status:
        """Report exact scores of the version that `copy_weights` returned, unless the mode is differential."""
        return self.client.report_metrics(metrics, version=version, record_count=record_count)

    def evaluate_patients(
        self,
        patients: Mapping[Any, Any],
        compute_metrics: Callable[[Any, Any], Mapping[str, Any]],
        bounds: Bounds,
    ) -> dict[str, float] | None:
        """Like `PrivateRound.evaluate_patients`, for the version of `load_latest`. It returns once they are sent."""
        version = (snapshot := self._get_whole_snapshot()).version
        self._send_earlier_results(version)
        self._follow_reservations(round_info := self.client.get_round())
        schedule = ReleaseSchedule(self._session, version, round_info, round_info.duration_seconds / 2)
        charges = RoundCharges(self._session, schedule)
        passes = self._create_passes(patients, "compute_metrics", compute_metrics, round_info.duration_seconds)
        self._session.load_weights(snapshot)
        means = evaluate_version(self.client, version, schedule, charges, passes, bounds)
        charges.send_reports()
        return means

    def _send_earlier_results(self, version: int) -> None:
        """A charge for `version` replaces the charged reports of any other version."""
        reports = json.loads(self.client._native_site.list_charged_reports())
        if any(report["version"] != version for report in reports):
            if self._last_round is not None:
                self._last_round.charges.send_reports()
            self._session.resume_reports()


def _is_normal_exit(exception: BaseException | None) -> bool:
    is_success = isinstance(exception, SystemExit) and exception.code in (None, 0)
    return is_success or exception is None or isinstance(exception, GeneratorExit)


def _is_interruption(exception: BaseException) -> bool:
    frames = (frame for frame, _ in traceback.walk_tb(exception.__traceback__))
    causes = exception, exception.__context__
    return any(isinstance(it, KeyboardInterrupt) for it in causes) or any(map(_is_signal_handler, frames))


def _is_signal_handler(frame: FrameType) -> bool:
    """A handler receives the interrupted frame, which is also its caller's."""
    names, variadic_name, _, values = inspect.getargvalues(frame)
    variadic_values = values.get(variadic_name or "")
    arguments = *map(values.get, names), *(variadic_values if isinstance(variadic_values, tuple) else ())
    return frame.f_back is not None and any(argument is frame.f_back for argument in arguments)
