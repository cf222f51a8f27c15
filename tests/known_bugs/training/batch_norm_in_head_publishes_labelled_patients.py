"""UB9: the layer before a head's BatchNorm counts unlabelled rows as records, and publishes three labelled patients.

Only three of 1,024 synthetic patients have the second task's label. The head's last layer is withheld, but its first is
sent. The control has a LayerNorm in place of the BatchNorm.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch

LABELLED_PATIENTS = [77, 400, 900]


class OutcomeHead(nn.Module):
    def __init__(self, norm: nn.Module) -> None:
        super().__init__()
        self.hidden_layer, self.norm, self.output_layer = nn.Linear(128, 64), norm, nn.Linear(64, 5)

    def forward(self, hidden: Tensor) -> Tensor:
        return self.output_layer(self.norm(self.hidden_layer(hidden)).relu())


class MultitaskClassifier(MixtureClassifier):
    def __init__(self, norm: nn.Module) -> None:
        super().__init__(feature_count=128, width=128)
        self.outcome_head = OutcomeHead(norm)

    def forward(self, features: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        hidden = self.mix_experts(self.norm(self.encoder(features)))
        return self.head(hidden), self.outcome_head(hidden), hidden


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model = MultitaskClassifier(nn.LayerNorm(64) if is_control else nn.BatchNorm1d(64))
    features, (_, labels), outcomes = torch.randn(1024, 128), create_cohort(1024, seed=0), torch.full((1024,), -100)
    outcomes[LABELLED_PATIENTS] = torch.tensor([0, 2, 4])
    initial, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.002)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for rows in training_round.iterate_batches(range(1024), range(1024), batch_size=64):
                    logits, outcome_logits, _ = model(features[rows])
                    outcome_loss = cross_entropy(outcome_logits, outcomes[rows], reduction="sum")
                    take_step(optimizer, cross_entropy(logits, labels[rows]) + outcome_loss)
                receipt = training_round.submit()
                print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        published = read_version(cluster, cluster.close_round())
    if not (delta := published[name := "outcome_head.hidden_layer.weight"] - initial[name]).any():
        return False
    hidden = model(features)[2].detach()
    shares, patients = ((hidden @ torch.linalg.svd(delta).Vh[:3].T).norm(dim=1) / hidden.norm(dim=1)).topk(4)
    print(f"patients {patients.tolist()} have the shares {shares} in the delta's first three right singular vectors")
    return True


run_script(has_bug)
