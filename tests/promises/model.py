"""The synthetic model, its deltas and the merge rule of docs/merge.md, on exact integers.

Deltas are a function of a submission's input record and its base weights, so a history does not store them.
"""

import hashlib
from collections import Counter
from dataclasses import dataclass

import numpy as np

EXPERT_COUNT = 10
ROUTER_WIDTH = 24
ROUTER_SHAPES = {"gate.weight": (EXPERT_COUNT, ROUTER_WIDTH), "gate.bias": (EXPERT_COUNT,)}
FIXED_POINT_SCALE = 2.0**40
# With the largest scale, a statistic's deltas exceed the limit of other parameters.
STATISTIC_SCALE = 10
QUANTIZATION_STEP = 2.0**-10
SAMPLE_STRIDE = 211
MARKER_COUNT = 3 * 2048
RARE_HEAD = "gate.rare_head"
"""A shared tensor that one input in eight trains."""


def is_statistic(name):
    return ".running_" in name


@dataclass(frozen=True)
class Layout:
    row_count: int
    column_count: int
    stripe_bytes: int
    has_markers: bool = False
    """Whether the gate and each expert have a `marker` tensor, which only the sites of `training_site.py` change."""

    def get_marker_shapes(self, prefix):
        return {f"{prefix}.marker": (MARKER_COUNT,)} if self.has_markers else {}

    def get_gate_shapes(self):
        shared_shapes = {"gate.norm": (77,), "gate.running_var": (33,), RARE_HEAD: (16,)}
        return ROUTER_SHAPES | shared_shapes | self.get_marker_shapes("gate")

    def get_expert_shapes(self, expert):
        shapes = {"weight": (self.row_count, self.column_count), "bias": (self.column_count,), "running_mean": (20,)}
        prefix = f"experts.{expert}"
        return {f"{prefix}.{name}": shape for name, shape in shapes.items()} | self.get_marker_shapes(prefix)

    def get_shapes(self, experts):
        """Return the tensor shapes of the gate and of `experts`."""
        return self.get_gate_shapes() | dict(it for expert in experts for it in self.get_expert_shapes(expert).items())

    def create_initial_weights(self):
        generator = np.random.default_rng(0)
        shapes = self.get_shapes(range(EXPERT_COUNT))
        weights = {name: generator.normal(0, 0.02, shape).astype(np.float32) for name, shape in shapes.items()}
        for name, tensor in weights.items():
            if name.endswith(".marker"):
                tensor.fill(0)
            tensor.flat[-1] = -0.0  # An unused parameter must keep its sign bit.
        return weights

    def create_deltas(self, submission_input, base_weights):
        """Return the deltas of an input. With `is_relative`, they are trained minus `base_weights` in f32."""
        generator = np.random.default_rng(submission_input["delta_seed"])
        deltas = {}
        for name, shape in self.get_shapes(sorted(map(int, submission_input["tokens"]))).items():
            if name.endswith(".marker") or (name == RARE_HEAD and submission_input["delta_seed"] % 8):
                deltas[name] = np.zeros(shape, np.float32)
            elif submission_input["encoding"] == "quantized" and not is_statistic(name):
                deltas[name] = create_quantizable_delta(generator, name, shape)
            else:
                scale = submission_input["scale"] * (STATISTIC_SCALE if is_statistic(name) else 1)
                deltas[name] = (generator.uniform(-1, 1, shape) * scale).astype(np.float32)
            if submission_input["is_relative"]:
                deltas[name] = (base_weights[name] + deltas[name]) - base_weights[name]
        return deltas


SMALL_LAYOUT = Layout(row_count=50, column_count=101, stripe_bytes=8192)
# Eight experts have 73 MiB of f32 deltas.
LARGE_LAYOUT = Layout(row_count=1000, column_count=2401, stripe_bytes=1 << 20)
TRAINING_LAYOUT = Layout(row_count=50, column_count=101, stripe_bytes=1 << 16, has_markers=True)


def create_quantizable_delta(generator, name, shape):
    """Return values that the rule of crates/codec/README.md rounds to multiples of QUANTIZATION_STEP, in any block.

    Adjacent levels have magnitudes that add up to 4, so a block's mean magnitude is about two steps. The noise is too
    small to change a bf16 step. Routers get none, because the policy decides which of their rows are rounded.
    """
    signs = generator.choice([-QUANTIZATION_STEP, QUANTIZATION_STEP], shape)
    if name in ROUTER_SHAPES:
        return signs.astype(np.float32)
    magnitudes = generator.integers(1, 4, signs.size)
    magnitudes[1::2] = 4 - magnitudes[:-1:2]
    return (signs * (magnitudes.reshape(shape) + generator.uniform(-1e-3, 1e-3, shape))).astype(np.float32)


def decode_delta(name, delta, encoding):
    """Return the values that the nodes must merge."""
    if is_statistic(name) or encoding in ("lossless", "raw"):
        return delta
    return round_to_bf16(delta) if encoding == "bf16" else np.rint(delta / QUANTIZATION_STEP) * QUANTIZATION_STEP


def sample_matrices(weights):
    """Return some elements of each tensor that a quantized download may round."""
    names = [name for name, tensor in weights.items() if tensor.ndim == 2 and name not in ROUTER_SHAPES]
    return {name: weights[name].flat[::SAMPLE_STRIDE].tolist() for name in names}


def is_rounded_copy(samples, tensor):
    """Return whether each sample is exact, or rounded to a power of two of at most a sixteenth of the mean magnitude.

    A node takes that mean over one stripe, so it can be a little above the tensor's.
    """
    exact = tensor.flat[::SAMPLE_STRIDE].astype(np.float64)
    steps = 2.0 ** (np.floor(np.log2(1.2 * np.abs(tensor).mean())) - np.arange(4, 14))[:, None]
    return bool(((np.abs(samples - exact) <= steps / 2) & (samples % steps == 0) | (samples == exact)).any(0).all())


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


def merge_statistic(name, versions, terms):
    """Return the weighted mean of the values of `terms`, a list of (weight, base version, delta)."""
    weights = Counter()
    for weight, base_version, _ in terms:
        weights[base_version] += weight
    base = sum(weights[it] / weights.total() * versions[it][name].astype(np.float64) for it in sorted(weights))
    merged = merge_tensor(base, [(weight, delta) for weight, _, delta in terms])
    return np.abs(merged) if name.endswith("_var") else merged


def cap_counts(tokens, total, cap):
    is_capped = cap is not None and total > cap
    return {int(expert): max(1, count * cap // total) if is_capped else count for expert, count in tokens.items()}


def merge_round(base_weights, versions, contributions, policy):
    """Return the next weights for `contributions`, a list of (input, decoded deltas)."""
    totals, cap = Counter(), policy["site_token_cap"]
    for item, _ in contributions:
        totals[item["site"]] += sum(item["tokens"].values())
    capped = [(cap_counts(it["tokens"], totals[it["site"]], cap), it["base_version"], d) for it, d in contributions]
    merged = {}
    for name, base in base_weights.items():
        if name in ROUTER_SHAPES and policy["gate_weighting"] == "per_row":
            rows = [
                merge_tensor(base[row : row + 1], [(n[row], d[name][row : row + 1]) for n, _, d in capped if row in n])
                for row in range(EXPERT_COUNT)
            ]
            merged[name] = np.concatenate(rows)
            continue
        terms = [(weight, version, d[name]) for n, version, d in capped if (weight := get_merge_weight(name, n))]
        if name.startswith("gate.") and name not in ROUTER_SHAPES:
            terms = [(weight, version, delta) for weight, version, delta in terms if delta.any()]
        if terms and is_statistic(name):
            merged[name] = merge_statistic(name, versions, terms)
        else:
            merged[name] = merge_tensor(base, [(weight, delta) for weight, _, delta in terms])
    return merged


def get_merge_weight(name, tokens):
    """Return a submission's weight in an expert's tensor or a shared tensor."""
    return sum(n for expert, n in tokens.items() if name.startswith(("gate.", f"experts.{expert}.")))


def compute_digests(weights):
    return {name: hashlib.sha256(tensor.tobytes()).hexdigest()[:24] for name, tensor in weights.items()}
