"""An upload that runs on the client's threads while Python continues."""

import json
from dataclasses import replace
from datetime import timedelta

from moefed import _native
from moefed.errors import MoefedError
from moefed.receipts import Receipt, parse_receipt


class Upload:
    """A spooled submission in transit. If the process ends or the site closes first, it can be resumed."""

    def __init__(self, task: _native.Task | Receipt, encoded_bytes: int, withheld_experts: dict[int, str]) -> None:
        """A round that sends nothing passes its receipt as `task`."""
        self._outcome: _native.Task | Receipt | MoefedError = task
        self._withheld_experts = withheld_experts
        self.encoded_bytes = encoded_bytes

    def is_done(self, wait_seconds: float = 0) -> bool:
        """Return whether the upload has a receipt or has failed, after waiting at most `wait_seconds` for that."""
        self._poll_task(timedelta(seconds=wait_seconds))
        return not isinstance(self._outcome, _native.Task)

    def wait(self) -> Receipt:
        """Return the receipt, or raise the upload's error. Ctrl-C ends the wait but not the upload."""
        while isinstance(self._outcome, _native.Task):
            self._poll_task(None)
        if isinstance(self._outcome, MoefedError):
            raise self._outcome
        return replace(self._outcome, withheld_experts=self._withheld_experts)

    def _poll_task(self, timeout: timedelta | None) -> None:
        try:
            if isinstance(self._outcome, _native.Task) and (text := self._outcome.wait(timeout)) is not None:
                self._outcome = parse_receipt(json.loads(text))
        except MoefedError as error:
            self._outcome = error
