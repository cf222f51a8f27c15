"""Fixes the time at which a round's results are sent, so that the duration of the passes does not show.

Invariants:
- The experts, the encoding and the time of the upload are fixed before the pass whose results they carry.
- In differential mode, no request depends on the passes, or on when they end, before the release time.
- A round that is repeated after a restart has the same window and release time, whether or not its passes had ended.
"""

import math
import time
from collections import Counter
from contextlib import suppress
from datetime import timedelta

from moefed._state_files import LOGGER
from moefed.errors import MoefedError
from moefed.rounds import RoundInfo
from moefed.torch.loop.deadline import MAX_QUERY_SECONDS
from moefed.torch.loop.private.overrun import OverrunTracker, is_base_stale
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.release_plan import read_release_plan
from moefed.torch.loop.session import MIN_REMAINING_SHARE
from moefed.torch.loop.upload_planner import UploadPlan

LOSSLESS_NOISE_FRACTION = 0.85
MAX_PARAMETER_COUNT = 1 << 29
"""The experts of one step. Each parameter takes 9 bytes of host memory, and 8 more on the gradient's device."""
CLOSE_CHECK_SECONDS = 0.5
MIN_UPLOAD_TIME_FACTOR = 1.05
MIN_RESTART_SECONDS = 1
"""No script restarts before a release time that is this close, and a write for that case could delay the upload."""


class ReleaseSchedule:
    """`window_seconds` is the time from now to the round's deadline, or 0 if that has passed."""

    def __init__(self, session: PrivateSession, version: int, round_info: RoundInfo, window_seconds: float) -> None:
        self._session, self.version, self.round_info = session, version, round_info
        is_repeated, session.repeated_version = session.repeated_version == version, None
        self.repeated_plan = read_release_plan(session.client._native_site) if is_repeated else None
        if is_repeated and self.repeated_plan is None:
            session.send_held_results()  # The hold has expired.
        self.set_window(window_seconds)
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
        if self.repeated_plan is not None and self.repeated_plan.window_seconds > self.window_seconds:
            self.started_at -= self.repeated_plan.window_seconds - self.window_seconds
            self.window_seconds = self.repeated_plan.window_seconds

    def start_next_window(self) -> None:
        """Call it after a release, before the script continues, whose next call's time may depend on the patients."""
        if self.has_released:
            self.started_at = time.monotonic()

    def plan_release(self, token_counts: dict[int, int]) -> UploadPlan:
        """Choose among the experts of `token_counts`, and fix the release time."""
        if self.has_released:
            # A pass after `submit` has a window of its own, which leaves most of the next round.
            self.window_seconds, self.spare_round_count = self.round_info.duration_seconds / 3, 0
        session, window_seconds, waiting_tokens = (
            self._session,
            self.window_seconds,
            self._session.history.waiting_tokens,
        )
        priorities = Counter({expert: token_counts[expert] + waiting_tokens[expert] for expert in sorted(token_counts)})
        max_count = max(1, MAX_PARAMETER_COUNT // max(group.word_count for group in session.client.layout.experts))
        planner = session.planner
        # A measured time of preparation would depend on the cohort, so the planner gets none.
        planner.encoded_fractions["lossless"] = LOSSLESS_NOISE_FRACTION
        plan = planner.plan_upload(dict(priorities.most_common(max_count)), self.round_info, window_seconds)
        missing_round_count = self._count_missing_rounds(plan.link_seconds)
        if can_finish := missing_round_count <= self.spare_round_count:
            window_seconds += missing_round_count * self.round_info.duration_seconds
        self.is_last_period = 0 < missing_round_count == self.spare_round_count
        reserved_seconds = plan.limit_reserved_seconds(window_seconds)
        self.release_at = self.started_at + window_seconds - reserved_seconds
        if session.client.privacy_mode == "differential":
            self._track_overrun(self.release_at - time.monotonic(), reserved_seconds, can_finish * plan.link_seconds)
        return plan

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
        plan = self._session.planner.plan_upload({expert: 1}, self.round_info, self.window_seconds)
        return self._count_missing_rounds(plan.link_seconds) > self.spare_round_count

    def _count_missing_rounds(self, link_seconds: float) -> int:
        """Return the number of rounds by which an upload that began with the window would exceed it."""
        missing_seconds = MIN_UPLOAD_TIME_FACTOR * link_seconds - self.window_seconds
        return max(0, math.ceil(missing_seconds / self.round_info.duration_seconds))

    def wait_for_release(self, *, has_step: bool, is_held: bool) -> None:
        if (tracker := self._overrun_tracker) is None:
            return
        if self.release_at is None:
            self._overrun_tracker = None
            return tracker.stop_polling()
        period_seconds = self.window_seconds if self.has_released else self.round_info.duration_seconds
        overrun_seconds = time.monotonic() - self.release_at
        # In a later period, the upload of such a charged step would expire.
        is_last_period = self.is_last_period or (is_held and self.spare_round_count <= 0)
        must_start = is_last_period and has_step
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
