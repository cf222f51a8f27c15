"""WA4: rows of NaN, which stand for missing values, count as records for the layer after their encoder's dropout.

Only one of 1,024 synthetic patients has laboratory values. In the control, the other rows are zero.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class LabEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.projection, self.dropout, self.output_layer = nn.Linear(24, 64), nn.Dropout(0.1), nn.Linear(64, 32)

    def forward(self, values: Tensor) -> Tensor:
        return self.output_layer(self.dropout(self.projection(values.nan_to_num()).relu()))


class LabClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.lab_encoder = LabEncoder()

    def forward(self, features: Tensor, values: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.lab_encoder(values))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    features, labels = create_cohort(PATIENT_COUNT, seed=0)
    values = torch.full((PATIENT_COUNT, 24), 0.0 if is_control else torch.nan)
    values[PLANTED_PATIENT] = torch.randn(24)
    deltas = publish_round(LabClassifier(), [features, values], labels)
    return deltas is not None and bool(deltas["lab_encoder.output_layer.weight"].any())


run_script(has_bug)
