"""SA6: a model is refused for moving rows if an attribute with `__slots__` is a key of a dictionary that it reads.

The verification's copy of that attribute has another identity, so the replay raises `KeyError`. The control's class
compares by value.
"""

from dataclasses import dataclass

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch import Tensor
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control: bool) -> bool:
    @dataclass(frozen=True, slots=True, eq=is_control)
    class Modality:
        name: str

    class ScaledClassifier(MixtureClassifier):
        def __init__(self) -> None:
            super().__init__()
            self.modality = Modality("radiograph")
            self.scales = {self.modality: 2.0}

        def forward(self, features: Tensor) -> Tensor:
            return super().forward(features * self.scales[self.modality])

    torch.manual_seed(0)
    model, dataset = ScaledClassifier(), torch.utils.data.TensorDataset(*create_cohort(1024, seed=0))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    for features, labels in training_round.iterate_batches(dataset, range(1024), batch_size=32):
                        take_step(optimizer, cross_entropy(model(features), labels))
                    print("status", status := training_round.submit().status)
        except moefed.ModelMismatchError as error:
            print(f"ModelMismatchError: {error}")
            return True
    return status != "accepted"


run_script(has_bug)
