"""OB10: a rollback is not detected in a round's second phase, if that trains only parameters that the first one froze.

Promises P8 and PRIV-15, and docs/floors.md: if the weights return to those of an earlier step, so do the counts. The
site trains its head, then the experts on 1,024 patients, returns to the start of that phase, and trains on 4 patients.
In the control, the second phase trains the head too.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    def train_rows(prefixes, row_count):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(name.startswith(prefixes))
        optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.05)
        for rows in torch.arange(row_count).split(128):
            training_round.add_records(rows)
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))

    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(1024, 0)
    prefixes = ("gate", "experts", "head") if is_control else ("gate", "experts")
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        train_rows(("head",), 512)
        checkpoint = copy_state(model)
        train_rows(prefixes, 1024)
        model.load_state_dict(checkpoint)
        train_rows(prefixes, 4)
        receipt = training_round.submit()
        print(f"{receipt.status}, with {sum(receipt.selection.tokens.values())} tokens sent; 8 trained the experts")
        if not receipt.is_acknowledged:
            return False
        published = read_version(cluster, cluster.close_round())
    deltas = (published[name] - checkpoint[name] for name in (f"experts.{it}.0.weight" for it in range(4)))
    ranks = [int(torch.linalg.matrix_rank(it, rtol=1e-3)) for it in deltas]
    print(f"the experts' published deltas have the ranks {ranks}")
    return True


if __name__ == "__main__":
    run_script(has_bug)
