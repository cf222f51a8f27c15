"""A reservation changes what a router adds to its own buffers, and the cluster publishes the result.

The router moves its balancing bias by 0.001 in each of 16 training passes, so no element may change by more than 0.016.
The control has no reservation.
"""

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


class BalancedRouter(torch.nn.Linear):
    def __init__(self) -> None:
        super().__init__(32, 4, bias=False)
        self.register_buffer("balancing_bias", torch.zeros(4))

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        logits = super().forward(hidden) + self.balancing_bias
        if self.training:
            loads = logits.topk(2).indices.flatten().bincount(minlength=4).float()
            self.balancing_bias += 0.001 * (loads.mean() - loads).sign()
        return logits


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, dataset = MixtureClassifier(), torch.utils.data.TensorDataset(*create_cohort(1024, seed=0))
    model.gate = BalancedRouter()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with (
        start_cluster(model, ["--backbone=shared", *([] if is_control else ["--reserve=2,3=site-000"])]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for features, labels in training_round.iterate_batches(dataset, range(1024), batch_size=64):
                take_step(optimizer, cross_entropy(model(features), labels))
            trained_bias = model.gate.balancing_bias.clone()
            print("status", training_round.submit().status)
        published_bias = read_version(cluster, cluster.close_round())["gate.balancing_bias"]
    print(f"trained bias {trained_bias}, published bias {published_bias}")
    return bool(torch.cat([trained_bias, published_bias]).abs().max() > 0.017)


run_script(has_bug)
