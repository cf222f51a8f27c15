"""Chooses the experts to upload, and estimates how long their upload takes."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import get_args

from moefed._arguments import Encoding, check_integer, check_positive
from moefed.errors import InvalidInputError
from moefed.privacy import Privacy
from moefed.site import BYTES_PER_MEGABIT, Site

INITIAL_PREPARATION_BYTES_PER_SECOND = 100e6
"""The rate of computing and encoding deltas until it is measured: a deliberately slow single core."""


@dataclass(frozen=True, kw_only=True)
class UploadPolicy:
    max_experts: int | None = None
    """Upload at most this many experts: those with the most tokens."""
    max_upload_seconds: float | None = None
    """Upload only as many experts as the link carries in this time, but at least one."""
    excluded_experts: Collection[int] = ()
    """Never upload these experts, such as those that are reserved for other sites."""
    margin_seconds: float = 2.0
    """`has_time_left` aims to have the upload acknowledged this long before the deadline."""
    assumed_uplink_mbps: float = 20.0
    """The link rate until an upload has measured it."""
    encoding: Encoding = "lossless"
    privacy: Privacy | None = None

    def __post_init__(self) -> None:
        if self.max_experts is not None:
            check_integer("max_experts", self.max_experts, 1)
        for name in ("max_upload_seconds", "margin_seconds", "assumed_uplink_mbps"):
            check_positive(name, getattr(self, name))
        if self.encoding not in get_args(Encoding):
            raise InvalidInputError(f"encoding is {self.encoding!r}, expected one of {get_args(Encoding)}")


@dataclass(frozen=True)
class Selection:
    tokens: dict[int, int]
    """The experts to upload, with their token counts."""
    omitted_tokens: dict[int, int]
    """The experts that trained but that the policy leaves out. Their training is discarded."""
    delta_bytes: int
    """The float32 size of the deltas, including the gate's."""
    link_seconds: float
    """The estimated time on the link."""


class UploadPlanner:
    def __init__(self, site: Site, policy: UploadPolicy, max_uplink_mbps: float | None) -> None:
        self.policy = policy
        self._site = site
        self._excluded_experts = {site.layout.check_expert(expert) for expert in policy.excluded_experts}
        self._max_uplink_mbps = max_uplink_mbps
        self._encoded_fraction = 1.0
        self._preparation_seconds_per_byte = 1 / INITIAL_PREPARATION_BYTES_PER_SECOND

    def select_experts(self, token_counts: Mapping[int, int]) -> Selection:
        """Take experts in order of token count, the lower index first among equals, while the limits allow."""
        uplink_mbps = self._site.get_uplink_mbps() or self.policy.assumed_uplink_mbps
        uplink_mbps = min(uplink_mbps, self._max_uplink_mbps or uplink_mbps)
        seconds_per_byte = self._encoded_fraction / (uplink_mbps * BYTES_PER_MEGABIT)
        max_seconds = self.policy.max_upload_seconds
        tokens: dict[int, int] = {}
        omitted_tokens: dict[int, int] = {}
        delta_bytes = 4 * self._site.layout.gate.word_count
        for expert, count in sorted(token_counts.items(), key=lambda item: (-item[1], item[0])):
            next_bytes = delta_bytes + 4 * self._site.layout.experts[expert].word_count
            is_too_slow = max_seconds is not None and next_bytes * seconds_per_byte > max_seconds
            if expert in self._excluded_experts or (tokens and (is_too_slow or len(tokens) == self.policy.max_experts)):
                omitted_tokens[expert] = count
            else:
                tokens[expert], delta_bytes = count, next_bytes
        return Selection(tokens, omitted_tokens, delta_bytes, delta_bytes * seconds_per_byte)

    def estimate_preparation_seconds(self, selection: Selection) -> float:
        return selection.delta_bytes * self._preparation_seconds_per_byte

    def record_preparation(self, selection: Selection, encoded_bytes: int, elapsed_seconds: float) -> None:
        # A submission that was decided earlier has no spool to measure.
        if encoded_bytes > 0:
            self._encoded_fraction = encoded_bytes / selection.delta_bytes
            self._preparation_seconds_per_byte = elapsed_seconds / selection.delta_bytes
