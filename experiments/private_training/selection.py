"""Measures the choice of experts over many simulated sites, with the shipped estimates and the default noise.

Usage: python -m experiments.private_training.selection
"""

import math
from types import SimpleNamespace

import numpy as np

from moefed.torch.loop.private.census import Census
from moefed.torch.loop.private.clipping import build_error_vector
from moefed.torch.loop.private.estimates import NoisySum, build_length_vector
from moefed.torch.loop.private.scaling import compute_body_scale, list_heads

UNIT_PRECISION, STEP_COUNT = 2.3456 / 84, 40
GENERATOR = np.random.default_rng(0)


class SimulatedSite:
    """Stands for the charge and the passes. `pair_sizes` has the patients of each pair of adjacent experts."""

    def __init__(self, expert_count, pair_sizes, token_count):
        self.estimates, self.budget, self.units = "", 1, 5
        self.worker = SimpleNamespace(call={list_heads: (), compute_body_scale: 1}.get)
        routing = np.repeat(pair_sizes, 2) / math.sqrt(2)
        self.sums = {
            "patients": np.array([sum(pair_sizes)]),
            "lengths": sum(pair_sizes) * build_length_vector(2 * token_count),
            "errors": sum(pair_sizes) * build_error_vector(1),
            "routing": np.pad(routing, (0, expert_count - len(routing))),
        }

    def multiply_costs(self, factor):
        self.units *= factor

    def compute_noisy_sums(self, charge, measurement, specs):
        deviations = {name: (spec.cost_share * self.units * UNIT_PRECISION) ** -0.5 for name, spec in specs.items()}
        return {name: NoisySum(GENERATOR.normal(self.sums[name], it), it) for name, it in deviations.items()}

    def run_campaign(self):
        """Return the declared tokens by step and expert."""
        experts = range(len(self.sums["routing"]))
        tokens = np.zeros((STEP_COUNT, len(experts)))
        for step in range(STEP_COUNT):
            census = Census(self, self, len(experts), experts, (), {})
            if step == 0:
                census.measure_site([])
                census.refine_routing()
            used_experts = census.estimates.list_used_experts()
            census.estimates.add_measurements(self.compute_noisy_sums(self, None, census.divide_step()[0]))
            if used_experts:
                counts = census.estimates.count_tokens(used_experts, ())
                tokens[step, list(counts)] = list(counts.values())
            self.estimates, self.units = census.estimates.encode_json(), self.units if step else (42 - self.units) / 39
        return tokens


def run_campaigns(site_count, *arguments):
    return np.array([SimulatedSite(*arguments).run_campaign() for _ in range(site_count)])


def main():
    for pair_sizes in ([30], [15] * 10, [8] * 20, [15] * 20, [50] * 20, [250] * 20):
        tokens, used_count = run_campaigns(50, 256, pair_sizes, 16), 2 * len(pair_sizes)
        ratios = np.quantile(tokens.sum(2) / (32 * sum(pair_sizes)), [0.01, 0.5, 0.99]).round(2)
        print(
            f"{sum(pair_sizes)} patients, {used_count} of 256 experts: sent {(tokens[..., :used_count] > 0).mean():.0%}"
            f" and {(tokens[..., used_count:] > 0).sum(2).mean():.2f} unused ones; declared over true tokens {ratios}"
        )
    noise = np.array([run_campaigns(300, 10, [300], 512).sum(0)[:, 2:] for _ in range(10)])
    print(f"300 hospitals send an expert that none of them uses in {(noise > 0).mean():.1%} of the rounds")
    for pair_sizes, token_count in (([150], 512), ([150], 32), ([15, 135], 512)):
        clinics = np.array([run_campaigns(3, 10, pair_sizes, token_count).sum(0)[:, :1] for _ in noise])
        shares = noise / np.maximum(noise + clinics, 1)
        print(f"clinics {pair_sizes}, {token_count} tokens: noise has {shares.mean():.2%}, at most {shares.max():.0%}")


if __name__ == "__main__":
    main()
