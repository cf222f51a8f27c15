"""OP3b: with `routing="manual"`, first-order MAML is withheld if its inner steps meet the floors.

Promise PRIV-15: training is withheld only until 64 records have reached it. Each outer step applies the gradient of 128
new patients, after three inner steps. The control has one inner step of 32 patients.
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
    model, (features, labels) = ManualClassifier(), create_cohort(4096, 0)
    inner_optimizer, optimizer = torch.optim.SGD(model.parameters(), 0.01), torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        for rows in torch.arange(4096).split(512):
            state = copy_state(model)
            for inner_rows in rows[: 32 if is_control else 384].split(128):
                take_step(inner_optimizer, compute_loss(inner_rows))
            optimizer.zero_grad()
            compute_loss(rows[384:]).backward()
            model.load_state_dict(state)
            optimizer.step()
        receipt = training_round.submit()
    print(f"{receipt.status}, withheld experts {receipt.withheld_experts}")
    return not receipt.is_acknowledged


if __name__ == "__main__":
    run_script(has_bug)
