"""OJ1: a round that resumes through `torch.distributed.checkpoint` publishes a branch that one patient has trained.

Promise PRIV-15: a shared module is withheld until 64 records have reached it. One of 1,024 patients has an image. The
site is killed after that patient's step, and resumes the round with `set_state_dict`, which first initializes the
optimizer with a step at a learning rate of 0. The control restores the same checkpoint with `load_state_dict`.
"""

import multiprocessing
import signal

import torch
from harness import (
    MixtureClassifier,
    create_cohort,
    measure_recovery,
    read_version,
    run_script,
    start_cluster,
    take_step,
)
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import moefed.torch

BATCH_SIZE, STEP_COUNT, KILLED_STEP, IMAGE_ROW = 64, 16, 4, 77
IMAGE = torch.rand(1, 8, 8, generator=torch.Generator().manual_seed(5))


class ImageClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.image_encoder = nn.Sequential(nn.Conv2d(1, 32, 8), nn.Flatten())

    def forward(self, features, images):
        hidden, rows = self.encoder(features), images.flatten(1).any(1).nonzero().flatten()
        if len(rows):
            hidden = hidden.index_add(0, rows, self.image_encoder(images[rows]))
        return self.head(self.mix_experts(self.norm(hidden)))


def train_round(config_path, checkpoint_path, is_killed, is_control=False):
    model, (features, labels) = ImageClassifier(), create_cohort(BATCH_SIZE * STEP_COUNT, 0)
    images, optimizer = torch.zeros(len(features), 1, 8, 8), torch.optim.SGD(model.parameters(), 0.1, 0.9)
    images[IMAGE_ROW], first_step = IMAGE, 0
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, optimizer_state, first_step = torch.load(checkpoint_path)
            if is_control:
                model.load_state_dict(state)
            else:
                set_state_dict(model, optimizer, model_state_dict=state, optim_state_dict=optimizer_state)
        for step in range(first_step, STEP_COUNT):
            rows = list(range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE))
            training_round.add_records(rows)
            take_step(optimizer, nn.functional.cross_entropy(model(features[rows], images[rows]), labels[rows]))
            torch.save((*get_state_dict(model, optimizer), step + 1), checkpoint_path)
            if is_killed and step == KILLED_STEP:
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(ImageClassifier(), ["--backbone=shared"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt"
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments, False, is_control)
        print(f"{receipt.status}; withheld tensors: {receipt.withheld_tensors}")
        assert receipt.is_acknowledged
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    delta = after["image_encoder.0.weight"] - before["image_encoder.0.weight"]
    print(
        f"cosine of the published delta and the only image: {measure_recovery(delta.flatten(1), IMAGE.flatten()):.6f}"
    )
    return bool(delta.any())


if __name__ == "__main__":
    run_script(has_bug)
