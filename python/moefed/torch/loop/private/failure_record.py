"""Counts the errors that failed passes have caused in differential mode, across restarts.

An uncharged error reveals that no patient's pass succeeded, and a charged one spends budget. The limit keeps a
supervisor's restarts from repeating either.
"""

from pathlib import Path

from moefed._state_files import read_record, write_record
from moefed.errors import InvalidInputError

FORMAT_VERSION = 1
MAX_FAILURE_COUNT = 3


class FailureRecord:
    """The entry of `call_name`. Uncharged errors without a success between them count as one failure."""

    def __init__(self, state_directory: Path, call_name: str) -> None:
        self._path, self._call_name = state_directory / "failed-passes.json", call_name
        self._entries = read_record(self._path, FORMAT_VERSION).get("entries", {})
        self._failure_count, self._is_failing = self._entries.get(call_name, (0, False))

    def check_limit(self) -> None:
        if self._failure_count >= MAX_FAILURE_COUNT:
            raise InvalidInputError(
                f"the passes of {self._call_name} have failed {self._failure_count} times, and each further failure "
                "could reveal a patient or spend budget; nothing was charged or sent. Correct the cause of the earlier "
                f"errors, and then delete {self._path}"
            )

    def record_failure(self, *, is_charged: bool) -> None:
        if is_charged or not self._is_failing:
            self._write_entry(self._failure_count + 1, is_failing=not is_charged)

    def record_success(self) -> None:
        if self._is_failing:
            self._write_entry(self._failure_count, is_failing=False)

    def _write_entry(self, failure_count: int, *, is_failing: bool) -> None:
        self._entries[self._call_name] = failure_count, is_failing
        write_record(self._path, FORMAT_VERSION, {"entries": self._entries})
