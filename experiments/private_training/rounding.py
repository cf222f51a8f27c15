"""Paired private campaigns in one process, which differ only in the product's rounding or in stale experts.

Usage: python -m experiments.private_training.rounding LIBRARY FEATURE_DIRECTORY TASK SEEDS VARIANT... >> RESULTS
       python -m experiments.private_training.rounding RESULTS

LIBRARY is the shared library of experiments/noisy-codec. TASK is `images`, `text`, or the clinics' `modality` or
`classes`, with options: `text,layer_count=3`. SEEDS is `101-103`. A VARIANT is `upload='noisy',stale_count=1`.

The rates, their limit and the momentum are the product's. Token counts are exact, and the noise depends only on the
seed, the round, the site and the expert. The last layer classifies, and each earlier one adds its output to its input.
"""

import ctypes
import json
import sys
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from moefed.torch.loop.private.update import MAX_MEAN_INPUT_RATIO, MIN_DAMPING, MOMENTUM, StepLimit, StepSettings

from .simulate import EXPERT_COUNT, load_task

ROUND_COUNT, RESERVED_COUNT = 40, 2
DEVIATION = 4.34
"""That of a sum's noise, at epsilon 8 with `budget_share` 1."""
CLIP_NORM = 0.5
"""A patient whose output error is smaller contributes less than a unit vector."""
MIN_TOKEN_SHARE = 0.005
NOISE_POOL = np.random.default_rng(0).standard_normal(1 << 23, np.float32)


@dataclass
class Variant:
    upload: str = "exact"
    """Or "fine", the rounding without noise, or "noisy"."""
    counts_rounding: bool = False
    """The rate counts the rounding as noise, as the product's does for a quantized upload."""
    has_feedback: bool = False
    """The upload's rounding error is subtracted from the velocity, so later deltas correct 90% of it."""
    download: str = "exact"
    stale_count: int = 0
    """The number of versions by which the experts outside the working set are old."""
    layer_count: int = 1
    working_set_size: int = EXPERT_COUNT
    """In each layer. Only these experts are uploaded."""
    is_centered: bool = True
    noise_step: float = StepSettings.noise_step


class Layer:
    """Each row of the weights has one expert's four tensors, and then its router row and bias."""

    def __init__(self, width, hidden_width, output_width):
        self.shapes = (
            (hidden_width, width),
            (hidden_width,),
            (output_width, hidden_width),
            (output_width,),
            (width,),
            (),
        )
        self.ends = np.cumsum([np.prod(shape, dtype=int) for shape in self.shapes])
        self.fan_ins = np.repeat([width, width, hidden_width, hidden_width, width, width], np.diff([0, *self.ends]))

    def split_tensors(self, rows):
        parts = np.split(rows, self.ends[:-1], 1)
        return [part.reshape(len(rows), *shape) for part, shape in zip(parts, self.shapes, strict=True)]

    def run_forward(self, weights, inputs, is_allowed):
        first, first_bias, second, second_bias, router, router_bias = self.split_tensors(weights)
        logits = np.where(is_allowed, inputs @ router.T + router_bias, -np.inf)
        choices = np.argpartition(-logits, 1)[:, :2]
        scores = compute_softmax(np.take_along_axis(logits, choices, 1))
        outputs, calls = np.empty((len(inputs), 2, second.shape[1]), np.float32), []
        for expert in np.unique(choices):
            rows, ranks = np.nonzero(choices == expert)
            hidden = np.maximum((values := inputs[rows]) @ first[expert].T + first_bias[expert], 0)
            outputs[rows, ranks] = hidden @ second[expert].T + second_bias[expert]
            calls.append((expert, rows, ranks, values, hidden))
        return np.einsum("nk,nko->no", scores, outputs), (weights, inputs, scores, outputs, calls)

    def run_backward(self, state, errors, is_sent, needs_input_errors):
        """Return the inputs' errors, each patient's squared norm, and the terms of the sent experts' gradients."""
        weights, inputs, scores, outputs, calls = state
        first, _, second, _, router, _ = self.split_tensors(weights)
        score_errors = np.einsum("nko,no->nk", outputs, errors) * scores
        score_errors -= scores * score_errors.sum(1, keepdims=True)
        input_errors = errors.copy() if errors.shape == inputs.shape else np.zeros_like(inputs)
        input_squares, squares, terms = sum_squares(inputs) + 1, np.zeros(len(inputs), np.float32), []
        for expert, rows, ranks, values, hidden in calls:
            output_error, logit_error = errors[rows] * scores[rows, ranks, None], score_errors[rows, ranks, None]
            hidden_error = (output_error @ second[expert]) * (hidden > 0)
            if needs_input_errors:
                input_errors[rows] += hidden_error @ first[expert] + logit_error * router[expert]
            if is_sent[expert]:
                squares[rows] += (sum_squares(hidden_error) + sum_squares(logit_error)) * input_squares[rows]
                squares[rows] += sum_squares(output_error) * (sum_squares(hidden) + 1)
                terms.append((expert, rows, [(hidden_error, values), (output_error, hidden), (logit_error, values)]))
        return input_errors, squares, terms


def sum_squares(rows):
    return np.einsum("ij,ij->i", rows, rows)


def compute_softmax(logits):
    exponentials = np.exp(logits - logits.max(1, keepdims=True))
    return exponentials / exponentials.sum(1, keepdims=True)


def run_model(layers, model, inputs, is_allowed):
    states = []
    for layer, weights in zip(layers, model, strict=True):
        outputs, state = layer.run_forward(weights, inputs, is_allowed)
        inputs = outputs if layer is layers[-1] else inputs + outputs
        states.append(state)
    return inputs, states


def count_tokens(states):
    counts = np.zeros((len(states), EXPERT_COUNT))
    for index, state in enumerate(states):
        for expert, rows, *_ in state[-1]:
            counts[index, expert] = len(rows)
    return counts


def sum_gradients(layers, states, logits, labels, is_sent):
    """Return the sum of the clipped gradients by layer and expert."""
    errors = compute_softmax(logits) - np.eye(logits.shape[1], dtype=np.float32)[labels]
    factors, squares, terms, sums = np.minimum(np.sqrt(sum_squares(errors)) / CLIP_NORM, 1), 1e-30, {}, {}
    for index, layer in reversed([*enumerate(layers)]):
        errors, layer_squares, terms[index] = layer.run_backward(states[index], errors, is_sent[index], index > 0)
        squares = squares + layer_squares
    factors /= np.sqrt(squares)
    for index, layer_terms in terms.items():
        for expert, rows, pairs in layer_terms:
            scaled = [(error * factors[rows, None], values) for error, values in pairs]
            parts = (part for error, values in scaled for part in ((error.T @ values).ravel(), error.sum(0)))
            sums[index, expert] = np.concatenate([*parts])
    return sums


class Site:
    def __init__(self, inputs, labels, is_allowed):
        self.inputs, self.labels, self.is_allowed = inputs.numpy(), labels.numpy(), is_allowed
        self.deviation, self.limit, self.velocities, self.variance = DEVIATION / len(labels), StepLimit(), {}, 0
        mean = (self.inputs / np.linalg.norm(self.inputs, axis=1, keepdims=True)).mean(0)
        self.direction, share = mean / np.linalg.norm(mean), float(mean @ mean)
        self.damping = min(1, max(MIN_DAMPING, MAX_MEAN_INPUT_RATIO * (1 - share) / share))

    def compute_deltas(self, layers, gradients, merged_deviations, compute_rate):
        """Return the deltas, and the deviation that the site declares."""
        squares = defaultdict(float)
        for (index, _), values in gradients.items():
            squares[index] = max(squares[index], float(values @ values) - len(values) * self.deviation**2)
        norm = (sum(squares.values()) + (2 * layers[0].ends[-1] * len(layers)) ** 0.5 * self.deviation**2) ** 0.5
        pairs = [(gradients[key], self.velocities[key]) for key in gradients.keys() & self.velocities.keys()]
        slope_deviation = self.deviation * sum(float(velocity @ velocity) for _, velocity in pairs) ** 0.5
        self.limit = self.limit.advance_step(min(norm, 1), sum(float(a @ b) for a, b in pairs), slope_deviation)
        rates = {key: compute_rate(self.deviation, merged_deviations[key], self.limit) for key in gradients}
        previous, self.velocities, deltas = self.velocities, {}, {}
        for key, values in gradients.items():
            step = values * np.float32(-rates[key])
            self.velocities[key] = step + MOMENTUM * previous.get(key, 0)
            deltas[key] = step + MOMENTUM * self.velocities[key]
            if self.damping < 1:
                first, *_, router, _ = layers[key[0]].split_tensors(deltas[key][None])
                for matrix in first[0], router:
                    matrix -= np.outer(matrix @ self.direction, (1 - self.damping) * self.direction)
        deviation = self.deviation * max(rates.values())
        declared_deviation = (((1 + MOMENTUM) * deviation) ** 2 + MOMENTUM**4 * self.variance) ** 0.5
        self.variance = deviation**2 + MOMENTUM**2 * self.variance
        return deltas, declared_deviation


def call_library(function, layer, arrays, argument):
    """Return the bits per parameter."""
    ends = (ctypes.c_size_t * 4)(*layer.ends[:4])
    return 8 * function(*(ctypes.c_void_p(array.ctypes.data) for array in arrays), ends, argument) / ends[3]


def run_campaign(library, directory, task, seed, variant):
    pairs, tests, clinic_count, hidden_width = load_task(directory, task, variant.is_centered, seed)
    generator, width = np.random.default_rng(seed), pairs[0][0].shape[1]
    layers = [Layer(width, hidden_width // 2, width) for _ in range(variant.layer_count - 1)]
    layers.append(Layer(width, hidden_width, int(tests[0][1].max()) + 1))
    model = [np.float32(generator.uniform(-1, 1, (EXPERT_COUNT, it.ends[-1])) / it.fan_ins**0.5) for it in layers]
    is_reserved = np.arange(EXPERT_COUNT) >= EXPERT_COUNT - RESERVED_COUNT * bool(clinic_count)
    sites = [Site(*pair, is_reserved == (index < clinic_count)) for index, pair in enumerate(pairs)]
    copies, figures = [[weights.copy() for weights in model]], defaultdict(list)
    compute_rate = partial(
        StepSettings(noise_step=variant.noise_step).compute_rate, is_quantized=variant.counts_rounding
    )
    counts = np.stack([count_tokens(run_model(layers, model, it.inputs, it.is_allowed)[1]) for it in sites])
    for step in range(ROUND_COUNT):
        offsets = generator.integers(len(NOISE_POOL) // 2, size=counts.shape)
        is_sent = np.argsort(np.argsort(-counts, stable=True)) < variant.working_set_size
        is_sent &= counts >= MIN_TOKEN_SHARE * counts.sum(2, keepdims=True)
        shares = counts * is_sent / (counts * is_sent).sum(0).clip(1e-9)
        merged_deviations = np.linalg.norm(shares * np.array([it.deviation for it in sites])[:, None, None], axis=0)
        updates, old_copy = [np.zeros_like(it) for it in model], copies[max(0, len(copies) - 1 - variant.stale_count)]
        for index, site in enumerate(sites):
            held = [weights.copy() for weights in copies[-1]] if variant.stale_count else copies[-1]
            for layer, weights, old_weights, is_current in zip(layers, held, old_copy, is_sent[index], strict=True):
                if variant.stale_count:
                    weights[~is_current, : layer.ends[3]] = old_weights[~is_current, : layer.ends[3]]
            logits, states = run_model(layers, held, site.inputs, site.is_allowed)
            sums, gradients = sum_gradients(layers, states, logits, site.labels, is_sent[index]), {}
            tokens = count_tokens(states)
            figures["outside_share"].append(tokens[~is_sent[index]].sum() / tokens.sum())
            counts[index] = (counts[index] + tokens) / 2
            for key in zip(*np.nonzero(is_sent[index]), strict=True):
                noise = NOISE_POOL[offsets[index][key] :][: layers[key[0]].ends[-1]]
                gradients[key] = (sums.get(key, 0) + DEVIATION * noise) / len(site.labels)
            deltas, deviation = site.compute_deltas(layers, gradients, merged_deviations * (step > 0), compute_rate)
            for key, delta in deltas.items():
                if variant.upload != "exact":
                    exact, argument = delta.copy(), ctypes.c_float(deviation * (variant.upload == "noisy"))
                    figures["upload_bits"].append(call_library(library.round_deltas, layers[key[0]], [delta], argument))
                    site.velocities[key] += variant.has_feedback * (exact - delta)
                updates[key[0]][key[1]] += np.float32(shares[index][key]) * delta
        previous_model, model = model, [weights + update for weights, update in zip(model, updates, strict=True)]
        copies = [*copies[-variant.stale_count - 1 :], [weights.copy() for weights in model]]
        for index, layer in enumerate(layers if variant.download != "exact" else []):
            copies[-1][index][:, : layer.ends[3]] = copies[-2][index][:, : layer.ends[3]]
            for expert in np.flatnonzero(shares[:, index].any(0)):
                arrays = [it[index][expert] for it in (copies[-1], model, previous_model)]
                bit_count = call_library(library.round_copy, layer, arrays, variant.download == "noisy")
                figures["download_bits"].append(bit_count)
    (inputs, labels), is_allowed = tests[-1], is_reserved == bool(clinic_count)
    for name, weights in ("accuracy", model), ("copy_accuracy", copies[-1]):
        figures[name] = 100 * (run_model(layers, weights, inputs.numpy(), is_allowed)[0].argmax(1) == labels.numpy())
    return {name: round(float(np.mean(values)), 3) for name, values in figures.items()}


def print_differences(path):
    """Print each variant's mean difference from the exact campaign of the same seed, with its standard error."""
    runs = defaultdict(dict)
    for record in map(json.loads, Path(path).read_text().splitlines()):
        runs[record.pop("task"), record.pop("variant")][record.pop("seed")] = record
    for (task, variant), records in sorted(runs.items()):
        baselines = runs[task, ""]
        differences = [
            it["accuracy"] - baselines[seed]["accuracy"] for seed, it in records.items() if seed in baselines
        ]
        error = np.std(differences) / max(len(differences) - 1, 1) ** 0.5
        means = (f"{name} {np.mean([it[name] for it in records.values()]):.2f}" for name in records[min(records)])
        print(task, variant, f"{len(differences)} seeds: {np.mean(differences):+.2f} ± {error:.2f}", *means, sep=" | ")


def main():
    if len(sys.argv) == 2:
        return print_differences(sys.argv[1])
    library, directory, task_text, seeds = ctypes.CDLL(sys.argv[1]), *sys.argv[2:5]
    (task, *options), (first_seed, last_seed) = task_text.split(","), map(int, seeds.split("-"))
    for seed in range(first_seed, last_seed + 1):
        for text in sys.argv[5:]:
            results = run_campaign(library, directory, task, seed, eval(f"Variant({','.join([*options, text])})"))
            print(json.dumps({"task": task_text, "variant": text, "seed": seed} | results), flush=True)


if __name__ == "__main__":
    main()
