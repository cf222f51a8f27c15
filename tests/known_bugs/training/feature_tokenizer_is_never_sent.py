"""UB7: one binary feature of 8% of the patients discards the whole matrix of a feature tokenizer, without an error.

The tokenizer is FT-Transformer's: `features[..., None] * weight + bias`. Every synthetic patient trains 15 of its 16
rows, and over 64 patients train the other. In the control, half of the patients have the binary feature.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class FeatureTokenizer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight, self.bias = nn.Parameter(torch.randn(16, 8)), nn.Parameter(torch.zeros(16, 8))

    def forward(self, features: Tensor) -> Tensor:
        return features[..., None] * self.weight + self.bias


class TabularClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__(feature_count=16 * 8)
        self.tokenizer = FeatureTokenizer()

    def forward(self, features: Tensor) -> Tensor:
        return super().forward(self.tokenizer(features).flatten(1))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = TabularClassifier(), create_cohort(PATIENT_COUNT, seed=0)
    features[:, 0] = torch.arange(PATIENT_COUNT) % (2 if is_control else 12) == 0
    if (deltas := publish_round(model, [features], labels, batch_size=20)) is None:
        return False
    changed_row_count = int(deltas["tokenizer.weight"].any(1).sum())
    print(
        f"{int(features[:, 0].sum())} patients have the binary feature; {changed_row_count} of 16 rows were published"
    )
    return changed_row_count < 15


run_script(has_bug)
