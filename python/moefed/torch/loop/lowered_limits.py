"""Skips a submission that is invalid because the operator lowered a limit after its round began."""

import weakref
from collections.abc import Mapping

from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.receipts import Receipt, Status
from moefed.site import Site


class AppliedLimits:
    """Describes an input that the loop built under `max_abs_delta`, with the token counts `tokens`."""

    def __init__(self, site: Site, base_version: int, tokens: Mapping[int, int], max_abs_delta: float) -> None:
        # The site refers to its uploads, and those refer to this object.
        self._site = weakref.ref(site)
        self._base_version, self._max_abs_delta = base_version, max_abs_delta
        self._max_token_count = max(tokens.values(), default=0)
        self.lowered_limit: str | None = None
        """The setting that `find_skip_cause` found to be lower."""
        self.explanation: str | None = None

    def find_skip_cause(self, error: InvalidInputError) -> str | None:
        """Read the cluster's current limits, and return None unless one of them explains `error`."""
        if (site := self._site()) is None:
            return None
        round_info = site.get_round()
        if round_info.max_token_count < self._max_token_count:
            self.lowered_limit = "max_token_count"
        elif round_info.max_abs_delta < self._max_abs_delta:
            self.lowered_limit = "max_abs_delta"
        else:
            return None
        return f"the operator lowered {self.lowered_limit} during the round ({error})"

    def create_skipped_receipt(self, error: InvalidInputError) -> Receipt | None:
        if (site := self._site()) is None or (cause := self.find_skip_cause(error)) is None:
            return None
        self.explanation = (
            f"The training on version {self._base_version} was discarded: {cause}. The next round uses the new limit."
        )
        LOGGER.error("%s", self.explanation)
        return Receipt(Status.SKIPPED, "", site.name, self._base_version, None, None, None)
