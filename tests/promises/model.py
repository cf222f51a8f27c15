"""The synthetic model, its deltas and the merge rule of docs/merge.md, on exact integers.

Deltas are a function of a submission's input record and its base weights, so a history does not store them.
"""

import hashlib
from collections import Counter
from dataclasses import dataclass

import numpy as np

EXPERT_COUNT = 10
GATE_SHAPES = {"gate.weight": (EXPERT_COUNT, 24), "gate.bias": (EXPERT_COUNT,), "gate.norm": (77,)}
FIXED_POINT_SCALE = 2.0**40


@dataclass(frozen=True)
class Layout:
    row_count: int
    column_count: int
    stripe_bytes: int

    def get_expert_shapes(self, expert):
        shapes = {"weight": (self.row_count, self.column_count), "bias": (self.column_count,)}
        return {f"experts.{expert}.{name}": shape for name, shape in shapes.items()}

    def get_shapes(self, experts):
        """Return the tensor shapes of the gate and of `experts`."""
        return GATE_SHAPES | dict(item for expert in experts for item in self.get_expert_shapes(expert).items())

    def create_initial_weights(self):
        generator = np.random.default_rng(0)
        shapes = self.get_shapes(range(EXPERT_COUNT))
        weights = {name: generator.normal(0, 0.02, shape).astype(np.float32) for name, shape in shapes.items()}
        for tensor in weights.values():
            tensor.flat[-1] = -0.0  # An unused parameter must keep its sign bit.
        return weights

    def create_deltas(self, submission_input, base_weights):
        """Return the deltas of an input. With `is_relative`, they are trained minus `base_weights` in f32."""
        generator = np.random.default_rng(submission_input["delta_seed"])
        deltas = {}
        for name, shape in self.get_shapes(sorted(map(int, submission_input["tokens"]))).items():
            deltas[name] = (generator.uniform(-1, 1, shape) * submission_input["scale"]).astype(np.float32)
            if submission_input["is_relative"]:
                deltas[name] = (base_weights[name] + deltas[name]) - base_weights[name]
        return deltas


SMALL_LAYOUT = Layout(row_count=50, column_count=101, stripe_bytes=8192)
# Eight experts have 73 MiB of f32 deltas.
LARGE_LAYOUT = Layout(row_count=1000, column_count=2401, stripe_bytes=1 << 20)


def round_to_bf16(tensor):
    bits = tensor.view(np.uint32)
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) & 0xFFFF0000).view(np.float32)


def merge_tensor(base, weighted_deltas):
    if not weighted_deltas:
        return base
    terms = [
        (weight, np.rint(delta.astype(np.float64) * FIXED_POINT_SCALE).astype(np.int64))
        for weight, delta in weighted_deltas
    ]
    # Python's integers are too slow for LARGE_LAYOUT, so they are used only where int64 could overflow.
    max_magnitude = sum(weight * int(np.abs(values).max()) for weight, values in terms)
    exact_sum = sum(values.astype(np.int64 if max_magnitude < 2**63 else object) * weight for weight, values in terms)
    total_weight = sum(weight for weight, _ in weighted_deltas)
    mean = exact_sum.astype(np.float64) / (float(total_weight) * FIXED_POINT_SCALE)
    return (base.astype(np.float64) + mean).astype(np.float32)


def cap_counts(tokens, total, cap):
    is_capped = cap is not None and total > cap
    return {int(expert): max(1, count * cap // total) if is_capped else count for expert, count in tokens.items()}


def merge_round(base_weights, contributions, policy):
    """Return the next weights for `contributions`, a list of (site, tokens, decoded deltas)."""
    totals, cap = Counter(), policy["site_token_cap"]
    for site, tokens, _ in contributions:
        totals[site] += sum(tokens.values())
    capped = [(cap_counts(tokens, totals[site], cap), deltas) for site, tokens, deltas in contributions]
    merged = {}
    for name, base in base_weights.items():
        if name.startswith("experts."):
            expert = int(name.split(".")[1])
            merged[name] = merge_tensor(base, [(n[expert], deltas[name]) for n, deltas in capped if expert in n])
        elif name != "gate.norm" and policy["gate_weighting"] == "per_row":
            rows = [
                merge_tensor(base[row : row + 1], [(n[row], d[name][row : row + 1]) for n, d in capped if row in n])
                for row in range(EXPERT_COUNT)
            ]
            merged[name] = np.concatenate(rows)
        else:
            merged[name] = merge_tensor(base, [(sum(n.values()), deltas[name]) for n, deltas in capped])
    return merged


def compute_digests(weights):
    return {name: hashlib.sha256(tensor.tobytes()).hexdigest()[:24] for name, tensor in weights.items()}
