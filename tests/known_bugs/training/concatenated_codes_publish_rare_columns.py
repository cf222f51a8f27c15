"""UB3: a linear layer that reads diagnosis codes concatenated with a trained embedding publishes one patient's codes.

Codes 30 to 59 occur only in one synthetic patient. The control detaches the embedding of the patient's sex.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn

CODE_COUNT, COMMON_CODE_COUNT = 60, 30
RARE_CODES = [33, 47, 58]


class CodeClassifier(MixtureClassifier):
    def __init__(self, trains_embedding: bool) -> None:
        super().__init__(feature_count=CODE_COUNT + 4)
        self.sex_embedding, self.trains_embedding = nn.Embedding(2, 4), trains_embedding

    def forward(self, codes: Tensor, sexes: Tensor) -> Tensor:
        embeddings = self.sex_embedding(sexes)
        return super().forward(torch.cat([codes, embeddings if self.trains_embedding else embeddings.detach()], 1))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (_, labels), codes = create_cohort(PATIENT_COUNT, seed=0), (torch.rand(PATIENT_COUNT, CODE_COUNT) < 0.15).float()
    codes[:, COMMON_CODE_COUNT:] = 0
    codes[PLANTED_PATIENT, RARE_CODES] = 1
    deltas = publish_round(CodeClassifier(not is_control), [codes, torch.randint(2, (PATIENT_COUNT,))], labels)
    if deltas is None:
        return False
    published_codes = [it for it in range(COMMON_CODE_COUNT, CODE_COUNT) if deltas["encoder.weight"][:, it].any()]
    print(f"rare codes with a published change: {published_codes}, the patient has {RARE_CODES}")
    return bool(published_codes)


run_script(has_bug)
