"""The state of the open round."""

import json
import math
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Self


class ExpertMask(NamedTuple):
    masked_experts: frozenset[int] = frozenset()
    """The routers must not choose these experts."""
    averaged_experts: frozenset[int] = frozenset()
    """Those of `masked_experts` whose logit is the mean of the unmasked ones, because their router has no bias."""
    mirrored_experts: frozenset[int] = frozenset()
    """The few unmasked experts of a router without a bias. Their logit is its absolute value."""


class RoutingInstructions(NamedTuple):
    """What a site does about the reservations. The PyTorch loops follow them."""

    training_mask: ExpertMask = ExpertMask()
    evaluation_mask: ExpertMask = ExpertMask()
    """That with which the latest version was trained, and which its export has."""
    is_automatic: bool = False
    """Whether the cluster has made this site's reservation."""
    needs_fit_report: bool = False

    @classmethod
    def from_fields(cls, fields: dict[str, Any]) -> Self:
        training_mask, evaluation_mask = (
            ExpertMask(*(frozenset(fields[key][name]) for name in ExpertMask._fields)) for key in cls._fields[:2]
        )
        return cls(training_mask, evaluation_mask, fields["is_automatic"], fields["needs_fit_report"])


NO_INSTRUCTIONS = RoutingInstructions()


@dataclass(frozen=True)
class RoundInfo:
    version: int
    """The latest published version."""
    open_round: int
    remaining_seconds: float | None
    """The time until the open round's deadline when the cluster answered; None while rounds are paused."""
    max_token_count: int
    duration_seconds: float
    max_abs_delta: float
    feature_level: int
    republished_version: int
    """The latest version that a revert or a restore published, or 0."""
    training_config: dict[str, Any] = field(hash=False)
    """The operator's JSON object for the open round."""
    reserved_experts: frozenset[int]
    """The experts that the open round reserves for this site."""
    excluded_experts: frozenset[int]
    """The experts that it reserves for other sites. A submission with one of them is refused."""
    first_version: int = field(default=0, kw_only=True)
    """The version of the imported model: 0, or a higher one in a later study on the same cluster."""
    final_version: int | None = field(default=None, kw_only=True)
    """Set once the operator has finished the study."""
    finish_before_deadline_seconds: float = field(default=0, kw_only=True)
    """How early a cluster without spare capacity asks this site to finish its upload."""
    max_upload_bytes: int | None = field(default=None, kw_only=True)
    """The encoded bytes to which an overloaded cluster asks this site to limit its upload."""
    max_staleness: int = field(default=1, kw_only=True)
    """The number of rounds by which a submission may be late and still be deferred."""
    routing: RoutingInstructions = field(default=NO_INSTRUCTIONS, kw_only=True)

    @classmethod
    def from_json(cls, text: str) -> Self:
        value = json.loads(text)
        remaining_seconds = None if value["remaining_ms"] is None else value["remaining_ms"] / 1000
        settings, schedule = value["settings"], value.get("schedule") or {}
        limits = settings["max_token_count"], value["duration_seconds"], settings["max_abs_delta"]
        return cls(
            value["version"],
            value["open_round"],
            remaining_seconds,
            *limits,
            value["feature_level"] or 1,
            value["republished_version"],
            value.get("training_config", {}),
            frozenset(value.get("reserved_experts", ())),
            frozenset(value.get("excluded_experts", ())),
            first_version=value.get("first_version", 0),
            final_version=value.get("final_version"),
            finish_before_deadline_seconds=schedule.get("finish_before_deadline_ms", 0) / 1000,
            max_upload_bytes=schedule.get("max_upload_bytes"),
            max_staleness=settings["max_staleness"],
            routing=RoutingInstructions.from_fields(value["routing"]) if "routing" in value else NO_INSTRUCTIONS,
        )

    def get_remaining_seconds(self, round_number: int) -> float:
        """Return zero if that round has closed, and infinity while rounds are paused."""
        if self.open_round > round_number:
            return 0.0
        return math.inf if self.remaining_seconds is None else self.remaining_seconds
