"""T29b: verification advances a schedule whose class has `__slots__`, so training differs from plain PyTorch.

The published model must equal the same steps without moefed. The control's schedule has a `__dict__`.
"""

import copy
from dataclasses import make_dataclass

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import Tensor
from torch.nn.functional import cross_entropy

import moefed.torch


class AnnealedClassifier(MixtureClassifier):
    def __init__(self, has_slots: bool) -> None:
        super().__init__()
        self.schedule = make_dataclass("Schedule", ["step_count"], slots=has_slots)(0)

    def forward(self, features: Tensor) -> Tensor:
        self.schedule.step_count += 1
        return super().forward(features) / (2 * 0.9**self.schedule.step_count)


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = AnnealedClassifier(has_slots=not is_control), create_cohort(1024, seed=0)
    plain_model, batches = copy.deepcopy(model), []
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for rows in training_round.iterate_batches(range(1024), range(1024), batch_size=64):
                    take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
                    batches.append(rows)
                print("status", training_round.submit().status)
        published = read_version(cluster, cluster.close_round())
    optimizer = torch.optim.SGD(plain_model.parameters(), lr=0.1)
    for rows in batches:
        take_step(optimizer, cross_entropy(plain_model(features[rows]), labels[rows]))
    difference = max(float((published[name] - tensor).abs().max()) for name, tensor in copy_state(plain_model).items())
    print(
        f"step_count {model.schedule.step_count} after {len(batches)} steps; largest weight difference {difference:.5f}"
    )
    return difference > 1e-6


run_script(has_bug)
