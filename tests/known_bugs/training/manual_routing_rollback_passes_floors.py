"""OB9: with `routing="manual"`, steps that a rollback has undone keep their tokens and records if training continues.

Promises P8 and PRIV-15, and docs/floors.md: if the weights return to those of an earlier step, so do the counts. The
site returns to the base after 512 patients, and trains on 4. The control counts with the routing hooks.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    class ManualClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            site.record_routing(self.gate(hidden).topk(2).indices, is_training=self.training)
            return super().mix_experts(hidden)

    torch.manual_seed(0)
    model, (features, labels) = (MixtureClassifier if is_control else ManualClassifier)(), create_cohort(516, 0)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="hooks" if is_control else "manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        for trial_rows in torch.arange(516).split(512):
            model.load_state_dict(base)
            optimizer = torch.optim.SGD(model.parameters(), 0.05)
            for rows in trial_rows.split(128):
                training_round.add_records(rows)
                take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
        receipt = training_round.submit()
        print(f"{receipt.status}, with {sum(receipt.selection.tokens.values())} tokens sent; 8 trained the weights")
        if not receipt.is_acknowledged:
            return False
        delta = read_version(cluster, cluster.close_round())["encoder.weight"] - base["encoder.weight"]
    print(f"the published delta of the encoder has rank {torch.linalg.matrix_rank(delta, rtol=1e-3)}, expected 0")
    return True


if __name__ == "__main__":
    run_script(has_bug)
