"""A site's exchanges with the cluster that span rounds: versions in, submissions out.

Invariants:
- The model is written only before a round's first forward pass. The gate and `working_set` then hold the version of
  `snapshot`, and every other expert holds the newest version in the site's cache.
- At most one submission is undecided, and the carry store is settled before the next one is built.
"""

import json
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from datetime import timedelta
from functools import partial
from typing import Literal

from torch.nn import Module

from moefed._arguments import InputArgument, WeightsFormat
from moefed._state_files import LOGGER
from moefed.carry import CarryStore
from moefed.errors import InvalidInputError, VersionReleasedError
from moefed.receipts import Receipt, RefusalReason, Status
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.data_pass import PassHistory
from moefed.torch.loop.deadline import check_is_running, wait_for_deadline
from moefed.torch.loop.private.release_plan import ReleasePlan, read_release_plan
from moefed.torch.loop.private.update import UpdateRule
from moefed.torch.loop.step_bases import StepBases
from moefed.torch.loop.upload_planner import UploadPlanner
from moefed.torch.loop.working_copy import Arrays, WorkingCopy
from moefed.torch.loop.working_set import RoutingHistory, select_outside_experts
from moefed.torch.model.adapter_copies import AdapterCopyDetector
from moefed.torch.model.anchors import suspend_anchor_observers
from moefed.torch.model.stale_copy import REMEDY, StaleCopyDetector
from moefed.upload import Upload

UPLOAD_POLL_INTERVAL = timedelta(seconds=0.5)
MIN_REMAINING_SHARE = 0.25
"""A site that is ready when less than this share of a round remains waits for the next round."""


class ClusterSession:
    def __init__(
        self,
        client: Site,
        working_copy: WorkingCopy,
        planner: UploadPlanner,
        working_set: Iterable[int] | None,
        weights_format: WeightsFormat | Literal["auto"],
    ) -> None:
        self.client = client
        self.working_copy = working_copy
        self.planner = planner
        self.weights_format = weights_format
        self.carry = CarryStore(client.state_directory, client._native_site.compute_keyed_hashes)
        self.history = RoutingHistory(client)
        first_version = client._native_site.get_first_version()
        adapter_copies = AdapterCopyDetector(
            working_copy.binding.model, working_copy.binding.tensors.adapter_set, client.state_directory
        )
        self.detector = StaleCopyDetector(
            working_copy.get_merged_parameters, client.state_directory, first_version, adapter_copies
        )
        self._step_bases = StepBases(client.state_directory, self.detector)
        working_copy.counter.observe_samples(self._step_bases)
        self._round_version, self._is_round_repeated = self.detector.last_version, False
        """The version that was last loaded for training, and whether an earlier round or process had loaded it too."""
        self.passes = PassHistory(client.state_directory)
        self.update_rule = UpdateRule(client.layout)
        self.trained_branches: set[str] = set()
        self.trained_experts = set(self.history.recent_tokens)
        """An optimizer may hold momentum for these branches and experts."""
        self.snapshot: Snapshot | None = None
        self.working_set: frozenset[int] = frozenset()
        self.due_at = 0.0
        """The monotonic time of the deadline that the current round began with."""
        self.repeated_version: int | None = None
        """The base of an interrupted private round, until its repetition takes over the held charges."""
        self._all_experts = range(len(client.layout.experts))
        self._fixed_working_set = None if working_set is None else set(map(client.layout.check_expert, working_set))
        if working_set is not None and client.privacy_mode == "differential":
            LOGGER.warning("working_set is ignored in differential mode, in which noisy counts choose the downloads")
            self._fixed_working_set = None
        self._outdated_experts: set[int] = set()
        """The experts of which the last load may have written an earlier version."""
        self._has_earlier_change = False
        """Whether a parameter that `extend_working_set` did not overwrite had changed before that call."""
        self._loaded_version = 0
        self._min_version = 0
        self._withheld_version: int | None = None
        self._upload: Upload | None = None

    def resume_submissions(self, last_version: float = math.inf) -> list[Receipt]:
        """Finish the interrupted submissions, and continue after the last version that the site contributed to.

        Held charges stay unsent if their round can be repeated, because they would show that its passes had ended.
        """
        plan, self.repeated_version = read_release_plan(self.client._native_site), None
        receipts = self._resume_released_submissions()
        if plan is not None and self._can_repeat_round(plan, last_version):
            self.repeated_version = plan.version
        elif plan is not None:
            self.client._native_site.release_charges()
            receipts += self._resume_released_submissions()
        return receipts

    def _can_repeat_round(self, plan: ReleasePlan, last_version: float) -> bool:
        """The script may need all of the window's elapsed time again, and that must end before the release time."""
        round_info, version = self.client.get_round(), plan.version
        remaining_seconds = round_info.get_remaining_seconds(version + 1)
        elapsed_seconds = max(0.0, plan.window_seconds - remaining_seconds)
        return (
            round_info.version == version < last_version
            and round_info.final_version is None
            and remaining_seconds >= MIN_REMAINING_SHARE * round_info.duration_seconds
            and 2 * elapsed_seconds <= self.estimate_release_delay(round_info, plan.window_seconds)
            and self._select_min_version(last_version) <= version
        )

    def estimate_release_delay(self, round_info: RoundInfo, window_seconds: float) -> float:
        """Return the seconds from a window's start to the release of the largest upload, which no patient affects."""
        plan = self.planner.plan_upload(dict.fromkeys(self._all_experts, 1), round_info, window_seconds)
        return window_seconds - plan.limit_reserved_seconds(window_seconds)

    def send_held_results(self) -> None:
        """Send the charged step and metrics of an interrupted round that is not repeated."""
        self.repeated_version = None
        self.client._native_site.release_charges()
        self.finish_upload()
        self._resume_released_submissions()

    def _resume_released_submissions(self) -> list[Receipt]:
        try:
            resumed_receipts = self.client.resume_submissions()
        except InvalidInputError as error:
            # The operator may have lowered a limit. The client has removed that spool, and any other error recurs.
            resumed_receipts = self.client.resume_submissions()
            LOGGER.error("an interrupted submission was discarded: %s", error)
        if read_release_plan(self.client._native_site) is None:
            self.resume_reports()
        self._upload = self._withheld_version = None
        receipts = self.client.list_receipts()
        acknowledged_bases = [receipt.base_version for receipt in receipts if receipt.is_acknowledged]
        self._settle_carry(resumed_receipts + receipts)
        duplicate_bases = [receipt.base_version for receipt in receipts if receipt.original]
        self._min_version = max(acknowledged_bases + duplicate_bases, default=-1) + 1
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
        """Send the metrics that were charged and may still have waited for their release time."""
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

    @suspend_anchor_observers()
    def load_next_version(self, last_version: float) -> Snapshot:
        """Wait for a round that the site can take part in, or for `last_version`, and load its version."""
        snapshot = _retry_released_version(partial(self._load_next_version, last_version))
        if self.repeated_version is not None and (
            snapshot.version != self.repeated_version or read_release_plan(self.client._native_site) is None
        ):
            self.send_held_results()  # The round has ended during the download.
            return self.load_next_version(last_version)
        return snapshot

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
                # The gradients of a harmful version would stay in Adam's averages for thousands of steps.
                self.working_copy.local_state.reset_optimizers()
        working_set = self._fixed_working_set
        if working_set is None:
            working_set = self._find_resumed_working_set(snapshot)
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
        self._load_snapshot(snapshot, working_set, self._get_trained_model())
        self._loaded_version, self._min_version, self._withheld_version = snapshot.version, snapshot.version + 1, None
        return snapshot

    def _has_earlier_steps(self, version: int) -> bool:
        """Return whether this process has loaded nothing yet, and an earlier one has trained on `version`."""
        is_first_load = self.detector.is_before_first_load and self._get_trained_model() is not None
        return is_first_load and self.working_copy.counter.has_logged_steps(self.client.state_directory, version)

    def _find_resumed_working_set(self, snapshot: Snapshot) -> set[int] | None:
        """Return the working set of an earlier process that trained on this version, as in its checkpoints."""
        # In another format, the experts of that working set may be outdated too.
        has_same_format = self._step_bases.weights_format in (None, self.client.weights_format)
        if not (has_same_format and self._has_earlier_steps(snapshot.version)):
            return None
        return set(self._all_experts).difference(snapshot.list_outdated_experts()) or None

    def _skip_ending_round(self, snapshot: Snapshot, last_version: float) -> tuple[Snapshot, RoundInfo]:
        """Skip at most one closed round and one open one, so that a site that is always late still takes part."""
        round_info = self.client.get_round()
        for _ in range(0 if snapshot.version == self.repeated_version else 2):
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
        return [receipt for receipt in self.client.list_receipts() if receipt.is_acknowledged]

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
        is_resumed = self._min_version <= round_info.version and self._has_earlier_steps(round_info.version)
        if is_resumed and self._step_bases.weights_format is not None:
            return self._step_bases.weights_format  # A checkpoint of this round has that format's rounding.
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
        self._load_snapshot(snapshot, self._all_experts)
        return snapshot.version

    def _get_trained_model(self) -> Module | None:
        """In differential mode, the site's own loop does not train the model."""
        return None if self.client.privacy_mode == "differential" else self.working_copy.binding.model

    def _load_snapshot(
        self, snapshot: Snapshot, working_set: Collection[int], trained_model: Module | None = None
    ) -> None:
        def read_groups() -> Iterator[tuple[int | None, Arrays]]:
            yield None, snapshot.read_gate()
            for expert in self._all_experts:
                yield expert, (snapshot.read_expert if expert in working_set else snapshot.read_cached_expert)(expert)

        self.snapshot = None
        snapshot.fetch_experts(working_set)
        is_complete, self._has_earlier_change = len(working_set) == len(self._all_experts), False
        self._outdated_experts = set() if is_complete else set(snapshot.list_outdated_experts())
        replaces_checkpoint = self.detector.is_before_first_load and self._holds_logged_step(snapshot.version)
        self.working_copy.reset_model(snapshot.read_frozen)
        with self.detector.record_load(snapshot.version, trained_model, replaces_checkpoint):
            self.working_copy.load_groups(self._step_bases.record_groups(read_groups()))
        base_version = None if trained_model is None else snapshot.version
        self.working_copy.counter.select_step_log(self.client.state_directory, base_version)
        if base_version is not None:
            self._step_bases.record_weights_format(self.client.weights_format)
            self._round_version, self._is_round_repeated = base_version, base_version == self._round_version
        self.snapshot, self.working_set = snapshot, frozenset(working_set)

    def may_have_resumed(self) -> bool:
        """Return whether the model may hold an earlier run's training on this version, whose records are unknown."""
        return self._step_bases.is_resumed or (
            self._is_round_repeated and (self._has_earlier_change or self.detector.has_replaced_weights())
        )

    def _check_step_base(self) -> None:
        if self._step_bases.has_other_base:
            raise InvalidInputError(
                "the round began with a checkpoint that was trained from other weights than the loaded ones: another "
                "version, working set or weights_format. Its delta would include their difference; nothing was sent. "
                f"{REMEDY}"
            )

    def _holds_logged_step(self, version: int) -> bool:
        """Return whether the model holds a checkpoint that the site's own loop has trained on `version`."""
        if self._get_trained_model() is None:
            return False
        with self.working_copy.binding.cache_reads():
            return self.working_copy.counter.holds_logged_step(self.client.state_directory, version)

    def extend_working_set(self, snapshot: Snapshot, experts: Iterable[int] | None) -> None:
        requested_experts = map(self.client.layout.check_expert, self._all_experts if experts is None else experts)
        new_experts = sorted(set(requested_experts) - self.working_set)
        if not new_experts:
            return
        if self.working_copy.counter.has_forward_run():
            raise InvalidInputError(
                f"experts {new_experts} are outside the working set; call load_experts before the round's first "
                "forward pass, or Site.load_latest between rounds"
            )
        self.working_copy.check_residual_weights(new_experts)
        self.detector.check_weights()
        snapshot.fetch_experts(new_experts)
        changed_paths, written_experts = set(self.detector.list_changed_parameters()), new_experts
        if changed_paths and self._holds_logged_step(snapshot.version):
            # The checkpoint has trained the other experts from this version.
            written_experts = sorted(self._outdated_experts.intersection(new_experts))
        if written_experts:
            if changed_paths:
                self.working_copy.counter.report_start()
                self._check_step_base()
            binding = self.working_copy.binding
            locations = (it for expert in written_experts for it in binding.list_expert_locations(expert))
            self._has_earlier_change |= bool(changed_paths - {it.path for it in locations if it.row is None})
            with self.detector.record_load(snapshot.version, self._get_trained_model()):
                groups = ((expert, snapshot.read_expert(expert)) for expert in written_experts)
                self.working_copy.load_groups(self._step_bases.record_groups(groups))
        self.working_set = self.working_set.union(new_experts)

    def check_is_untrained(self, version: int) -> None:
        """Require that the model, if it was loaded with `version`, has not changed since."""
        if self.snapshot is None or self.snapshot.version != version:
            return
        working_copy = self.working_copy
        is_trained = working_copy.local_state.has_stepped or self._has_earlier_change
        if is_trained or self.detector.find_changed_parameter() or working_copy.may_have_scored_adapter():
            raise InvalidInputError(
                f"the model has been trained since version {version} was loaded, so its scores are not that version's; "
                "evaluate and call report_metrics before the round's first step"
            )

    def check_training(self, trained_experts: Iterable[int]) -> None:
        """Require that the published model would be the trained one. Call it within `binding.cache_reads`."""
        assert self.snapshot is not None
        binding = self.working_copy.binding
        binding.check_modules(counts_shared_records=self.client.privacy_mode == "consortium")
        self.working_copy.unsent_tensors.check_tensors(self.snapshot.read_frozen)
        has_initialized_weights = any(binding.tensors.check_adapters())
        self.trained_experts.update(trained_experts)
        locations = (
            it for expert in self.working_set - self.trained_experts for it in binding.list_expert_locations(expert)
        )
        self.detector.check_weights(((it.path, it.row) for it in locations), checks_start=not has_initialized_weights)
        self._check_step_base()

    def start_upload(self, submission_input: InputArgument) -> Upload:
        upload = self.client._start_upload(submission_input)
        self.record_upload(upload if submission_input.tokens else None, submission_input.base_version)
        return upload

    def record_upload(self, upload: Upload | None, base_version: int) -> None:
        self.detector.stop_observing()
        self.working_copy.local_state.stop_observing()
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


def _retry_released_version(download: Callable[[], Snapshot]) -> Snapshot:
    """The cluster releases a version if the site is cut off for several rounds during its download."""
    while True:
        try:
            return download()
        except VersionReleasedError as error:
            LOGGER.warning("downloading the latest version instead: %s", error)
