"""Divides a step's charge between the site's statistics and its gradient, and runs the passes of a census.

Invariant: every share follows from the model, the schedule and earlier noisy sums alone.
"""

import json
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from moefed import _native
from moefed.layout import TensorPart
from moefed.torch.loop.fit import build_fit_report
from moefed.torch.loop.private.bounded_sum import SumSpec
from moefed.torch.loop.private.clipping import ERROR_BUCKETS, find_clip_norm
from moefed.torch.loop.private.estimates import LENGTH_BUCKETS, NoisySum, SiteEstimates
from moefed.torch.loop.private.measurements import GradientMeasurement
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.scaling import INPUT_EXPONENTS, HeadScaling, Scaling, compute_body_scale, list_heads

CENSUS_SHARES = {"patients": 0.03, "lengths": 0.096, "routing": 0.12, "errors": 0.4, "inputs": 0.126, "heads": 0.08}
"""The shares of a campaign's first charge, which has five of its 42 units. The step has the rest.

"patients" and "routing" must not exceed a fifth together: the error that follows from them costs one evaluation.
"""
RECOUNT_SHARES = {"patients": 0.15, "lengths": 0.15, "routing": 0.35, "errors": 0.1}
"""The shares of a later charge, after a revert or a change of the cohort, the budget or a reservation."""
ROUTING_CENSUS_SHARES = {"patients": 0.02, "lengths": 0.06, "routing": 0.92}
MAX_FIRST_STEP_FACTOR = 3
MIN_ROUTING_CENSUS_EXPERT_COUNT = 9
"""Among fewer experts, the first census finds the main ones, and the steps' statistics find the others."""
STEP_SHARES = {"patients": 0.02, "lengths": 0.005, "routing": 0.025, "errors": 0.05, "heads": 0.03}
IMPRECISE_STEP_SHARES = {"lengths": 0.1, "routing": 0.3}
"""A statistic has this share of each step until it is precise enough."""
FIT_STEPS, FIT_SHARES = range(2, 8), (0.01, 0.02, 0.25)
"""The error share's least part of a step, its greatest outside `FIT_STEPS`, and that within them."""
FIT_PATIENT_COUNT = 200
"""A larger site reaches the same precision with less than the greatest part."""
ERROR_NAMES = "errors", "recent/errors"
"""The campaign's average detects a rare outcome, and the recent one errors that have grown."""


class Census:
    """The statistics of one step."""

    def __init__(
        self,
        passes: PatientPasses,
        charge: _native.Charge,
        expert_count: int,
        sendable_experts: Collection[int],
        reserved_experts: Collection[int],
        pooled_statistics: Mapping[str, Any],
    ) -> None:
        self._passes, self._charge, self._pooled_statistics = passes, charge, pooled_statistics
        self._heads, self._body_scale = passes.worker.call(list_heads), passes.worker.call(compute_body_scale)
        self._candidate_experts = set(sendable_experts).difference(reserved_experts)
        """The site sends these only if it finds them used."""
        self._lengths = {
            "patients": 1,
            "lengths": len(LENGTH_BUCKETS),
            "routing": expert_count,
            "errors": len(ERROR_BUCKETS),
        }
        self._remaining_share = 1.0
        self._charge_precision = 0.0
        """The inverse variance of a sum that has the whole charge."""
        self.has_run = False
        self.estimates = SiteEstimates(charge.estimates, charge.budget, reserved_experts)

    def measure_site(self, routers: list[TensorPart]) -> None:
        """Run the first pass of a campaign."""
        specs = {router.name: SumSpec(router.shape[1], CENSUS_SHARES["inputs"] / len(routers)) for router in routers}
        deviation = self._run_pass(specs | self._specify_statistics(CENSUS_SHARES, 1), tuple(specs))
        self._charge_precision = deviation**-2 / CENSUS_SHARES["routing"]

    def refine_routing(self) -> None:
        """After `measure_site`, enlarge the charge for another pass if the routing is too noisy to choose experts."""
        missing_precision = self.estimates.compute_missing_precision(self._candidate_experts)
        charge_count = missing_precision / (self._charge_precision * ROUTING_CENSUS_SHARES["routing"])
        factor = min(1 + round(charge_count), MAX_FIRST_STEP_FACTOR)
        if factor > 1 and len(self._candidate_experts) >= MIN_ROUTING_CENSUS_EXPERT_COUNT:
            self._charge.multiply_costs(factor)
            self._remaining_share = 1 - (1 - self._remaining_share) / factor
            self._run_pass(self._specify_statistics(ROUTING_CENSUS_SHARES, 1 - 1 / factor))

    def recount_site(self) -> None:
        self._run_pass(self._specify_statistics(RECOUNT_SHARES, 1))

    def _run_pass(self, specs: dict[str, SumSpec], router_names: tuple[str, ...] = ()) -> float:
        """Return the deviation of the routing sums."""
        measurement = GradientMeasurement(frozenset(), router_names, self._heads, self._create_scaling())
        sums = self._passes.compute_noisy_sums(self._charge, measurement, specs)
        self.estimates.add_measurements(sums)
        self._remaining_share -= sum(spec.cost_share for spec in specs.values())
        self.has_run = True
        return sums["routing"].deviation

    def _specify_statistics(self, shares: Mapping[str, float], scale: float) -> dict[str, SumSpec]:
        specs = {
            name: SumSpec(length, scale * shares[name]) for name, length in self._lengths.items() if name in shares
        }
        for head in self._heads if "heads" in shares else ():
            length = head.width + len(INPUT_EXPONENTS)
            specs[head.statistic_name] = SumSpec(length, scale * shares["heads"] / len(self._heads))
        return specs

    def divide_step(self, measures_fit: bool = False) -> tuple[dict[str, SumSpec], float]:
        """Return the statistics of the gradient's pass, and the share of the charge that remains for the gradient."""
        shares = dict(STEP_SHARES)
        if self.estimates.compute_missing_precision(self._candidate_experts):
            shares["routing"] = IMPRECISE_STEP_SHARES["routing"]
        if not self.estimates.has_precise_lengths():
            shares["lengths"] = IMPRECISE_STEP_SHARES["lengths"]
        specs = self._specify_statistics(shares, self._remaining_share)
        if measures_fit:
            min_share, late_share, early_share = FIT_SHARES
            share = max(min_share, early_share * (FIT_PATIENT_COUNT / self.estimates.count_patients()) ** 2)
            share = min(share, early_share if self._charge.step_number in FIT_STEPS else late_share)
            specs["fit"] = SumSpec(1, share * self._remaining_share)
        return specs, self._remaining_share - sum(spec.cost_share for spec in specs.values())

    def _list_sums(self, name: str) -> list[NoisySum]:
        """Return the cluster's pooled sum and then the site's own, where they exist."""
        own_sums, pooled = self.estimates.get_sums([name]).values(), self._pooled_statistics.get(name)
        is_valid = pooled is not None and any(len(pooled["values"]) == len(own.values) for own in own_sums)
        return (
            [NoisySum(np.array(pooled["values"]), pooled["deviation"]), *own_sums]
            if pooled and is_valid
            else [*own_sums]
        )

    def _create_scaling(self) -> Scaling:
        heads = (
            HeadScaling.from_statistics(head, self._list_sums(f"recent/{head.statistic_name}")) for head in self._heads
        )
        return Scaling(self._body_scale, tuple(heads))

    def create_measurement(self, experts: frozenset[int]) -> GradientMeasurement:
        """Return the measurement of the gradient's pass."""
        clip_norm = find_clip_norm(histogram for name in ERROR_NAMES for histogram in self._list_sums(name))
        return GradientMeasurement(experts, (), self._heads, self._create_scaling(), clip_norm)

    def describe_fit(self, version: int, fit: NoisySum) -> dict[str, Any]:
        """`fit` adds each patient's error share, scaled to the range from -1 to 1."""
        count, routing = self.estimates.count_patients(), self.estimates.get_sums(["routing"])["routing"]
        error = 0.5 + float(fit.values[0]) / (2 * count), fit.deviation / (2 * count)
        return build_fit_report(version, count, error, *routing)

    def encode_statistics(self) -> str:
        """Return the JSON of the averages that the cluster pools."""
        sums = self.estimates.get_sums([*ERROR_NAMES, *(f"recent/{head.statistic_name}" for head in self._heads)])
        return json.dumps(
            {name: {"values": values.tolist(), "deviation": noise} for name, (values, noise) in sums.items()}
        )
