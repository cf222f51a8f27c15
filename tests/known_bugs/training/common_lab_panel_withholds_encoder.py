"""VC1: an encoder of (codes, values) counts no patient with the usual codes, although every patient's values differ.

All but 32 of 1,024 synthetic patients have the standard panel of laboratory tests. In the control, all have it.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class LabEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding, self.value_weight = nn.Embedding(13, 32), nn.Parameter(torch.randn(32))

    def forward(self, codes: Tensor, values: Tensor) -> Tensor:
        return (self.embedding(codes) + values[..., None] * self.value_weight).tanh().mean(1)


class LabClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.lab_encoder = LabEncoder()

    def forward(self, features: Tensor, codes: Tensor, values: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.lab_encoder(codes, values))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), codes = create_cohort(PATIENT_COUNT, seed=0), torch.arange(12).repeat(PATIENT_COUNT, 1)
    if not is_control:
        codes[::32, -1] = 12
    deltas = publish_round(LabClassifier(), [features, codes, torch.randn(PATIENT_COUNT, 12)], labels)
    return deltas is None or not deltas["lab_encoder.value_weight"].any()


run_script(has_bug)
