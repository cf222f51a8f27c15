"""Writes versions to the worker, and repeats a round whose charges a restart has left unsent."""

import math
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any, Literal

from moefed._arguments import WeightsFormat
from moefed.receipts import Receipt
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.private.update import UpdateRule
from moefed.torch.loop.private.worker import GroupSource, Weights, Worker
from moefed.torch.loop.release_plan import ReleasePlan, read_release_plan
from moefed.torch.loop.session import MIN_REMAINING_SHARE, ClusterSession
from moefed.torch.loop.upload_planner import UploadPlanner


class PrivateSession(ClusterSession):
    def __init__(
        self,
        client: Site,
        worker: Worker,
        planner: UploadPlanner,
        working_set: Iterable[int] | None,
        weights_format: WeightsFormat | Literal["auto"],
    ) -> None:
        super().__init__(client, planner, working_set, weights_format)
        self.worker, self.update_rule = worker, UpdateRule(client.layout)
        self.repeated_version: int | None = None
        """The base of an interrupted round, until its repetition takes over the held charges."""

    def resume_submissions(self, last_version: float = math.inf) -> list[Receipt]:
        """Held charges stay unsent if their round can be repeated, since they would show that its passes had ended."""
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

    def load_next_version(self, last_version: float) -> Snapshot:
        snapshot = super().load_next_version(last_version)
        if self.repeated_version is not None and (
            snapshot.version != self.repeated_version or read_release_plan(self.client._native_site) is None
        ):
            self.send_held_results()  # The round has ended during the download.
            return self.load_next_version(last_version)
        return snapshot

    def load_round(self) -> bool:
        if not (has_round := super().load_round()) and self.repeated_version is not None:
            self.send_held_results()
        return has_round

    def _skip_ending_round(self, snapshot: Snapshot, last_version: float) -> tuple[Snapshot, RoundInfo]:
        if snapshot.version == self.repeated_version:
            return snapshot, self.client.get_round()
        return super()._skip_ending_round(snapshot, last_version)

    def _observe_revert(self) -> None:
        """The momentum's series already includes the last revert."""

    def _write_model(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None:
        self.worker.load_weights(self._describe_weights(snapshot, working_set))

    def _describe_weights(self, snapshot: Snapshot, working_set: Collection[int]) -> Weights:
        readers: dict[int | None, Callable[[Any], object]] = {None: snapshot.read_gate}
        for expert in self._all_experts:
            readers[expert] = partial(
                snapshot.read_expert if expert in working_set else snapshot.read_cached_expert, expert
            )
        tags = {key: (snapshot, key is None or key in working_set) for key in readers}
        return Weights(snapshot.read_frozen, {key: GroupSource(tags[key], read) for key, read in readers.items()})

    def extend_working_set(self, snapshot: Snapshot, experts: list[int]) -> None:
        snapshot.fetch_experts(experts)
        working_set = self.working_set.union(experts)
        self.worker.load_weights(self._describe_weights(snapshot, working_set))
        self.working_set = working_set
