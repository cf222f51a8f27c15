"""WA2: a feature tokenizer publishes the row of a feature that two patients have, if their rounds are carried.

Each of two rounds has 40 new synthetic patients in one batch, of whom one has the last feature. In the control, one
round has all 80 in one batch.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch


class FeatureTokenizer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.randn(12, 32))

    def forward(self, values: Tensor) -> Tensor:
        return values[..., None] * self.weight


class LabClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__(expert_count=2)
        self.tokenizer = FeatureTokenizer()

    def forward(self, features: Tensor, values: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.tokenizer(values).tanh().mean(1))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels), values = LabClassifier(), create_cohort(80, seed=0), torch.randn(80, 12)
    values[torch.arange(80) % 40 != 7, -1] = 0
    initial, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.02)
    with start_cluster(model, ["--backbone=shared"], site_count=2) as cluster:
        with (
            moefed.torch.Site(cluster.get_site_config(0), model) as site,
            moefed.torch.Site(cluster.get_site_config(1), other_model := LabClassifier()) as other_site,
        ):
            other_optimizer = torch.optim.SGD(other_model.experts.parameters(), lr=0.02)
            for rows in torch.arange(80).chunk(1 if is_control else 2):
                for training_round in site.iterate_rounds(1):
                    for _ in range(4):
                        training_round.add_records(rows)
                        take_step(optimizer, cross_entropy(model(features[rows], values[rows]), labels[rows]))
                    receipt = training_round.submit()
                    print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
                for other_round in other_site.iterate_rounds(1):
                    other_round.add_records(range(80))
                    take_step(other_optimizer, cross_entropy(other_model(features, torch.randn(80, 12)), labels))
                    other_round.submit()
                version = cluster.close_round()
        delta = read_version(cluster, version)[name := "tokenizer.weight"] - initial[name]
    print(f"features with a changed row: {delta.any(1).nonzero()[:, 0].tolist()}")
    return bool(delta[-1].any())


run_script(has_bug)
