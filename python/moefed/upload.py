"""An upload that runs on the client's threads while Python continues."""

import json
from collections.abc import Callable
from dataclasses import replace
from datetime import timedelta

from moefed import _native
from moefed.errors import InvalidInputError, MoefedError, UnavailableError
from moefed.receipts import Receipt, parse_receipt

InvalidInputHandler = Callable[[InvalidInputError], Receipt | None]
"""May return a receipt that replaces the error."""


class Upload:
    """A spooled submission in transit. If the process ends or the site closes first, it can be resumed."""

    def __init__(
        self,
        task: Callable[[], _native.Task] | _native.Task | Receipt,
        encoded_bytes: int,
        withheld_experts: dict[int, str],
        withheld_tensors: dict[str, str] | None = None,
        handle_invalid_input: InvalidInputHandler | None = None,
    ) -> None:
        """`task` is a function that starts the upload, a started upload, or the receipt if nothing is sent."""
        self._start_task = task if callable(task) else None
        self._outcome: _native.Task | Receipt | MoefedError = task() if callable(task) else task
        self._has_raised_unavailable = False
        self._withheld_experts, self._withheld_tensors = withheld_experts, withheld_tensors or {}
        self._handle_invalid_input = handle_invalid_input
        self.encoded_bytes = encoded_bytes

    def is_done(self, wait_seconds: float = 0) -> bool:
        """Return whether the upload has a receipt or has failed, after waiting at most `wait_seconds` for that."""
        self._poll_task(timedelta(seconds=wait_seconds))
        return not isinstance(self._outcome, _native.Task)

    def wait(self) -> Receipt:
        """Return the receipt, or raise the upload's error. Ctrl-C ends the wait but not the upload.

        After an `UnavailableError`, the next call resumes the upload.
        """
        if self._has_raised_unavailable and (start_task := self._start_task):
            self._outcome, self._has_raised_unavailable = start_task(), False
        while isinstance(outcome := self._outcome, _native.Task):
            self._poll_task(None)
        if isinstance(outcome, InvalidInputError) and self._handle_invalid_input:
            self._outcome = outcome = self._handle_invalid_input(outcome) or outcome
        self._handle_invalid_input = self._handle_invalid_input if isinstance(outcome, UnavailableError) else None
        if isinstance(outcome, MoefedError):
            self._has_raised_unavailable = isinstance(outcome, UnavailableError)
            raise outcome
        return replace(outcome, withheld_experts=self._withheld_experts, withheld_tensors=self._withheld_tensors)

    def _poll_task(self, timeout: timedelta | None) -> None:
        task = self._outcome
        try:
            if isinstance(task, _native.Task) and (text := task.wait(timeout)) is not None:
                # The task and the function refer to the site, which a finished upload must not keep open.
                self._outcome, self._start_task = parse_receipt(json.loads(text)), None
        except MoefedError as error:
            if self._outcome is task:
                self._outcome = error
