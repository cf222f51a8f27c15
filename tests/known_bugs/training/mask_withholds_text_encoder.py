"""SF3: an encoder that receives strings and a float mask is withheld, although 1,024 patients trained it.

Most rows of the mask are all ones, so they are taken for placeholders. The control passes the same mask as booleans.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch


class ReportEncoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first_layer, self.second_layer = nn.Linear(16, 32), nn.Linear(32, 32)

    def forward(self, reports: list[str], mask: Tensor) -> Tensor:
        values = torch.tensor([[float(word) for word in report.split()] for report in reports])
        return self.second_layer(self.first_layer(values * mask).relu())


class ReportClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.report_encoder = ReportEncoder()

    def forward(self, features: Tensor, reports: list[str], mask: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.report_encoder(reports, mask))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = ReportClassifier(), create_cohort(1024, seed=0)
    reports = [" ".join(map(str, values)) for values in torch.randn(1024, 16).tolist()]
    mask = torch.ones(1024, 16, dtype=torch.bool if is_control else torch.float32)
    mask[::40, 8:] = 0
    initial, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.1)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for rows in torch.randperm(1024).split(64):
                    training_round.add_records(rows)
                    logits = model(features[rows], [reports[row] for row in rows], mask[rows])
                    take_step(optimizer, cross_entropy(logits, labels[rows]))
                receipt = training_round.submit()
                print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        published = read_version(cluster, cluster.close_round())
    return any(torch.equal(published[name], initial[name]) for name in initial if name.startswith("report_encoder"))


run_script(has_bug)
