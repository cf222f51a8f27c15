"""Runs default campaigns without noise on small synthetic models, where only the limit on the step bounds the rate.

Usage: python -m experiments.private_training.stability SEED
"""

import json
import sys
import tempfile
from functools import partial
from pathlib import Path

import torch
from safetensors.torch import save_model
from torch import nn
from torch.nn import functional

import moefed.torch
from moefed.testing import LocalCluster

from .tasks import Classifier


class DeepModel(Classifier):
    def __init__(self, hidden_width, output_count):
        super().__init__(16, 16, hidden_width, 4)
        self.stem, self.head = nn.Linear(16, 16), nn.Linear(hidden_width, output_count)

    def forward(self, inputs):
        return self.head(super().forward(self.stem(inputs)))


def compute_loss(model, records):
    inputs, targets = records
    return (functional.mse_loss if targets.is_floating_point() else functional.cross_entropy)(model(inputs), targets)


def measure_losses(create_model, inputs, targets):
    losses, patients = [], dict(enumerate(zip(inputs.split(8), targets.split(8), strict=True)))
    with tempfile.TemporaryDirectory() as directory:
        save_model(model := create_model(), path := Path(directory, "model.safetensors"))
        with LocalCluster(
            path.parent / "cluster", path, round_duration="10h", options=["--backbone=shared"]
        ) as cluster:
            with (kit := cluster.get_site_config(0)).open("a") as file:
                file.write("epsilon = 1e8\n")
            with moefed.torch.Site(kit, create_model) as site:
                for training_round in site.iterate_rounds(40):
                    site.copy_weights(model)
                    losses.append(compute_loss(model, (inputs, targets)).item())
                    training_round.train_patients(patients, compute_loss)
                    training_round.submit()
                    cluster.close_round()
    return losses


def main():
    torch.manual_seed(int(sys.argv[1]))
    torch.set_num_threads(1)
    inputs = torch.randn(320, 16)
    labels, values = inputs[:, :4].argmax(1), (inputs[:, :1] + inputs[:, 1:2].abs() - 0.8) / 1.2
    for name, *arguments in (
        ("classifier", partial(DeepModel, 4, 4), inputs, labels),
        ("classifier with a head", partial(DeepModel, 32, 4), inputs, labels),
        ("uncentered classifier with a head", partial(DeepModel, 32, 4), inputs + 2, labels),
        ("regression", partial(Classifier, 16, 16, 1, 4), inputs, values),
        ("regression of small values", partial(Classifier, 16, 16, 1, 4), inputs, 0.1 * values),
        ("regression with a head", partial(DeepModel, 32, 1), inputs, values),
        ("regression of large values with a head", partial(DeepModel, 32, 1), inputs, 100 + 30 * values),
    ):
        losses = measure_losses(*arguments)
        ratios = {"highest": max(losses[1:]), "version_10": losses[10], "highest_of_last_10": max(losses[-10:])}
        print(
            json.dumps({"case": name} | {key: round(loss / losses[0], 3) for key, loss in ratios.items()}), flush=True
        )


if __name__ == "__main__":
    main()
