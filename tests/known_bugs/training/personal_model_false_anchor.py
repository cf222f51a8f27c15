"""A site that trains a personal model towards the shared one, as in Ditto, is refused for an outdated anchor.

The penalty has the detached shared weights, so no gradient of it reaches the shared model, whose delta is that of plain
training. The control trains the personal model without the penalty.
"""

import copy

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, dataset = MixtureClassifier(), torch.utils.data.TensorDataset(*create_cohort(512, seed=0))
    personal_model = copy.deepcopy(model)
    optimizer, personal_optimizer = (torch.optim.SGD(it.parameters(), lr=0.1) for it in (model, personal_model))
    with (
        start_cluster(MixtureClassifier(), ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
                take_step(optimizer, cross_entropy(model(features), labels))
                pairs = zip(personal_model.parameters(), model.parameters(), strict=True)
                penalty = 0 if is_control else sum((own - shared.detach()).square().sum() for own, shared in pairs)
                take_step(personal_optimizer, cross_entropy(personal_model(features), labels) + 0.1 * penalty)
            try:
                print("status", training_round.submit().status)
            except moefed.InvalidInputError as error:
                print(f"InvalidInputError: {error}")
                return True
    return False


run_script(has_bug)
