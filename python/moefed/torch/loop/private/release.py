"""Fixes the time at which a round's results are sent, so that the duration of the passes does not show.

Invariants:
- The experts, the encoding and the time of the upload follow from public and noisy values alone.
- In differential mode, no request depends on the passes, or on when they end, before the release time.
"""

import math
import time
from contextlib import suppress
from datetime import timedelta

from moefed._state_files import LOGGER
from moefed.errors import MoefedError
from moefed.rounds import RoundInfo
from moefed.torch.loop.deadline import MAX_QUERY_SECONDS
from moefed.torch.loop.private.overrun import OverrunTracker, is_base_stale
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.session import MIN_REMAINING_SHARE
from moefed.torch.loop.upload_planner import ReleasePlan, UploadPlan

CLOSE_CHECK_SECONDS = 0.5


class ReleaseSchedule:
    """`window_seconds` is the time from now to the round's deadline, or 0 if that has passed."""

    def __init__(self, session: PrivateSession, version: int, round_info: RoundInfo, window_seconds: float) -> None:
        self._session, self.version, self.round_info = session, version, round_info
        self.set_window(window_seconds)
        self._priorities: dict[int, int] = {}
        self.release_at: float | None = None
        self.has_released = self.is_last_period = False
        self._overrun_tracker: OverrunTracker | None = None
        if session.client.privacy_mode == "differential":
            self._overrun_tracker = OverrunTracker(session.client, round_info, detects_close=True)

    def set_window(self, window_seconds: float) -> None:
        self.spare_round_count = self.round_info.max_staleness
        """The rounds after the window that would accept the step. It is negative if the base is already stale."""
        if not window_seconds:
            latest = self._session.client.get_round()
            self.spare_round_count = self.version + 1 + latest.max_staleness - latest.open_round
            window_seconds = latest.remaining_seconds or 0
            if window_seconds < MIN_REMAINING_SHARE * latest.duration_seconds and self.spare_round_count > 0:
                window_seconds += latest.duration_seconds
                self.spare_round_count -= 1
        self.started_at, self.window_seconds = time.monotonic(), window_seconds or self.round_info.duration_seconds
        self._plan_release = self._session.planner.create_release_planner(self.round_info)

    def start_next_window(self) -> None:
        """Call it after a release, before the script continues, whose next call's time may depend on the patients."""
        if self.has_released:
            self.started_at = time.monotonic()

    def plan_release(self, token_counts: dict[int, int]) -> UploadPlan:
        """Choose among the experts of `token_counts`, and fix the release time."""
        if self.has_released:
            # A pass after `submit` has a window of its own, which leaves most of the next round.
            self.window_seconds, self.spare_round_count = self.round_info.duration_seconds / 3, 0
        waiting_tokens = self._session.history.waiting_tokens
        self._priorities = {expert: count + waiting_tokens[expert] for expert, count in token_counts.items()}
        return self.fix_release_time(0)

    def _create_plan(self, priorities: dict[int, int], encoded_bytes: int) -> ReleasePlan:
        window = {"window_seconds": self.window_seconds, "spare_round_count": self.spare_round_count}
        return self._plan_release(priorities=priorities, encoded_bytes=encoded_bytes, **window)

    def fix_release_time(self, encoded_bytes: int) -> UploadPlan:
        """`encoded_bytes` is the size of the noisy step, or 0 before it. One above the estimate starts earlier."""
        plan = self._create_plan(self._priorities, encoded_bytes)
        self.release_at, self.is_last_period = self.started_at + plan.release_seconds, plan.is_last_period
        if self._session.client.privacy_mode == "differential":
            link_seconds = plan.can_finish * plan.upload.link_seconds
            self._track_overrun(self.release_at - time.monotonic(), plan.upload.reserved_seconds, link_seconds)
        return plan.upload

    def _track_overrun(self, delay_seconds: float, reserved_seconds: float, link_seconds: float) -> None:
        if self.has_released:
            delay_seconds %= self.window_seconds
        tracker = self._overrun_tracker or OverrunTracker(self._session.client, self.round_info, detects_close=False)
        # Without a delay, the first query would show when the previous pass ended.
        if tracker.start_at == math.inf or delay_seconds > 0:
            tracker.start_after(delay_seconds)
        self._overrun_tracker, tracker.reserved_seconds, tracker.link_seconds = tracker, reserved_seconds, link_seconds

    def predicts_refusal(self) -> bool:
        if self._overrun_tracker is not None:
            return self._overrun_tracker.predicts_refusal(self.version)
        # Outside differential mode, a query may show the end of the passes. The upload reports an unavailable cluster.
        with suppress(MoefedError):
            if text := self._session.client._start_round_query(0).wait(timedelta(seconds=MAX_QUERY_SECONDS)):
                return is_base_stale(self.version, latest := RoundInfo.from_json(text), latest.open_round)
        return False

    def predicts_expiry(self, experts: frozenset[int]) -> bool:
        """The estimate alone is no proof, because a round without any submission does not close."""
        if not self._session.has_private_upload_expired():
            return False
        expert = min(experts, key=lambda it: self._session.client.layout.experts[it].word_count)
        return not self._create_plan({expert: 1}, 0).can_finish

    def wait_for_release(self, *, has_step: bool) -> None:
        if (tracker := self._overrun_tracker) is None:
            return
        if self.release_at is None:
            self._overrun_tracker = None
            return tracker.stop_polling()
        period_seconds = self.window_seconds if self.has_released else self.round_info.duration_seconds
        overrun_seconds = time.monotonic() - self.release_at
        # In a later period, the upload of such a charged step would expire.
        must_start = self.is_last_period and has_step
        if overrun_seconds > 0:
            LOGGER.warning(
                "the patients' passes ended %.1f s after the time of the upload, which %s. "
                "That delay is outside the privacy guarantee: limit each patient's records, or ask for longer rounds",
                overrun_seconds,
                "starts now" if must_start else "now waits for a later period",
            )
        if overrun_seconds > 0 and not must_start:
            self.release_at += period_seconds * math.ceil(overrun_seconds / period_seconds)
        while (remaining_seconds := self.release_at - time.monotonic()) > 0:
            if tracker.wait_for_release(remaining_seconds):
                break
            time.sleep(min(remaining_seconds, CLOSE_CHECK_SECONDS))
        tracker.stop_polling()
        self.release_at, self._overrun_tracker, self.has_released = None, None, True
        self.start_next_window()
