"""Writes vectors.json: inputs and results of the merge rule, computed on Python integers and fractions.

Usage: python generate_vectors.py > vectors.json

The model has the layout of tests/layouts/mod.rs. Every f32 value is written as its bit pattern.
"""

import json
import random
import struct
from fractions import Fraction

EXPERT_COUNT = 4
WIDTH = 6
MAX_COUNT = 2**32 - 1
# For each parameter in stripe order: whether it is in the gate, and the expert that it belongs to.
ROWS = [expert for expert in range(EXPERT_COUNT) for _ in range(WIDTH)]
GATE_ROWS = [*range(EXPERT_COUNT), *[None] * WIDTH, *ROWS]
PARAMETERS = [(True, row) for row in GATE_ROWS] + [(False, row) for row in ROWS]


def convert_to_bits(value: float) -> int:
    return int.from_bytes(struct.pack("<f", value), "little")


def convert_from_bits(bits: int) -> float:
    return float(struct.unpack("<f", bits.to_bytes(4, "little"))[0])


def merge_parameter(base: int, contributions: list[tuple[int, int]]) -> int:
    """Returns the next bit pattern of `base`, given pairs of a weight and a delta's bit pattern."""
    total_weight = sum(weight for weight, _ in contributions)
    if total_weight == 0:
        return base
    weighted_sum = sum(weight * round(Fraction(convert_from_bits(delta)) * 2**40) for weight, delta in contributions)
    return convert_to_bits(convert_from_bits(base) + float(weighted_sum) / (float(total_weight) * 2.0**40))


def apply_cap(tokens: dict[int, int], cap: int | None) -> dict[int, int]:
    total = sum(tokens.values())
    if cap is None or total <= cap:
        return tokens
    return {expert: max(1, count * cap // total) for expert, count in tokens.items()}


def generate_values(generator: random.Random, magnitudes: list[float]) -> list[int]:
    """Returns exact magnitudes, which test ties and limits, mixed with random fractions of them."""
    factors = [generator.choice([1, -1, generator.uniform(-1, 1)]) for _ in PARAMETERS]
    return [convert_to_bits(factor * generator.choice(magnitudes)) for factor in factors]


def generate_case(seed: int, gate_weighting: str, cap: int | None, max_count: int, magnitudes: list[float]) -> object:
    generator = random.Random(seed)
    base = generate_values(generator, [0.0, 1e-40, *magnitudes])
    all_deltas = [generate_values(generator, magnitudes) for _ in range(3)]
    # No submission uses the last expert.
    all_tokens = [
        {expert: generator.choice([1, max_count, generator.randint(1, max_count)]) for expert in experts}
        for experts in ([0, 1, 2], [0, 1], [1])
    ]
    all_counts = [apply_cap(tokens, cap) for tokens in all_tokens]
    expected = []
    for index, (is_gate, row) in enumerate(PARAMETERS):
        uses_total = is_gate and gate_weighting == "total"
        weights = [sum(counts.values()) if row is None or uses_total else counts.get(row, 0) for counts in all_counts]
        expected.append(
            merge_parameter(base[index], list(zip(weights, (deltas[index] for deltas in all_deltas), strict=True)))
        )
    return {
        "policy": {"gate_weighting": gate_weighting, "site_token_cap": cap},
        "base": base,
        "submissions": [
            {"tokens": tokens, "deltas": deltas} for tokens, deltas in zip(all_tokens, all_deltas, strict=True)
        ],
        "expected": expected,
    }


def main() -> None:
    ties = [0.0, 1e-45, 2.0**-41, 3 * 2.0**-41, 5 * 2.0**-41]
    extremes = [1024 - 2.0**-14, 1.0]
    cases = [
        generate_case(1, "per_row", None, 100_000, [0.0004, 0.02]),
        generate_case(2, "total", None, 100_000, [0.0004, 0.02]),
        generate_case(3, "per_row", 300, 100_000, [0.0004, 0.02]),
        generate_case(4, "per_row", None, 7, ties),
        generate_case(5, "per_row", None, MAX_COUNT, extremes),
        generate_case(6, "total", 2**32 + 5, MAX_COUNT, extremes + ties),
    ]
    print("[\n" + ",\n".join(json.dumps(case, separators=(",", ":")) for case in cases) + "\n]")


if __name__ == "__main__":
    main()
