"""UB10: after a restart, a round with only blank images lifts one real image's carried progress over the floors.

Each round takes 16 steps, which is half of a pass. The first has the only image of 1,024 synthetic patients, and is
withheld. The second has only normalized zeros. The control runs both rounds in one process.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from harness import (
    MixtureClassifier,
    copy_state,
    create_cohort,
    measure_recovery,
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
        self.image_encoder = nn.Sequential(nn.Conv2d(1, 32, 8), nn.Flatten())

    def forward(self, features: Tensor, images: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.image_encoder(images))))


def create_image() -> Tensor:
    return torch.rand(1, 8, 8, generator=torch.Generator().manual_seed(77))


def run_site(config_path: Path, round_count: int) -> None:
    model, (features, labels), images = ImageClassifier(), create_cohort(1024, seed=0), torch.zeros(1024, 1, 8, 8)
    images[77] = create_image()
    images = (images - 0.45) / 0.22
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(round_count):
            for rows in torch.arange(1024).chunk(2)[training_round.base_version].split(32):
                training_round.add_records(rows)
                take_step(optimizer, cross_entropy(model(features[rows], images[rows]), labels[rows]))
            receipt = training_round.submit()
            print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}", flush=True)


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    initial = copy_state(model := ImageClassifier())["image_encoder.0.weight"].flatten(1)
    with start_cluster(model, ["--backbone=shared"], round_duration="5s") as cluster:
        for round_count in [2] if is_control else [1, 1]:
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                executor.submit(run_site, cluster.get_site_config(0), round_count).result()
        with moefed.Site(cluster.get_site_config(0)) as reader:
            published = torch.from_numpy(reader.sync(min_version=2).read_gate()["image_encoder.0.weight"])
    delta = published.flatten(1) - initial
    image = create_image().flatten()
    cosine = measure_recovery(delta - delta.mean(1, keepdim=True), image - image.mean())
    print(f"cosine of the recovered image and patient 77's image: {cosine:.6f}")
    return cosine > 0.9


if __name__ == "__main__":
    run_script(has_bug)
