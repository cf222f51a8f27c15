"""VC10: the blank images of carried rounds count as records when a later round has the only real image.

Each round has 40 new synthetic patients, so the site carries its progress, and the third has the image. In the
control, the first round has it.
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


class ImageClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.image_encoder = nn.Linear(64, 32)

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.image_encoder(images - 0.1))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels), images = ImageClassifier(), create_cohort(200, seed=0), torch.zeros(200, 64)
    images[10 if is_control else 90] = image = torch.randn(64)
    initial, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.02)
    with start_cluster(model, ["--backbone=shared"], site_count=2) as cluster:
        with (
            moefed.torch.Site(cluster.get_site_config(0), model) as site,
            moefed.torch.Site(cluster.get_site_config(1), other_model := ImageClassifier()) as other_site,
        ):
            other_optimizer = torch.optim.SGD(other_model.experts.parameters(), lr=0.02)
            for index, training_round in enumerate(site.iterate_rounds(5)):
                training_round.add_records(rows := list(range(40 * index, 40 * index + 40)))
                take_step(optimizer, cross_entropy(model(features[rows], images[rows]), labels[rows]))
                receipt = training_round.submit()
                print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
                for other_round in other_site.iterate_rounds(1):
                    other_round.add_records(range(200))
                    take_step(other_optimizer, cross_entropy(other_model(features, images * 0), labels))
                    other_round.submit()
                version = cluster.close_round()
        delta = read_version(cluster, version)[name := "image_encoder.weight"] - initial[name]
    cosine = measure_recovery(delta - delta.mean(1, keepdim=True), image - image.mean())
    print(f"the image is recovered with cosine {cosine:.3f}")
    return cosine > 0.9


run_script(has_bug)
