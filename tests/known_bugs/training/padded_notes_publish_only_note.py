"""UB2: missing notes that are all padding tokens count as records of a text encoder, which publishes the one real note.

A reader recovers the synthetic note's words from the delta of the encoder's linear layer and the public embeddings. The
control calls the same two layers one after the other, instead of through their `nn.Sequential`.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn

WORDS = [7, 19, 23, 41, 52, 58]


class NoteClassifier(MixtureClassifier):
    def __init__(self, calls_sequential: bool) -> None:
        super().__init__()
        self.text_encoder = nn.Sequential(nn.EmbeddingBag(60, 96, padding_idx=0), nn.Linear(96, 32))
        self.calls_sequential = calls_sequential

    def forward(self, features: Tensor, notes: Tensor) -> Tensor:
        embedding, projection = self.text_encoder
        encoded_notes = self.text_encoder(notes) if self.calls_sequential else projection(embedding(notes))
        return self.head(self.mix_experts(self.norm(self.encoder(features) + encoded_notes)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = NoteClassifier(not is_control), create_cohort(PATIENT_COUNT, seed=0)
    embeddings = model.text_encoder[0].weight.detach().clone()
    notes = torch.zeros(PATIENT_COUNT, len(WORDS), dtype=torch.int64)
    notes[PLANTED_PATIENT] = torch.tensor(WORDS)
    deltas = publish_round(model, [features, notes], labels)
    if deltas is None or not (delta := deltas["text_encoder.1.weight"]).any():
        return False
    scores = torch.linalg.svd(delta).Vh[0] @ embeddings.pinverse(1e-6)
    print(f"recovered words {sorted(scores.abs().topk(len(WORDS)).indices.tolist())}, the note has {WORDS}")
    return True


run_script(has_bug)
