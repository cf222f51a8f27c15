"""The private step of one round: its census, its gradient, and the submission that they become."""

import functools
from typing import Any

import numpy as np

from moefed import _native
from moefed._arguments import InputArgument, convert_delta
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.receipts import Receipt, Status
from moefed.torch.loop.private.bounded_sum import SumSpec
from moefed.torch.loop.private.census import Census
from moefed.torch.loop.private.charges import RoundCharges
from moefed.torch.loop.private.estimates import NoisySum, SiteEstimates
from moefed.torch.loop.private.measurements import VectorLayout, convert_to_parts, describe_vector
from moefed.torch.loop.private.momentum import Momentum, read_momentum, write_momentum
from moefed.torch.loop.private.passes import FailedPassesError, PatientPasses
from moefed.torch.loop.private.release import ReleaseSchedule
from moefed.torch.loop.private.scaling import Scaling
from moefed.torch.loop.private.session import PrivateSession
from moefed.torch.loop.private.update import StepLimit, StepSettings, UpdateRule, list_router_experts
from moefed.torch.loop.upload_planner import Selection
from moefed.upload import InvalidInputHandler, Upload

MIN_GRADIENT_NORM = 1e-30
AMPLE_BUDGET_SHARE = 0.2
"""If every patient has this share of the budget left, a low noisy count is that of a small site."""


class PrivateStep:
    def __init__(self, session: PrivateSession, schedule: ReleaseSchedule, charges: RoundCharges) -> None:
        self._session, self._schedule, self._charges = session, schedule, charges
        self._client, self._version, self._round_info = (
            session.client._native_site,
            schedule.version,
            schedule.round_info,
        )
        self.selection: Selection | None = None
        """Set once the step is charged or skipped."""
        self.explanation: str | None = None
        self._fit_report: dict[str, Any] | None = None
        """Set once it is charged with the step."""

    def take_step(self, passes: PatientPasses, skip_cause: str | None) -> None:
        if self._session.planner.policy.privacy is not None:
            raise InvalidInputError("UploadPolicy.privacy does not apply to train_patients, which has its own noise")
        if skip_cause is None and (
            self._schedule.spare_round_count < 0 or self._version < self._round_info.republished_version
        ):
            skip_cause = f"version {self._version} became too old for a submission during its download"
        if skip_cause is not None:
            return self._skip_step(f"No step was taken: {skip_cause}.", None)
        try:
            settings = StepSettings.from_config(self._round_info.training_config)
        except InvalidInputError as error:
            return self._skip_step(f"{error}. The site takes part once the operator has corrected it.", None)
        if (charge := self._charges.plan_charge("step", passes, settings)) is None:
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
        if self._schedule.predicts_expiry(experts):
            return self._skip_step(
                "The last upload expired, and the uplink is still too slow to send the gate and one expert before the "
                "base is stale. Freeze the backbone, or ask for longer rounds or a higher max_staleness.",
                None,
            )
        expert_count = len(self._session.client.layout.experts)
        pooled_statistics = (self._charges.merged_noise or {}).get("statistics", {})
        census = Census(passes, charge, expert_count, experts, self._round_info.reserved_experts, pooled_statistics)
        census.estimates.observe_revert(self._round_info.republished_version)

        def charge_failure() -> None:
            if self.selection is not None:
                return  # `_skip_step` has charged it.
            # A first census's counts and routing cost less than an evaluation, which leaves the campaign its census.
            is_first_pass = charge.step_number == 1 and not census.has_run
            evaluation_charge = self._charges.plan_charge("evaluation", passes, settings) if is_first_pass else None
            self._client.charge_absence(evaluation_charge or charge)

        with self._charges.handle_failures("train_patients", charge_failure):
            self._compute_step(charge, census, passes, settings)

    def _compute_step(
        self, charge: _native.Charge, census: Census, passes: PatientPasses, settings: StepSettings
    ) -> None:
        session, layout = self._session, self._session.client.layout
        estimates, part_names = census.estimates, session.worker.summary.part_names
        if charge.step_number == 1:
            census.measure_site([it for it in session.update_rule.routers if it.name in part_names])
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
        experts = frozenset(plan.tokens)
        vector_layout = session.worker.call(describe_vector, experts)
        specs, gradient_share = census.divide_step(self._round_info.routing.needs_fit_report)
        specs["gradient"] = SumSpec(vector_layout.length, gradient_share, MIN_GRADIENT_NORM)
        sums = passes.compute_noisy_sums(charge, measurement := census.create_measurement(experts), specs)
        gradient, fit = sums.pop("gradient"), sums.pop("fit", None)
        estimates.add_measurements(sums)
        if estimates.has_lost_patients():
            return self._withhold_noise(charge, estimates)
        if self._schedule.predicts_refusal():
            # The release time has followed from a census of this step, so that is charged, and kept for the next.
            charge.store_estimates(estimates.encode_json())
            return self._skip_step(
                "No round would accept the step: the operator has finished the study or reverted the model, or the "
                "patients' passes ended too late. For the latter, limit each patient's records, or ask for longer "
                "rounds.",
                charge if census.has_run else None,
            )
        try:
            self._spool_step(charge, plan, census, settings, measurement.scaling, gradient, vector_layout)
        except BaseException:
            # The gradient may be uncharged, and must not leave in a later step's momentum.
            session.update_rule = UpdateRule(layout)
            raise
        self._fit_report = None if fit is None else census.describe_fit(self._version, fit)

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
                if self._round_info.routing.is_automatic:
                    return LOGGER.warning("%s", message)
                estimates.discard_routing()
                charge.store_estimates(estimates.encode_json())
                self._skip_step(message, charge)
                raise FailedPassesError(ModelMismatchError(message))

    def _withhold_noise(self, charge: _native.Charge, estimates: SiteEstimates) -> None:
        charge.store_estimates(estimates.encode_json())
        self._skip_step(
            "The cohort or the kit's budget has changed, and the noisy count finds too few patients with any budget "
            "left. The next step counts them again.",
            charge,
        )

    def _list_trainable_experts(self) -> frozenset[int]:
        experts = self._session.working_set - self._session.planner.excluded_experts
        return experts & self._session.worker.summary.trainable_experts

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
        experts = token_counts.keys() & self._list_sendable_experts()
        plan = self._schedule.plan_release({expert: token_counts[expert] for expert in experts})
        tokens, self._encoding = {expert: token_counts[expert] for expert in plan.experts}, plan.encoding
        return Selection(tokens, {}, {}, {}, {}, plan.delta_bytes, plan.link_seconds, 0)

    def _spool_step(
        self,
        charge: _native.Charge,
        plan: Selection,
        census: Census,
        settings: StepSettings,
        scaling: Scaling,
        gradient_sum: NoisySum,
        vector_layout: VectorLayout,
    ) -> None:
        estimates = census.estimates
        session, noise, patient_count = self._session, self._charges.merged_noise or {}, estimates.count_patients()
        mean_gradient = np.divide(gradient_sum.values, patient_count, out=gradient_sum.values)
        gradient = {name: view.select_values(mean_gradient) for name, view in vector_layout.views.items()}
        if other_names := vector_layout.noise_fractions.keys() - gradient.keys():
            gradient |= session.worker.call(convert_to_parts, frozenset(plan.tokens), other_names, mean_gradient)
        deviation, rule = gradient_sum.deviation / patient_count, session.update_rule
        variances = {name: deviation**2 * fraction for name, fraction in vector_layout.noise_fractions.items()}
        scaling.restore_body(gradient, variances)
        series = self._round_info.first_version, settings.campaign, self._round_info.republished_version
        if charge.step_number == 1:
            rule.momentum = Momentum(series, {})
        elif rule.momentum.series != series:
            rule.momentum = read_momentum(session.client.state_directory, session.client.layout, series)
        step_limit = StepLimit(*estimates.get_step_limit()).advance_step(
            rule.estimate_gradient_norm(gradient, variances), *rule.measure_slope(gradient, variances, scaling)
        )
        estimates.set_step_limit(step_limit)
        scaling.restore_heads(gradient)
        is_quantized = self._encoding == "quantized"
        rates = {
            expert: settings.compute_rate(deviation, noise["experts"].get(str(expert)), step_limit, is_quantized)
            for expert in sorted(plan.tokens)
        }
        shared_rate = settings.compute_rate(deviation, noise["shared"], step_limit, is_quantized)
        deltas = rule.compute_deltas(gradient, deviation * scaling.body_scale, rates, shared_rate, estimates)
        limit = self._round_info.max_abs_delta / 2
        tensors = [convert_delta(name, delta.clip(-limit, limit, out=delta)) for name, delta in deltas.items()]
        counts = self._count_tokens(estimates, tuple(rates))
        selection = self._build_selection(plan, counts, list(rates))
        submission_input = InputArgument(self._version, tensors, selection.tokens, self._encoding, None)
        charge.store_estimates(estimates.encode_json())
        self._charges.submission = self._client.prepare_private_step(
            submission_input, charge, deviation, rule.deviation, census.encode_statistics()
        )
        self.selection = selection
        self._schedule.fix_release_time(self._charges.submission.encoded_bytes)
        served_experts = {*rates, *self._round_info.excluded_experts}
        self._charges.store_result(
            functools.partial(session.history.record_round, counts, session.working_set, served_experts)
        )
        self._charges.store_result(functools.partial(write_momentum, session.client.state_directory, rule.momentum))

    def _build_selection(self, plan: Selection, counts: dict[int, int], sent_experts: list[int]) -> Selection:
        tokens = {expert: min(counts[expert], self._round_info.max_token_count) for expert in sent_experts}
        outside = {expert: count for expert, count in counts.items() if expert not in self._session.working_set}
        omitted = {expert: count for expert, count in counts.items() if expert not in tokens | outside}
        outside_share = sum(outside.values()) / sum(counts.values())
        return Selection(tokens, {}, omitted, outside, {}, plan.delta_bytes, plan.link_seconds, outside_share)

    def _skip_step(self, explanation: str, charge: _native.Charge | None) -> None:
        if charge is not None and self._schedule.release_at is None:
            self._plan_upload({})
        self._client.skip_private_step(self._version, explanation, charge)
        self.selection, self.explanation = Selection({}, {}, {}, {}, {}, 0, 0.0, 0.0), explanation
        _log_absence(self._session.client.name, explanation)

    def start_upload(self, handler: InvalidInputHandler | None = None) -> Upload:
        session, version = self._session, self._version
        self._charges.release_charges()
        session.finish_upload()
        if self._charges.submission is None:
            upload = Upload(Receipt(Status.WITHHELD, "", session.client.name, version, None, None, None), 0, {})
        else:
            start_task = functools.partial(self._client.start_upload, self._charges.submission)
            upload = Upload(start_task, self._charges.submission.encoded_bytes, {}, handle_invalid_input=handler)
            self._charges.has_started_upload = True
        if self._fit_report is not None:
            session.client._start_fit_report(self._fit_report, None)
        session.record_upload(upload if self._charges.submission else None, version)
        return upload


@functools.lru_cache(maxsize=1)
def _log_absence(site_name: str, explanation: str) -> None:
    """The rounds between two campaigns are logged once."""
    LOGGER.warning("site %s sends nothing. %s", site_name, explanation)
