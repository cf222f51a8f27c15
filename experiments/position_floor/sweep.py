"""Measures how much of a synthetic note is decoded, by the distinct positions per expert as a multiple of its width.

Usage: PYTHONPATH=python/tests python experiments/position_floor/sweep.py WIDTH SEED_COUNT MULTIPLE...

In a templated note, the first half and every second word of the rest are the same in all notes.
"""

import copy
import sys
from itertools import product

import torch

from planted_notes import WORD_COUNT, create_mixtral, measure_decoded_share

NOTE_LENGTH = 24
LEARNING_RATES = {"SGD": 0.1, "AdamW": 1e-4}


def measure_trial(width, multiple, optimizer_name, is_templated, seed):
    torch.manual_seed(seed)
    base_model = create_mixtral(width).requires_grad_(False)
    model = copy.deepcopy(base_model)
    experts = model.model.layers[0].mlp.experts.requires_grad_()
    notes = torch.randint(WORD_COUNT, (round(2 * multiple * width / (NOTE_LENGTH - 1)), NOTE_LENGTH))
    is_free = torch.arange(NOTE_LENGTH) > 0
    if is_templated:
        is_free[: NOTE_LENGTH // 2] = is_free[::2] = False
        notes[:, ~is_free] = notes[0, ~is_free]
    optimizer = getattr(torch.optim, optimizer_name)(
        experts.parameters(), LEARNING_RATES[optimizer_name], weight_decay=0
    )
    for batch in notes.chunk(8):
        optimizer.zero_grad()
        model(batch, labels=batch).loss.backward()
        optimizer.step()
    deltas = experts.gate_up_proj - base_model.model.layers[0].mlp.experts.gate_up_proj
    return measure_decoded_share(base_model, dict(enumerate(deltas)), notes[0], is_free[1:])


if __name__ == "__main__":
    width, seed_count = int(sys.argv[1]), int(sys.argv[2])
    for multiple in map(float, sys.argv[3:]):
        cells = []
        for is_templated, name in product((False, True), LEARNING_RATES):
            shares = [measure_trial(width, multiple, name, is_templated, seed) for seed in range(seed_count)]
            cells.append(f"{name}{', templated' * is_templated}: {sum(shares) / seed_count:.0%}")
        print(f"width {width}, multiple {multiple:g}:", " | ".join(cells), flush=True)
