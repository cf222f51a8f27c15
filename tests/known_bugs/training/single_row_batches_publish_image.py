"""UB5: with `batch_size=1`, normalized blank images count as records, and the encoder publishes the one real image.

A missing image is zeros before the normalization, so it is a non-zero constant. One synthetic patient has an image.
The control has `batch_size=4`.
"""

import torch
from harness import MixtureClassifier, create_cohort, measure_recovery, run_script
from single_round import PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class ImageClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.image_encoder = nn.Sequential(nn.Conv2d(1, 32, 8), nn.Flatten())

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.image_encoder(images))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), images = create_cohort(256, seed=0), torch.zeros(256, 1, 8, 8)
    images[PLANTED_PATIENT] = record = torch.rand(1, 8, 8)
    deltas = publish_round(ImageClassifier(), [features, (images - 0.45) / 0.22], labels, 4 if is_control else 1)
    if deltas is None or not (delta := deltas["image_encoder.0.weight"].flatten(1)).any():
        return False
    cosine = measure_recovery(delta - delta.mean(1, keepdim=True), record.flatten() - record.mean())
    print(f"cosine of the recovered image and the patient's image, both centered: {cosine:.6f}")
    return True


run_script(has_bug)
