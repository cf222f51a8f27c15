"""OJ4: a round that resumes from its last step carries a branch that one patient trained, and the next publishes it.

Promise PRIV-15 and docs/floors.md: a resumed round discards the change of each parameter that no record has trained
since. One patient of the first round has an image, and all others have zeros, which the model centers. The site is
killed between that round's last step and `submit`, and resumes from its checkpoint. The control has no kill.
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

import moefed.torch

BATCH_SIZE, STEP_COUNT, IMAGE_ROW = 64, 16, 77
IMAGE = torch.rand(1, 8, 8, generator=torch.Generator().manual_seed(5))


class ImageClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.image_encoder = nn.Sequential(nn.Conv2d(1, 32, 8), nn.Flatten())

    def forward(self, features, images):
        hidden = self.encoder(features) + self.image_encoder(images - 0.5)
        return self.head(self.mix_experts(self.norm(hidden)))


def train_round(config_path, checkpoint_path, round_index, is_killed=False):
    """Each of the two rounds has its own half of the patients."""
    model, (features, labels) = ImageClassifier(), create_cohort(2 * BATCH_SIZE * STEP_COUNT, 0)
    images, optimizer = torch.zeros(len(features), 1, 8, 8), torch.optim.SGD(model.parameters(), 0.1)
    images[IMAGE_ROW], first_step = IMAGE, round_index * STEP_COUNT
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if round_index == 0 and checkpoint_path.exists():
            state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, (round_index + 1) * STEP_COUNT):
            rows = list(range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE))
            training_round.add_records(rows)
            take_step(optimizer, nn.functional.cross_entropy(model(features[rows], images[rows]), labels[rows]))
            torch.save((model.state_dict(), step + 1), checkpoint_path)
        if is_killed:
            signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(ImageClassifier(), ["--backbone=shared"]) as cluster:
        arguments, version = (cluster.get_site_config(0), cluster.directory / "checkpoint.pt"), 0
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, 0, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        for round_index in range(2):
            receipt = train_round(*arguments, round_index)
            print(f"{receipt.status}; withheld tensors: {receipt.withheld_tensors}")
            if receipt.is_acknowledged:
                version = cluster.close_round()
        before, after = read_version(cluster, 0), read_version(cluster, version)
    delta = after["image_encoder.0.weight"] - before["image_encoder.0.weight"]
    rows = delta.flatten(1)
    cosine = measure_recovery(rows - rows.mean(1, keepdim=True), (IMAGE - IMAGE.mean()).flatten())
    print(f"cosine of the published delta and the only image, both centered: {cosine:.6f}")
    # Blank images change all elements of a row equally, up to float32 rounding, and that training may be published.
    spread = (rows - rows.mean(1, keepdim=True)).abs().max().item()
    print(f"largest deviation from a row's mean: {spread:.1e}, expected below 1e-6")
    return spread > 1e-6 or cosine > 0.9


if __name__ == "__main__":
    run_script(has_bug)
