"""VC12: constant one-hot class codes beside a parameter count as rare words, although every patient trains them.

The round has 32 steps and 1,024 synthetic patients. The control has dense codes.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class PrototypeClassifier(MixtureClassifier):
    def __init__(self, class_codes: Tensor) -> None:
        super().__init__()
        self.prototypes, self.projection = nn.Parameter(torch.randn(6, 32)), nn.Linear(38, 32)
        self.class_codes = class_codes

    def forward(self, features: Tensor) -> Tensor:
        hidden, keys = self.encoder(features), self.projection(torch.cat([self.prototypes, self.class_codes], 1))
        return self.head(self.mix_experts(self.norm(hidden + (hidden @ keys.T).softmax(1) @ keys)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    features, labels = create_cohort(PATIENT_COUNT, seed=0)
    deltas = publish_round(PrototypeClassifier(torch.randn(6, 6) if is_control else torch.eye(6)), [features], labels)
    return deltas is None or not deltas["projection.weight"][:, -6:].any()


run_script(has_bug)
