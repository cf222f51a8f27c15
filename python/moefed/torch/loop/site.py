"""The training loop: resume, wait for a version, load it, and yield a round."""

import itertools
import json
import os
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from os import PathLike
from typing import Any, Literal, Self, SupportsFloat, cast

import torch

import moefed
from moefed._arguments import Encoding, WeightsFormat, check_positive
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, StudyFinishedError
from moefed.layout import Layout
from moefed.receipts import Receipt, Status
from moefed.torch.loop.batches import RankContext
from moefed.torch.loop.distributed import DistributedCounter, DistributedRound, check_same_kit
from moefed.torch.loop.private.exits import call_at_exit, find_torch_parent_id, is_normal_exit
from moefed.torch.loop.private.outside_passes import OutsidePasses
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.release_plan import read_release_plan
from moefed.torch.loop.private.round import Bounds, PrivateRound
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.loop.session import ClusterSession
from moefed.torch.loop.training_round import TrainingRound
from moefed.torch.loop.upload_planner import UploadPlanner, UploadPolicy
from moefed.torch.loop.working_copy import WorkingCopy
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.local_state import LocalState
from moefed.torch.model.optimizer_steps import remove_step_observer
from moefed.torch.model.ranks import UNLIMITED_TIMEOUT, RankGroup
from moefed.torch.observe.description import ModelDescription
from moefed.torch.observe.routing import TokenCounter

RANK_TIMEOUT_SECONDS = 600


class Site:
    """Connects `model` to the cluster. Its weights are overwritten, and its frozen parameters get no gradients.

    Args:
        config_path: The site's TOML file.
        model: A module with the tensors of the cluster's model.
        policy: What to upload, and how.
        routing: "manual" installs no routing hooks; the model then calls `record_routing`.
        description: Overrides what the client infers about the model's batches and routing.
        keep_local: Keeps the model's local tensors, as restored by the caller, in place of the imported values.
        working_set: The experts to update before each round. By default, recent routing and the link decide.
        process_group: The ranks that are this site, by default all. Each opens a `Site` and makes the same calls.
        weights_format: By default "f32" if that download takes a small part of the round, and else "quantized".
        timeout_seconds: How long a request may make no progress before `UnavailableError`. By default the site waits
            for the cluster however long it takes, and 600 s for its other ranks.
        max_uplink_mbps, max_downlink_mbps: As in `moefed.Site`.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        model: torch.nn.Module,
        policy: UploadPolicy | None = None,
        *,
        routing: Literal["hooks", "manual"] = "hooks",
        description: ModelDescription | None = None,
        keep_local: bool = False,
        working_set: Iterable[int] | None = None,
        process_group: "torch.distributed.ProcessGroup | None" = None,
        timeout_seconds: float | None = None,
        weights_format: WeightsFormat | Literal["auto"] = "auto",
        max_uplink_mbps: float | None = None,
        max_downlink_mbps: float | None = None,
    ) -> None:
        if routing not in ("hooks", "manual"):
            raise InvalidInputError(f"routing is {routing!r}, expected 'hooks' or 'manual'")
        self._routing = routing
        self.resumed_receipts: list[Receipt] = []
        """The receipts of the interrupted submissions that `iterate_rounds` finished."""
        check_positive("timeout_seconds", timeout_seconds)
        self._ranks = ranks = RankGroup(process_group, timeout_seconds or RANK_TIMEOUT_SECONDS)
        self._rank = RankContext(ranks.index, len(ranks.global_ranks))

        @ranks.register_operation
        def bind_model(layout: Layout, min_records: int, min_positions: int, is_differential: bool) -> None:
            self._binding = ModelBinding(model, layout, ranks)
            self._local_state = LocalState(self._binding.tensors, ranks)
            cleanup.callback(remove_step_observer, self._local_state)
            self._counter = TokenCounter(self._binding, min_records, min_positions, description, routing == "manual")
            cleanup.callback(self._counter.remove_hooks)
            self._reserved_routing = ReservedRouting(model, self._binding, self._counter.hooks)
            self._patient_passes = PatientPasses(model, self._binding, self._counter, ranks)
            if is_differential:
                self._patient_passes.outside_passes = cleanup.enter_context(closing(OutsidePasses(model)))
                self._binding.tensors.load_observers.append(self._patient_passes.outside_passes.observe_load)
            self._site_counter: Any = (
                DistributedCounter(ranks, self._counter) if ranks.is_distributed else self._counter
            )

        def open_session() -> None:
            client = moefed.Site(
                config_path,
                timeout_seconds=timeout_seconds or UNLIMITED_TIMEOUT.total_seconds(),
                weights_format="f32" if weights_format == "auto" else weights_format,
                max_uplink_mbps=max_uplink_mbps,
                max_downlink_mbps=max_downlink_mbps,
            )
            cleanup.callback(client.close)
            planner = UploadPlanner(client, policy or UploadPolicy())
            floors = client._floors.min_records, client._floors.min_positions
            is_differential = client.privacy_mode == "differential"
            bind_model(client.layout, *((0, 0) if is_differential else floors), is_differential)
            working_copy = WorkingCopy(self._binding, self._site_counter, self._local_state, keep_local)
            self._session = ClusterSession(client, working_copy, planner, working_set, weights_format)
            cleanup.callback(self._session.detector.stop_observing)

        self._last_private_round: PrivateRound | None = None
        self._process_id, self._outer_exception = os.getpid(), sys.exception()
        self._torch_parent_id = find_torch_parent_id()
        with ExitStack() as cleanup:
            cleanup.callback(ranks.close)
            check_same_kit(ranks, config_path)
            ranks.run_call("Site", open_session)
            holds_reports = ranks.index == 0 and self.client.privacy_mode == "differential"
            cleanup.enter_context(call_at_exit(self._send_last_reports, wraps_exit=holds_reports))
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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Remove the hooks and close the client. A running upload stops, and the next `iterate_rounds` resumes it.

        Unless an error or a signal ends the script, it first sends charged metrics, which waits for their release time.
        """
        with self._cleanup:
            self._send_last_reports(None if sys.exception() is self._outer_exception else sys.exception())

    def _send_last_reports(self, exception: BaseException | None) -> None:
        private_round, self._last_private_round = self._last_private_round, None
        if private_round is None or not private_round.has_unsent_result() or os.getpid() != self._process_id:
            return
        if self._torch_parent_id not in (None, os.getppid()):
            exception = KeyboardInterrupt()  # The script may have caught the SIGINT of its parent's end.
        if is_normal_exit(exception):
            private_round.send_last_reports()
        elif private_round.has_report:
            message = "the last metrics are charged but not sent, because of %s; the next iterate_rounds sends them"
            LOGGER.warning(message, type(exception).__name__)

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[TrainingRound]:
        """Yield a round for each new version, `round_count` times or until the study ends.

        It first finishes any submission that a crash interrupted, and skips a version that the site has already
        contributed to. After the last round it waits for a background upload.

        After `moefed study finish`, or the last round of `moefed run --rounds`, the model holds the last version.
        """

        def get_last_version() -> float:
            return float(os.environ.get("MOEFED_LAST_VERSION", "inf"))

        def resume_submissions() -> list[Receipt]:
            return self._session.resume_submissions(get_last_version() if round_count is None or round_count > 0 else 0)

        def load_version() -> bool:
            """Return False if the version is the last one."""
            last_version = get_last_version()
            try:
                version = self._session.load_next_version(last_version).version
                if version < last_version:
                    return True
            except StudyFinishedError as error:
                LOGGER.warning("the training loop ends: %s", error)
                if self._session.repeated_version is not None:
                    self._session.send_held_results()
                version = self._session.client.get_round().version
            self._session.load_latest(version, None)
            return False

        def start_round() -> TrainingRound:
            assert self._session.snapshot is not None
            training_round = TrainingRound(
                self._session, self._session.snapshot, self._reserved_routing, self._rank, self._patient_passes
            )
            self._last_private_round = training_round._private
            return training_round

        def finish_round(training_round: TrainingRound) -> None:
            """What is charged is sent, at its fixed time, even without a call of `submit`."""
            training_round._private.resume_held_step()
            if training_round._private.selection is not None and training_round.upload is None:
                training_round._private.start_upload()
            training_round._private.send_reports()
            self._last_private_round = None
            if training_round.upload is None:
                self._session.record_upload(None, training_round.base_version)

        def finish_loop() -> None:
            session = self._session
            session.finish_upload()
            refused_bases = {it.base_version for it in session.client.list_receipts() if it.reason == "study_finished"}
            if session.snapshot is not None and session.snapshot.version in refused_bases:
                session.load_latest(0, None)

        ranks = self._ranks
        self.resumed_receipts += ranks.run_call("iterate_rounds", resume_submissions)
        for _ in itertools.count() if round_count is None else range(round_count):
            if not ranks.run_call("iterate_rounds", load_version):
                self._reserved_routing.set_experts(())
                break
            if ranks.is_distributed:
                self._rank.index, self._rank.count = self._site_counter.find_data_share()
                proxy = DistributedRound(
                    ranks, self._binding.tensors, self._counter, start_round, self._rank, self._patient_passes
                )
                training_round = cast(TrainingRound, proxy)
            else:
                training_round = start_round()
            self._reserved_routing.set_experts(training_round.reserved_experts)
            yield training_round
            ranks.run_call("iterate_rounds", partial(finish_round, training_round))
        ranks.run_call("iterate_rounds", finish_loop)

    def set_encodings(
        self, *, encoding: Encoding | Literal["auto"], weights_format: WeightsFormat | Literal["auto"]
    ) -> None:
        """Select the encoding of the next submissions, and the format of the next rounds' downloads."""

        def update_session() -> None:
            self._session.planner.policy = replace(self._session.planner.policy, encoding=encoding)
            self._session.weights_format = weights_format

        self._ranks.run_call("set_encodings", update_session)

    def load_latest(self, min_version: int = 0, *, weights_format: WeightsFormat | None = None) -> int:
        """Load every tensor of the latest version, once `min_version` is published, and return that version.

        Call it before evaluating or saving the model: in a round, experts outside the working set hold older versions.
        It discards training that was not submitted. It loads a quantized copy only if `weights_format` says so.
        """
        self._reserved_routing.set_experts(())
        return self._ranks.run_call("load_latest", lambda: self._session.load_latest(min_version, weights_format))

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, version: int, record_count: int) -> Status:
        """Report the scores of the version that `load_latest` returned. Of several ranks, the first one's are sent."""

        def send_metrics() -> Status:
            self._session.check_is_untrained(version)
            return self.client.report_metrics(metrics, version=version, record_count=record_count)

        return self._ranks.run_call("report_metrics", send_metrics)

    def evaluate_patients(
        self, patients: Mapping[Any, Any], compute_metrics: Callable[[Any], Mapping[str, SupportsFloat]], bounds: Bounds
    ) -> dict[str, float] | None:
        """Like `TrainingRound.evaluate_patients`, for the version of `load_latest`. It returns once they are sent."""

        def evaluate_version() -> dict[str, float] | None:
            if (snapshot := self._session.snapshot) is None:
                raise InvalidInputError("the model holds no version; call load_latest before evaluate_patients")
            self._send_earlier_results(snapshot.version)
            round_info = self.client.get_round()
            window_seconds = round_info.duration_seconds / 2
            private_round = PrivateRound(self._session, self._patient_passes, snapshot, round_info, window_seconds)
            means = private_round.evaluate_version(bounds)
            private_round.send_reports()
            return means

        with self._patient_passes.provide_patients(patients, compute_metrics):
            return self._ranks.run_call("evaluate_patients", evaluate_version)

    def _send_earlier_results(self, version: int) -> None:
        """A charge for `version` replaces the hold and the charged reports of any other version."""
        if self.client.privacy_mode != "differential":
            return
        native_site, private_round = self.client._native_site, self._last_private_round
        if private_round is not None and private_round.version != version and private_round.has_report:
            private_round.send_reports()
        elif (plan := read_release_plan(native_site)) is not None and plan.version != version:
            self._session.send_held_results()
        elif plan is None and any(it["version"] != version for it in json.loads(native_site.list_charged_reports())):
            self._session.resume_reports()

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
