"""A model whose settings object contains an immutable dict has 0 records for every expert, so nothing is sent.

The forward pass never reads the settings. The control uses a mutable dict.
"""

from dataclasses import dataclass

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch.fx.immutable_collections import immutable_dict
from torch.nn.functional import cross_entropy

import moefed.torch


@dataclass
class DataSettings:
    label_names: dict[int, str]


@dataclass
class Settings:
    data: DataSettings


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, dataset = MixtureClassifier(), torch.utils.data.TensorDataset(*create_cohort(512, seed=0))
    model.settings = Settings(DataSettings((dict if is_control else immutable_dict)({0: "healthy"})))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
                take_step(optimizer, cross_entropy(model(features), labels))
            print("status", status := training_round.submit().status)
    return status != "accepted"


run_script(has_bug)
