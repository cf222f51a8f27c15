"""Chooses and downloads the working set: the experts that hold a round's version. See journal/link-budget.md."""

import time
from collections import Counter
from collections.abc import Collection, Mapping

from moefed import _native
from moefed._state_files import read_record, write_record
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.upload_planner import UploadPlanner, call_with_json

HISTORY_FORMAT_VERSION = 1
REVERT_BATCH_SIZE = 8


class RoutingHistory:
    """Where the site's tokens went, and which cached experts a revert has undone, in its state directory."""

    def __init__(self, site: Site) -> None:
        # Downloads follow the history, so the exact counts of another mode must not be in that of a differential site.
        prefix = "noisy-" if site.privacy_mode == "differential" else ""
        self._path = site.state_directory / f"{prefix}routing-history.json"
        self._first_version = site._native_site.get_first_version()
        fields = read_record(self._path, HISTORY_FORMAT_VERSION)
        if fields.get("first_version", 0) != self._first_version:
            fields = {}  # Its experts are those of another study's model.
        self.recent_tokens: Counter[int] = Counter(dict(fields.get("recent_tokens", [])))
        """Each expert's tokens, halved with every later round."""
        self.waiting_tokens: Counter[int] = Counter(dict(fields.get("waiting_tokens", [])))
        """Each expert's tokens since its last upload. The experts take turns in this order."""
        self._republished_version: int = fields.get("republished_version", 0)
        self._reverted_experts: set[int] = set(fields.get("reverted_experts", []))
        """The cache may hold these from before `_republished_version`."""

    def record_empty_cache(self, round_info: RoundInfo) -> None:
        """No later download precedes `round_info.version`, so no revert up to that version can have undone it."""
        if self._republished_version < round_info.republished_version <= round_info.version:
            self._republished_version, self._reverted_experts = round_info.republished_version, set()
            self._write_record()

    def fetch_reverted_experts(self, snapshot: Snapshot, republished_version: int) -> bool:
        """Replace the cached experts that a revert or a restore may have undone. Return whether there were any."""
        if self._republished_version < republished_version <= snapshot.version:
            self._reverted_experts = set(snapshot.list_outdated_experts())
            self._republished_version = republished_version
            self._write_record()
        experts = sorted(self._reverted_experts)
        # Each batch is recorded, because the whole download can outlast the retention of one version.
        for start in range(0, len(experts), REVERT_BATCH_SIZE):
            snapshot.fetch_experts(batch := experts[start : start + REVERT_BATCH_SIZE])
            self._reverted_experts.difference_update(batch)
            self._write_record()
        return bool(experts)

    def record_round(
        self, token_counts: Mapping[int, int], working_set: Collection[int], served_experts: Collection[int]
    ) -> None:
        """`served_experts` need no turn: they were sent, or are excluded or unchanged."""
        history = {"recent_tokens": self.recent_tokens, "waiting_tokens": self.waiting_tokens}
        result = call_with_json(_native.record_routing, history, dict(token_counts), [*working_set], [*served_experts])
        self.recent_tokens, self.waiting_tokens = (
            Counter({int(expert): count for expert, count in result[name].items()}) for name in history
        )
        self._write_record()

    def _write_record(self) -> None:
        fields = {
            "recent_tokens": [*self.recent_tokens.items()],
            "waiting_tokens": [*self.waiting_tokens.items()],
            "first_version": self._first_version,
            "republished_version": self._republished_version,
            "reverted_experts": sorted(self._reverted_experts),
        }
        write_record(self._path, HISTORY_FORMAT_VERSION, fields)


def select_outside_experts(
    planner: UploadPlanner, snapshot: Snapshot, priorities: Counter[int], round_info: RoundInfo
) -> set[int]:
    """Return the changed experts whose download does not fit the round. It may download some others, to time them."""
    outdated = {expert: priorities[expert] for expert in snapshot.list_outdated_experts()}
    experts, batch_count = planner.plan_download(outdated, round_info, snapshot.weights_format)
    if batch_count:
        started_at = time.monotonic()
        snapshot.fetch_experts(batch := experts[:batch_count])
        first_batch = batch_count, time.monotonic() - started_at
        experts = batch + planner.plan_download(outdated, round_info, snapshot.weights_format, first_batch)[0]
    return outdated.keys() - experts
