"""Writes versions to the worker, and keeps what must not be stored before the release of a round's charges."""

from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Literal

from moefed._arguments import WeightsFormat
from moefed.rounds import ExpertMask, RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.private.update import UpdateRule
from moefed.torch.loop.private.worker import GroupSource, Weights, Worker
from moefed.torch.loop.session import ClusterSession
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
        self.whole_snapshot: Snapshot | None = None
        """What an evaluation uses. It changes only at times that no patient affects."""
        self.held_writes: list[Callable[[], None]] = []
        """They store results of held charges, so they follow the release."""
        self._evaluation_mask = ExpertMask()
        client._native_site.keep_whole_version()

    def run_held_writes(self) -> None:
        while self.held_writes:
            self.held_writes.pop(0)()

    def _observe_revert(self) -> None:
        """The momentum's series already includes the last revert."""

    def _write_model(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None:
        """The worker gets the whole version, which it usually holds already. A step then replaces the working set."""
        self.whole_snapshot = snapshot if len(working_set) == len(self._all_experts) else snapshot._open_whole_version()
        self.load_weights(self.whole_snapshot or snapshot, self._all_experts if self.whole_snapshot else working_set)

    def check_whole_version(self, round_info: RoundInfo) -> None:
        """Forget an earlier version that a revert has undone, or whose routers had another mask."""
        mask, previous_mask = round_info.routing.evaluation_mask, self._evaluation_mask
        if (whole := self.whole_snapshot) is not None and whole is not self.snapshot:
            self.whole_snapshot = (
                whole if whole.version >= round_info.republished_version and mask == previous_mask else None
            )
        self._evaluation_mask = mask

    def load_weights(self, snapshot: Snapshot, working_set: Collection[int] | None = None) -> None:
        """The worker reads only the groups that differ from those that it holds. `working_set` defaults to all."""
        layout, identify_stripes = self.client.layout, self.client._native_site.identify_stripes
        sources: dict[int | None, GroupSource] = {
            None: GroupSource(
                identify_stripes(snapshot.version, list(layout.gate.stripes)) or object(), snapshot.read_gate
            )
        }
        for expert, group in enumerate(layout.experts):
            is_current = working_set is None or expert in working_set
            tag = identify_stripes(snapshot.version if is_current else None, list(group.stripes)) or object()
            sources[expert] = GroupSource(
                tag, partial(snapshot.read_expert if is_current else snapshot.read_cached_expert, expert)
            )
        self.worker.load_weights(Weights(snapshot.read_frozen, sources))

    def extend_working_set(self, snapshot: Snapshot, experts: list[int]) -> None:
        snapshot.fetch_experts(experts)
        self.working_set = self.working_set.union(experts)
        if not self.list_new_experts(None):
            self.whole_snapshot = snapshot
            self.load_weights(snapshot)

    def load_background_download(self, snapshot: Snapshot) -> None:
        """Call it during the upload, when the worker is idle, so that the next round need not wait for the load."""
        experts = self.list_new_experts(None)
        if experts and self.client._native_site.get_whole_version() == snapshot.version:
            self.extend_working_set(snapshot, experts)
