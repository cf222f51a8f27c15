"""WA3: empty code lists of under eight positions count as records for the layer after their encoder's dropout.

Only one of 1,024 synthetic patients has codes. In the control, the lists are padded to eight positions.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class CodeEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding, self.projection = nn.Embedding(48, 32, padding_idx=0), nn.Linear(32, 64)
        self.dropout, self.output_layer = nn.Dropout(0.1), nn.Linear(64, 32)

    def forward(self, codes: Tensor) -> Tensor:
        return self.output_layer(self.dropout(self.projection(self.embedding(codes).sum(1)).relu()))


class CodeClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.code_encoder = CodeEncoder()

    def forward(self, features: Tensor, codes: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.code_encoder(codes))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    features, labels = create_cohort(PATIENT_COUNT, seed=0)
    codes = torch.zeros(PATIENT_COUNT, 8 if is_control else 5, dtype=torch.long)
    codes[PLANTED_PATIENT, :5] = torch.randint(1, 48, (5,))
    deltas = publish_round(CodeClassifier(), [features, codes], labels)
    return deltas is not None and bool(deltas["code_encoder.output_layer.weight"].any())


run_script(has_bug)
