"""VC3: with batches of one row, a cross-attention counts projected blank images as records, and is published.

Only one of 1,024 synthetic patients has an image. The control has batches of 32 rows.
"""

import torch
from harness import MixtureClassifier, create_cohort, measure_recovery, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class FusionClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.image_encoder, self.attention = nn.Linear(16, 32), nn.MultiheadAttention(32, 2, batch_first=True)

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        hidden, memory = self.encoder(features), self.image_encoder(images * 0.5 - 1)
        hidden = hidden + self.attention(hidden[:, None], memory, memory)[0][:, 0]
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), images = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 2, 16)
    images[PLANTED_PATIENT] = image = torch.randn(2, 16)
    deltas = publish_round(model := FusionClassifier(), [features, images], labels, 32 if is_control else 1)
    if deltas is None or not (key_delta := deltas["attention.in_proj_weight"][32:64]).any():
        return False
    difference = model.image_encoder.weight.detach() @ (image[0] - image[1])
    print(f"cosine with the difference of the patient's two patches: {measure_recovery(key_delta, difference):.3f}")
    return True


run_script(has_bug)
