"""The training loop: resume, wait for a version, load it, and yield a round."""

import itertools
from collections.abc import Iterator
from datetime import timedelta
from os import PathLike
from typing import Literal, Self

import torch

import moefed
from moefed._arguments import WeightsFormat
from moefed.errors import InvalidInputError
from moefed.receipts import Receipt
from moefed.torch.binding import ModelBinding
from moefed.torch.routing import RoutingObserver
from moefed.torch.training_round import LOGGER, TrainingRound
from moefed.torch.upload_planner import UploadPlanner, UploadPolicy
from moefed.torch.working_copy import WorkingCopy
from moefed.upload import Upload

UPLOAD_POLL_INTERVAL = timedelta(seconds=0.5)


class Site:
    """Connects `model` to the cluster. Its weights are overwritten, and its frozen parameters get no gradients.

    Args:
        config_path: The site's TOML file.
        model: A module with the tensors of the cluster's model.
        policy: What to upload, and how.
        routing: "manual" installs no routing hooks; the model then calls `record_routing`.
        keep_local: Keeps the model's local tensors, as restored by the caller, in place of the imported values.
        timeout_seconds, weights_format, max_uplink_mbps: As in `moefed.Site`.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        model: torch.nn.Module,
        policy: UploadPolicy | None = None,
        *,
        routing: Literal["hooks", "manual"] = "hooks",
        keep_local: bool = False,
        timeout_seconds: float = 600,
        weights_format: WeightsFormat = "f32",
        max_uplink_mbps: float | None = None,
    ) -> None:
        if routing not in ("hooks", "manual"):
            raise InvalidInputError(f"routing is {routing!r}, expected 'hooks' or 'manual'")
        self._routing = routing
        self.client = moefed.Site(
            config_path, timeout_seconds=timeout_seconds, weights_format=weights_format, max_uplink_mbps=max_uplink_mbps
        )
        self.resumed_receipts: list[Receipt] = []
        """The receipts of the interrupted submissions that `iterate_rounds` finished."""
        self._planner = UploadPlanner(self.client, policy or UploadPolicy(), max_uplink_mbps)
        self._observer: RoutingObserver | None = None
        try:
            self._working_copy = WorkingCopy(ModelBinding(model, self.client.layout), keep_local)
            self._observer = RoutingObserver(self._working_copy)
            self._observer.guard_parameters()
            if routing == "hooks":
                self._observer.observe_modules()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Remove the hooks and close the client. A running upload stops, and the next `iterate_rounds` resumes it."""
        if self._observer is not None:
            self._observer.remove_hooks()
        self.client.close()

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[TrainingRound]:
        """Yield a round for each new version, `round_count` times or forever.

        It first finishes any submission that a crash interrupted, and skips a version that the site has already
        contributed to. After the last round it waits for a background upload.
        """
        self.resumed_receipts += self.client.resume_submissions()
        receipts = self.client.list_receipts()
        counted_bases = [receipt.base_version for receipt in receipts if receipt.is_acknowledged or receipt.original]
        min_version = max(counted_bases, default=-1) + 1
        upload: Upload | None = None
        for _ in itertools.count() if round_count is None else range(round_count):
            if upload is not None and self._wait_for_upload_or_version(upload, min_version):
                _report_refusal(upload.wait())
                upload = None
            snapshot = self.client.sync([], min_version=min_version)
            self._working_copy.switch_version(snapshot)
            training_round = TrainingRound(self.client, snapshot, self._working_copy, self._planner, upload)
            yield training_round
            if upload is not None and training_round.upload is not None:
                _report_refusal(upload.wait())
            upload, min_version = training_round.upload or upload, snapshot.version + 1
        if upload is not None:
            _report_refusal(upload.wait())

    def _wait_for_upload_or_version(self, upload: Upload, min_version: int) -> bool:
        """Return True if the upload ended first. The version may depend on it, so its failure must end the wait."""
        query = None
        while not upload.is_done():
            query = query or self.client._start_round_query(min_version)
            if query.wait(UPLOAD_POLL_INTERVAL) is not None:
                return False
        return True

    def load_latest(self, min_version: int = 0) -> int:
        """Load every tensor of the latest version, once `min_version` is published, and return that version.

        Call it before saving or copying the model, which otherwise holds outdated values in experts that did not run.
        It discards training that was not submitted.
        """
        snapshot = self.client.sync(min_version=min_version)
        self._working_copy.switch_version(snapshot)
        self._working_copy.load_experts(range(len(self.client.layout.experts)))
        return snapshot.version

    def record_routing(self, experts: torch.Tensor, *, is_training: bool, mask: torch.Tensor | None = None) -> None:
        """With routing="manual", load the experts that are about to run, and count their tokens if `is_training`.

        Args:
            experts: Expert indexes, numbered across layers, with one element for each token and chosen expert.
            is_training: False for an evaluation pass, and for the second pass of gradient checkpointing.
            mask: Marks the real tokens; its shape is the leading part of the shape of `experts`.
        """
        if self._routing != "manual":
            raise InvalidInputError('record_routing requires routing="manual"; the hooks already count these tokens')
        self._working_copy.load_experts(experts.reshape(-1).tolist())
        if is_training:
            real_experts = experts if mask is None else experts[mask.bool()]
            self._working_copy.token_counts.update(real_experts.reshape(-1).tolist())


def _report_refusal(receipt: Receipt) -> None:
    if not receipt.is_acknowledged:
        LOGGER.warning("submission %s was refused (%s). %s", receipt.submission_id, receipt.reason, receipt.next_step)
