"""The cluster's final decision on a submission."""

from dataclasses import dataclass, field, fields
from enum import StrEnum
from typing import Any

from moefed._arguments import Encoding


class Status(StrEnum):
    ACCEPTED = "accepted"
    DEFERRED = "deferred"
    """The site missed its round. The submission counts in a later one, at full weight."""
    REFUSED = "refused"
    WITHHELD = "withheld"
    """No expert could be sent in this round, as when all are below the privacy floors. Nothing was sent."""
    SKIPPED = "skipped"
    """The PyTorch loop discarded the round's training, as when it produced a NaN. The cluster merges nothing."""


class RefusalReason(StrEnum):
    DUPLICATE = "duplicate"
    UNKNOWN_BASE = "unknown_base"
    STALE_BASE = "stale_base"
    SUPERSEDED = "superseded"
    EXPIRED = "expired"
    OUTLIER = "outlier"
    RESERVED_EXPERT = "reserved_expert"
    STUDY_FINISHED = "study_finished"
    WRONG_PACKAGE = "wrong_package"


NEXT_STEPS = {
    None: "Wait for the next version and train on it.",
    RefusalReason.DUPLICATE: "An earlier submission for this base counts (see `original`). Train on the next version.",
    RefusalReason.UNKNOWN_BASE: "Sync, and pass the version of that snapshot as base_version.",
    RefusalReason.STALE_BASE: "The base is too old, or the operator reverted it. Sync and train again.",
    RefusalReason.SUPERSEDED: "A later submission for this base replaced this one. Use that submission's receipt.",
    RefusalReason.EXPIRED: "The upload outlasted its base. Sync, train again, and upload fewer experts.",
    RefusalReason.OUTLIER: "Check the training and the counts (see `outlier`). If they are right, tell the operator.",
    RefusalReason.RESERVED_EXPERT: "Submit again without `get_round().excluded_experts`, which other sites train.",
    RefusalReason.STUDY_FINISHED: "The operator has finished the study. Sync to get its final version.",
    RefusalReason.WRONG_PACKAGE: "The study accepts only its current package, which `moefed site agent` runs.",
}


@dataclass(frozen=True)
class Outlier:
    """The submission's `value` exceeds `factor` times `reference`, the largest among the recent submissions."""

    measure: str
    """One of "token_count", "rms" and "group_rms", which is the largest RMS of one expert or of the gate."""
    value: float
    reference: float
    factor: float


@dataclass(frozen=True)
class Receipt:
    status: Status
    submission_id: str
    site: str
    base_version: int
    round: int | None
    """The round that counts the submission, which is also the version that includes it; None if refused."""
    reason: RefusalReason | None
    original: "Receipt | None"
    """For a duplicate, the receipt of the submission that counts."""
    outlier: Outlier | None = field(default=None, kw_only=True)
    encoding: Encoding | None = field(default=None, kw_only=True)
    """How the deltas were sent; None unless a cluster at feature level 2 or later acknowledged them."""
    max_epsilon: float | None = field(default=None, kw_only=True)
    """For an acknowledged private step, the most that any of the site's patients can have spent."""
    timeline: str | None = field(default=None, kw_only=True)
    """The creation, study or restore of the cluster that issued the receipt; None below feature level 5."""
    package_hash: str | None = field(default=None, kw_only=True)
    """The study package that the submission declared."""
    is_in_model: bool | None = field(default=None, kw_only=True, compare=False)
    """Whether the model that the site saw last counts the submission, or the original of a duplicate. A restore or
    another study can end that. Only `list_receipts` sets it."""
    withheld_experts: dict[int, str] = field(default_factory=dict, kw_only=True, compare=False)
    """The experts below the privacy floors, each with the floor that it misses. Stored receipts do not have it."""
    withheld_tensors: dict[str, str] = field(default_factory=dict, kw_only=True, compare=False)
    """The modules, tensors and words that the privacy floors withheld, each with its figures."""

    @property
    def is_acknowledged(self) -> bool:
        """Whether the submission was made durable, to be merged exactly once in its timeline."""
        return self.status in (Status.ACCEPTED, Status.DEFERRED)

    @property
    def next_step(self) -> str:
        if self.status == Status.WITHHELD:
            return "Nothing was sent. `withheld_experts` has the experts below the privacy floors, and what they lack."
        return NEXT_STEPS[self.reason]


def parse_receipt(value: dict[str, Any]) -> Receipt:
    outlier = value.get("outlier")
    return Receipt(
        status=Status(value["status"]),
        submission_id=value["submission_id"],
        site=value["site"],
        base_version=value["base_version"],
        round=value["round"],
        reason=RefusalReason(value["reason"]) if value["reason"] else None,
        original=parse_receipt(value["original"]) if value.get("original") else None,
        outlier=Outlier(*(outlier[member.name] for member in fields(Outlier))) if outlier else None,
        encoding=value.get("encoding"),
        max_epsilon=value.get("max_epsilon"),
        timeline=value.get("timeline"),
        package_hash=value.get("package_hash"),
        is_in_model=value.get("is_in_model"),
    )
