"""WA1: a convolution that also encodes constant label descriptions publishes the column of one patient's rare code.

Only one of 1,024 synthetic patients has the last code. In the control, another layer encodes the descriptions.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn

CODE_COUNT, COMMON_CODE_COUNT = 40, 20


class DescriptionClassifier(MixtureClassifier):
    def __init__(self, shares_encoder: bool) -> None:
        super().__init__()
        self.code_encoder = nn.Conv1d(CODE_COUNT, 32, 1)
        self.label_encoder = None if shares_encoder else nn.Conv1d(CODE_COUNT, 32, 1)
        self.descriptions = create_codes(6, 5)

    def forward(self, features: Tensor, visits: Tensor) -> Tensor:
        hidden = self.encoder(features) + self.code_encoder(visits.mT).mean(2)
        keys = (self.label_encoder or self.code_encoder)(self.descriptions.mT).mean(2)
        return self.head(self.mix_experts(self.norm(hidden + (hidden @ keys.T).softmax(1) @ keys)))


def create_codes(row_count: int, length: int) -> Tensor:
    return nn.functional.one_hot(torch.randint(COMMON_CODE_COUNT, (row_count, length)), CODE_COUNT).float()


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), visits = create_cohort(PATIENT_COUNT, seed=0), create_codes(PATIENT_COUNT, 9)
    visits[PLANTED_PATIENT, 4, -1] = 1
    deltas = publish_round(DescriptionClassifier(not is_control), [features, visits], labels)
    if deltas is None:
        return False
    changed_codes = deltas["code_encoder.weight"].any(0).nonzero()[:, 0].tolist()
    print(f"codes with a changed column: {changed_codes}")
    return CODE_COUNT - 1 in changed_codes


run_script(has_bug)
