"""A site's exchanges with the cluster that span rounds: versions in, submissions out.

Invariants:
- The model is written only before a round's first forward pass. The gate and `working_set` then hold the version of
  `snapshot`, and every other expert holds the newest version that the cache had then.
- At most one submission is undecided, and the carry store is settled before the next one is built.
"""

import json
import os
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import replace
from datetime import timedelta
from functools import partial
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from moefed import _native
from moefed._arguments import Encoding, WeightsFormat
from moefed._state_files import LOGGER
from moefed.carry import CarryStore
from moefed.errors import InvalidInputError, MoefedError, StudyFinishedError, VersionReleasedError
from moefed.receipts import Receipt, RefusalReason, Status
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.deadline import check_is_running, wait_for_deadline
from moefed.torch.loop.upload_planner import UploadPlanner
from moefed.torch.loop.working_set import RoutingHistory, select_outside_experts
from moefed.upload import Upload

Arrays = Mapping[str, NDArray[Any]]

UPLOAD_POLL_INTERVAL = timedelta(seconds=0.5)
MIN_REMAINING_SHARE = 0.25
"""A site that is ready when less than this share of a round remains waits for the next round."""


class ClusterSession(ABC):
    """Each loop has a subclass, which writes the versions to its model."""

    def __init__(
        self,
        client: Site,
        planner: UploadPlanner,
        working_set: Iterable[int] | None,
        weights_format: WeightsFormat | Literal["auto"],
    ) -> None:
        self.client = client
        self.planner = planner
        self.weights_format = weights_format
        self.carry = CarryStore(client.state_directory, client._native_site.compute_keyed_hashes)
        self.history = RoutingHistory(client)
        self.snapshot: Snapshot | None = None
        self.working_set: frozenset[int] = frozenset()
        self.due_at = 0.0
        """The monotonic time of the deadline that the current round began with."""
        self._all_experts = range(len(client.layout.experts))
        self._fixed_working_set = None if working_set is None else set(map(client.layout.check_expert, working_set))
        if working_set is not None and client.privacy_mode == "differential":
            LOGGER.warning("working_set is ignored in differential mode, in which noisy counts choose the downloads")
            self._fixed_working_set = None
        self._loaded_version = 0
        self._min_version = 0
        self._withheld_version: int | None = None
        self._upload: Upload | None = None
        self._background_download: _native.Task | None = None

    def load_round(self) -> bool:
        """Load the next round's version, or return False after loading the study's last one."""
        last_version = _get_last_version()
        try:
            if (version := self.load_next_version(last_version).version) < last_version:
                return True
        except StudyFinishedError as error:
            LOGGER.warning("the training loop ends: %s", error)
            version = self.client.get_round().version
        self.load_latest(version, None)
        return False

    def finish_loop(self) -> None:
        self.finish_upload()
        receipts = self.client.list_receipts()
        refused_bases = {receipt.base_version for receipt in receipts if receipt.reason == "study_finished"}
        if self.snapshot is not None and self.snapshot.version in refused_bases:
            self.load_latest(0, None)

    def set_encodings(
        self, encoding: Encoding | Literal["auto"], weights_format: WeightsFormat | Literal["auto"]
    ) -> None:
        self.planner.policy = replace(self.planner.policy, encoding=encoding)
        self.weights_format = weights_format

    def resume_submissions(self) -> list[Receipt]:
        """Finish the interrupted submissions, and continue after the last version that the site contributed to."""
        try:
            resumed_receipts = self.client.resume_submissions()
        except InvalidInputError as error:
            # The operator may have lowered a limit. The client has removed that spool, and any other error recurs.
            resumed_receipts = self.client.resume_submissions()
            LOGGER.error("an interrupted submission was discarded: %s", error)
        self.resume_reports()
        self._upload = self._withheld_version = None
        receipts = self.client.list_receipts()
        self._settle_carry(resumed_receipts + receipts)
        self._min_version = max((receipt.base_version for receipt in receipts if receipt.is_in_model), default=-1) + 1
        return resumed_receipts

    def _get_pending_base_version(self) -> int | None:
        """Differential mode neither resumes an exact submission nor uses the carry store, so that stays unsettled."""
        return None if self.client.privacy_mode == "differential" else self.carry.pending_base_version

    def _settle_carry(self, receipts: Iterable[Receipt]) -> None:
        receipts = [it for it in receipts if it.base_version == self.carry.pending_base_version]
        # A private step, whose receipt has an epsilon, includes no carried progress.
        if any(it.is_acknowledged and it.max_epsilon is None for it in receipts):
            self.carry.settle_submission(True)
        elif (base_version := self._get_pending_base_version()) is not None:
            # A spool that raised floors keep unsent would be resumed if they were lowered again.
            self.client._native_site.discard_submissions_below_floors(base_version)
            self.carry.settle_submission(False, is_outlier=any(it.outlier for it in receipts))

    def resume_reports(self) -> None:
        """Send the metrics that were charged, and may not have arrived."""
        native_site = self.client._native_site
        if self.client.privacy_mode == "differential" and (reports := json.loads(native_site.list_charged_reports())):
            round_info = self.client.get_round()
            if round_info.first_version <= reports[0]["version"] <= round_info.version:
                native_site.send_charged_reports()

    def get_carried_tokens(self) -> Counter[int]:
        """In differential mode, progress from another mode stays in the store, and does not affect the downloads."""
        if self.client.privacy_mode == "differential":
            return Counter()
        return Counter({key: count for key, count in self.carry.get_token_counts().items() if isinstance(key, int)})

    def load_next_version(self, last_version: float) -> Snapshot:
        """Wait for a round that the site can take part in, or for `last_version`, and load its version."""
        return _retry_released_version(partial(self._load_next_version, last_version))

    def _load_next_version(self, last_version: float) -> Snapshot:
        # An upload that outlasts its round is deferred, and a second deferral decides which version is next.
        if self._upload is not None and (self._wait_for_upload_or_version(self._upload) or self._was_deferred()):
            self.finish_upload()
        if self.has_private_upload_expired():
            self.client.measure_uplink()  # While the rate is too low, no step is sent that would measure it.
        self.planner.measure_unknown_uplink()
        missing_experts = self.client.list_missing_experts()
        if len(missing_experts) == len(self.client.layout.experts):
            self.history.record_empty_cache(self.client.get_round())
        self.client.weights_format = self._select_weights_format(missing_experts)
        snapshot = self.client._sync_experts(missing_experts, self._select_min_version(last_version))
        snapshot, round_info = self._skip_ending_round(snapshot, last_version)
        if snapshot.version < last_version and self.history.fetch_reverted_experts(
            snapshot, round_info.republished_version
        ):
            snapshot, round_info = self._skip_ending_round(snapshot, last_version)
        check_is_running(round_info)
        if round_info.republished_version <= snapshot.version:
            self.carry.discard_stale_progress(round_info.republished_version)
            if round_info.republished_version > (self._loaded_version or max(0, self._min_version - 1)):
                self._observe_revert()
        working_set = self._fixed_working_set
        if working_set is None:
            priorities = self.history.recent_tokens + (self.history.waiting_tokens | self.get_carried_tokens())
            excluded_experts = self.planner.excluded_experts | round_info.excluded_experts
            sendable_experts = set(self._all_experts) - excluded_experts
            if self.client.privacy_mode == "differential" and excluded_experts and sendable_experts:
                # A private step needs an expert of the working set that it may send.
                priorities[max(sendable_experts, key=priorities.__getitem__)] = max(priorities.values(), default=0) + 1
            working_set = set(self._all_experts) - select_outside_experts(
                self.planner, snapshot, priorities, round_info
            )
        self._load_snapshot(snapshot, working_set, is_round=True)
        self._loaded_version, self._min_version, self._withheld_version = snapshot.version, snapshot.version + 1, None
        return snapshot

    def start_background_download(self, round_info: RoundInfo, remaining_seconds: float) -> None:
        """Bring the experts outside the working set into the cache during the round."""
        try:
            if self._background_download is not None:
                self._background_download.wait(timedelta())
        except MoefedError as error:
            LOGGER.warning("the previous round's download of the experts outside the working set failed: %s", error)
        self._background_download = None
        if self.snapshot is not None and self._fixed_working_set is None and self.list_new_experts(None):
            plan = self.planner.plan_background_download(round_info, remaining_seconds)
            self._background_download = self.client._native_site.start_background_download(self.snapshot.version, plan)

    @abstractmethod
    def _observe_revert(self) -> None:
        """Called before the first load of a version that follows a revert or a restore."""

    def _skip_ending_round(self, snapshot: Snapshot, last_version: float) -> tuple[Snapshot, RoundInfo]:
        """Skip at most one closed round and one open one, so that a site that is always late still takes part."""
        round_info = self.client.get_round()
        for _ in range(2):
            remaining_seconds = round_info.get_remaining_seconds(round_number := snapshot.version + 1)
            is_ending = remaining_seconds < MIN_REMAINING_SHARE * round_info.duration_seconds
            if not (is_ending or (snapshot.version == self._withheld_version and time.monotonic() < self.due_at)):
                break
            was_open = round_info.open_round <= round_number
            if wait_for_deadline(self.client, round_number, round_info):
                snapshot = self.client._sync_experts([], round_number)
            round_info = self.client.get_round()
            if was_open or snapshot.version >= last_version:
                break
        return snapshot, round_info

    def _list_acknowledged_receipts(self) -> list[Receipt]:
        return [receipt for receipt in self.client.list_receipts() if receipt.is_acknowledged and receipt.is_in_model]

    def has_private_upload_expired(self) -> bool:
        receipts = self.client.list_receipts()[-1:] if self.client.privacy_mode == "differential" else []
        return any(it.reason == RefusalReason.EXPIRED for it in receipts)

    def _was_deferred(self) -> bool:
        return [it.status for it in self._list_acknowledged_receipts()[-1:]] == [Status.DEFERRED]

    def _select_min_version(self, last_version: float) -> int:
        """A site that is always deferred would correct each error twice, and its rare experts would oscillate."""
        receipts = self._list_acknowledged_receipts()[-2:]
        if [it.status for it in receipts] != [Status.DEFERRED] * 2:
            return self._min_version
        version = int(min(receipts[-1].round or 0, last_version))
        if version > self._min_version:
            message = "two submissions in a row were deferred; waiting for version %d, which includes the second"
            LOGGER.warning(message, version)
        return max(version, self._min_version)

    def _select_weights_format(self, missing_experts: Iterable[int]) -> WeightsFormat:
        if self.weights_format != "auto":
            return self.weights_format
        round_info = self.client.get_round()
        experts = self._all_experts if self._fixed_working_set is None else self._fixed_working_set
        return self.planner.select_weights_format({*experts, *missing_experts}, round_info)

    def _wait_for_upload_or_version(self, upload: Upload) -> bool:
        """Return True if the upload ended first. The version may depend on it, so its failure must end the wait."""
        query = None
        while not upload.is_done():
            query = query or self.client._start_round_query(self._min_version)
            if query.wait(UPLOAD_POLL_INTERVAL) is not None:
                return False
        return True

    def load_latest(self, min_version: int, weights_format: WeightsFormat | None) -> int:
        if weights_format is None and self.client.weights_format in ("bf16", "quantized"):
            weights_format = "f32"
        snapshot = _retry_released_version(
            partial(self.client.sync, min_version=min_version, weights_format=weights_format)
        )
        self._load_snapshot(snapshot, self._all_experts, is_round=False)
        return snapshot.version

    def _load_snapshot(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None:
        self.snapshot = None
        snapshot.fetch_experts(working_set)
        self._write_model(snapshot, working_set, is_round=is_round)
        self.snapshot, self.working_set = snapshot, frozenset(working_set)

    @abstractmethod
    def _write_model(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None: ...

    def read_groups(self, snapshot: Snapshot, working_set: Collection[int] | None = None) -> Iterator[Arrays]:
        """Yield the gate and every expert, by default at the snapshot's version. Each expert overwrites the last."""
        yield snapshot.read_gate()
        buffer = np.empty(max(group.word_count for group in self.client.layout.experts), np.float32)
        for expert, group in enumerate(self.client.layout.experts):
            is_current = working_set is None or expert in working_set
            yield (snapshot.read_expert if is_current else snapshot.read_cached_expert)(
                expert, buffer[: group.word_count]
            )

    def list_new_experts(self, experts: Iterable[int] | None) -> list[int]:
        """Return those of `experts`, by default of all, that are outside the working set."""
        requested_experts = map(self.client.layout.check_expert, self._all_experts if experts is None else experts)
        return sorted(set(requested_experts) - self.working_set)

    def record_upload(self, upload: Upload | None, base_version: int) -> None:
        if upload is not None:
            self._upload = upload
        else:
            # If no other site submits either, no version is published, so the next round may have the same base.
            self._min_version = self._withheld_version = base_version

    def finish_upload(self) -> None:
        """Wait for the receipt of the undecided submission, if there is one, and settle the carry store with it."""
        if self._upload is not None:
            receipt = self._upload.wait()
            if self._get_pending_base_version() is not None:
                self.carry.settle_submission(receipt.is_acknowledged, is_outlier=receipt.outlier is not None)
            self._upload = None
            if receipt.status == Status.SKIPPED:
                # As after a withheld round, unless the site has loaded a later version during the upload.
                if self._min_version == receipt.base_version + 1:
                    self._min_version = self._withheld_version = receipt.base_version
            elif not receipt.is_acknowledged:
                message = "submission %s was refused (%s). %s"
                LOGGER.warning(message, receipt.submission_id, receipt.reason, receipt.next_step)
        elif self._get_pending_base_version() is not None:
            # `start_upload` was interrupted, before or after it completed the spool.
            min_version = self._min_version
            self.resume_submissions()
            self._min_version = min_version


def _get_last_version() -> float:
    return float(os.environ.get("MOEFED_LAST_VERSION", "inf"))


def _retry_released_version(download: Callable[[], Snapshot]) -> Snapshot:
    """The cluster releases a version if the site is cut off for several rounds during its download."""
    while True:
        try:
            return download()
        except VersionReleasedError as error:
            LOGGER.warning("downloading the latest version instead: %s", error)
