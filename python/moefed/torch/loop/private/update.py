"""Turns a site's noisy gradient into its deltas. journal/private-step*.md have the measurements behind each choice."""

import json
import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

import numpy as np

from moefed import _native
from moefed.layout import Group, Layout, TensorPart
from moefed.torch.loop.private.estimates import SiteEstimates
from moefed.torch.loop.private.gradient_space import Floats
from moefed.torch.loop.private.momentum import Momentum
from moefed.torch.loop.private.scaling import Scaling

MOMENTUM = 0.6
"""A higher one overshoots the intercept of a rare outcome."""
MAX_OWN_NOISE_STEPS = 2.5
"""A site's own noise is at most this multiple of `noise_step`, and so is that of any weighted mean of sites."""
QUANTIZED_NOISE_FACTOR = 1.1
"""The codec rounds a noisy delta to an interval of 1.6 deviations, which adds 21% to the variance of its noise."""
MAX_DEFAULT_RATE = 40.0
MIN_STEP_NORM, FIRST_STEP_NORM, MAX_STEP_NORM = 0.01, 0.3, 1.2
MAX_UPHILL_SHARE, MIN_UPHILL_DEVIATIONS = 0.1, 4.0
MAX_MEAN_INPUT_RATIO = 0.25
"""Along a layer's mean input, the step is damped as if that mean had at most this share of the inputs' variance."""
MIN_DAMPING = 0.03


class StepLimit(NamedTuple):
    """Without `max_rate`, a gradient moves the parameters that one token uses by at most `norm`, before momentum."""

    max_gradient_norm: float = 0.0
    """Since the campaign's start or the last revert. A rate that rose near the site's optimum would favor that site."""
    norm: float = FIRST_STEP_NORM / math.sqrt(2)
    growth: float = math.sqrt(2)
    """The factor of `norm` in each step, until one overshoots."""

    def advance_step(self, gradient_norm: float, slope: float, slope_deviation: float) -> "StepLimit":
        """`slope` is the inner product of the gradient with the velocity, which is positive after an overshoot."""
        max_norm = max(self.max_gradient_norm, gradient_norm)
        if slope > MAX_UPHILL_SHARE * self.norm * max_norm + MIN_UPHILL_DEVIATIONS * slope_deviation:
            return StepLimit(max_norm, max(MIN_STEP_NORM, self.norm / 2), 1)
        return StepLimit(max_norm, min(MAX_STEP_NORM, self.norm * self.growth), self.growth)


@dataclass(frozen=True)
class StepSettings:
    """The keys of `training_config`. None of them changes a patient's budget."""

    max_rate: float | None = None
    """Replaces the `StepLimit`."""
    noise_step: float = 0.007
    """The deviation of one round's noise in a merged parameter, with the upload's rounding and before momentum."""
    budget_share: float = 0.5
    campaign: int = 0

    @classmethod
    def from_config(cls, config: Mapping[str, Any]) -> Self:
        return cls(**json.loads(_native.read_private_settings(json.dumps(config))))

    def compute_rate(
        self, own_deviation: float, merged_deviation: float | None, limit: StepLimit, is_quantized: bool
    ) -> float:
        """Both deviations are those of a gradient, without the rounding of the upload."""
        deviation = min(max(merged_deviation or math.inf, own_deviation / MAX_OWN_NOISE_STEPS), own_deviation)
        deviation *= QUANTIZED_NOISE_FACTOR if is_quantized else 1
        max_rate = self.max_rate or min(MAX_DEFAULT_RATE, limit.norm / limit.max_gradient_norm)
        return min(max_rate, self.noise_step / deviation)


def list_router_experts(part: TensorPart) -> range:
    return range(part.first_expert or 0, (part.first_expert or 0) + part.shape[0])


class UpdateRule:
    """Descent with Nesterov momentum of the site's own noisy gradients, which no other site's deltas can excite.

    Each gradient enters the momentum at its own round's rate, so a later rate does not amplify its noise.
    """

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self.routers = [part for part in layout.gate.parts if part.role == "router" and len(part.shape) == 2]
        self.momentum = Momentum((), {})
        self.deviation = 0.0
        """That of the noise in the last deltas, at the highest rate."""

    def estimate_gradient_norm(self, gradient: Mapping[str, Floats], variances: Mapping[str, float]) -> float:
        """Return an upper estimate of the norm without noise, over the gate and the steepest expert of each layer.

        `variances` are those of the noise in each part of `gradient`, which is a mean of vectors of norm at most 1.
        """

        def measure_group(group: Group) -> tuple[float, float]:
            """Return an unbiased estimate of the squared norm, and its variance."""
            total = total_variance = 0.0
            max_variance = max(variances.get(part.name, 0) for part in group.parts) if group.parts else 0
            for part in (it for it in group.parts if it.name in gradient):
                values, variance = gradient[part.name], variances[part.name]
                total += _native.sum_squares(values.ravel("K")) - values.size * variance
                total_variance += 2 * values.size * variance * max_variance
            return total, total_variance

        experts = list(map(measure_group, self._layout.experts))
        layers = {list_router_experts(router) for router in self.routers} or {range(len(experts))}
        groups = [measure_group(self._layout.gate), *(max(experts[it] for it in layer) for layer in layers)]
        squared_norm, variance = np.sum(groups, axis=0)
        return float(np.clip(math.sqrt(max(squared_norm, 0) + math.sqrt(variance)), 1e-9, 1))

    def measure_slope(
        self, gradient: Mapping[str, Floats], variances: Mapping[str, float], scaling: Scaling
    ) -> tuple[float, float]:
        """Return the inner product of `gradient` with the velocity, and the deviation of its noise.

        The heads of `gradient` are in the coordinates of `scaling`. Their biases are left out.
        """
        factors = {head.weight_name: 1 / scale for head, scale, _ in scaling.heads}
        names = gradient.keys() & self.momentum.velocities.keys() - {head.bias_name for head, _, _ in scaling.heads}
        slope = variance = 0.0
        for name in sorted(names):
            velocity, factor = self.momentum.velocities[name], factors.get(name, 1)
            slope += factor * float(np.vdot(gradient[name], velocity))
            variance += factor**2 * variances[name] * float(np.vdot(velocity, velocity))
        return slope, math.sqrt(variance)

    def compute_deltas(
        self,
        gradient: dict[str, Floats],
        deviation: float,
        rates: Mapping[int, float],
        shared_rate: float,
        estimates: SiteEstimates,
    ) -> dict[str, Floats]:
        """Return the deltas of the gate and of the experts in `rates`. Those of a part that cannot train are zero.

        They replace the values of `gradient`, whose noise has `deviation`.
        """
        series, previous, variance = self.momentum
        layout, velocities, deltas = self._layout, dict[str, Floats](), {}
        has_shared = any(part.role == "shared" and part.name in gradient for part in layout.gate.parts)
        deviation *= max(shared_rate * has_shared, *rates.values())
        self.deviation = math.sqrt(((1 + MOMENTUM) * deviation) ** 2 + MOMENTUM**4 * variance)
        self.momentum = Momentum(series, velocities, deviation**2 + MOMENTUM**2 * variance)
        for group, rate in ((layout.gate, shared_rate), *((layout.experts[it], rates[it]) for it in rates)):
            for part in group.parts:
                if part.name not in gradient:
                    deltas[part.name] = np.zeros(part.shape, np.float32)
                    continue
                scale = np.array(rate, np.float32)
                if part.role == "router":
                    row_rates = [rates.get(expert, 0) for expert in list_router_experts(part)]
                    scale = np.array(row_rates, np.float32).reshape(-1, *[1] * (len(part.shape) - 1))
                step = deltas[part.name] = np.asarray(gradient.pop(part.name), order="C")
                step *= -scale
                velocity = (
                    np.asarray(previous.pop(part.name), order="C") if part.name in previous else np.zeros_like(step)
                )
                _native.apply_momentum(step.reshape(-1), velocity.reshape(-1), MOMENTUM)
                velocities[part.name] = velocity
        for router in self.routers:
            if mean_input := estimates.find_mean_input(router.name):
                experts = (layout.experts[expert] for expert in list_router_experts(router) if expert in rates)
                _damp_direction(
                    [deltas[it.name] for it in (router, *(it for group in experts for it in group.parts))], *mean_input
                )
        return deltas


def _damp_direction(deltas: list[Floats], direction: Floats, share: float) -> None:
    """The loss is steepest along the mean of uncentered inputs, and diverges there at a rate that suits the rest."""
    if share * (1 + MAX_MEAN_INPUT_RATIO) <= MAX_MEAN_INPUT_RATIO:
        return
    removed = direction * np.float32(1 - max(MIN_DAMPING, MAX_MEAN_INPUT_RATIO * (1 - share) / share))
    for matrix in (view for delta in deltas if delta.ndim == 2 for view in (delta, delta.T)):
        # A checkpoint does not say which axis is the input. One damped direction of the output costs little.
        if matrix.shape[1] == len(direction):
            matrix -= np.outer(matrix @ direction, removed)
