"""The site's own training loop: resume, wait for a version, load it, and yield a round."""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from os import PathLike
from typing import Any, Literal, SupportsFloat, cast

import torch

import moefed
from moefed._arguments import Encoding, WeightsFormat, check_positive
from moefed.errors import InvalidInputError
from moefed.layout import Layout
from moefed.receipts import Status
from moefed.rounds import RoutingInstructions
from moefed.torch.loop.batches import RankContext
from moefed.torch.loop.distributed import DistributedCounter, DistributedRound, check_same_kit
from moefed.torch.loop.own_fit import RoundFit
from moefed.torch.loop.own_session import OwnSession
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.loop.site import Site, WithoutPrivateCalls, check_site_options, open_client
from moefed.torch.loop.training_round import TrainingRound
from moefed.torch.loop.upload_planner import UploadPlanner, UploadPolicy
from moefed.torch.loop.working_copy import WorkingCopy
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.local_state import LocalState
from moefed.torch.model.optimizer_steps import remove_step_observer
from moefed.torch.model.ranks import RankGroup
from moefed.torch.observe.description import ModelDescription
from moefed.torch.observe.routing import TokenCounter
from moefed.torch.observe.shared import SharedRows

RANK_TIMEOUT_SECONDS = 600


class OwnSite(Site, WithoutPrivateCalls):
    """Connects `model` to the cluster. Its weights are overwritten, and its frozen parameters get no gradients.

    Args, beyond those of `Site`:
        shared: With privacy floors, says for each trainable shared module whether it receives "all_rows" of a batch,
            or only the "named_rows" of `add_records(ids, rows=...)`. The keys are paths, and may have `*` wildcards.
        keep_local: Keeps the model's local tensors, as restored by the caller, in place of the imported values.
        process_group: The ranks that are this site, by default all. Each opens a `Site` and makes the same calls.
        timeout_seconds: Also limits the wait for the other ranks, by default to 600 s.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        model: torch.nn.Module,
        policy: UploadPolicy | None = None,
        *,
        study: str | None = None,
        routing: Literal["hooks", "manual"] = "hooks",
        description: ModelDescription | None = None,
        shared: Mapping[str, SharedRows] | None = None,
        keep_local: bool = False,
        working_set: Iterable[int] | None = None,
        process_group: "torch.distributed.ProcessGroup | None" = None,
        timeout_seconds: float | None = None,
        weights_format: WeightsFormat | Literal["auto"] = "auto",
        max_uplink_mbps: float | None = None,
        max_downlink_mbps: float | None = None,
    ) -> None:
        check_site_options(routing, timeout_seconds)
        self._routing, self.resumed_receipts = routing, []
        self._ranks = ranks = RankGroup(process_group, timeout_seconds or RANK_TIMEOUT_SECONDS)
        self._rank = RankContext(ranks.index, len(ranks.global_ranks))

        @ranks.register_operation
        def bind_model(layout: Layout, min_records: int, min_positions: int) -> None:
            self._binding = ModelBinding(model, layout, ranks)
            self._local_state = LocalState(self._binding.tensors, ranks)
            cleanup.callback(remove_step_observer, self._local_state)
            self._counter = TokenCounter(
                self._binding, min_records, min_positions, description, routing == "manual", shared
            )
            cleanup.callback(self._counter.remove_hooks)
            self._reserved_routing = ReservedRouting(model, self._binding, self._counter.hooks)
            self._fit = RoundFit(model, self._counter)
            self._site_counter: Any = (
                DistributedCounter(ranks, self._counter) if ranks.is_distributed else self._counter
            )

        def open_session() -> None:
            client = open_client(
                config_path, study, timeout_seconds, weights_format, max_uplink_mbps, max_downlink_mbps
            )
            cleanup.callback(client.close)
            planner = UploadPlanner(client, policy or UploadPolicy())
            floors = client._floors.min_records, client._floors.min_positions
            bind_model(client.layout, *((0, 0) if client.privacy_mode == "differential" else floors))
            patterns = (description and description.transient_buffers) or ()
            working_copy = WorkingCopy(self._binding, self._site_counter, self._local_state, keep_local, patterns)
            self._session = OwnSession(client, working_copy, planner, working_set, weights_format)

        with ExitStack() as cleanup:
            cleanup.callback(ranks.close)
            check_same_kit(ranks, config_path)
            ranks.run_call("Site", open_session)
            self._cleanup = cleanup.pop_all()

    @property
    def client(self) -> moefed.Site:
        """The NumPy client, which only the first rank has."""
        if self._ranks.index > 0:
            raise InvalidInputError(f"only rank {self._ranks.global_ranks[0]} of this site has a client")
        return self._session.client

    @property
    def description(self) -> ModelDescription:
        """What the client takes to be true of the model. The first training step completes it."""
        return self._counter.get_description()

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[TrainingRound]:
        def start_round() -> TrainingRound:
            assert self._session.snapshot is not None
            return TrainingRound(self._session, self._session.snapshot, self._reserved_routing, self._fit, self._rank)

        def finish_round(training_round: TrainingRound) -> None:
            if training_round.upload is None:
                self._session.record_upload(None, training_round.base_version)

        ranks = self._ranks
        self.resumed_receipts += ranks.run_call("iterate_rounds", lambda: self._session.resume_submissions())
        for _ in itertools.count() if round_count is None else range(round_count):
            if not ranks.run_call("iterate_rounds", lambda: self._session.load_round()):
                self._mask_published_experts()
                break
            if ranks.is_distributed:
                self._rank.index, self._rank.count = self._site_counter.find_data_share()
                proxy = DistributedRound(ranks, self._binding.tensors, self._counter, start_round, self._rank)
                training_round = cast(TrainingRound, proxy)
            else:
                training_round = start_round()
            self._reserved_routing.set_experts(training_round.reserved_experts, training_round._routing)
            yield training_round
            ranks.run_call("iterate_rounds", partial(finish_round, training_round))
        ranks.run_call("iterate_rounds", lambda: self._session.finish_loop())

    def set_encodings(
        self, *, encoding: Encoding | Literal["auto"], weights_format: WeightsFormat | Literal["auto"]
    ) -> None:
        """Select the encoding of the next submissions, and the format of the next rounds' downloads."""
        self._ranks.run_call("set_encodings", lambda: self._session.set_encodings(encoding, weights_format))

    def load_latest(self, min_version: int = 0, *, weights_format: WeightsFormat | None = None) -> int:
        """Load every tensor of the latest version, once `min_version` is published, and return that version.

        Call it before evaluating or saving the model: in a round, experts outside the working set hold older versions.
        It discards training that was not submitted. It loads a quantized copy only if `weights_format` says so.
        """
        version = self._ranks.run_call("load_latest", lambda: self._session.load_latest(min_version, weights_format))
        self._mask_published_experts()
        return version

    def _mask_published_experts(self) -> None:
        """Outside a round, every pass computes what the site's export of the latest version computes."""
        mask = self._ranks.run_call("load_latest", lambda: self._session.client.get_round().routing.evaluation_mask)
        self._reserved_routing.set_experts((), RoutingInstructions(mask, mask, is_automatic=True))

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, version: int, record_count: int) -> Status:
        """Report the scores of the version that `load_latest` returned. Of several ranks, the first one's are sent."""

        def send_metrics() -> Status:
            self._session.check_is_untrained(version)
            return self.client.report_metrics(metrics, version=version, record_count=record_count)

        return self._ranks.run_call("report_metrics", send_metrics)

    def set_router_loss_weight(self, weight: float) -> None:
        """Scale the loss that trains the routers to choose this site's reserved experts, as the model's loss is scaled.

        The default suits a mean, and follows a `GradScaler`. `weight` replaces it, so it must include that factor.
        A model that chooses its experts by task needs no such loss: pass 0.
        """
        check_positive("weight", weight or None)
        self._reserved_routing.set_loss_weight(weight)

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
