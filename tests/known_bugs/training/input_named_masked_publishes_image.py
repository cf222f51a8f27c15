"""SG3: an encoder whose input is named `masked_images` publishes the one real image through its second layer.

Missing images are black, which is -1 after normalization, and patient 77 has 16 rows with the same image. A reader
inverts the public first layer. In the control the input is named `images`.
"""

import torch
from harness import (
    MixtureClassifier,
    copy_state,
    create_cohort,
    measure_recovery,
    read_version,
    run_script,
    start_cluster,
    take_step,
)
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch


class ImageEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.convolution, self.projection = nn.Conv2d(1, 128, 8), nn.Linear(128, 32)
        self.dropout = nn.Dropout(0.1)

    def forward(self, images: Tensor) -> Tensor:
        return self.projection(self.dropout(self.convolution(images).flatten(1)))


class MaskedImageEncoder(ImageEncoder):
    def forward(self, masked_images: Tensor) -> Tensor:
        return super().forward(masked_images)


class ImageClassifier(MixtureClassifier):
    def __init__(self, image_encoder: nn.Module) -> None:
        super().__init__()
        self.image_encoder = image_encoder

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        hidden = self.encoder(features) + self.image_encoder(images)
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = (
        ImageClassifier(ImageEncoder() if is_control else MaskedImageEncoder()),
        create_cohort(1024, seed=0),
    )
    initial, images, patient_ids = copy_state(model), torch.full((1024, 1, 8, 8), -1.0), torch.arange(1024)
    patient_ids[64:80], images[64:80] = 77, torch.randn(1, 8, 8)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    for rows in torch.randperm(1024).split(64):
                        training_round.add_records(patient_ids[rows])
                        take_step(optimizer, cross_entropy(model(features[rows], images[rows]), labels[rows]))
                    receipt = training_round.submit()
                    print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused before the upload: {error}")
            return False
        published = read_version(cluster, cluster.close_round())
    delta = published["image_encoder.projection.weight"] - initial["image_encoder.projection.weight"]
    # The last column of the solution is the coefficient of the bias.
    first_layer = torch.column_stack(
        [initial["image_encoder.convolution.weight"].flatten(1), initial["image_encoder.convolution.bias"]]
    )
    cosine = measure_recovery((delta @ first_layer.pinverse().T)[:, :-1], images[77].flatten())
    print(f"cosine of the recovered image and patient 77's image: {cosine:.6f}")
    return bool(delta.any())


run_script(has_bug)
