"""Plans a round's charges, holds them through a restart, and sends what they paid for at the release time."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from moefed import _native
from moefed._state_files import LOGGER, read_record, write_record
from moefed.errors import InvalidInputError
from moefed.receipts import Status
from moefed.torch.loop.private.passes import FailedPassesError, PatientPasses
from moefed.torch.loop.private.release import MIN_RESTART_SECONDS, ReleaseSchedule
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.private.update import StepSettings
from moefed.torch.loop.release_plan import ReleasePlan, hold_charges, read_release_plan

MIN_CLOSE_TIMEOUT_SECONDS = 15
FAILURES_FORMAT_VERSION = 1
MAX_FAILURE_COUNT = 3
"""Each failure of a call spends budget, which a supervisor's restarts must not repeat."""


class RoundCharges:
    def __init__(self, session: PrivateSession, schedule: ReleaseSchedule) -> None:
        self._session, self._schedule, self._client = session, schedule, session.client._native_site
        self._version, self._round_info = schedule.version, schedule.round_info
        self._is_differential = session.client.privacy_mode == "differential"
        self.merged_noise: dict[str, Any] | None = None
        self.has_report = self.has_started_upload = False
        self.submission: _native.Submission | None = None
        """The charged step."""
        if self._is_differential and self._round_info.feature_level >= 3:
            self._require_witness()
        is_repeated = schedule.repeated_plan is not None
        self.held_step = self._client.find_held_step(self._version) if is_repeated else None
        """The step that was charged before a restart, until its upload starts."""
        if is_repeated and read_release_plan(self._client) is None:
            session.send_held_results()  # The hold has expired, or was restored from a backup.
        elif is_repeated:
            reports = json.loads(self._client.list_charged_reports())
            self.has_report = any(report["version"] == self._version for report in reports)

    def _require_witness(self) -> None:
        if self.has_started_upload:
            # The upload has the step's charge witnessed, so this waits for that request and sends none.
            self._client.require_witness()
        elif self.merged_noise is None:
            self.merged_noise = json.loads(self._client.witness_charges())

    def plan_charge(self, kind: str, passes: PatientPasses, settings: StepSettings) -> _native.Charge | None:
        self._require_witness()
        terms = {
            "kind": kind,
            "base_version": self._version,
            "campaign_id": (self._round_info.first_version, settings.campaign),
            "budget_share": settings.budget_share,
            "period_ms": round(1000 * self._round_info.duration_seconds),
        }
        charge = self._client.plan_charge(json.dumps(terms), list(passes.keys))
        if charge is not None and read_release_plan(self._client) is None and not self._schedule.has_released:
            self.hold_charges(ReleasePlan(self._version, self._schedule.window_seconds))
        return charge

    def hold_charges(self, plan: ReleasePlan) -> None:
        if self._is_differential and (
            read_release_plan(self._client) is not None
            or self._session.estimate_release_delay(self._round_info, plan.window_seconds) > MIN_RESTART_SECONDS
        ):
            hold_charges(self._client, plan, self._schedule.started_at + plan.window_seconds - time.monotonic())

    @contextmanager
    def handle_failures(self, call_name: str, charge_failure: Callable[[], None]) -> Iterator[None]:
        """If noisy counts show that the passes failed, call `charge_failure` and raise their first exception."""
        path = self._session.client.state_directory / "failed-passes.json"
        entries = read_record(path, FAILURES_FORMAT_VERSION).get("entries", {})
        if (failure_count := entries.get(call_name, [0])[0]) >= MAX_FAILURE_COUNT and self._is_differential:
            raise InvalidInputError(
                f"the passes of {call_name} have failed {failure_count} times, and each further failure would spend "
                f"budget; nothing was charged or sent. Correct the cause of the earlier errors, and then delete {path}"
            )
        try:
            yield
        except FailedPassesError as failure:
            charge_failure()
            write_record(path, FAILURES_FORMAT_VERSION, {"entries": entries | {call_name: [failure_count + 1, False]}})
            raise failure.error from None

    def _wait_for_release(self) -> None:
        self._schedule.wait_for_release(has_step=self.submission is not None, is_held=self.held_step is not None)

    def send_reports(self) -> None:
        """Wait for the release time of whatever the passes have computed, and send the metrics."""
        self._wait_for_release()
        self._client.release_charges()
        if self.has_report:
            if json.loads(self._client.send_charged_reports())["status"] == Status.REFUSED:
                LOGGER.warning("the metrics of version %d are refused: it is too old", self._version)
            self.has_report = False

    def send_last_reports(self) -> None:
        """Like `send_reports`, but close the client if the cluster does not answer within a round's duration."""
        self._wait_for_release()
        has_timed_out = threading.Event()

        def cancel_request() -> None:
            has_timed_out.set()
            self._client.close()

        timer = threading.Timer(max(self._round_info.duration_seconds, MIN_CLOSE_TIMEOUT_SECONDS), cancel_request)
        with suppress(RuntimeError):  # No thread can start in an `atexit` handler.
            timer.start()
        try:
            self.send_reports()
            if self.held_step is not None:
                self._session.send_held_results()
        except Exception:
            if not has_timed_out.is_set():
                raise
            message = "the cluster did not answer in %.0f s; the next iterate_rounds sends the metrics of version %d"
            LOGGER.warning(message, timer.interval, self._version)
        finally:
            timer.cancel()
            if timer.is_alive():
                timer.join()
