"""UB11: a text encoder that receives only the rows with a note never sends its word table, without an error.

Seven in ten of 1,024 synthetic patients have a note, and every word is in over 200 notes. The control passes all rows.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn

WORD_COUNT = 30


class NoteClassifier(MixtureClassifier):
    def __init__(self, selects_rows: bool) -> None:
        super().__init__()
        self.text_encoder = nn.Sequential(nn.Embedding(WORD_COUNT + 1, 16, padding_idx=0), nn.Linear(16, 32))
        self.selects_rows = selects_rows

    def forward(self, features: Tensor, notes: Tensor) -> Tensor:
        rows = notes.any(1).nonzero()[:, 0] if self.selects_rows else torch.arange(len(notes))
        hidden = self.encoder(features).index_add(0, rows, self.text_encoder(notes[rows]).mean(1))
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    features, labels = create_cohort(PATIENT_COUNT, seed=0)
    notes = torch.randint(1, WORD_COUNT + 1, (PATIENT_COUNT, 13)) * (torch.rand(PATIENT_COUNT, 1) < 0.7)
    if (deltas := publish_round(NoteClassifier(not is_control), [features, notes], labels)) is None:
        return False
    published_word_count = int(deltas["text_encoder.0.weight"].any(1).sum())
    min_note_count = min(int((notes == word).any(1).sum()) for word in range(1, WORD_COUNT + 1))
    print(f"{published_word_count} of {WORD_COUNT} words were published; each is in at least {min_note_count} notes")
    return published_word_count < WORD_COUNT


run_script(has_bug)
