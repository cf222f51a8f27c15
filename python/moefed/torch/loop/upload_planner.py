"""Gives the Rust planner, crates/client/src/budget.rs, a site's policy and measurements."""

import json
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, get_args

from moefed import _native
from moefed._arguments import Encoding, WeightsFormat, check_integer, check_positive
from moefed.errors import InvalidInputError
from moefed.privacy import Privacy
from moefed.receipts import Receipt
from moefed.rounds import RoundInfo
from moefed.site import BYTES_PER_MEGABIT, Site

MIN_LINK_TEST_MODEL_BYTES = 1 << 20
"""A smaller model would take less time to upload than the test of the uplink."""


@dataclass(frozen=True, kw_only=True)
class UploadPolicy:
    max_experts: int | None = None
    """Upload at most this many experts in a round."""
    max_upload_seconds: float | None = None
    """Upload as many experts as the link carries in this time, but at least one. By default, what fits the round."""
    excluded_experts: Collection[int] = ()
    """Never upload these experts, such as those that are reserved for other sites."""
    margin_seconds: float = 2.0
    """`has_time_left` aims to have the upload acknowledged this long before the deadline."""
    assumed_uplink_mbps: float | None = None
    """The link rate until an upload has measured it. By default the site tests its uplink before its first round."""
    encoding: Encoding | Literal["auto"] = "auto"
    """By default an upload is lossless if that is on time and takes a small part of the round, and else quantized."""
    privacy: Privacy | None = None

    def __post_init__(self) -> None:
        if self.max_experts is not None:
            check_integer("max_experts", self.max_experts, 1)
        for name in ("max_upload_seconds", "margin_seconds", "assumed_uplink_mbps"):
            check_positive(name, getattr(self, name))
        if self.encoding not in (encodings := ("auto", *get_args(Encoding))):
            raise InvalidInputError(f"encoding is {self.encoding!r}, expected one of {encodings}")


@dataclass(frozen=True)
class Selection:
    """What became of each expert's tokens."""

    tokens: dict[int, int]
    """The experts to upload, with their token counts, which include those of carried progress."""
    carried_tokens: dict[int, int]
    """The experts whose progress of this or an earlier round is below the privacy floors or awaits its turn."""
    omitted_tokens: dict[int, int]
    """The experts that trained but that are neither sent nor carried. This round's training is discarded."""
    outside_tokens: dict[int, int]
    """The experts outside the working set. They ran on an older version, so their training is discarded."""
    unchanged_tokens: dict[int, int]
    """The experts whose delta is zero. They are known only once the round is submitted."""
    delta_bytes: int
    """The float32 size of the deltas, including the gate's."""
    link_seconds: float
    """The estimated time on the link."""
    outside_token_share: float
    """The share of this round's tokens that went to experts outside the working set."""
    carry_scales: dict[int | str, float] = field(default_factory=dict)
    """For each expert or shared module that was sent with carried progress, the factor that scaled the sum."""


@dataclass(frozen=True, kw_only=True)
class RoundReceipt(Receipt):
    selection: Selection
    """What was uploaded, and what was left out."""
    weights_format: WeightsFormat
    """How the round's version was downloaded."""
    explanation: str | None = None
    """Why nothing was sent, and what the site can do, if the usual `next_step` does not apply."""

    @property
    def next_step(self) -> str:
        return self.explanation or super().next_step


@dataclass(frozen=True)
class UploadPlan:
    experts: list[int]
    offered_expert_count: int
    """How many experts the site would send without the cluster's byte budget."""
    encoding: Encoding
    delta_bytes: int
    link_seconds: float
    reserved_seconds: float
    """How long before the deadline training must end, for the deadline and for the cluster's schedule."""


@dataclass(frozen=True)
class ReleasePlan:
    upload: UploadPlan
    release_seconds: float
    can_finish: bool
    is_last_period: bool


class UploadPlanner:
    def __init__(self, site: Site, policy: UploadPolicy, *, is_private: bool = False) -> None:
        self.policy, self._is_private = policy, is_private
        self.excluded_experts = {site.layout.check_expert(expert) for expert in policy.excluded_experts}
        self.encoded_fractions: dict[Encoding, float] = {}
        """The measured sizes of the site's deltas, as fractions of their float32 size."""
        self.selection_seconds = 0.0
        """How long the last submission took to choose its experts, which does not depend on how many it sent."""
        self._site = site
        self._expert_bytes = [4 * group.word_count for group in site.layout.experts]
        self._gate_bytes = 4 * site.layout.gate.word_count
        self._router_bytes = sum(4 * part.word_count for part in site.layout.gate.parts if part.role == "router")
        self._preparation_seconds_per_byte: float | None = None

    def _bind_planner(self, function: Callable[[str], str], round_info: RoundInfo) -> Callable[[object], Any]:
        site, policy = self._site, self.policy
        planner = {
            "is_private": self._is_private,
            "gate_bytes": self._gate_bytes,
            "router_bytes": self._router_bytes,
            "expert_bytes": self._expert_bytes,
            "max_experts": policy.max_experts,
            "max_upload_seconds": policy.max_upload_seconds,
            "margin_seconds": policy.margin_seconds,
            "encoding": None if policy.encoding == "auto" else policy.encoding,
            "link_rates": _convert_rates(
                site.get_uplink_mbps() or policy.assumed_uplink_mbps, site.get_downlink_mbps()
            ),
            "link_limits": _convert_rates(site.max_uplink_mbps, site._max_downlink_mbps),
            "encoded_fractions": list(self.encoded_fractions.items()),
            "preparation_seconds_per_byte": self._preparation_seconds_per_byte,
            "selection_seconds": self.selection_seconds,
        }
        terms = {
            "duration_seconds": round_info.duration_seconds,
            "feature_level": round_info.feature_level,
            "schedule": {
                "finish_before_deadline_ms": round(1000 * round_info.finish_before_deadline_seconds),
                "max_upload_bytes": round_info.max_upload_bytes,
            },
            "reserved_experts": list(round_info.reserved_experts),
        }
        return partial(call_with_json, function, planner, terms)

    def plan_upload(
        self,
        priorities: Mapping[int, int],
        round_info: RoundInfo,
        window_seconds: float,
        remaining_seconds: float | None = None,
        *,
        used_experts: Iterable[int] = (),
        is_background: bool = False,
    ) -> UploadPlan:
        """Choose among the experts of `priorities`, which are their tokens since their last upload.

        Args:
            window_seconds: The time from the load of the round's version to the deadline.
            remaining_seconds: The time until the deadline if the upload starts now, or None during training.
            used_experts: May include experts that cannot be sent in this round.
        """
        demand = {
            "priorities": dict(priorities),
            "other_used_experts": [expert for expert in used_experts if expert not in priorities],
            "window_seconds": window_seconds,
            "remaining_seconds": remaining_seconds,
            "is_background": is_background,
        }
        return UploadPlan(**self._bind_planner(_native.plan_upload, round_info)(demand))

    def create_release_planner(self, round_info: RoundInfo) -> Callable[..., ReleasePlan]:
        """The result takes the fields of `ReleaseDemand`. It uses the present link rates whenever it is called."""
        call_planner = self._bind_planner(_native.plan_release, round_info)

        def plan_release(**demand: object) -> ReleasePlan:
            fields = call_planner(demand)
            return ReleasePlan(UploadPlan(**fields.pop("upload")), **fields)

        return plan_release

    def plan_background_download(self, round_info: RoundInfo, remaining_seconds: float) -> str:
        return json.dumps(self._bind_planner(_native.plan_background_download, round_info)(remaining_seconds))

    def plan_download(
        self,
        priorities: dict[int, int],
        round_info: RoundInfo,
        weights_format: WeightsFormat,
        first_batch: tuple[int, float] | None = None,
    ) -> tuple[list[int], int]:
        """Return the experts to update, and how many of them to time before a second call, with `first_batch`."""
        demand = {"priorities": priorities, "missing_experts": (), "format": weights_format, "first_batch": first_batch}
        plan = self._bind_planner(_native.plan_download, round_info)(demand)
        return plan["experts"], plan["first_batch_count"]

    def select_weights_format(self, experts: Iterable[int], round_info: RoundInfo) -> WeightsFormat:
        weights_format: WeightsFormat = self._bind_planner(_native.select_weights_format, round_info)(list(experts))
        return weights_format

    def measure_unknown_uplink(self) -> None:
        is_small = self._gate_bytes + sum(self._expert_bytes) < MIN_LINK_TEST_MODEL_BYTES
        if not (is_small or self.policy.assumed_uplink_mbps or self._site.get_uplink_mbps()):
            self._site.measure_uplink()

    def record_preparation(self, encoding: Encoding, delta_bytes: int, encoded_bytes: int, seconds: float) -> None:
        # A submission that was decided earlier has no spool to measure.
        if encoded_bytes > 0:
            self.encoded_fractions[encoding] = encoded_bytes / delta_bytes
            self._preparation_seconds_per_byte = seconds / delta_bytes


def call_with_json(function: Callable[[str], str], *arguments: object) -> Any:
    """Call a function of crates/python/src/budget.rs. Numbers may be NumPy's."""
    return json.loads(function(json.dumps(arguments, default=lambda number: number.item())))


def _convert_rates(uplink_mbps: float | None, downlink_mbps: float | None) -> dict[str, float | None]:
    rates = {"uplink_bytes_per_second": uplink_mbps, "downlink_bytes_per_second": downlink_mbps}
    return {name: mbps and mbps * BYTES_PER_MEGABIT for name, mbps in rates.items()}
