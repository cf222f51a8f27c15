"""Divides a step's charge between the site's statistics and its gradient, and runs the passes of a census.

Invariant: every share follows from the model, the schedule and earlier noisy sums alone.
"""

from collections.abc import Collection, Mapping

from moefed import _native
from moefed.layout import TensorPart
from moefed.torch.loop.private.estimates import LENGTH_BUCKETS, NORM_BUCKETS, SiteEstimates
from moefed.torch.loop.private.measurements import GradientMeasurement, SumSpec
from moefed.torch.loop.private.passes import PatientPasses

CENSUS_SHARES = {"patients": 0.05, "lengths": 0.16, "routing": 0.2, "inputs": 0.21, "norms": 0.04}
"""The shares of a campaign's first charge, which is three times the others. The step has the rest.

"patients" and "routing" must not exceed a third together: the error that follows from them costs one evaluation.
"""
RECOUNT_SHARES = {"patients": 0.15, "lengths": 0.2, "routing": 0.35}
"""The shares of a later charge, after the cohort, the budget or a reservation has changed."""
ROUTING_CENSUS_SHARES = {"patients": 0.02, "lengths": 0.06, "routing": 0.92}
MAX_FIRST_STEP_FACTOR = 5
MIN_ROUTING_CENSUS_EXPERT_COUNT = 9
"""Among fewer experts, the first census finds the main ones, and the steps' statistics find the others."""
STEP_SHARES = {"patients": 0.02, "lengths": 0.005, "routing": 0.025}
IMPRECISE_STEP_SHARES = {"lengths": 0.1, "routing": 0.3}
"""A statistic has this share of each step until it is precise enough."""


class Census:
    """The statistics of one step."""

    def __init__(
        self,
        passes: PatientPasses,
        charge: _native.Charge,
        expert_count: int,
        sendable_experts: Collection[int],
        reserved_experts: Collection[int],
    ) -> None:
        self._passes, self._charge = passes, charge
        self._candidate_experts = set(sendable_experts).difference(reserved_experts)
        """The site sends these only if it finds them used."""
        self._lengths = {"patients": 1, "lengths": len(LENGTH_BUCKETS), "routing": expert_count}
        self._remaining_share = 1.0
        self._charge_precision = 0.0
        """The inverse variance of a sum that has the whole charge."""
        self.has_run = False
        self.estimates = SiteEstimates(charge.estimates, charge.budget, reserved_experts)

    def measure_site(self, routers: list[TensorPart]) -> None:
        """Run the first pass of a campaign."""
        specs = {router.name: SumSpec(router.shape[1], CENSUS_SHARES["inputs"] / len(routers)) for router in routers}
        measurement = GradientMeasurement(frozenset(), tuple(specs), measures_norm=True)
        specs["norms"] = SumSpec(len(NORM_BUCKETS), CENSUS_SHARES["norms"])
        deviation = self._run_pass(specs | self._specify_statistics(CENSUS_SHARES, 1), measurement)
        self._charge_precision = deviation**-2 / CENSUS_SHARES["routing"]
        self._remaining_share = 1 - sum(CENSUS_SHARES.values())

    def refine_routing(self) -> None:
        """After `measure_site`, enlarge the charge for another pass if the routing is too noisy to choose experts."""
        missing_precision = self.estimates.compute_missing_precision(self._candidate_experts)
        charge_count = missing_precision / (self._charge_precision * ROUTING_CENSUS_SHARES["routing"])
        factor = min(1 + round(charge_count), MAX_FIRST_STEP_FACTOR)
        if factor > 1 and len(self._candidate_experts) >= MIN_ROUTING_CENSUS_EXPERT_COUNT:
            self._charge.multiply_costs(factor)
            self._run_pass(self._specify_statistics(ROUTING_CENSUS_SHARES, 1 - 1 / factor))
            self._remaining_share /= factor

    def recount_site(self) -> None:
        self._run_pass(self._specify_statistics(RECOUNT_SHARES, 1))
        self._remaining_share = 1 - sum(RECOUNT_SHARES.values())

    def _run_pass(self, specs: dict[str, SumSpec], measurement: GradientMeasurement | None = None) -> float:
        """Return the deviation of the routing sums."""
        measurement = measurement or GradientMeasurement(frozenset())
        sums = self._passes.compute_noisy_sums(self._charge, measurement, specs)
        self.estimates.add_measurements(sums)
        self.has_run = True
        return sums["routing"].deviation

    def _specify_statistics(self, shares: Mapping[str, float], scale: float) -> dict[str, SumSpec]:
        return {name: SumSpec(length, scale * shares[name]) for name, length in self._lengths.items()}

    def divide_step(self) -> tuple[dict[str, SumSpec], float]:
        """Return the statistics of the gradient's pass, and the share of the charge that remains for the gradient."""
        shares = dict(STEP_SHARES)
        if self.estimates.compute_missing_precision(self._candidate_experts):
            shares["routing"] = IMPRECISE_STEP_SHARES["routing"]
        if not self.estimates.has_precise_lengths():
            shares["lengths"] = IMPRECISE_STEP_SHARES["lengths"]
        scale = self._remaining_share
        return self._specify_statistics(shares, scale), scale * (1 - sum(shares.values()))
