"""OP1: undone steps keep their counts if the loop calls `record_routing` under `no_grad`, outside the model's call.

Promises P8 and PRIV-15, and docs/floors.md: if the weights return to those of an earlier step, so do the counts. The
site returns to the base after 512 patients, and trains on 4. The control calls `record_routing` with gradients enabled.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    class ManualClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            self.expert_indexes = self.gate(hidden).topk(2).indices
            return super().mix_experts(hidden)

    torch.manual_seed(0)
    model, (features, labels) = ManualClassifier(), create_cohort(516, 0)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        for trial_rows in torch.arange(516).split(512):
            model.load_state_dict(base)
            optimizer = torch.optim.SGD(model.parameters(), 0.05)
            for rows in trial_rows.split(128):
                training_round.add_records(rows)
                loss = torch.nn.functional.cross_entropy(model(features[rows]), labels[rows])
                with torch.set_grad_enabled(is_control):
                    site.record_routing(model.expert_indexes, is_training=True)
                take_step(optimizer, loss)
        receipt = training_round.submit()
        print(f"{receipt.status}, with {sum(receipt.selection.tokens.values())} tokens sent; 8 trained the weights")
        if not receipt.is_acknowledged:
            return False
        delta = read_version(cluster, cluster.close_round())["encoder.weight"] - base["encoder.weight"]
    print(f"the published delta of the encoder has rank {torch.linalg.matrix_rank(delta, rtol=1e-3)}, expected 0")
    return True


if __name__ == "__main__":
    run_script(has_bug)
