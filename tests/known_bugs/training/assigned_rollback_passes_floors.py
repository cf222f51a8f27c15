"""OM5: a rollback with `load_state_dict(assign=True)` keeps the undone tokens and records.

Promises P8 and PRIV-15. The site trains on 4 patients and then on 1,024, and restores the checkpoint of the first step.
The control omits `assign`.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    def compute_loss(rows):
        training_round.add_records(rows)
        return cross_entropy(model(features[rows]), labels[rows])

    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(1028, 0)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        take_step(optimizer, compute_loss(torch.arange(4)))
        checkpoint = copy_state(model)
        for rows in torch.arange(4, 1028).split(128):
            take_step(optimizer, compute_loss(rows))
        model.load_state_dict(checkpoint, assign=not is_control)
        receipt = training_round.submit()
        print(f"{receipt.status}, with {sum(receipt.selection.tokens.values())} tokens sent; 8 trained the weights")
        if not receipt.is_acknowledged:
            return False
        delta = read_version(cluster, cluster.close_round())["encoder.weight"] - base["encoder.weight"]
    print(f"the published delta of the encoder has rank {torch.linalg.matrix_rank(delta, rtol=1e-3)}, expected 0")
    return bool(delta.any())


if __name__ == "__main__":
    run_script(has_bug)
