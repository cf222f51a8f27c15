"""One round of training: from the load of a version to the receipt of its submission."""

import functools
import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from contextlib import AbstractContextManager
from dataclasses import replace
from typing import Any, SupportsFloat, TypeVar

import numpy as np

from moefed._arguments import Encoding, InputArgument, convert_delta
from moefed._state_files import LOGGER
from moefed.errors import DivergenceError, InvalidInputError, StorageError, VersionReleasedError
from moefed.receipts import Receipt, Status
from moefed.snapshot import Snapshot
from moefed.torch.loop.batches import BatchSource, RankContext
from moefed.torch.loop.data_pass import DataPass
from moefed.torch.loop.deadline import Deadline
from moefed.torch.loop.floor_advice import describe_withheld_round
from moefed.torch.loop.lowered_limits import AppliedLimits
from moefed.torch.loop.own_fit import RoundFit
from moefed.torch.loop.own_session import OwnSession
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.loop.site import WithoutPrivateCalls
from moefed.torch.loop.submission import SubmissionBuilder
from moefed.torch.loop.upload_planner import RoundReceipt, Selection, UploadPlan
from moefed.torch.loop.withholding import Withholding, count_missing_tokens
from moefed.upload import Upload

T = TypeVar("T")

STEP_TIME_DECAY = 0.9
"""A slow step raises the reserve for the next few dozen steps."""


class TrainingRound(BatchSource, WithoutPrivateCalls):
    """Yielded by `Site.iterate_rounds`. It is valid until the site loads another version."""

    def __init__(
        self,
        session: OwnSession,
        snapshot: Snapshot,
        reserved_routing: ReservedRouting,
        fit: RoundFit,
        rank: RankContext,
    ) -> None:
        self.rank = rank
        self.snapshot = snapshot
        self.base_version = snapshot.version
        self.working_set = session.working_set
        """The experts that hold `base_version`. Only they can be uploaded."""
        self.upload: Upload | None = None
        self._session = session
        self._planner = session.planner
        self._deadline = Deadline(session.client, snapshot.version + 1)
        session.due_at = time.monotonic() + self._deadline.get_remaining_seconds()
        self._missing_tokens = count_missing_tokens(session.client, session.carry)
        self._window_seconds = self._get_available_seconds()
        self._is_background: bool | None = None
        self._submitted_counts: dict[int, int] | None = None
        self._selection: Selection | None = None
        self._input: InputArgument | None = None
        self._limits: AppliedLimits | None = None
        self._builder: SubmissionBuilder | None = None
        """Set until the withheld progress is in the carry store."""
        self._passes: list[DataPass] = []
        self._skip_cause: str | None = None
        self._explanation: str | None = None
        self._withheld_tensors: dict[str, str] = {}
        self._selected_at = 0.0
        self._checked_at: float | None = None
        self._step_seconds = 0.0
        self._reserved_routing, round_info = reserved_routing, self._deadline.round_info
        session.carry.max_abs_delta = round_info.max_abs_delta
        self._excluded_experts = self._planner.excluded_experts | round_info.excluded_experts
        self.training_config = round_info.training_config
        """The operator's JSON object for this round."""
        self._routing, self._fit = round_info.routing, fit
        fit.start_round(self._routing.needs_fit_report, session.client._floors.min_records)
        self.reserved_experts = round_info.reserved_experts
        """The experts that are reserved for this site. Its training is routed to them."""
        self._extend_working_set(self.reserved_experts)
        session.start_background_download(round_info, self._window_seconds)

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, record_count: int) -> Status:
        """Report the scores of `base_version`, measured after `load_experts()` and before the first training step."""
        if self._skip_cause is not None and self.upload is None:
            return Status.REFUSED
        self._check_is_current()
        self._session.check_is_untrained(self.base_version)
        if outside_count := len(self._session.client.layout.experts) - len(self.working_set):
            raise InvalidInputError(
                f"{outside_count} experts are outside the working set, so the model is not version "
                f"{self.base_version}; call load_experts() before evaluating"
            )
        self._reserved_routing.check_evaluation()
        return self._session.client.report_metrics(metrics, version=self.base_version, record_count=record_count)

    def load_experts(self, experts: Iterable[int] | None = None) -> None:
        """Add `experts`, by default all, to the working set. After the first forward pass they must be in it.

        In differential mode it adds all, because a choice of downloads could reveal the patients.
        """
        self._extend_working_set(None if self._session.client.privacy_mode == "differential" else experts)

    def _extend_working_set(self, experts: Iterable[int] | None) -> None:
        self._check_is_current()
        try:
            self._session.extend_working_set(self.snapshot, experts)
        except VersionReleasedError as error:
            self._skip_cause = f"the site was cut off for several rounds ({error})"
        if self.working_set != self._session.working_set:
            self.working_set, self._window_seconds = self._session.working_set, self._get_available_seconds()

    def add_records(self, ids: Iterable[Any], *mixed_ids: Iterable[Any], rows: Mapping[str, Any] | None = None) -> None:
        """Name the patient or record of each row of the next step's batch. The identifiers never leave the site.

        An identifier is a string, bytes, an integer or a UUID, and must be the same in every epoch, round and rank.
        If rows pack several records, `ids` has the shape [rows, positions]. If they mix several, as with mixup or
        CutMix, `mixed_ids` name the others, each with the shape of `ids`. `rows` has a boolean for each row under
        each key that `Site(shared=...)` declares as "named_rows": whether the row has data for that module.
        """
        self._check_is_current()
        self._check_own_training()
        self._session.working_copy.counter.add_records(ids, *mixed_ids, rows=rows)

    def create_writer(self, factory: Callable[[], T]) -> T:
        """Return `factory()`, and until the round ends allow writes to the weights other than `torch.optim`'s steps.

        `factory` creates whatever copies and writes weights, such as a DeepSpeed engine, master weights or an average.
        It must use no copy from before this round, which would undo the other sites' training. Every rank calls it.
        """
        self._check_is_current()
        return self._session.working_copy.counter.create_writer(factory)

    def _hold_records(self, ids: Iterable[Any]) -> AbstractContextManager[None]:
        return self._session.working_copy.counter.hold_records(lambda: self.add_records(ids))

    def _check_own_training(self) -> None:
        self._session.client._native_site.check_exact_release("the result of the site's own training loop")

    def _check_is_current(self) -> None:
        if self._session.snapshot is not self.snapshot:
            raise InvalidInputError(f"the training on version {self.base_version} was replaced by a later load")

    def _start_pass(self, row_count: int, is_shuffled: bool) -> DataPass:
        self._check_is_current()
        self._passes.append(self._session.passes.create_pass(len(self._passes), row_count, is_shuffled))
        return self._passes[-1]

    def _get_available_seconds(self) -> float:
        return min(self._deadline.get_remaining_seconds(), self._deadline.round_info.duration_seconds)

    def get_token_counts(self) -> dict[int, int]:
        """Return the tokens that have trained each expert in this round. It synchronizes with the model's device."""
        if self._submitted_counts is not None:
            return dict(self._submitted_counts)
        self._check_is_current()
        return self._session.working_copy.counter.read_counts()

    def get_selection(self) -> Selection:
        """Return what was submitted, or an estimate of what would be submitted now."""
        return self._selection or self._select_experts(self._apply_floors(), bool(self._is_background))[0]

    def _apply_floors(self) -> Withholding:
        self._check_is_current()
        self._check_own_training()
        session, binding, counter = (
            self._session,
            self._session.working_copy.binding,
            self._session.working_copy.counter,
        )
        return Withholding(session.client, binding, counter.shared, counter.read_usage(), session.carry)

    def _count_waiting_tokens(self, token_counts: Mapping[int, int]) -> dict[int, int]:
        """Return the tokens since its last upload of each expert that the site uses and may send."""
        carried_tokens = self._session.get_carried_tokens()
        used_experts = (token_counts.keys() | carried_tokens.keys()) - self._excluded_experts
        waiting_tokens = self._session.history.waiting_tokens | carried_tokens
        return {expert: waiting_tokens[expert] + token_counts.get(expert, 0) for expert in used_experts}

    def _plan_upload(
        self, experts: Iterable[int], waiting_tokens: dict[int, int], is_background: bool, seconds: float | None
    ) -> UploadPlan:
        """Choose among `experts`, for an upload that starts `seconds` before the deadline, or after the training."""
        return self._planner.plan_upload(
            {expert: waiting_tokens[expert] for expert in experts},
            self._deadline.round_info,
            self._window_seconds,
            seconds,
            used_experts=waiting_tokens,
            is_background=is_background,
        )

    def _select_experts(
        self, withholding: Withholding, is_background: bool, has_progress: Callable[[int], bool] = lambda _: True
    ) -> tuple[Selection, Encoding]:
        token_counts, carried_tokens = withholding.token_counts, self._session.get_carried_tokens()
        waiting_tokens = self._count_waiting_tokens(token_counts)
        candidates = waiting_tokens.keys() & self.working_set
        eligible_experts = {it for it in candidates if not (it in withholding.shortfalls and has_progress(it))}
        seconds, unchanged_experts = self._get_available_seconds(), set[int]()
        # `has_progress` reads an expert's weights, so it is called only for those that would be sent.
        while True:
            plan = self._plan_upload(eligible_experts - unchanged_experts, waiting_tokens, is_background, seconds)
            if all(map(has_progress, plan.experts)):
                break
            unchanged_experts.update(itertools.filterfalse(has_progress, plan.experts))
        experts, examined_experts = sorted(plan.experts), unchanged_experts.union(plan.experts)
        total_tokens = carried_tokens + Counter(token_counts)
        outside_experts = token_counts.keys() - self.working_set
        withheld_experts = candidates - eligible_experts
        withheld_experts |= {it for it in candidates if carried_tokens[it] and self._missing_tokens[it] > 0}
        omitted_experts = token_counts.keys() - outside_experts - examined_experts - withheld_experts
        kept_tokens = dict(carried_tokens) | {it: total_tokens[it] for it in withheld_experts - examined_experts}

        def select_counts(selected_experts: Iterable[int]) -> dict[int, int]:
            return {expert: token_counts[expert] for expert in sorted(selected_experts)}

        selection = Selection(
            tokens={
                expert: min(withholding.count_sent_tokens(expert), self._deadline.round_info.max_token_count)
                for expert in experts
            },
            carried_tokens={expert: kept_tokens[expert] for expert in sorted(kept_tokens.keys() - experts)},
            omitted_tokens=select_counts(omitted_experts),
            outside_tokens=select_counts(outside_experts),
            unchanged_tokens=select_counts(unchanged_experts),
            outside_token_share=sum(token_counts[it] for it in outside_experts) / max(1, sum(token_counts.values())),
            delta_bytes=plan.delta_bytes,
            link_seconds=plan.link_seconds,
        )
        return selection, plan.encoding

    def has_time_left(self, *, background: bool = False, extra_seconds: float = 0) -> bool:
        """Return whether one more training step, and then the upload, would end before the round's deadline.

        Call it once per step: the time between calls is the estimate of a step. The first call returns True, so that
        a site that starts late still has something to submit. With `background`, no time is reserved for the link.
        `extra_seconds` are reserved for other work before the submission, such as a validation.
        """
        if self._skip_cause is not None:
            return False
        now, checked_at = time.monotonic(), self._checked_at
        self._checked_at, self._is_background = now, background
        if checked_at is None:
            return True
        self._step_seconds = max(now - checked_at, STEP_TIME_DECAY * self._step_seconds)
        token_counts = self._session.working_copy.counter.peek_counts()
        waiting_tokens = self._count_waiting_tokens(token_counts)
        candidates = waiting_tokens.keys() & self.working_set
        # No time is reserved for an expert that, at its present rate, stays below the floors until the deadline.
        elapsed_share = 1 - self._get_available_seconds() / (self._window_seconds or 1)
        experts = (it for it in candidates if token_counts.get(it, 0) >= elapsed_share * self._missing_tokens[it])
        reserved_seconds = self._plan_upload(experts, waiting_tokens, background, None).reserved_seconds
        return self._deadline.get_remaining_seconds() > self._step_seconds + extra_seconds + reserved_seconds

    def submit(self) -> RoundReceipt:
        """Upload the selected experts and the gate, and return the receipt. A second call returns the same one."""
        receipt = self._start_upload(bool(self._is_background)).wait()
        if self._session.snapshot is self.snapshot:
            self._session.finish_upload()
            if self._limits and self._limits.lowered_limit == "max_abs_delta":
                self._session.working_copy.discard_local_training()
        return RoundReceipt(
            **vars(replace(receipt, withheld_tensors=self._withheld_tensors)),
            selection=self.get_selection(),
            weights_format=self.snapshot.weights_format,
            explanation=self._explanation or (self._limits.explanation if self._limits else None),
        )

    def submit_in_background(self) -> Upload:
        """Spool the deltas and return, so that the site can train on the next version while they upload.

        It first waits for the previous round's upload, so that one upload runs at a time.
        """
        return self._start_upload(self._is_background is not False)

    def _start_upload(self, is_background: bool) -> Upload:
        session = self._session
        if self.upload is not None:
            return self.upload
        self._check_is_current()
        # An interrupted call may have spooled its input, so the next call repeats that input.
        if self._input is None:
            session.finish_upload()
        with session.working_copy.binding.cache_reads():
            try:
                self._input = self._input or self._build_input(is_background)
            except (DivergenceError, VersionReleasedError) as error:
                return self._skip_round(str(error))
            builder, waiting_experts = (
                self._builder,
                self.get_selection().omitted_tokens.keys() - self._excluded_experts,
            )
            self._selection = self._carry_withheld_experts(self.get_selection())
            self._limits = self._record_limits(self._selection)
            dataset_size = max((data_pass.row_count for data_pass in self._passes), default=0)
            self._fit.send_report(session.client, self.base_version, dataset_size)
            try:
                self.upload = session.start_upload(self._input, self._limits.create_skipped_receipt)
            except InvalidInputError as error:
                self._input = self._selection = self._submitted_counts = None
                if (cause := self._limits.find_skip_cause(error)) is None:
                    raise
                session.finish_upload()
                return self._skip_round(cause)
            byte_counts = self.get_selection().delta_bytes, self.upload.encoded_bytes
            self._planner.record_preparation(self._input.encoding, *byte_counts, time.monotonic() - self._selected_at)
            self._input = None
            if builder is not None and waiting_experts and self.get_selection().tokens:
                self._selection = self._carry_waiting_experts(builder, waiting_experts, self.get_selection())
        selection = self.get_selection()
        session.passes.record_round(self._passes)
        session.record_trained_tokens(self.get_token_counts())
        served_experts = {*selection.tokens, *selection.unchanged_tokens, *self._excluded_experts}
        session.history.record_round(self.get_token_counts(), self.working_set, served_experts)
        if selection.omitted_tokens:
            policy = self._planner.policy
            has_limit = policy.max_experts or policy.max_upload_seconds or policy.excluded_experts
            log_message = LOGGER.warning if has_limit else LOGGER.info
            log_message("the upload leaves out these experts and token counts: %s", selection.omitted_tokens)
        if selection.unchanged_tokens:
            LOGGER.warning(
                "these experts and token counts have a zero delta and are not sent: %s", selection.unchanged_tokens
            )
        return self.upload

    def _record_limits(self, selection: Selection) -> AppliedLimits:
        session = self._session
        return AppliedLimits(session.client, self.base_version, selection.tokens, session.carry.max_abs_delta)

    def _skip_round(self, cause: str) -> Upload:
        """Send and carry nothing, and record `cause` in the privacy log."""
        session, self._skip_cause = self._session, cause
        self._explanation = (
            f"The training on version {self.base_version} was discarded: {cause}. The next round starts from the "
            "published weights, with new optimizer state. If this repeats, check the data and the learning rate."
        )
        LOGGER.error("%s", self._explanation)
        session.working_copy.has_diverged = True
        gate = [convert_delta(it.name, np.zeros(it.shape, np.float32)) for it in session.client.layout.gate.parts]
        empty_input = InputArgument(self.base_version, gate, {}, "lossless", None)
        session.start_upload(empty_input._replace(expert_records={}, withheld_tensors={"all tensors": cause}))
        session.passes.record_round(self._passes)
        self._submitted_counts = token_counts = self.get_token_counts()
        session.record_trained_tokens(token_counts)
        self._selection = Selection({}, dict(session.get_carried_tokens()), token_counts, {}, {}, 0, 0.0, 0.0)
        self.upload = Upload(
            Receipt(Status.SKIPPED, "", session.client.name, self.base_version, None, None, None), 0, {}
        )
        session.working_copy.discard_local_training()
        return self.upload

    def _carry_withheld_experts(self, selection: Selection) -> Selection:
        """Call it before the submission is spooled, because a spooled one counts even if the process then ends."""
        try:
            if self._builder is not None and selection.tokens:
                self._session.carry.write_progress(
                    self._builder.iterate_withheld_progress(selection), self.base_version
                )
        except InvalidInputError as error:
            LOGGER.warning("discarding this round's training of the withheld experts: %s", error)
        self._builder, stored_tokens, token_counts = None, self._session.get_carried_tokens(), self.get_token_counts()
        lost_experts = (expert for expert, count in selection.carried_tokens.items() if stored_tokens[expert] < count)
        omitted_tokens = selection.omitted_tokens | {expert: token_counts[expert] for expert in lost_experts}
        return replace(selection, carried_tokens=dict(sorted(stored_tokens.items())), omitted_tokens=omitted_tokens)

    def _carry_waiting_experts(self, builder: SubmissionBuilder, experts: Set[int], selection: Selection) -> Selection:
        """Store the training of `experts`, which have no turn. It follows the spool, so that it delays no upload."""
        session, previous_tokens = self._session, self._session.get_carried_tokens()
        byte_count = 4 * sum(session.client.layout.experts[expert].word_count for expert in experts)
        try:
            # The next sync and the next spool take precedence.
            session.carry.check_free_space(byte_count + 2 * selection.delta_bytes)
            session.carry.write_progress(builder.iterate_changed_progress(experts), self.base_version)
        except (InvalidInputError, StorageError, VersionReleasedError) as error:
            LOGGER.warning("discarding this round's training of the experts without a turn: %s", error)
        tokens = session.get_carried_tokens()
        omitted_tokens = {
            expert: count
            for expert, count in selection.omitted_tokens.items()
            if tokens[expert] == previous_tokens[expert]
        }
        return replace(selection, carried_tokens=dict(sorted(tokens.items())), omitted_tokens=omitted_tokens)

    def _build_input(self, is_background: bool) -> InputArgument:
        """Select the experts, and take their progress from the carry store. The input may have no expert."""
        started_at = time.monotonic()
        if self._skip_cause is not None:
            raise VersionReleasedError(self._skip_cause)
        if name := self._session.working_copy.local_state.find_nan_tensor():
            raise DivergenceError(f"tensor {name} contains a NaN")
        self._check_own_training()
        self._session.check_training()
        session, policy, withholding = self._session, self._planner.policy, self._apply_floors()
        token_counts = withholding.token_counts
        if not (token_counts or withholding.has_skipped_step):
            raise InvalidInputError(
                "no expert has tokens: no gradient of an expert was applied in this round; check that the experts are "
                "not frozen"
            )
        if token_counts and token_counts.keys() <= self._planner.excluded_experts:
            raise InvalidInputError(f"excluded_experts covers every expert that has tokens: {token_counts}")
        self._reserved_routing.check_routers()
        binding = session.working_copy.binding
        current_counts = {expert: count for expert, count in token_counts.items() if expert in self.working_set}
        builder = SubmissionBuilder(session.client, self.snapshot, binding, session.carry, current_counts, withholding)
        has_progress = functools.cache(builder.has_progress)
        selection, encoding = self._select_experts(withholding, is_background, has_progress)
        # A round in which nothing changed, as when a gradient scaler skips its only step, just sends nothing.
        if (
            selection.unchanged_tokens
            and not (selection.tokens or selection.carried_tokens)
            and builder.has_router_changed()
        ):
            raise InvalidInputError(
                f"training changed none of the experts that have tokens: {selection.unchanged_tokens}; check that they "
                "are in the optimizer and not frozen, that it took a step, and that adapters are merged"
            )
        measured_encodings: set[str] = set()
        while selection.tokens and encoding not in measured_encodings:
            # Clipping and noise, which the samples lack, leave the lossless encoding little to compress.
            sampled_encoding = "raw" if policy.privacy is not None and encoding == "lossless" else encoding
            fraction = builder.measure_encoded_fraction(list(selection.tokens), sampled_encoding)
            self._planner.encoded_fractions[encoding] = fraction
            measured_encodings.add(encoding)
            selection, encoding = self._select_experts(withholding, is_background, has_progress)
        self._selected_at = time.monotonic()
        self._planner.selection_seconds = self._selected_at - started_at
        tensors, updates = builder.export_tensors(selection)
        if not selection.tokens:
            self._explanation = describe_withheld_round(session.client, withholding)
            LOGGER.warning("%s", self._explanation or "nothing is sent in this round")
        selection = replace(selection, carry_scales=withholding.scales)
        if selection.tokens:
            session.carry.write_progress(updates.items(), self.base_version)
        else:
            session.carry.write_progress(itertools.chain(updates.items(), builder.iterate_withheld_progress(selection)))
        self._selection, self._submitted_counts, self._builder = selection, token_counts, builder
        self._withheld_tensors = withholding.describe_withheld_tensors()
        return InputArgument(
            self.base_version,
            tensors,
            selection.tokens,
            encoding,
            policy.privacy,
            subtracts_base=True,
            expert_records=withholding.expert_counts,
            tensor_records=withholding.count_shared_records(),
            withheld_tensors=self._withheld_tensors,
        )
