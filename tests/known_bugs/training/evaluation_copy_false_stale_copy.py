"""T4b: a model that was trained before `Site` opened is refused, if the round overwrites an earlier evaluation copy.

Nothing reads the copy's outdated values. The control creates the copy inside the round.
"""

import copy

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


class WideAndDeepClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__(class_count=16)
        self.wide_head = torch.nn.Linear(16, 16)
        torch.nn.init.normal_(self.wide_head.weight, std=1e-3)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return super().forward(features) + self.wide_head(features)


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = WideAndDeepClassifier(), create_cohort(1024, seed=0, class_count=16)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
        for _ in range(3):
            for rows in torch.randperm(len(labels)).split(64):
                take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
        optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
        evaluation_model = None if is_control else copy.deepcopy(model)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for rows in training_round.iterate_batches(range(len(labels)), range(len(labels)), batch_size=64):
                    take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
                evaluation_model = evaluation_model or copy.deepcopy(model)
                evaluation_model.load_state_dict(model.state_dict())
                print("sum of the trained weights:", sum(it.double().sum().item() for it in model.parameters()))
                try:
                    print("status", training_round.submit().status)
                except moefed.InvalidInputError as error:
                    print(f"InvalidInputError: {error}")
                    return True
    return False


run_script(has_bug)
