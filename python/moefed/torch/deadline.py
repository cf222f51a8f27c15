"""Follows the deadline of one round without ever blocking training."""

import math
import time
from datetime import timedelta

from moefed import _native
from moefed.errors import UnavailableError
from moefed.rounds import RoundInfo
from moefed.site import Site

REFRESH_SECONDS = 2.0
"""How soon an early close, a pause or a moved deadline is noticed."""


class Deadline:
    def __init__(self, site: Site, round_number: int) -> None:
        self._site = site
        self._round_number = round_number
        self._query: _native.Task | None = None
        self._queried_at = time.monotonic()
        self.round_info = site.get_round()
        self._due_at = self._compute_due_time()

    def _compute_due_time(self) -> float:
        if self.round_info.open_round > self._round_number:
            return -math.inf
        remaining_seconds = self.round_info.remaining_seconds
        # The cluster answered after the query began, so this is never later than the real deadline.
        return math.inf if remaining_seconds is None else self._queried_at + remaining_seconds

    def get_remaining_seconds(self) -> float:
        """Return zero once the round has closed, and infinity while rounds are paused."""
        if self._query is not None:
            self._poll_query(self._query)
        elif time.monotonic() - self._queried_at >= REFRESH_SECONDS:
            self._queried_at, self._query = time.monotonic(), self._site._start_round_query(0)
        return max(0.0, self._due_at - time.monotonic())

    def _poll_query(self, query: _native.Task) -> None:
        self._query = None
        try:
            text = query.wait(timedelta())
        except UnavailableError:
            return  # The last known deadline stands.
        if text is None:
            self._query = query
        else:
            self.round_info = RoundInfo.from_json(text)
            self._due_at = self._compute_due_time()
