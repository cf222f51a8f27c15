"""Plans a round's charges, and sends what they pay for at the release time.

Invariant: in differential mode, nothing that the passes have computed is stored before the release, except a spool that
a restart deletes. So a restarted site behaves the same, however far its passes had got.
"""

import json
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from moefed import _native
from moefed._state_files import LOGGER, read_record, write_record
from moefed.errors import InvalidInputError
from moefed.receipts import Status
from moefed.torch.loop.private.passes import FailedPassesError, PatientPasses
from moefed.torch.loop.private.release import ReleaseSchedule
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.private.update import StepSettings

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
        self.evaluation_entries: dict[int, dict[str, Any]] = {}
        """By version, the entries of `EvaluationInputs`, including the held ones."""
        # The hospital has approved each new package, so its failures are counted from zero.
        suffix = f"-{package_hash[:12]}" if (package_hash := os.environ.get("MOEFED_PACKAGE_HASH")) else ""
        self._failures_path = session.client.state_directory / f"failed-passes{suffix}.json"
        self._failure_entries = read_record(self._failures_path, FAILURES_FORMAT_VERSION).get("entries", {})
        if self._is_differential and self._round_info.feature_level >= 3:
            self._require_witness()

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
        if self._is_differential:
            self._client.hold_charges()
        return self._client.plan_charge(json.dumps(terms), list(passes.keys))

    def store_result(self, write: Callable[[], None]) -> None:
        """Call `write` once the charges so far are durable."""
        self._session.held_writes.append(write)
        if not self._is_differential:
            self._session.run_held_writes()

    @contextmanager
    def handle_failures(self, call_name: str, charge_failure: Callable[[], None]) -> Iterator[None]:
        """If noisy counts show that the passes failed, call `charge_failure` and raise their first exception."""
        path, entries = self._failures_path, self._failure_entries
        if (failure_count := entries.get(call_name, [0])[0]) >= MAX_FAILURE_COUNT and self._is_differential:
            raise InvalidInputError(
                f"the passes of {call_name} have failed {failure_count} times, and each further failure would spend "
                f"budget; nothing was charged or sent. Correct the cause of the earlier errors, and then delete {path}"
            )
        try:
            yield
        except FailedPassesError as failure:
            charge_failure()
            entries[call_name] = [failure_count + 1, False]
            self.store_result(lambda: write_record(path, FAILURES_FORMAT_VERSION, {"entries": entries}))
            raise failure.error from None

    def _wait_for_release(self) -> None:
        self._schedule.wait_for_release(has_step=self.submission is not None)

    def release_charges(self) -> None:
        """Wait for the release time of whatever the passes have computed, and make their charges durable."""
        self._wait_for_release()
        self._client.release_charges()

    def send_reports(self) -> None:
        self.release_charges()
        self._session.run_held_writes()
        if self.has_report:
            if json.loads(self._client.send_charged_reports())["status"] == Status.REFUSED:
                LOGGER.warning("the metrics are refused: their version is too old")
            self.has_report = False

    def send_last_reports(self) -> None:
        """Like `send_reports`, but close the client if the cluster does not answer within a round's duration."""
        self.release_charges()
        has_timed_out = threading.Event()

        def cancel_request() -> None:
            has_timed_out.set()
            self._client.close()

        timer = threading.Timer(max(self._round_info.duration_seconds, MIN_CLOSE_TIMEOUT_SECONDS), cancel_request)
        with suppress(RuntimeError):  # No thread can start in an `atexit` handler.
            timer.start()
        try:
            self.send_reports()
        except Exception:
            if not has_timed_out.is_set():
                raise
            message = "the cluster did not answer in %.0f s; the next iterate_rounds sends the metrics"
            LOGGER.warning(message, timer.interval)
        finally:
            timer.cancel()
            if timer.is_alive():
                timer.join()
