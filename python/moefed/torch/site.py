"""The training loop: resume, wait for a version, load it, and yield a round."""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from os import PathLike
from typing import Literal, Self

import torch

import moefed
from moefed._arguments import WeightsFormat
from moefed.errors import InvalidInputError
from moefed.receipts import Receipt
from moefed.torch.binding import ModelBinding
from moefed.torch.routing import TokenCounter
from moefed.torch.session import ClusterSession
from moefed.torch.training_round import TrainingRound
from moefed.torch.upload_planner import UploadPlanner, UploadPolicy
from moefed.torch.working_copy import WorkingCopy


class Site:
    """Connects `model` to the cluster. Its weights are overwritten, and its frozen parameters get no gradients.

    Args:
        config_path: The site's TOML file.
        model: A module with the tensors of the cluster's model.
        policy: What to upload, and how.
        routing: "manual" installs no routing hooks; the model then calls `record_routing`.
        keep_local: Keeps the model's local tensors, as restored by the caller, in place of the imported values.
        working_set: The experts to update before each round. By default, recent routing and the link decide.
        timeout_seconds, weights_format, max_uplink_mbps, max_downlink_mbps: As in `moefed.Site`.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        model: torch.nn.Module,
        policy: UploadPolicy | None = None,
        *,
        routing: Literal["hooks", "manual"] = "hooks",
        keep_local: bool = False,
        working_set: Iterable[int] | None = None,
        timeout_seconds: float = 600,
        weights_format: WeightsFormat = "f32",
        max_uplink_mbps: float | None = None,
        max_downlink_mbps: float | None = None,
    ) -> None:
        if routing not in ("hooks", "manual"):
            raise InvalidInputError(f"routing is {routing!r}, expected 'hooks' or 'manual'")
        self._routing = routing
        self.resumed_receipts: list[Receipt] = []
        """The receipts of the interrupted submissions that `iterate_rounds` finished."""
        self.client = moefed.Site(
            config_path,
            timeout_seconds=timeout_seconds,
            weights_format=weights_format,
            max_uplink_mbps=max_uplink_mbps,
            max_downlink_mbps=max_downlink_mbps,
        )
        with ExitStack() as cleanup:
            cleanup.callback(self.client.close)
            planner = UploadPlanner(self.client, policy or UploadPolicy(), max_uplink_mbps)
            binding = ModelBinding(model, self.client.layout)
            self._counter = TokenCounter(binding)
            cleanup.callback(self._counter.remove_hooks)
            working_copy = WorkingCopy(binding, self._counter, keep_local)
            if routing == "hooks":
                self._counter.observe_modules()
            self._session = ClusterSession(self.client, working_copy, planner, working_set)
            self._cleanup = cleanup.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Remove the hooks and close the client. A running upload stops, and the next `iterate_rounds` resumes it."""
        self._cleanup.close()

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[TrainingRound]:
        """Yield a round for each new version, `round_count` times or forever.

        It first finishes any submission that a crash interrupted, and skips a version that the site has already
        contributed to. After the last round it waits for a background upload.
        """
        self.resumed_receipts += self._session.resume_submissions()
        for _ in itertools.count() if round_count is None else range(round_count):
            yield TrainingRound(self._session, self._session.load_next_version())
        self._session.finish_upload()

    def load_latest(self, min_version: int = 0) -> int:
        """Load every tensor of the latest version, once `min_version` is published, and return that version.

        Call it before evaluating or saving the model: in a round, experts outside the working set hold older versions.
        It discards training that was not submitted.
        """
        return self._session.load_latest(min_version)

    def record_routing(self, experts: torch.Tensor, *, is_training: bool, mask: torch.Tensor | None = None) -> None:
        """With routing="manual", count the tokens of the experts that are about to run, if `is_training`.

        Args:
            experts: Expert indexes, numbered across layers, with one element for each token and chosen expert.
            is_training: False for an evaluation pass, and for the second pass of gradient checkpointing.
            mask: Marks the real tokens; its shape is the leading part of the shape of `experts`.
        """
        if self._routing != "manual":
            raise InvalidInputError('record_routing requires routing="manual"; the hooks already count these tokens')
        self._counter.record_routing(experts, is_training, mask)
