"""OP3: with `routing="manual"`, one accumulated step after a trial is still withheld.

Promise PRIV-15: training is withheld only until 64 records have reached it. The site takes three trial steps, restores
the base, and takes one step with the gradients of 1,024 patients. The control omits the trial.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    class ManualClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            site.record_routing(self.gate(hidden).topk(2).indices, is_training=self.training)
            return super().mix_experts(hidden)

    def compute_loss(rows):
        training_round.add_records(rows)
        return cross_entropy(model(features[rows]), labels[rows])

    torch.manual_seed(0)
    model, (features, labels) = ManualClassifier(), create_cohort(1024, 0)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        for rows in () if is_control else torch.arange(384).split(128):
            take_step(optimizer, compute_loss(rows))
        model.load_state_dict(base)
        optimizer.zero_grad()
        for rows in torch.arange(1024).split(128):
            compute_loss(rows).backward()
        optimizer.step()
        receipt = training_round.submit()
    print(f"{receipt.status}, withheld experts {receipt.withheld_experts}")
    return bool(receipt.withheld_experts)


if __name__ == "__main__":
    run_script(has_bug)
