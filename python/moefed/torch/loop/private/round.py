"""The private step and evaluations of one round, on the site's first rank.

Invariants:
- The experts, the encoding and the time of the upload are fixed before the pass whose results they carry.
- In differential mode, no request is sent between the first pass and the release time.
- A round that is repeated after a restart has the same window and release time, whether or not its passes had ended.
"""

import functools
import json
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any

import numpy as np
import torch
from torch.nn import Parameter

from moefed import _native
from moefed._arguments import InputArgument, convert_delta
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, ModelMismatchError, MoefedError
from moefed.receipts import Receipt, Status
from moefed.rounds import RoundInfo
from moefed.snapshot import Snapshot
from moefed.torch.loop.deadline import MAX_QUERY_SECONDS
from moefed.torch.loop.private.census import Census
from moefed.torch.loop.private.estimates import NoisySum, SiteEstimates
from moefed.torch.loop.private.evaluation import Bounds as Bounds
from moefed.torch.loop.private.evaluation import EvaluationInputs, check_bounds, measure_means
from moefed.torch.loop.private.failure_record import FailureRecord
from moefed.torch.loop.private.gradient_space import GradientSpace
from moefed.torch.loop.private.momentum import read_momentum, write_momentum
from moefed.torch.loop.private.passes import FailedPassesError, GradientMeasurement, PatientPasses, SumSpec
from moefed.torch.loop.private.release import OverrunTracker, is_base_stale
from moefed.torch.loop.private.release_plan import ReleasePlan, hold_charges, read_release_plan
from moefed.torch.loop.private.update import StepSettings, UpdateRule, list_router_experts
from moefed.torch.loop.session import MIN_REMAINING_SHARE, ClusterSession
from moefed.torch.loop.upload_planner import Selection
from moefed.torch.model.binding import DTYPE_NAMES
from moefed.torch.model.unsent_tensors import has_changed
from moefed.upload import Upload

LOSSLESS_NOISE_FRACTION = 0.85
MAX_PARAMETER_COUNT = 1 << 29
"""The experts of one step. Each parameter takes 20 bytes of host memory."""
MIN_CLOSE_TIMEOUT_SECONDS = 15
MIN_UPLOAD_TIME_FACTOR = 1.05
MIN_RESTART_SECONDS = 1
"""No script restarts before a release time that is this close, and a write for that case could delay the upload."""
AMPLE_BUDGET_SHARE = 0.2
"""If every patient has this share of the budget left, a low noisy count is that of a small site."""


class PrivateRound:
    """`window_seconds` is the time from now to the round's deadline, or 0 if that has passed."""

    def __init__(
        self,
        session: ClusterSession,
        passes: PatientPasses,
        snapshot: Snapshot,
        round_info: RoundInfo,
        window_seconds: float,
    ) -> None:
        self._session, self._passes, self._snapshot, self._round_info = session, passes, snapshot, round_info
        self._client = session.client._native_site
        self.version = snapshot.version
        is_repeated, session.repeated_version = session.repeated_version == snapshot.version, None
        self._repeated_plan = read_release_plan(self._client) if is_repeated else None
        self._set_window(window_seconds)
        self._merged_noise: dict[str, Any] | None = None
        self._release_at: float | None = None
        self._overrun_tracker: OverrunTracker | None = None
        self._has_released = self._has_started_upload = self._is_last_period = False
        self._submission: _native.Submission | None = None
        self.has_report = False
        self.selection: Selection | None = None
        """Set by `take_step`."""
        self.explanation: str | None = None
        self._outside_buffers = {name: it.clone() for name, it in self._read_outside_buffers().items()}
        """As loaded. The cache that they came from can receive a newer version during the round."""
        if session.client.privacy_mode == "differential" and round_info.feature_level >= 3:
            self._merged_noise = json.loads(self._client.witness_charges())
        self._has_unsaved_momentum = False
        self._held_step = self._client.find_held_step(self.version) if is_repeated else None
        """The step that was charged before a restart, until its upload starts."""
        if is_repeated and read_release_plan(self._client) is None:
            session.send_held_results()  # The hold has expired, or was restored from a backup.
        elif is_repeated:
            reports = json.loads(self._client.list_charged_reports())
            self.has_report = any(it["version"] == self.version for it in reports)

    def has_unsent_result(self) -> bool:
        return self.has_report or self._held_step is not None

    def _set_window(self, window_seconds: float) -> None:
        self._spare_round_count = self._round_info.max_staleness
        """The rounds after the window that would accept the step. It is negative if the base is already stale."""
        if not window_seconds:
            latest = self._session.client.get_round()
            self._spare_round_count = self._snapshot.version + 1 + latest.max_staleness - latest.open_round
            window_seconds = latest.remaining_seconds or 0
            if window_seconds < MIN_REMAINING_SHARE * latest.duration_seconds and self._spare_round_count > 0:
                window_seconds += latest.duration_seconds
                self._spare_round_count -= 1
        self._started_at, self._window_seconds = time.monotonic(), window_seconds or self._round_info.duration_seconds
        if self._repeated_plan is not None and self._repeated_plan.window_seconds > self._window_seconds:
            self._started_at -= self._repeated_plan.window_seconds - self._window_seconds
            self._window_seconds = self._repeated_plan.window_seconds

    def update_window(self, window_seconds: float) -> None:
        """Call it after a download. Once a pass has run, the time depends on the patients and is ignored."""
        if self._release_at is None and self.selection is None and not self._has_released:
            self._set_window(window_seconds)

    def start_next_window(self) -> None:
        """Call it after a release, before the script continues, whose next call's time may depend on the patients."""
        if self._has_released:
            self._started_at = time.monotonic()

    def _read_outside_buffers(self) -> dict[str, torch.Tensor]:
        """Return the buffers of the experts outside the working set, which the patients' passes also run."""
        binding, working_set = self._session.working_copy.binding, self._session.working_set
        groups = (group for expert, group in enumerate(binding.layout.experts) if expert not in working_set)
        parts = (it for group in groups for it in group.parts if it.name in binding.locations)
        tensors = {it.name: binding.get_current_tensor(it.name) for it in parts}
        # `OutsidePasses` reverts the buffers of other dtypes, possibly to a value that precedes the round.
        names = [name for name, it in tensors.items() if it.dtype in DTYPE_NAMES and not isinstance(it, Parameter)]
        return binding.read_parts(names) if names else {}

    def _require_witness(self) -> None:
        if self._has_started_upload:
            # The upload has the step's charge witnessed, so this waits for that request and sends none.
            self._client.require_witness()
        elif self._merged_noise is None:
            self._merged_noise = json.loads(self._client.witness_charges())

    def _plan_charge(self, kind: str, ranks: dict[bytes, int], settings: StepSettings) -> _native.Charge | None:
        self._check_model_is_public()
        self._require_witness()
        terms = {
            "kind": kind,
            "base_version": self._snapshot.version,
            "campaign_id": (self._round_info.first_version, settings.campaign),
            "budget_share": settings.budget_share,
            "period_ms": round(1000 * self._round_info.duration_seconds),
        }
        charge = self._client.plan_charge(json.dumps(terms), list(ranks))
        if charge is not None and read_release_plan(self._client) is None and not self._has_released:
            self._hold_charges(ReleasePlan(self.version, self._window_seconds))
        return charge

    def _hold_charges(self, plan: ReleasePlan) -> None:
        if self._session.client.privacy_mode == "differential" and (
            read_release_plan(self._client) is not None
            or self._session.estimate_release_delay(self._round_info, self._window_seconds) > MIN_RESTART_SECONDS
        ):
            hold_charges(self._client, plan, self._started_at + self._window_seconds - time.monotonic())

    def _check_model_is_public(self) -> None:
        """Weights or statistics that the cohort has shaped would carry each patient into every other's result."""
        session, snapshot = self._session, self._snapshot
        binding, layout = session.working_copy.binding, session.client.layout
        # The detector reads a sample, which misses a pass that wrote single rows, as an embedding's `max_norm` does.
        compares_weights = self._passes.has_outside_pass()
        with binding.cache_reads():
            is_trained = session.working_copy.local_state.has_stepped or session.detector.find_changed_parameter()
            changed_names = ["the model"] if is_trained else []
            for key, group in (("frozen", layout.frozen), ("gate", layout.gate), *enumerate(layout.experts)):
                parts = (
                    it for it in group.parts if it.name in binding.locations and it.dtype in ("F32", "F16", "BF16")
                )
                names = [
                    it.name
                    for it in parts
                    if it.role == "local" or ((compares_weights or it.is_statistic) and it.role != "frozen")
                ]
                if not names or not (isinstance(key, str) or key in session.working_set):
                    continue
                base = snapshot.read_expert(key) if isinstance(key, int) else getattr(snapshot, f"read_{key}")()
                for name, values in binding.read_parts(names).items():
                    loaded = torch.from_numpy(base[name]).to(binding.loaded_dtypes.get(name, values.dtype))
                    changed_names += [] if values.equal(loaded.to(values)) else [f"tensor {name}"]
            for name, values in self._read_outside_buffers().items():
                changed_names += (
                    [f"tensor {name}"] if has_changed(values, self._outside_buffers.get(name, values)) else []
                )
            if changed_names := changed_names or self._passes.list_diverged_tensors(compares_weights):
                raise ModelMismatchError(
                    f"{changed_names[0]} differs from version {snapshot.version}, as after an optimizer's step, a pass "
                    "in training mode or keep_local; train_patients and evaluate_patients need the published values"
                )
            session.working_copy.unsent_tensors.check_tensors(snapshot.read_frozen)

    def take_step(self, skip_cause: str | None) -> None:
        if self.selection is not None:
            raise InvalidInputError("train_patients takes one step in a round; pass all patients in one call")
        if self._session.planner.policy.privacy is not None:
            raise InvalidInputError("UploadPolicy.privacy does not apply to train_patients, which has its own noise")
        if self._held_step is not None:
            return self.resume_held_step()
        if skip_cause is None and (self._spare_round_count < 0 or self.version < self._round_info.republished_version):
            skip_cause = f"version {self._snapshot.version} became too old for a submission during its download"
        if skip_cause is not None:
            return self._skip_step(f"No step was taken: {skip_cause}.", None)
        ranks = self._passes.assign_ranks()
        try:
            settings = StepSettings.from_config(self._round_info.training_config)
        except InvalidInputError as error:
            return self._skip_step(f"{error}. The site takes part once the operator has corrected it.", None)
        if (charge := self._plan_charge("step", ranks, settings)) is None:
            return self._skip_step(
                "The site's campaign has no step for this round: the round is already charged, or the campaign has "
                "ended. The next campaign begins 90 days after the last, or "
                'when the operator changes the number "campaign" in training_config.',
                None,
            )
        # An error after the census would depend on its noisy result, for which nothing is charged.
        if not (experts := self._list_sendable_experts()):
            if self._list_trainable_experts() & self._round_info.excluded_experts:
                return self._skip_step("The experts that this site could train are reserved for other sites.", None)
            raise InvalidInputError(
                "every expert of the working set is in excluded_experts, is reserved for other sites, or has no "
                "parameter that requires a gradient"
            )
        self._passes.check_expert_modules(experts)
        if self._predicts_expiry(experts):
            return self._skip_step(
                "The last upload expired, and the uplink is still too slow to send the gate and one expert before the "
                "base is stale. Freeze the backbone, or ask for longer rounds or a higher max_staleness.",
                None,
            )
        expert_count = len(self._session.client.layout.experts)
        census = Census(self._passes, charge, ranks, expert_count, experts, self._round_info.reserved_experts)

        def charge_failure() -> None:
            # A first census's counts and routing cost less than an evaluation, which leaves the campaign its census.
            is_first_pass = charge.step_number == 1 and not census.has_run
            evaluation_charge = self._plan_charge("evaluation", ranks, settings) if is_first_pass else None
            self._client.charge_absence(evaluation_charge or charge)

        with self._handle_failures("train_patients", charge_failure):
            self._compute_step(charge, census, ranks, settings)

    def resume_held_step(self) -> None:
        """Make the step that was charged before a restart this round's, if there is one."""
        if self._held_step is not None and self.selection is None and (held_plan := self._repeated_plan) is not None:
            plan, self._submission = self._plan_upload(dict(held_plan.planned_counts)), self._held_step
            self.selection = self._build_selection(plan, dict(held_plan.token_counts), held_plan.sent_experts)

    @contextmanager
    def _handle_failures(self, call_name: str, charge_failure: Callable[[], None]) -> Iterator[None]:
        """Raise the first exception of failed passes, after `charge_failure` if noisy counts decided that."""
        record = FailureRecord(self._session.client.state_directory, call_name)
        if self._session.client.privacy_mode == "differential":
            record.check_limit()
        try:
            yield
        except FailedPassesError as failure:
            if failure.is_noisy:
                charge_failure()
            record.record_failure(is_charged=failure.is_noisy)
            raise failure.error from failure.error.__cause__
        record.record_success()

    def _compute_step(
        self, charge: _native.Charge, census: Census, ranks: dict[bytes, int], settings: StepSettings
    ) -> None:
        session, layout = self._session, self._session.client.layout
        estimates, binding = census.estimates, session.working_copy.binding
        if charge.step_number == 1:
            census.measure_site([it for it in session.update_rule.routers if it.name in binding.locations])
            min_cost, max_cost = charge.get_cost_range()
            if not (charge.is_first_campaign or min_cost >= AMPLE_BUDGET_SHARE * max_cost or estimates.has_patients()):
                charge.end_campaign()
                return self._skip_step(
                    "Too few patients have any budget left, so the site skips this campaign.", charge
                )
            census.refine_routing()
        elif estimates.needs_recount():
            census.recount_site()
        if estimates.has_lost_patients():
            return self._withhold_noise(charge, estimates)
        self._check_reserved_routing(charge, estimates)
        plan = self._plan_upload(self._count_tokens(estimates))
        space = GradientSpace(binding, plan.tokens)
        specs, gradient_share = census.divide_step()
        specs["gradient"] = SumSpec(space.length, gradient_share, estimates.find_min_gradient_norm())
        sums = self._passes.compute_noisy_sums(charge, ranks, GradientMeasurement(frozenset(plan.tokens)), specs)
        gradient = sums.pop("gradient")
        estimates.add_measurements(sums)
        if estimates.has_lost_patients():
            return self._withhold_noise(charge, estimates)
        if self._predicts_refusal():
            # The release time has followed from a census of this step, so that is charged, and kept for the next.
            charge.store_estimates(estimates.encode_json())
            return self._skip_step(
                "The patients' passes ended too late for any round that would accept the step. Limit each patient's "
                "records, or ask for longer rounds.",
                charge if census.has_run else None,
            )
        try:
            self._spool_step(charge, plan, estimates, settings, space, gradient)
        except BaseException:
            # The gradient may be uncharged, and must not leave in a later step's momentum.
            session.update_rule = UpdateRule(layout)
            raise

    def _check_reserved_routing(self, charge: _native.Charge, estimates: SiteEstimates) -> None:
        """The error depends on the patients, so it follows from the noisy counts, and is charged."""
        reserved_experts = self._round_info.reserved_experts
        for router in self._session.update_rule.routers:
            layer = set(list_router_experts(router))
            # With fewer reserved experts than a token's choices, others get tokens too, but no more than they do.
            own_experts = layer & reserved_experts
            if own_experts and (other_experts := estimates.list_more_used_experts(own_experts) & layer - own_experts):
                message = (
                    f"cannot route to this site's reserved experts: tokens went to {sorted(other_experts)}. "
                    f"Call the module that holds {router.name}, and compute logits with linear, matmul, mm or einsum"
                )
                estimates.discard_routing()
                charge.store_estimates(estimates.encode_json())
                self._skip_step(message, charge)
                FailureRecord(self._session.client.state_directory, "train_patients").record_failure(is_charged=True)
                raise ModelMismatchError(message)

    def _withhold_noise(self, charge: _native.Charge, estimates: SiteEstimates) -> None:
        charge.store_estimates(estimates.encode_json())
        self._skip_step(
            "The cohort or the kit's budget has changed, and the noisy count finds too few patients with any budget "
            "left. The next step counts them again.",
            charge,
        )

    def _predicts_refusal(self) -> bool:
        if self._overrun_tracker is not None:
            return self._overrun_tracker.predicts_refusal(self.version)
        # Outside differential mode, a query may show the end of the passes. The upload reports an unavailable cluster.
        with suppress(MoefedError):
            if text := self._session.client._start_round_query(0).wait(timedelta(seconds=MAX_QUERY_SECONDS)):
                return is_base_stale(self.version, latest := RoundInfo.from_json(text), latest.open_round)
        return False

    def _predicts_expiry(self, experts: frozenset[int]) -> bool:
        """The estimate alone is no proof, because a round without any submission does not close."""
        if not self._session.has_private_upload_expired():
            return False
        expert = min(experts, key=lambda it: self._session.client.layout.experts[it].word_count)
        plan = self._session.planner.plan_upload({expert: 1}, self._round_info, self._window_seconds)
        return self._count_missing_rounds(plan.link_seconds) > self._spare_round_count

    def _count_missing_rounds(self, link_seconds: float) -> int:
        """Return the number of rounds by which an upload that began with the window would exceed it."""
        missing_seconds = MIN_UPLOAD_TIME_FACTOR * link_seconds - self._window_seconds
        return max(0, math.ceil(missing_seconds / self._round_info.duration_seconds))

    def _list_trainable_experts(self) -> frozenset[int]:
        experts = self._session.working_set - self._session.planner.excluded_experts
        return experts & GradientSpace(self._session.working_copy.binding, ()).trainable_experts

    def _list_sendable_experts(self) -> frozenset[int]:
        """A layer with reserved experts routes to no other."""
        round_info, session = self._round_info, self._session
        experts = self._list_trainable_experts() - round_info.excluded_experts
        for layer in map(list_router_experts, session.update_rule.routers):
            if not round_info.reserved_experts.isdisjoint(layer):
                experts -= set(layer) - round_info.reserved_experts
        return experts

    def _count_tokens(self, estimates: SiteEstimates, chosen_experts: tuple[int, ...] = ()) -> dict[int, int]:
        reserved_experts, sendable_experts = self._round_info.reserved_experts, self._list_sendable_experts()
        if experts := estimates.list_used_experts():
            for layer in map(list_router_experts, self._session.update_rule.routers):
                if not estimates.uses_any_expert(reserved_experts.intersection(layer)):
                    reserved_experts = reserved_experts.difference(layer)
        experts.update(chosen_experts, reserved_experts)
        if experts.isdisjoint(sendable_experts):
            # A submission needs an expert. The count of this one is reduced to almost nothing.
            experts.add(estimates.find_most_used_expert(sendable_experts))
        return estimates.count_tokens(experts, reserved_experts)

    def _plan_upload(self, token_counts: dict[int, int]) -> Selection:
        """Choose the experts, and fix the release time."""
        if self._has_released:
            # A pass after `submit` has a window of its own, which leaves most of the next round.
            self._window_seconds, self._spare_round_count = self._round_info.duration_seconds / 3, 0
        session, window_seconds, self._planned_counts = self._session, self._window_seconds, [*token_counts.items()]
        experts = token_counts.keys() & self._list_sendable_experts()
        priorities = Counter({it: token_counts[it] + session.history.waiting_tokens[it] for it in sorted(experts)})
        max_count = max(1, MAX_PARAMETER_COUNT // max(group.word_count for group in session.client.layout.experts))
        planner = session.planner
        # A measured time of preparation would depend on the cohort, so the planner gets none.
        planner.encoded_fractions["lossless"] = LOSSLESS_NOISE_FRACTION
        plan = planner.plan_upload(dict(priorities.most_common(max_count)), self._round_info, window_seconds)
        tokens, self._encoding = {expert: token_counts[expert] for expert in plan.experts}, plan.encoding
        missing_round_count = self._count_missing_rounds(plan.link_seconds)
        if can_finish := missing_round_count <= self._spare_round_count:
            window_seconds += missing_round_count * self._round_info.duration_seconds
        self._is_last_period = 0 < missing_round_count == self._spare_round_count
        reserved_seconds = plan.limit_reserved_seconds(window_seconds)
        self._release_at = self._started_at + window_seconds - reserved_seconds
        if session.client.privacy_mode == "differential":
            self._track_overrun(self._release_at - time.monotonic(), reserved_seconds, can_finish * plan.link_seconds)
        return Selection(tokens, {}, {}, {}, {}, plan.delta_bytes, plan.link_seconds, 0)

    def _track_overrun(self, delay_seconds: float, reserved_seconds: float, link_seconds: float) -> None:
        if self._has_released:
            delay_seconds %= self._window_seconds
        # Without a delay, a new tracker's first query would show when the previous pass ended.
        if (tracker := self._overrun_tracker) is None or delay_seconds > 0:
            if tracker is not None:
                tracker.stop_polling()
            tracker = OverrunTracker(self._session.client, self._round_info, delay_seconds, reserved_seconds)
        self._overrun_tracker, tracker.reserved_seconds, tracker.link_seconds = tracker, reserved_seconds, link_seconds

    def _spool_step(
        self,
        charge: _native.Charge,
        plan: Selection,
        estimates: SiteEstimates,
        settings: StepSettings,
        space: GradientSpace,
        gradient_sum: NoisySum,
    ) -> None:
        session, noise, patient_count = self._session, self._merged_noise or {}, estimates.count_patients()
        gradient = dict(space.iterate_parts(np.divide(gradient_sum.values, patient_count, out=gradient_sum.values)))
        deviation, rule = gradient_sum.deviation / patient_count, session.update_rule
        variances = {name: deviation**2 * space.get_noise_fraction(name) for name in gradient}
        norm = estimates.update_max_gradient_norm(
            rule.estimate_gradient_norm(gradient, variances), self._round_info.republished_version
        )
        rates = {
            it: settings.compute_rate(deviation, noise["experts"].get(str(it)), norm) for it in sorted(plan.tokens)
        }
        shared_rate = settings.compute_rate(deviation, noise["shared"], norm)
        series = self._round_info.first_version, settings.campaign, self._round_info.republished_version
        if rule.momentum.series != series and charge.step_number > 1:
            rule.momentum = read_momentum(session.client.state_directory, session.client.layout, series)
        deltas = rule.compute_deltas(gradient, deviation, rates, shared_rate, estimates, series)
        limit = self._round_info.max_abs_delta / 2
        tensors = [convert_delta(name, delta.clip(-limit, limit, out=delta)) for name, delta in deltas.items()]
        counts = self._count_tokens(estimates, tuple(rates))
        selection = self._build_selection(plan, counts, list(rates))
        submission_input = InputArgument(self._snapshot.version, tensors, selection.tokens, self._encoding, None)
        charge.store_estimates(estimates.encode_json())
        self._hold_charges(
            ReleasePlan(self.version, self._window_seconds, self._planned_counts, [*counts.items()], [*rates])
        )
        self._submission = self._client.prepare_private_step(submission_input, charge, deviation, rule.deviation)
        self.selection = selection
        remaining_seconds = (self._release_at or 0) - time.monotonic()
        self._has_unsaved_momentum = self._is_last_period and remaining_seconds < MIN_RESTART_SECONDS
        if not self._has_unsaved_momentum:
            write_momentum(session.client.state_directory, rule.momentum)
        session.history.record_round(counts, session.working_set, {*rates, *self._round_info.excluded_experts})

    def _build_selection(self, plan: Selection, counts: dict[int, int], sent_experts: list[int]) -> Selection:
        tokens = {expert: min(counts[expert], self._round_info.max_token_count) for expert in sent_experts}
        outside = {expert: count for expert, count in counts.items() if expert not in self._session.working_set}
        omitted = {expert: count for expert, count in counts.items() if expert not in tokens | outside}
        outside_share = sum(outside.values()) / sum(counts.values())
        return Selection(tokens, {}, omitted, outside, {}, plan.delta_bytes, plan.link_seconds, outside_share)

    def _skip_step(self, explanation: str, charge: _native.Charge | None) -> None:
        if (charge is not None or self._repeated_plan is not None) and self._release_at is None:
            self._plan_upload({})
        self._client.skip_private_step(self._snapshot.version, explanation, charge)
        self.selection, self.explanation = Selection({}, {}, {}, {}, {}, 0, 0.0, 0.0), explanation
        _log_absence(self._session.client.name, explanation)

    def evaluate_version(self, bounds: Bounds) -> dict[str, float] | None:
        bounds, version = check_bounds(bounds), self._snapshot.version
        if outside_count := len(self._session.client.layout.experts) - len(self._session.working_set):
            raise InvalidInputError(
                f"{outside_count} experts are outside the working set, so the model is not version {version}; call "
                "load_experts() at the start of the round"
            )
        ranks = self._passes.assign_ranks()
        inputs = EvaluationInputs(self._session.client, version, bounds, ranks)
        if (means := inputs.find_charged_means()) is None:
            inputs.check_metric_count()
        if self._release_at is None:
            self._plan_upload({})
        if means is None:
            try:
                settings = StepSettings.from_config(self._round_info.training_config)
            except InvalidInputError as error:
                LOGGER.warning("the metrics of version %d are not computed: %s", version, error)
                return None
            if (charge := self._plan_charge("evaluation", ranks, settings)) is None:
                return None
            charge_failure = functools.partial(self._client.charge_absence, charge)
            with self._handle_failures(f"evaluate_patients for {sorted(bounds)}", charge_failure):
                groups = measure_means(self._passes, charge, ranks, bounds)
            means = {name: mean for group in groups.values() for name, mean in group.items()}
            if means:
                inputs.record_result(means)
                reports = [{"version": version, "record_count": count, "metrics": it} for count, it in groups.items()]
                self._client.charge_report(charge, json.dumps(reports))
            else:
                self._client.charge_absence(charge)
                inputs.record_result(means)
        self.has_report |= bool(means)
        if self._session.client.privacy_mode != "differential":
            self.send_reports()
        # What is sent must not depend on a comparison of the patients, so only the result does.
        if inputs.have_changed():
            message = "version %d already has the metrics %s of other patients or bounds; give these other names"
            LOGGER.warning(message, version, list(bounds))
            return None
        if omitted_names := [name for name in bounds if name not in means]:
            message = "the metrics %s of version %d are withheld: too few patients have a value and any budget left"
            LOGGER.warning(message, omitted_names, version)
        return {name: means.get(name, math.nan) for name in bounds} if means else None

    def _wait_for_release(self) -> None:
        if self._release_at is None or (tracker := self._overrun_tracker) is None:
            return
        period_seconds = self._window_seconds if self._has_released else self._round_info.duration_seconds
        overrun_seconds = time.monotonic() - self._release_at
        # In a later period, the upload of such a charged step would expire.
        is_last_period = self._is_last_period or (self._held_step is not None and self._spare_round_count <= 0)
        must_start = is_last_period and self._submission is not None
        if overrun_seconds > 0:
            LOGGER.warning(
                "the patients' passes ended %.1f s after the time of the upload, which %s. "
                "That delay is outside the privacy guarantee: limit each patient's records, or ask for longer rounds",
                overrun_seconds,
                "starts now" if must_start else "now waits for a later period",
            )
        if overrun_seconds > 0 and not must_start:
            self._release_at += period_seconds * math.ceil(overrun_seconds / period_seconds)
        else:
            tracker.stop_polling()
        remaining_seconds = max(0.0, self._release_at - time.monotonic())
        if not tracker.wait_for_release(remaining_seconds):
            time.sleep(remaining_seconds)
        tracker.stop_polling()
        self._release_at, self._overrun_tracker, self._has_released = None, None, True
        self.start_next_window()

    def send_reports(self) -> None:
        """Wait for the release time of whatever the passes have computed, and send the metrics."""
        self._wait_for_release()
        self._client.release_charges()
        if self.has_report:
            if json.loads(self._client.send_charged_reports())["status"] == Status.REFUSED:
                LOGGER.warning("the metrics of version %d are refused: it is too old", self._snapshot.version)
            self.has_report = False

    def send_last_reports(self) -> None:
        """Like `send_reports`, but close the client if the cluster does not answer within a round's duration."""
        self._wait_for_release()
        has_timed_out = threading.Event()

        def cancel_request() -> None:
            has_timed_out.set()
            self._client.close()

        timer = threading.Timer(max(self._round_info.duration_seconds, MIN_CLOSE_TIMEOUT_SECONDS), cancel_request)
        with suppress(RuntimeError):  # No thread can start in an `atexit` handler.
            timer.start()
        try:
            self.send_reports()
            if self._held_step is not None:
                self._session.send_held_results()
        except Exception:
            if not has_timed_out.is_set():
                raise
            message = "the cluster did not answer in %.0f s; the next iterate_rounds sends the metrics of version %d"
            LOGGER.warning(message, timer.interval, self._snapshot.version)
        finally:
            timer.cancel()
            if timer.is_alive():
                timer.join()

    def start_upload(self) -> Upload:
        session, version = self._session, self._snapshot.version
        self.send_reports()
        session.finish_upload()
        if self._submission is None:
            upload = Upload(Receipt(Status.WITHHELD, "", session.client.name, version, None, None, None), 0, {})
        else:
            start_task = functools.partial(self._client.start_upload, self._submission)
            upload = Upload(start_task, self._submission.encoded_bytes, {})
            self._held_step, self._has_started_upload = None, True
        session.record_upload(upload if self._submission else None, version)
        if self._has_unsaved_momentum:
            write_momentum(session.client.state_directory, session.update_rule.momentum)
        self.start_next_window()
        return upload


@functools.lru_cache(maxsize=1)
def _log_absence(site_name: str, explanation: str) -> None:
    """The rounds between two campaigns are logged once."""
    LOGGER.warning("site %s sends nothing. %s", site_name, explanation)
