"""Writes versions to the caller's model, and checks that its training began with them."""

from collections.abc import Collection, Iterable
from typing import Literal

from torch.nn import Module

from moefed._arguments import InputArgument, WeightsFormat
from moefed.errors import InvalidInputError
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.data_pass import PassHistory
from moefed.torch.loop.session import ClusterSession
from moefed.torch.loop.step_bases import StepBases
from moefed.torch.loop.upload_planner import UploadPlanner
from moefed.torch.loop.working_copy import WorkingCopy
from moefed.torch.model.adapter_copies import AdapterCopyDetector
from moefed.torch.model.anchors import suspend_anchor_observers
from moefed.torch.model.stale_copy import REMEDY, StaleCopyDetector
from moefed.upload import Upload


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
        first_version = client._native_site.get_first_version()
        adapter_copies = AdapterCopyDetector(
            working_copy.binding.model, working_copy.binding.tensors.adapter_set, client.state_directory
        )
        self.detector = StaleCopyDetector(
            working_copy.get_merged_parameters, client.state_directory, first_version, adapter_copies
        )
        self._step_bases = StepBases(client.state_directory, self.detector)
        working_copy.counter.observe_samples(self._step_bases)
        self._round_version, self._is_round_repeated = self.detector.last_version, False
        """The version that was last loaded for training, and whether an earlier round or process had loaded it too."""
        self.passes = PassHistory(client.state_directory)
        self.trained_branches: set[str] = set()
        self.trained_experts = set(self.history.recent_tokens)
        """An optimizer may hold momentum for these branches and experts."""
        self._outdated_experts: set[int] = set()
        """The experts of which the last load may have written an earlier version."""
        self._has_earlier_change = False
        """Whether a parameter that `extend_working_set` did not overwrite had changed before that call."""

    @suspend_anchor_observers()
    def load_next_version(self, last_version: float) -> Snapshot:
        return super().load_next_version(last_version)

    def _observe_revert(self) -> None:
        """The gradients of a harmful version would stay in Adam's averages for thousands of steps."""
        self.working_copy.local_state.reset_optimizers()

    def _select_weights_format(self, missing_experts: Iterable[int]) -> WeightsFormat:
        if self.weights_format == "auto" and self._step_bases.weights_format is not None:
            version = self.client.get_round().version
            if self._min_version <= version and self._has_earlier_steps(version):
                return self._step_bases.weights_format  # A checkpoint of this round has that format's rounding.
        return super()._select_weights_format(missing_experts)

    def _has_earlier_steps(self, version: int) -> bool:
        """Return whether this process has loaded nothing yet, and an earlier one has trained on `version`."""
        is_first_load = self.detector.is_before_first_load and self._get_trained_model() is not None
        return is_first_load and self.working_copy.counter.has_logged_steps(self.client.state_directory, version)

    def _find_fixed_working_set(self, snapshot: Snapshot) -> set[int] | None:
        """Return the working set of an earlier process that trained on this version, as in its checkpoints."""
        if self._fixed_working_set is not None:
            return self._fixed_working_set
        # In another format, the experts of that working set may be outdated too.
        has_same_format = self._step_bases.weights_format in (None, self.client.weights_format)
        if not (has_same_format and self._has_earlier_steps(snapshot.version)):
            return None
        return set(self._all_experts).difference(snapshot.list_outdated_experts()) or None

    def _get_trained_model(self) -> Module | None:
        """In differential mode, the site's own loop does not train the model."""
        return None if self.client.privacy_mode == "differential" else self.working_copy.binding.model

    def _write_model(self, snapshot: Snapshot, working_set: Collection[int], *, is_round: bool) -> None:
        trained_model = self._get_trained_model() if is_round else None
        is_complete, self._has_earlier_change = len(working_set) == len(self._all_experts), False
        self._outdated_experts = set() if is_complete else set(snapshot.list_outdated_experts())
        replaces_checkpoint = self.detector.is_before_first_load and self._holds_logged_step(snapshot.version)
        self.working_copy.reset_model(snapshot.read_frozen)
        with self.detector.record_load(snapshot.version, trained_model, replaces_checkpoint):
            self.working_copy.load_groups(self._step_bases.record_groups(self.read_groups(snapshot, working_set)))
        base_version = None if trained_model is None else snapshot.version
        self.working_copy.counter.select_step_log(self.client.state_directory, base_version)
        if base_version is not None:
            self._step_bases.record_weights_format(self.client.weights_format)
            self._round_version, self._is_round_repeated = base_version, base_version == self._round_version

    def may_have_resumed(self) -> bool:
        """Return whether the model may hold an earlier run's training on this version, whose records are unknown."""
        return self._step_bases.is_resumed or (
            self._is_round_repeated and (self._has_earlier_change or self.detector.has_replaced_weights())
        )

    def _check_step_base(self) -> None:
        if self._step_bases.has_other_base:
            raise InvalidInputError(
                "the round began with a checkpoint that was trained from other weights than the loaded ones: another "
                "version, working set or weights_format. Its delta would include their difference; nothing was sent. "
                f"{REMEDY}"
            )

    def _holds_logged_step(self, version: int) -> bool:
        """Return whether the model holds a checkpoint that the site's own loop has trained on `version`."""
        if self._get_trained_model() is None:
            return False
        with self.working_copy.binding.cache_reads():
            return self.working_copy.counter.holds_logged_step(self.client.state_directory, version)

    def extend_working_set(self, snapshot: Snapshot, experts: Iterable[int] | None) -> None:
        if not (new_experts := self.list_new_experts(experts)):
            return
        if self.working_copy.counter.has_forward_run():
            raise InvalidInputError(
                f"experts {new_experts} are outside the working set; call load_experts before the round's first "
                "forward pass, or Site.load_latest between rounds"
            )
        self.working_copy.check_residual_weights(new_experts)
        self.detector.check_weights()
        snapshot.fetch_experts(new_experts)
        changed_paths, written_experts = set(self.detector.list_changed_parameters()), new_experts
        if changed_paths and self._holds_logged_step(snapshot.version):
            # The checkpoint has trained the other experts from this version.
            written_experts = sorted(self._outdated_experts.intersection(new_experts))
        if written_experts:
            if changed_paths:
                self.working_copy.counter.report_start()
                self._check_step_base()
            binding = self.working_copy.binding
            locations = (it for expert in written_experts for it in binding.list_expert_locations(expert))
            self._has_earlier_change |= bool(changed_paths - {it.path for it in locations if it.row is None})
            with self.detector.record_load(snapshot.version, self._get_trained_model()):
                groups = ((expert, snapshot.read_expert(expert)) for expert in written_experts)
                self.working_copy.load_groups(self._step_bases.record_groups(groups))
        self.working_set = self.working_set.union(new_experts)

    def check_is_untrained(self, version: int) -> None:
        """Require that the model, if it was loaded with `version`, has not changed since."""
        if self.snapshot is None or self.snapshot.version != version:
            return
        working_copy = self.working_copy
        is_trained = working_copy.local_state.has_stepped or self._has_earlier_change
        if is_trained or self.detector.find_changed_parameter() or working_copy.may_have_scored_adapter():
            raise InvalidInputError(
                f"the model has been trained since version {version} was loaded, so its scores are not that version's; "
                "evaluate and call report_metrics before the round's first step"
            )

    def check_training(self, trained_experts: Iterable[int]) -> None:
        """Require that the published model would be the trained one. Call it within `binding.cache_reads`."""
        assert self.snapshot is not None
        binding = self.working_copy.binding
        binding.check_modules(counts_shared_records=self.client.privacy_mode == "consortium")
        self.working_copy.unsent_tensors.check_tensors(self.snapshot.read_frozen)
        has_initialized_weights = any(binding.tensors.check_adapters())
        self.trained_experts.update(trained_experts)
        locations = (
            it for expert in self.working_set - self.trained_experts for it in binding.list_expert_locations(expert)
        )
        self.detector.check_weights(((it.path, it.row) for it in locations), checks_start=not has_initialized_weights)
        self._check_step_base()

    def start_upload(self, submission_input: InputArgument) -> Upload:
        upload = self.client._start_upload(submission_input)
        self.record_upload(upload if submission_input.tokens else None, submission_input.base_version)
        return upload

    def record_upload(self, upload: Upload | None, base_version: int) -> None:
        self.detector.stop_observing()
        self.working_copy.local_state.stop_observing()
        super().record_upload(upload, base_version)
