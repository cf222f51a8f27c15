"""OM4: with the routing hooks too, the first step after a rollback has no records.

Promise PRIV-15. docs/floors.md states this only for `routing="manual"`. The site tries a learning rate, restores the
base, and accumulates the gradients of 1,024 patients for one step. The control omits the trial.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    def compute_loss(rows):
        training_round.add_records(rows)
        return cross_entropy(model(features[rows]), labels[rows])

    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(1024, 0)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        base, batches = copy_state(model), torch.arange(1024).split(128)
        for rows in () if is_control else batches:
            take_step(optimizer, compute_loss(rows))
        model.load_state_dict(base)
        optimizer.zero_grad()
        for rows in batches:
            compute_loss(rows).backward()
        optimizer.step()
        receipt = training_round.submit()
    print(f"{receipt.status}, withheld experts {receipt.withheld_experts}")
    return bool(receipt.withheld_experts)


if __name__ == "__main__":
    run_script(has_bug)
