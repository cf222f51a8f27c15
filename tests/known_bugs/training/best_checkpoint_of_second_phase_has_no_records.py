"""OM11: a checkpoint from early in a round's second phase has none of that phase's records.

Promise PRIV-15: training is withheld only until 64 records have reached it. The site trains its head for 200 steps, and
then its experts. It restores their best checkpoint, which 1,024 patients have trained. The control stops at that step.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    def train_rows(prefixes, all_rows, batch_size):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(name.startswith(prefixes))
        for rows in all_rows.split(batch_size):
            training_round.add_records(rows)
            take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))

    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(3200, 0)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        train_rows(("head",), torch.arange(3200), 16)
        train_rows(("gate", "experts"), torch.arange(1024), 128)
        best_state = copy_state(model)
        if not is_control:
            train_rows(("gate", "experts"), torch.arange(1024, 3200), 128)
        model.load_state_dict(best_state)
        receipt = training_round.submit()
    print(f"{receipt.status}, withheld experts {receipt.withheld_experts}")
    return bool(receipt.withheld_experts)


if __name__ == "__main__":
    run_script(has_bug)
