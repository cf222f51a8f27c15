"""Counts the stale-copy detector's false alarms and misses in a plain federation. See journal/stale-copies.md.

PYTHONPATH=python/tests python experiments/stale-copies/calibrate.py [SEED]

Seed 0 gives the federations on which the thresholds were set. Any other gives new weights, data and step counts.
"""

import itertools
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch

import training_techniques as techniques
from moefed import InvalidInputError
from moefed.torch.model.stale_copy import StaleCopyDetector

SEED = 1000 * int(sys.argv[1]) if sys.argv[1:] else 0
IDLE_ROWS = [(f"experts.2.{layer}.{name}", None) for layer in (0, 2) for name in ("weight", "bias")]
NAMES = "manual_sgd fedprox master_weights lookahead weight_average moving_average"
NAMES += " restored_checkpoint expert_rollback merged_lora"
MODES = ["in the round", "before the loop, of version 0", "before the loop, of random weights"]


def create_batches(site_index, round_index, step_count, similarity, noise, repeats_batch):
    """`similarity` is the correlation of the two sites' target functions."""
    first, second = torch.randn(2, 17, 16, generator=torch.Generator().manual_seed(SEED + 50)) / 4
    mapping = similarity * first + (1 - similarity**2) ** 0.5 * second if site_index else first
    generator = torch.Generator().manual_seed(SEED + 100 + site_index + 2 * round_index * (not repeats_batch))
    rows, errors = torch.randn(2, 1 if repeats_batch else step_count, 64, 16, generator=generator).expand(
        2, step_count, 64, 16
    )
    return [
        (*pair, techniques.ROW_COUNTS[site_index])
        for pair in zip(rows, rows @ mapping[:16] + 4 * mapping[16] + noise * errors, strict=True)
    ]


def run_trial(trial):
    """Return the first round that each test refuses."""
    name, mode, *data_options = trial
    torch.set_num_threads(1)
    techniques.create_batches = lambda *indexes: create_batches(*indexes, *data_options)
    build, base = getattr(techniques, f"build_{name}"), techniques.create_model(SEED).state_dict()
    models = [techniques.create_model(SEED + (mode != MODES[1])), techniques.create_model(SEED + 2)]
    trainers = [lambda batches, model=model: build(model)(batches) for model in models]
    if mode != MODES[0]:
        trainers[0] = build(models[0])
    directory, first_rounds = tempfile.TemporaryDirectory(), {}
    detector = StaleCopyDetector(lambda: dict(sorted(models[0].named_parameters())), Path(directory.name))
    for round_index in range(6):
        replaced = torch.nn.utils.parameters_to_vector(models[0].parameters())
        with detector.record_load(round_index, models[0]):
            models[0].load_state_dict(base)
        loaded = torch.nn.utils.parameters_to_vector(models[0].parameters())
        base = techniques.run_plain_round(base, models, trainers, round_index)
        delta = torch.nn.utils.parameters_to_vector(models[0].parameters()) - loaded
        if torch.cosine_similarity(delta, replaced - loaded, 0) > 0.7:
            first_rounds.setdefault("whole delta", round_index + 1)
        for test, idle_rows in (("without an idle expert", []), ("detector", IDLE_ROWS)):
            try:
                detector.check_weights(idle_rows)
            except InvalidInputError:
                first_rounds.setdefault(test, round_index + 1)
        if "without an idle expert" in first_rounds:
            break
    detector.stop_observing()
    return list(first_rounds.items())


if __name__ == "__main__":
    data_options = list(itertools.product([1, 3, 6, 30], [-1, 0, 0.9], [0, 3], [False, True]))
    if SEED:
        data_options = list(itertools.product([2, 5, 40], [-0.5, 0.5], [0.3, 1], [False, True]))
    with ProcessPoolExecutor(4) as pool:
        for mode, name in itertools.product(MODES, NAMES.split()):
            results = pool.map(run_trial, [(name, mode, *options) for options in data_options])
            counts = Counter(itertools.chain.from_iterable(results))
            print(f"{name}, copied {mode}: {dict(sorted(counts.items()))}", flush=True)
