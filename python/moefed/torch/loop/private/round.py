"""One round of the private loop: from the load of a version to the receipt of its step."""

import time
from collections.abc import Callable, Iterable, Mapping
from enum import Enum, auto
from typing import Any

from torch import Tensor

from moefed.errors import InvalidInputError, VersionReleasedError
from moefed.snapshot import Snapshot
from moefed.torch.loop.deadline import Deadline
from moefed.torch.loop.lowered_limits import AppliedLimits
from moefed.torch.loop.private.charges import RoundCharges
from moefed.torch.loop.private.evaluation import Bounds, evaluate_version
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.release import ReleaseSchedule
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.private.step import PrivateStep
from moefed.torch.loop.upload_planner import RoundReceipt, Selection
from moefed.upload import Upload

PassesFactory = Callable[[Mapping[Any, Any], str, object, float], PatientPasses]
"""Takes the patients, the callback's name, the callback and the round's duration."""


class RoundState(Enum):
    OPEN = auto()
    """No patient has been read, so the site may still download."""
    EVALUATED = auto()
    STEPPED = auto()
    SUBMITTED = auto()


class PrivateRound:
    """Yielded by `PrivateSite.iterate_rounds`. It is valid until the site loads another version."""

    def __init__(self, session: PrivateSession, snapshot: Snapshot, create_passes: PassesFactory) -> None:
        self._session, self._create_passes, self._state = session, create_passes, RoundState.OPEN
        self.snapshot, self.base_version = snapshot, snapshot.version
        self.working_set = session.working_set
        """The experts that hold `base_version`. Only they can be uploaded."""
        self.upload: Upload | None = None
        self._deadline = Deadline(session.client, snapshot.version + 1)
        session.due_at = time.monotonic() + self._deadline.get_remaining_seconds()
        self._round_info = round_info = self._deadline.round_info
        self.training_config = round_info.training_config
        """The operator's JSON object for this round."""
        self.reserved_experts = round_info.reserved_experts
        """The experts that the operator has reserved for this site. Its training is routed to them."""
        self._skip_cause: str | None = None
        self._extend_working_set(self.reserved_experts)
        session.check_whole_version(round_info)
        session.start_background_download(round_info, self._get_available_seconds())
        self._schedule = ReleaseSchedule(session, snapshot.version, round_info, self._get_available_seconds())
        self.charges = RoundCharges(session, self._schedule)
        self._step = PrivateStep(session, self._schedule, self.charges)

    @property
    def evaluation_version(self) -> int:
        """That of `evaluate_patients`: the site's newest whole version at the round's start, or at its upload."""
        return (self._session.whole_snapshot or self.snapshot).version

    def _get_available_seconds(self) -> float:
        return min(self._deadline.get_remaining_seconds(), self._deadline.round_info.duration_seconds)

    def _check_is_current(self) -> None:
        if self._session.snapshot is not self.snapshot:
            raise InvalidInputError(f"the training on version {self.base_version} was replaced by a later load")

    def load_experts(self, experts: Iterable[int] | None = None) -> None:
        """Add `experts`, by default all, to the working set, before the round's first pass.

        In differential mode it adds all, because a choice of downloads could reveal the patients.
        """
        if self._extend_working_set(None if self._session.client.privacy_mode == "differential" else experts):
            self._schedule.set_window(self._get_available_seconds())

    def _extend_working_set(self, experts: Iterable[int] | None) -> bool:
        self._check_is_current()
        if self._skip_cause is not None or not (new_experts := self._session.list_new_experts(experts)):
            return False
        if self._state is not RoundState.OPEN:
            raise InvalidInputError(
                f"{len(new_experts)} experts are outside the working set, so the model is not version "
                f"{self.base_version}; call evaluate_patients or load_experts before train_patients"
            )
        try:
            self._session.extend_working_set(self.snapshot, new_experts)
        except VersionReleasedError as error:
            self._skip_cause = f"the site was cut off for several rounds ({error})"
        self.working_set = self._session.working_set
        return self._skip_cause is None

    def train_patients(self, patients: Mapping[Any, Any], compute_loss: Callable[[Any, Any], Tensor]) -> None:
        """Take the round's differentially private step, and charge it to `patients`.

        Args:
            patients: Maps each patient's identifier to all of that patient's records, which it may load lazily.
            compute_loss: Takes the model and one patient's records, and returns their scalar loss. It is importable.
        """
        self._check_is_current()
        if self._state is RoundState.SUBMITTED:
            raise InvalidInputError(f"the training on version {self.base_version} is already submitted")
        if self._step.selection is not None:
            raise InvalidInputError("train_patients takes one step in a round; pass all patients in one call")
        passes = self._create_passes(patients, "compute_loss", compute_loss, self._round_info.duration_seconds)
        self._state = RoundState.STEPPED
        self._session.load_weights(self.snapshot, self._session.working_set)
        self._step.take_step(passes, self._skip_cause)

    def evaluate_patients(
        self,
        patients: Mapping[Any, Any],
        compute_metrics: Callable[[Any, Any], Mapping[str, Any]],
        bounds: Bounds,
    ) -> dict[str, float] | None:
        """Report and return the noisy means of `evaluation_version`, charged to `patients`, or None between campaigns.

        Args:
            patients: As in `train_patients`, and best held out from it, because the budget is each patient's.
            compute_metrics: Takes the model, in evaluation mode, and one patient's records. It returns a value for each
                name in `bounds`, and is importable.
            bounds: The lowest and the highest value of each metric. Values are clamped, and the noise grows with it.
                Or `moefed.Scores`, for a classifier's AUROC, sensitivity, specificity and calibration.
        """
        self._check_is_current()
        if (session := self._session).whole_snapshot is None:
            self.load_experts()
        if self._skip_cause is not None or (snapshot := session.whole_snapshot) is None:
            return None
        passes = self._create_passes(patients, "compute_metrics", compute_metrics, self._round_info.duration_seconds)
        self._state = RoundState.EVALUATED if self._state is RoundState.OPEN else self._state
        session.load_weights(snapshot)
        return evaluate_version(session.client, snapshot.version, self._schedule, self.charges, passes, bounds)

    def get_selection(self) -> Selection:
        """Return what the step sends, by its noisy token counts."""
        if self._step.selection is None:
            raise InvalidInputError(f"the round on version {self.base_version} has no step; call train_patients first")
        return self._step.selection

    def get_token_counts(self) -> dict[int, int]:
        selection = self.get_selection()
        return selection.tokens | selection.omitted_tokens | selection.outside_tokens

    def submit(self) -> RoundReceipt:
        """Wait for the release time, upload the step, and return the receipt. A second call returns the same one."""
        is_first_call = self._state is not RoundState.SUBMITTED
        upload = self.submit_in_background()
        if is_first_call:
            self._session.load_background_download(self.snapshot)
        receipt = upload.wait()
        if is_first_call:
            self._schedule.start_next_window()
        if self._session.snapshot is self.snapshot:
            self._session.finish_upload()
        return RoundReceipt(
            **vars(receipt),
            selection=self.get_selection(),
            weights_format=self.snapshot.weights_format,
            explanation=self._step.explanation or self._limits.explanation,
        )

    def submit_in_background(self) -> Upload:
        """Like `submit`, but return once the upload has started."""
        if self.upload is None:
            self._check_is_current()
            tokens, max_abs_delta = self.get_selection().tokens, self._round_info.max_abs_delta
            self._limits = AppliedLimits(self._session.client, self.base_version, tokens, max_abs_delta)
            self.upload = self._step.start_upload(self._limits.create_skipped_receipt)
            self._state = RoundState.SUBMITTED
            self.charges.send_reports()
            self._schedule.start_next_window()
        return self.upload

    def _finish(self) -> None:
        """What is charged is sent, at its fixed time, even without a call of `submit`."""
        if self._step.selection is not None and self.upload is None:
            self.upload = self._step.start_upload()
        self.charges.send_reports()
        if self.upload is None:
            self._session.record_upload(None, self.base_version)
