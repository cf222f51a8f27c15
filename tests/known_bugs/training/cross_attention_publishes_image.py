"""UB4: cross-attention counts zero-filled keys and values as records, and publishes the one real image's features.

Only one synthetic patient has an image, as two precomputed feature vectors. The control uses the image as the query
too, which makes it the module's first input.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class FusionClassifier(MixtureClassifier):
    def __init__(self, is_cross_attention: bool) -> None:
        super().__init__()
        self.attention, self.is_cross_attention = nn.MultiheadAttention(32, 4, batch_first=True), is_cross_attention

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        hidden = self.encoder(features)
        attended, _ = self.attention(hidden[:, None] if self.is_cross_attention else images, images, images)
        return self.head(self.mix_experts(self.norm(hidden + attended.mean(1))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), images = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 2, 32)
    images[PLANTED_PATIENT] = record = torch.randn(2, 32)
    deltas = publish_round(FusionClassifier(not is_control), [features, images], labels)
    if deltas is None or not (value_delta := deltas["attention.in_proj_weight"].chunk(3)[2]).any():
        return False
    share = (record @ torch.linalg.svd(value_delta).Vh[:2].T).norm() / record.norm()
    print(f"share of the patient's image features in the delta's first two right singular vectors: {share:.6f}")
    return True


run_script(has_bug)
