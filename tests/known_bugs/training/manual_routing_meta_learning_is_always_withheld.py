"""OM1: with `routing="manual"`, a loop that restores the weights before each step never sends anything.

Promise PRIV-15: training is withheld only until 64 records have reached it. Each step of first-order MAML applies the
gradient of 128 new patients. The control counts with the routing hooks.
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
    model, (features, labels) = (MixtureClassifier if is_control else ManualClassifier)(), create_cohort(1280, 0)
    inner_optimizer, optimizer = torch.optim.SGD(model.parameters(), 0.01), torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="hooks" if is_control else "manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        for rows in torch.arange(1280).split(160):
            state = copy_state(model)
            take_step(inner_optimizer, compute_loss(rows[:32]))
            optimizer.zero_grad()
            compute_loss(rows[32:]).backward()
            model.load_state_dict(state)
            optimizer.step()
        receipt = training_round.submit()
    print(f"{receipt.status}, withheld experts {receipt.withheld_experts}")
    return not receipt.is_acknowledged


if __name__ == "__main__":
    run_script(has_bug)
