"""Measures which words of a synthetic note are decoded if only its last token has a gradient, and if all have one.

Usage: PYTHONPATH=python/tests python experiments/position_floor/single_token.py WIDTH SEED_COUNT NOTE_COUNT
"""

import copy
import sys

import torch

from planted_notes import WORD_COUNT, create_mixtral, measure_decoded_share

NOTE_LENGTH = 10


def measure_trial(width, note_count, positions, seed):
    """Return the decoded share of the words before the last, and of the last."""
    torch.manual_seed(seed)
    base_model = create_mixtral(width).requires_grad_(False)
    model, notes = copy.deepcopy(base_model), torch.randint(WORD_COUNT, (note_count, NOTE_LENGTH))
    experts = model.model.layers[0].mlp.experts.requires_grad_()
    logits = model(notes).logits[:, positions].flatten(0, 1)
    torch.nn.functional.cross_entropy(logits, torch.randint(2, [len(logits)])).backward()
    deltas = dict(enumerate(experts.gate_up_proj.grad))
    return [measure_decoded_share(base_model, deltas, notes[0], words) for words in (slice(-1), slice(-1, None))]


if __name__ == "__main__":
    width, seed_count, note_count = map(int, sys.argv[1:])
    for name, positions in {"last token": slice(-1, None), "all tokens": slice(None)}.items():
        shares = torch.tensor([measure_trial(width, note_count, positions, seed) for seed in range(seed_count)]).mean(0)
        print(f"{name}: {shares[0]:.0%} of the earlier words, {shares[1]:.0%} of the last words", flush=True)
