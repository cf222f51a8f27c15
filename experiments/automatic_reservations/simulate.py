"""Compares rules of automatic reservation in one process, with the private step and a simplified census.

Usage: python -m experiments.automatic_reservations.simulate FEATURE_DIRECTORY 'task="images", seed=1' ...
"""

import json
import sys
from dataclasses import dataclass

import numpy as np

from .tasks import CLINIC_COUNT, create_task

EXPERT_COUNT, UNIT_COUNT, STEP_COUNT, BUDGET = 32, 42, 40, 2.345
MOMENTUM, MAX_STEP_NORM, MAX_RATE, MAX_OWN_NOISE_STEPS = 0.6, 1.2, 40, 2.5


@dataclass
class Variant:
    task: str = "modality"
    seed: int = 0
    site_count: int = 40
    ordinary_clinic_count: int = 12
    budget_share: float = 0.5
    rule: str = "error"
    """"none", "error", or "oracle", which reserves for the true groups in the first step."""
    statistic: str = "sign"
    """"sign": the share of patients whose loss would fall if the output shrank. "residual": the mean 1 - p(label)."""
    noise_step: float = 0.007
    reserved_noise_step: float = 0.007
    final_noise_step: float | None = None
    """`reserved_noise_step` falls linearly to this at the last step."""
    error_share: float = 0.25
    """Of a small site's steps 2 to `last_error_step`."""
    last_error_step: int = 7
    census_units: float = 10
    """What a clinic spends to find its experts."""
    waits: bool = False
    """Small sites take no step before the decision."""
    router_loss: float = 0
    reserved_router_rate: float = 1
    reserved_clip: float = 1
    damps_reserved_rows: bool = True
    min_excess: float = 0.1
    min_relative_excess: float = 0.5
    noise_deviations: float = 5
    min_similarity: float = 0.5
    projects: bool = True
    """Whether the large sites' routing is projected out, instead of subtracted."""
    compares_with_peer: bool = True
    """Whether a small site must also exceed the large site whose routing is most like its own."""
    last_step: int = STEP_COUNT
    is_verbose: bool = False


def append_one(values):
    return np.pad(values, [(0, 0)] * (values.ndim - 1) + [(0, 1)], constant_values=1)


def compute_softmax(logits):
    values = np.exp(logits - logits.max(-1, keepdims=True))
    return values / values.sum(-1, keepdims=True)


def run_forward(model, inputs, is_allowed):
    router, up, down = model
    logits = inputs @ router.T
    choices = np.argpartition(np.where(is_allowed, -logits, np.inf), 1)[:, :2]
    weights = compute_softmax(np.take_along_axis(logits, choices, 1))
    hidden = np.ones((len(inputs), 2, down.shape[1]), np.float32)
    outputs = np.empty((len(inputs), 2, down.shape[2]), np.float32)
    members = {expert: np.nonzero(choices == expert) for expert in np.unique(choices)}
    for expert, (rows, slots) in members.items():
        hidden[rows, slots, :-1] = np.maximum(inputs[rows] @ up[expert], 0)
        outputs[rows, slots] = hidden[rows, slots] @ down[expert]
    return (weights[..., None] * outputs).sum(1), logits, choices, weights, hidden, outputs, members


def sum_gradients(model, inputs, labels, is_allowed, is_visible, is_sent, router_loss, clip):
    """Return the sum of the scaled gradients, the candidate statistics, and the token counts."""
    scores, logits, choices, weights, hidden, outputs, members = run_forward(model, inputs, is_allowed)
    errors, patients = compute_softmax(scores), np.arange(len(labels))
    errors[patients, labels] -= 1
    logit_errors = np.zeros_like(logits)
    logit_errors[patients[:, None], choices] = weights * ((outputs - scores[:, None]) * errors[:, None]).sum(2)
    logit_errors += router_loss * (compute_softmax(np.where(is_visible, logits, -1e4)) - is_allowed / 2)
    logit_errors *= is_sent
    output_errors = (weights * is_sent[choices])[..., None] * errors[:, None]
    hidden_errors = np.empty_like(hidden[..., :-1])
    for expert, indexes in members.items():
        hidden_errors[indexes] = (output_errors[indexes] @ model[2][expert, :-1].T) * (hidden[indexes][:, :-1] > 0)
    squares = ((logit_errors**2).sum(1) + (hidden_errors**2).sum((1, 2))) * (inputs**2).sum(1)
    squares += ((output_errors**2).sum(2) * (hidden**2).sum(2)).sum(1)
    scales = (np.minimum(1, np.linalg.norm(errors, axis=1) / clip) / np.maximum(squares**0.5, 1e-6))[:, None]
    gradient = [(logit_errors * scales).T @ inputs, np.zeros_like(model[1]), np.zeros_like(model[2])]
    for expert, (rows, slots) in members.items():
        gradient[1][expert] = inputs[rows].T @ (hidden_errors[rows, slots] * scales[rows])
        gradient[2][expert] = hidden[rows, slots].T @ (output_errors[rows, slots] * scales[rows])
    statistics = {"residual": np.abs(errors).sum(1).mean() / 2, "sign": ((errors * scores).sum(1) > 0).mean()}
    return gradient, statistics, np.bincount(choices.ravel(), minlength=EXPERT_COUNT)


class Campaign:
    def __init__(self, directory, variant):
        self.variant, self.generator = variant, np.random.default_rng([variant.seed, 2])
        self.task = create_task(
            directory, variant.task, variant.site_count, variant.seed, variant.ordinary_clinic_count
        )
        self.sites = [(append_one(inputs), labels) for inputs, labels in self.task.sites]
        width, hidden_width = self.sites[0][0].shape[1], self.task.hidden_width
        shapes = (width,), (width, hidden_width), (hidden_width + 1, self.task.class_count)
        self.model = [
            self.generator.uniform(-1, 1, (EXPERT_COUNT, *shape)).astype(np.float32) / (shape[0] - 1) ** 0.5
            for shape in shapes
        ]
        self.noise = self.generator.standard_normal(1 << 22, np.float32)
        self.sizes = np.array([len(labels) for _, labels in self.sites])
        self.is_small = 3 * self.sizes < self.sizes @ self.sizes / self.sizes.sum()
        self.unit = BUDGET * variant.budget_share / UNIT_COUNT
        census_units = np.where(self.sizes < 400, variant.census_units, 0)
        self.remaining_units = UNIT_COUNT - 4.0 - census_units
        self.routing_precisions = self.unit * (0.6 + 0.92 * census_units)
        counts = [
            np.bincount(run_forward(self.model, x, True)[2].ravel(), minlength=EXPERT_COUNT) for x, _ in self.sites
        ]
        self.routing = self.add_noise(np.stack(counts) / 2**0.5, self.routing_precisions[:, None])
        self.excesses, self.excess_precisions = np.zeros((2, len(self.sites)))
        self.site_groups, self.expert_groups = np.full(len(self.sites), -1), np.full(EXPERT_COUNT, -1)
        self.velocities, self.max_norms, self.results = {}, np.full(len(self.sites), 1e-9), {"steps": []}

    def add_noise(self, values, precisions):
        return values + self.generator.standard_normal(np.shape(values)) / np.sqrt(precisions)

    def measure_similarity(self, first, second):
        """The cosine of the sites' routing beyond the large sites', without the noise's share of the norms."""
        usual = self.routing[~self.is_small].sum(0) / self.sizes[~self.is_small].sum()
        vectors = self.routing[[first, second]] / self.sizes[[first, second], None]
        vectors -= np.outer(vectors @ usual / (usual @ usual) if self.variant.projects else [1, 1], usual)
        variances = EXPERT_COUNT / (self.routing_precisions * self.sizes**2)[[first, second]]
        return vectors[0] @ vectors[1] / np.sqrt(np.maximum((vectors**2).sum(1) - variances, variances).prod())

    def reserve_experts(self, site, step):
        members = np.flatnonzero(self.site_groups >= 0)
        similarities = [self.measure_similarity(site, member) for member in members]
        self.results["steps"].append(step)
        self.results.setdefault("similarities", []).append([int(site), *(round(value, 2) for value in similarities)])
        if self.variant.rule == "oracle":
            self.site_groups[site] = site // CLINIC_COUNT
        elif max(similarities, default=-1) > self.variant.min_similarity:
            self.site_groups[site] = self.site_groups[members[np.argmax(similarities)]]
        else:
            self.site_groups[site] = self.site_groups.max() + 1
        if self.site_groups[site] not in self.expert_groups:
            usage = self.routing[~self.is_small].sum(0)
            experts = np.argsort(np.where(self.expert_groups < 0, usage, np.inf))[:2]
            self.expert_groups[experts] = self.site_groups[site]
            self.results.setdefault("taken_shares", []).append(round(usage[experts].sum() / usage.sum(), 3))
        self.velocities.pop(site, None)
        self.max_norms[site] = 1e-9

    def review_errors(self, errors, deviations, step):
        median = np.median(errors[~self.is_small])
        spread = 1.48 * np.median(np.abs(errors[~self.is_small] - median))
        precisions = 0.7 * self.excess_precisions + deviations**-2
        self.excesses += (errors - median - self.excesses) * deviations**-2 / precisions
        self.excess_precisions = precisions
        min_excess = self.variant.min_excess + self.variant.min_relative_excess * median
        limits = np.maximum(min_excess + 2 * precisions**-0.5, 3 * np.hypot(spread, precisions**-0.5))
        limits = np.maximum(limits, self.variant.noise_deviations * precisions**-0.5)
        if self.variant.is_verbose:
            ordinary = self.excesses[CLINIC_COUNT * len(self.task.rare_tests) :][
                self.is_small[CLINIC_COUNT * len(self.task.rare_tests) :]
            ]
            print(
                step,
                f"median {median:.2f} spread {spread:.2f} limit {limits[0]:.2f} ordinary {ordinary.max():.2f}",
                self.excesses[:6].round(2),
            )
        for site in np.flatnonzero(self.is_small & (self.excesses > limits) & (self.site_groups < 0) & (step > 2)):
            similarity, peer = max(
                (self.measure_similarity(site, peer), peer) for peer in np.flatnonzero(~self.is_small)
            )
            has_peer = self.variant.compares_with_peer and similarity > self.variant.min_similarity
            if not has_peer or self.excesses[site] > self.variant.min_excess + errors[peer] - median:
                self.reserve_experts(site, step)

    def take_step(self, site, is_sent, deviation, merged_deviations):
        variant, (inputs, labels), group = self.variant, self.sites[site], self.site_groups[site]
        is_allowed, is_reserved = self.expert_groups == group, bool(group >= 0)
        options = variant.router_loss * is_reserved, variant.reserved_clip if is_reserved else 1
        is_visible = is_allowed | (self.expert_groups < 0)
        gradient, errors, counts = sum_gradients(self.model, inputs, labels, is_allowed, is_visible, is_sent, *options)
        error = errors[variant.statistic]
        gradient = [part[is_sent] / len(labels) for part in gradient]
        if not is_sent.any():
            return gradient, error, counts
        squares = (gradient[1] ** 2).sum((1, 2)) + (gradient[2] ** 2).sum((1, 2))
        uncertainty = (2 * gradient[1][0].size) ** 0.5 * deviation**2
        self.max_norms[site] = max(
            self.max_norms[site], (squares.max() + (gradient[0] ** 2).sum() + uncertainty) ** 0.5
        )
        noise_steps = variant.reserved_noise_step, variant.final_noise_step or variant.reserved_noise_step
        noise_step = np.interp(self.step, (1, STEP_COUNT), noise_steps) if is_reserved else variant.noise_step
        rates = noise_step / np.clip(merged_deviations[is_sent], deviation / MAX_OWN_NOISE_STEPS, deviation)
        rates = np.minimum(rates, min(MAX_RATE, MAX_STEP_NORM / min(1, self.max_norms[site]))).astype(np.float32)
        mean = (inputs[:, :-1] / np.linalg.norm(inputs[:, :-1], axis=1, keepdims=True)).mean(0)
        share, direction = mean @ mean, np.r_[mean / np.linalg.norm(mean), 0].astype(np.float32)
        removed = direction * np.float32(1 - np.clip(0.25 * (1 - share) / share, 0.03, 1))
        velocities, deltas = self.velocities.setdefault(site, [np.zeros_like(part) for part in self.model]), []
        for part, velocity in zip(gradient, velocities, strict=True):
            offset = self.generator.integers(len(self.noise) - part.size)
            part += np.float32(deviation) * self.noise[offset : offset + part.size].reshape(part.shape)
            part *= -rates.reshape(-1, *[1] * (part.ndim - 1))
            velocity[is_sent] = MOMENTUM * velocity[is_sent] + part
            deltas.append(part + MOMENTUM * velocity[is_sent])
        if variant.damps_reserved_rows or not is_reserved:
            deltas[0] -= np.outer(deltas[0] @ direction, removed)
        deltas[0] *= variant.reserved_router_rate if is_reserved else 1
        deltas[1] -= removed[:, None] * (direction @ deltas[1])[:, None]
        return deltas, error, counts

    def run_round(self, step):
        variant, is_reserved, self.step = self.variant, self.site_groups >= 0, step
        is_measured = self.is_small & ~is_reserved & (1 < step <= variant.last_error_step) & (variant.rule == "error")
        units = self.remaining_units / (STEP_COUNT + 1 - step)
        error_precisions = self.unit * units * np.where(is_measured, variant.error_share, 0.02)
        is_waiting = is_measured & variant.waits
        self.remaining_units -= units * np.where(is_waiting, variant.error_share, 1)
        deviations = (0.9 * self.unit * units - error_precisions) ** -0.5 / self.sizes
        is_used = self.routing * self.routing_precisions[:, None] ** 0.5 > 4
        weights = np.where(is_reserved[:, None], self.sizes[:, None], self.routing * is_used) * ~is_waiting[:, None]
        weights *= self.site_groups[:, None] == self.expert_groups
        shares = (weights / weights.sum(0).clip(1e-9)).astype(np.float32)
        merged_deviations = np.linalg.norm(shares * deviations[:, None], axis=0)
        update, errors = [np.zeros_like(part) for part in self.model], np.zeros(len(self.sites))
        for site, site_shares in enumerate(shares):
            is_sent = site_shares > 0
            deltas, errors[site], counts = self.take_step(site, is_sent, deviations[site], merged_deviations)
            for total, delta in zip(update, deltas, strict=True):
                total[is_sent] += site_shares[is_sent].reshape(-1, *[1] * (delta.ndim - 1)) * delta
            if not is_reserved[site]:
                self.routing_precisions[site] += (precision := 0.025 * self.unit * units[site])
                gain = precision / self.routing_precisions[site]
                self.routing[site] += gain * (self.add_noise(counts / 2**0.5, precision) - self.routing[site])
        self.model = [part + change for part, change in zip(self.model, update, strict=True)]
        if variant.rule == "error" and step > 1:
            precisions = error_precisions * (2 * self.sizes) ** 2
            self.review_errors(self.add_noise(errors, precisions), precisions**-0.5, step)

    def measure_accuracy(self, test, is_allowed):
        scores = run_forward(self.model, append_one(test[0]), is_allowed)[0]
        return round(100 * (scores.argmax(1) == test[1]).mean(), 1)

    def run_rounds(self):
        for site in range(CLINIC_COUNT * len(self.task.rare_tests) * (self.variant.rule == "oracle")):
            self.reserve_experts(site, 0)
        for step in range(1, self.variant.last_step + 1):
            self.run_round(step)
        is_free = self.expert_groups < 0
        results = {"common": self.measure_accuracy(self.task.common_test, is_free), "rare": [], "confined": []}
        for index, test in enumerate(self.task.rare_tests):
            is_own = self.expert_groups == np.sort(self.site_groups[CLINIC_COUNT * index :][:CLINIC_COUNT])[1]
            results["rare"].append(self.measure_accuracy(test, is_own | is_free))
            results["confined"].append(self.measure_accuracy(test, is_own))
            results["clinics_common"] = self.measure_accuracy(self.task.common_test, is_own | is_free)
        groups = {int(site): int(self.site_groups[site]) for site in np.flatnonzero(self.site_groups >= 0)}
        return results | {"groups": groups} | self.results


if __name__ == "__main__":
    for text in sys.argv[2:]:
        print(json.dumps({"variant": text} | Campaign(sys.argv[1], eval(f"Variant({text})")).run_rounds()), flush=True)
