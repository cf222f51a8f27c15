"""Counts the stale-copy detector's false alarms and misses in a plain federation. See journal/stale-copies.md.

PYTHONPATH=python/tests python experiments/stale-copies/calibrate.py
"""

import itertools
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch

import training_techniques as techniques
from moefed import InvalidInputError
from moefed.torch.stale_copy import StaleCopyDetector

NAMES = "manual_sgd fedprox master_weights lookahead weight_average moving_average"
NAMES += " restored_checkpoint expert_rollback merged_lora"
MODES = ["in the round", "before the loop, of version 0", "before the loop, of random weights"]


def create_batches(site_index, round_index, step_count, similarity, noise, repeats_batch):
    """`similarity` is the correlation of the two sites' target functions."""
    first, second = torch.randn(2, 17, 16, generator=torch.Generator().manual_seed(50)) / 4
    mapping = similarity * first + (1 - similarity**2) ** 0.5 * second if site_index else first
    generator = torch.Generator().manual_seed(100 + site_index + 2 * round_index * (not repeats_batch))
    rows, errors = torch.randn(2, 1 if repeats_batch else step_count, 64, 16, generator=generator).expand(
        2, step_count, 64, 16
    )
    return [
        (*pair, techniques.ROW_COUNTS[site_index])
        for pair in zip(rows, rows @ mapping[:16] + 4 * mapping[16] + noise * errors, strict=True)
    ]


def run_trial(trial):
    """Return the first round that the detector refuses, and the first that a test of the whole delta would refuse."""
    name, mode, *data_options = trial
    torch.set_num_threads(1)
    techniques.create_batches = lambda *indexes: create_batches(*indexes, *data_options)
    build, base = getattr(techniques, f"build_{name}"), techniques.create_model(0).state_dict()
    models = [techniques.create_model(0 if mode == MODES[1] else 1), techniques.create_model(2)]
    trainers = [lambda batches, model=model: build(model)(batches) for model in models]
    if mode != MODES[0]:
        trainers[0] = build(models[0])
    directory, whole_delta_round = tempfile.TemporaryDirectory(), None
    detector = StaleCopyDetector(lambda: dict(sorted(models[0].named_parameters())), Path(directory.name))
    for round_index in range(6):
        replaced = torch.nn.utils.parameters_to_vector(models[0].parameters())
        with detector.record_load():
            models[0].load_state_dict(base)
        loaded = torch.nn.utils.parameters_to_vector(models[0].parameters())
        base = techniques.run_plain_round(base, models, trainers, round_index)
        delta = torch.nn.utils.parameters_to_vector(models[0].parameters()) - loaded
        if whole_delta_round is None and torch.cosine_similarity(delta, replaced - loaded, 0) > 0.7:
            whole_delta_round = round_index + 1
        try:
            detector.check_weights()
        except InvalidInputError:
            detector.stop_observing()
            return round_index + 1, whole_delta_round
    detector.stop_observing()
    return None, whole_delta_round


if __name__ == "__main__":
    data_options = list(itertools.product([1, 3, 6, 30], [-1, 0, 0.9], [0, 3], [False, True]))
    with ProcessPoolExecutor(4) as pool:
        for mode, name in itertools.product(MODES, NAMES.split()):
            results = pool.map(run_trial, [(name, mode, *options) for options in data_options])
            detector_rounds, whole_delta_rounds = (dict(Counter(rounds)) for rounds in zip(*results, strict=True))
            print(f"{name}, copied {mode}: detector {detector_rounds}, whole delta {whole_delta_rounds}", flush=True)
