"""VC2: a text encoder that also receives the notes' lengths counts empty notes as records, and is published.

Only one of 1,024 synthetic patients has a note. In the control, the encoder computes the lengths itself.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class TextEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding, self.projection = nn.Embedding(48, 32, padding_idx=0), nn.Linear(32, 64)
        self.dropout, self.output_layer = nn.Dropout(0.1), nn.Linear(64, 32)

    def forward(self, notes: Tensor, lengths: Tensor | None) -> Tensor:
        lengths = notes.count_nonzero(1) if lengths is None else lengths
        pooled = self.embedding(notes).sum(1) / lengths.clamp(min=1).sqrt()[:, None]
        return self.output_layer(self.dropout(self.projection(pooled).relu()))


class NoteClassifier(MixtureClassifier):
    def __init__(self, passes_lengths: bool) -> None:
        super().__init__()
        self.text_encoder, self.passes_lengths = TextEncoder(), passes_lengths

    def forward(self, features: Tensor, notes: Tensor) -> Tensor:
        text = self.text_encoder(notes, notes.count_nonzero(1) if self.passes_lengths else None)
        return self.head(self.mix_experts(self.norm(self.encoder(features) + text)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), notes = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 12, dtype=torch.long)
    notes[PLANTED_PATIENT] = torch.randint(1, 48, (12,))
    deltas = publish_round(NoteClassifier(not is_control), [features, notes], labels)
    return deltas is not None and bool(deltas["text_encoder.output_layer.weight"].any())


run_script(has_bug)
