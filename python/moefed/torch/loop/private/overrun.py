"""Follows the cluster's rounds after a release time has passed, to find the next one.

Invariant: the queries start at the release time and have a fixed interval, wherever the passes end.
"""

import math
import threading
import time
from contextlib import suppress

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
    """Starts in `delay_seconds`, unless it is stopped. A release time is `reserved_seconds` before a deadline."""

    def __init__(self, site: Site, round_info: RoundInfo, delay_seconds: float, reserved_seconds: float) -> None:
        self._site, self.reserved_seconds = site, reserved_seconds
        self.link_seconds = 0.0
        self._interval_seconds = min(REFRESH_SECONDS, round_info.duration_seconds / 20)
        self._timeout_at = time.monotonic() + (round_info.max_staleness + 3) * round_info.duration_seconds
        """Ends the thread of a round that was abandoned."""
        self._latest: tuple[RoundInfo, float] | None = None
        """The open round, and the monotonic time of its release."""
        self._stop_event = threading.Event()
        threading.Thread(target=self._poll_rounds, args=[delay_seconds], daemon=True).start()

    def stop_polling(self) -> None:
        self._stop_event.set()

    def _poll_rounds(self, delay_seconds: float) -> None:
        # The upload reports an unavailable cluster. A closed site ends the thread in the same way.
        with suppress(MoefedError):
            while not self._stop_event.wait(delay_seconds) and time.monotonic() < self._timeout_at:
                queried_at, round_info = time.monotonic(), self._site.get_round()
                remaining_seconds = round_info.get_remaining_seconds(round_info.open_round)
                reserved_seconds = min(self.reserved_seconds, MAX_RESERVED_SHARE * round_info.duration_seconds)
                self._latest = round_info, queried_at + remaining_seconds - reserved_seconds
                delay_seconds = self._interval_seconds

    def predicts_refusal(self, base_version: int) -> bool:
        """Return whether the study has finished, or `base_version` will be stale at the end of the next upload."""
        if self._latest is None:
            return False
        round_info, release_at = self._latest
        round_number = round_info.open_round + (release_at < time.monotonic())
        round_number += max(0, math.ceil(self.link_seconds / round_info.duration_seconds - MAX_RESERVED_SHARE))
        return is_base_stale(base_version, round_info, round_number)

    def wait_for_release(self, timeout_seconds: float) -> bool:
        """Wait for the next release time, or for `timeout_seconds`. Return False at once if no round is known."""
        if self._latest is None:
            return False
        timeout_at, next_release_at = time.monotonic() + timeout_seconds, math.inf
        while (now := time.monotonic()) < min(timeout_at, next_release_at):
            if (release_at := self._latest[1]) > now:
                next_release_at = release_at
            time.sleep(min(self._interval_seconds, timeout_at - now, next_release_at - now))
        return True
