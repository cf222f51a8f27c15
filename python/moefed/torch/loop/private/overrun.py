"""Follows the cluster's rounds once a release time has passed or the round has closed, to find the next release time.

Invariant: the queries start at one of those two events and have a fixed interval, wherever the passes end.
"""

import math
import threading
import time
from contextlib import suppress
from datetime import timedelta

from moefed.errors import MoefedError
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.torch.loop.deadline import REFRESH_SECONDS

MAX_RESERVED_SHARE = 0.9


def is_base_stale(base_version: int, round_info: RoundInfo, round_number: int) -> bool:
    """In a finished study, every base is stale."""
    is_too_old = round_number > base_version + 1 + round_info.max_staleness
    return is_too_old or base_version < round_info.republished_version or round_info.final_version is not None


class OverrunTracker:
    """`detects_close` sends a request now, so no pass may have run yet."""

    def __init__(self, site: Site, round_info: RoundInfo, *, detects_close: bool) -> None:
        self._site, self.start_at = site, math.inf
        self.reserved_seconds = self.link_seconds = 0.0
        self._publication = site._start_round_query(round_info.open_round) if detects_close else None
        self._interval_seconds = min(REFRESH_SECONDS, round_info.duration_seconds / 20)
        self._timeout_at = time.monotonic() + (round_info.max_staleness + 3) * round_info.duration_seconds
        """Ends the thread of a round that was abandoned."""
        self._latest: tuple[RoundInfo, float] | None = None
        """The open round, and the monotonic time of its deadline."""
        self._stop_event = threading.Event()
        threading.Thread(target=self._poll_rounds, daemon=True).start()

    def start_after(self, delay_seconds: float) -> None:
        self.start_at = time.monotonic() + delay_seconds

    def stop_polling(self) -> None:
        self._stop_event.set()

    def _has_round_closed(self) -> bool:
        try:
            return self._publication is not None and self._publication.wait(timedelta()) is not None
        except MoefedError:
            return True

    def _poll_rounds(self) -> None:
        while (now := time.monotonic()) < min(self.start_at, self._timeout_at) and not self._has_round_closed():
            if self._stop_event.wait(min(self._interval_seconds, self.start_at - now)):
                return
        # The upload reports an unavailable cluster. A closed site ends the thread in the same way.
        with suppress(MoefedError):
            while not self._stop_event.is_set() and time.monotonic() < self._timeout_at:
                queried_at, round_info = time.monotonic(), self._site.get_round()
                self._latest = round_info, queried_at + round_info.get_remaining_seconds(round_info.open_round)
                self._stop_event.wait(self._interval_seconds)

    def _compute_release_time(self, round_info: RoundInfo, deadline: float) -> float:
        return deadline - min(self.reserved_seconds, MAX_RESERVED_SHARE * round_info.duration_seconds)

    def predicts_refusal(self, base_version: int) -> bool:
        """Return whether the study has finished, or `base_version` will be stale at the end of the next upload."""
        if self._latest is None:
            return False
        round_info, release_at = self._latest[0], self._compute_release_time(*self._latest)
        round_number = round_info.open_round + (release_at < time.monotonic())
        round_number += max(0, math.ceil(self.link_seconds / round_info.duration_seconds - MAX_RESERVED_SHARE))
        return is_base_stale(base_version, round_info, round_number)

    def wait_for_release(self, timeout_seconds: float) -> bool:
        """Wait for the next release time, or for `timeout_seconds`. Return False at once if no round is known."""
        if self._latest is None:
            return False
        timeout_at, next_release_at = time.monotonic() + timeout_seconds, math.inf
        while (now := time.monotonic()) < min(timeout_at, next_release_at):
            if (release_at := self._compute_release_time(*self._latest)) > now:
                next_release_at = release_at
            time.sleep(min(self._interval_seconds, timeout_at - now, next_release_at - now))
        return True
