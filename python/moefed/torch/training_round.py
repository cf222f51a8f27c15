"""One round of training: from the load of a version to the receipt of its submission."""

import logging
import time
from collections.abc import Iterable
from dataclasses import dataclass

from moefed._arguments import InputArgument
from moefed.errors import InvalidInputError
from moefed.receipts import Receipt
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.deadline import Deadline
from moefed.torch.upload_planner import Selection, UploadPlanner
from moefed.torch.working_copy import WorkingCopy
from moefed.upload import Upload

LOGGER = logging.getLogger("moefed")
UPLOAD_TIME_FACTOR = 1.15
"""Allows for a link that is slower than when it was measured."""
STEP_TIME_DECAY = 0.9
"""A slow step, such as one that downloads an expert, raises the reserve for the next few dozen steps."""


@dataclass(frozen=True)
class RoundReceipt(Receipt):
    selection: Selection
    """What was uploaded, and what was left out."""


class TrainingRound:
    """Yielded by `Site.iterate_rounds`. It is valid until the site loads another version."""

    def __init__(
        self,
        site: Site,
        snapshot: Snapshot,
        working_copy: WorkingCopy,
        planner: UploadPlanner,
        previous_upload: Upload | None,
    ) -> None:
        self.snapshot = snapshot
        self.base_version = snapshot.version
        self.upload: Upload | None = None
        self._site = site
        self._working_copy = working_copy
        self._token_counts = working_copy.token_counts
        self._planner = planner
        self._previous_upload = previous_upload
        self._deadline = Deadline(site, snapshot.version + 1)
        self._selection: Selection | None = None
        self._checked_at: float | None = None
        self._step_seconds = 0.0

    def load_experts(self, experts: Iterable[int] | None = None) -> None:
        """Load `experts`, by default all, now. Code that reads their weights before they run needs this."""
        self._check_is_current()
        self._working_copy.load_experts(range(len(self._site.layout.experts)) if experts is None else experts)

    def _check_is_current(self) -> None:
        if self._working_copy.snapshot is not self.snapshot:
            raise InvalidInputError(f"the training on version {self.base_version} was replaced by a later load")

    def get_token_counts(self) -> dict[int, int]:
        """Return the tokens that have trained each expert in this round."""
        return dict(sorted((+self._token_counts).items()))

    def get_selection(self) -> Selection:
        """Return what was submitted, or what would be submitted now."""
        max_count = self._deadline.round_info.max_token_count
        counts = {expert: min(count, max_count) for expert, count in self.get_token_counts().items()}
        return self._selection or self._planner.select_experts(counts)

    def has_time_left(self, *, background: bool = False) -> bool:
        """Return whether one more training step, and then the upload, would end before the round's deadline.

        Call it once per step: the time between calls is the estimate of a step. The first call returns True, so that
        a site that starts late still has something to submit. With `background`, no time is reserved for the link.
        """
        now, checked_at = time.monotonic(), self._checked_at
        self._checked_at = now
        if checked_at is None:
            return True
        self._step_seconds = max(now - checked_at, STEP_TIME_DECAY * self._step_seconds)
        selection = self.get_selection()
        upload_seconds = self._planner.estimate_preparation_seconds(selection)
        if not background:
            upload_seconds += selection.link_seconds
        reserved_seconds = self._step_seconds + UPLOAD_TIME_FACTOR * upload_seconds
        return self._deadline.get_remaining_seconds() > reserved_seconds + self._planner.policy.margin_seconds

    def submit(self) -> RoundReceipt:
        """Upload the selected experts and the gate, and return the receipt. A second call returns the same one."""
        receipt = self.submit_in_background().wait()
        return RoundReceipt(**vars(receipt), selection=self.get_selection())

    def submit_in_background(self) -> Upload:
        """Spool the deltas and return, so that the site can train on the next version while they upload.

        It first waits for the previous round's upload, so that one upload runs at a time.
        """
        if self.upload is not None:
            return self.upload
        self._check_is_current()
        selection = self.get_selection()
        if selection.omitted_tokens and not selection.tokens:
            raise InvalidInputError(f"excluded_experts covers every expert that has tokens: {selection.omitted_tokens}")
        if not selection.tokens:
            raise InvalidInputError("no expert has tokens: no backward pass reached an expert in this round")
        if self._previous_upload is not None:
            self._previous_upload.wait()
        policy, started_at = self._planner.policy, time.monotonic()
        tensors = self._working_copy.binding.export_tensors(selection.tokens)
        self.upload = self._site._start_upload(
            InputArgument(
                self.base_version, tensors, selection.tokens, policy.encoding, policy.privacy, subtracts_base=True
            )
        )
        self._selection = selection
        self._planner.record_preparation(selection, self.upload.encoded_bytes, time.monotonic() - started_at)
        if selection.omitted_tokens:
            LOGGER.warning("the upload policy leaves out these experts and token counts: %s", selection.omitted_tokens)
        return self.upload
