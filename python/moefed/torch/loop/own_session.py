"""Writes versions to the caller's model, and checks that its training began with them."""

from collections.abc import Collection, Iterable, Mapping
from typing import Literal

from moefed._arguments import InputArgument, WeightsFormat
from moefed._state_files import read_record, write_record
from moefed.errors import InvalidInputError
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.data_pass import PassHistory
from moefed.torch.loop.session import ClusterSession
from moefed.torch.loop.upload_planner import UploadPlanner
from moefed.torch.loop.working_copy import WorkingCopy
from moefed.upload import InvalidInputHandler, Upload


class OwnSession(ClusterSession):
    def __init__(
        self,
        client: Site,
        working_copy: WorkingCopy,
        planner: UploadPlanner,
        working_set: Iterable[int] | None,
        weights_format: WeightsFormat | Literal["auto"],
    ) -> None:
        super().__init__(client, planner, working_set, weights_format)
        self.working_copy = working_copy
        self.passes = PassHistory(client.state_directory)

    def _observe_revert(self) -> None:
        """The gradients of a harmful version would stay in Adam's averages for thousands of steps."""
        self.working_copy.local_state.reset_optimizers()

    def _write_model(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None:
        self.working_copy.reset_model(snapshot.read_frozen)
        self.working_copy.load_groups(self.read_groups(snapshot, working_set))
        self.working_copy.counter.guard_weights(is_round)

    def extend_working_set(self, snapshot: Snapshot, experts: Iterable[int] | None) -> None:
        if not (new_experts := self.list_new_experts(experts)):
            return
        if self.working_copy.counter.has_forward_run():
            raise InvalidInputError(
                f"experts {new_experts} are outside the working set; call load_experts before the round's first "
                "forward pass, or Site.load_latest between rounds"
            )
        if self.working_copy.counter.has_writer():
            raise InvalidInputError(
                f"experts {new_experts} are outside the working set, and a writer may hold a copy of their earlier "
                "weights; call load_experts before create_writer"
            )
        self.working_copy.counter.check_weights(True)  # It admits new adapters.
        snapshot.fetch_experts(new_experts)
        self.working_copy.load_groups(map(snapshot.read_expert, new_experts))
        self.working_set = self.working_set.union(new_experts)

    def check_is_untrained(self, version: int) -> None:
        """Require that the model, if it was loaded with `version`, has not changed since."""
        if self.snapshot is None or self.snapshot.version != version:
            return
        working_copy = self.working_copy
        with working_copy.binding.cache_reads():
            is_trained = working_copy.local_state.has_stepped or working_copy.counter.has_changed_weights()
            is_trained = is_trained or working_copy.may_have_scored_adapter()
        if is_trained:
            raise InvalidInputError(
                f"the model has been trained since version {version} was loaded, so its scores are not that version's; "
                "evaluate and call report_metrics before the round's first step"
            )

    def check_training(self) -> None:
        """Require that the published model would be the trained one. Call it within `binding.cache_reads`."""
        assert self.snapshot is not None
        binding = self.working_copy.binding
        binding.check_modules(counts_shared_records=self.client.privacy_mode == "consortium")
        self.working_copy.unsent_tensors.check_tensors(self.snapshot.read_frozen)
        binding.tensors.check_adapters()
        self.working_copy.counter.check_weights()

    def record_trained_tokens(self, token_counts: Mapping[int, int]) -> None:
        """`moefed run` compares the total with the tokens that were merged."""
        path = self.client.state_directory / "trained-tokens.json"
        write_record(path, 1, {"token_count": read_record(path, 1).get("token_count", 0) + sum(token_counts.values())})

    def start_upload(self, submission_input: InputArgument, handler: InvalidInputHandler | None = None) -> Upload:
        upload = self.client._start_upload(submission_input, handler)
        self.record_upload(upload if submission_input.tokens else None, submission_input.base_version)
        return upload

    def record_upload(self, upload: Upload | None, base_version: int) -> None:
        self.working_copy.counter.guard_weights(False)
        self.working_copy.local_state.stop_observing()
        super().record_upload(upload, base_version)
