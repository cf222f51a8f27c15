"""The state of the open round."""

import json
from dataclasses import dataclass
from typing import Self


@dataclass(frozen=True)
class RoundInfo:
    version: int
    """The latest published version."""
    open_round: int
    remaining_seconds: float | None
    """The time until the open round's deadline when the cluster answered; None while rounds are paused."""
    max_token_count: int

    @classmethod
    def from_json(cls, text: str) -> Self:
        value = json.loads(text)
        remaining_seconds = None if value["remaining_ms"] is None else value["remaining_ms"] / 1000
        return cls(value["version"], value["open_round"], remaining_seconds, value["settings"]["max_token_count"])
