"""A site that adds the last merge's direction to its gradients, as in FedCM, is refused for an outdated anchor.

The term `previous - current` is constant in the round, and moves the weights away from the previous version. The
control computes the same term before the first backward pass, which gives the same delta.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, dataset = MixtureClassifier(), torch.utils.data.TensorDataset(*create_cohort(512, seed=0))
    optimizer, current = torch.optim.SGD(model.parameters(), lr=0.1), copy_state(model)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(2):
            previous, current = current, copy_state(model)
            momentum = {name: previous[name] - current[name] for name in current} if is_control else None
            for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
                optimizer.zero_grad()
                cross_entropy(model(features), labels).backward()
                for name, parameter in model.named_parameters():
                    parameter.grad.add_(momentum[name] if momentum else previous[name] - current[name], alpha=0.5)
                optimizer.step()
            try:
                print("status", training_round.submit().status)
            except moefed.InvalidInputError as error:
                print(f"InvalidInputError: {error}")
                return True
            cluster.close_round()
    return False


run_script(has_bug)
