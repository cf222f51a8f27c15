"""PB1: the zero initial state of a recurrent cell makes every row of its matrix a rare word.

The cell computes `features @ input_weight + state @ state_weight`, and 512 patients train both matrices. The control's
initial state is also zero, but requires a gradient.
"""

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch import nn

import moefed.torch


class RecurrentCell(nn.Module):
    def __init__(self):
        super().__init__()
        self.input_weight = nn.Parameter(torch.randn(12, 16) / 4)
        self.state_weight = nn.Parameter(torch.randn(16, 16) / 4)

    def forward(self, features, state):
        return (features @ self.input_weight + state @ self.state_weight).tanh()


class RecurrentClassifier(MixtureClassifier):
    def __init__(self, is_control):
        super().__init__()
        self.cell, self.is_control = RecurrentCell(), is_control

    def forward(self, series):
        state = torch.zeros(len(series), 16, requires_grad=self.is_control)
        for features in series.unbind(1):
            state = self.cell(features, state)
        return super().forward(state)


def has_bug(is_control):
    torch.manual_seed(0)
    model, series, (_, labels) = RecurrentClassifier(is_control), torch.randn(512, 5, 12), create_cohort(512, 1)
    optimizer = torch.optim.Adam(model.parameters(), 0.001)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(3):
            for rows in training_round.iterate_batches(range(512), range(512), batch_size=64):
                take_step(optimizer, nn.functional.cross_entropy(model(series[rows]), labels[rows]))
            receipt = training_round.submit()
            print(receipt.status, receipt.withheld_tensors)
            version = cluster.close_round()
        before, after = (read_version(cluster, it)["cell.state_weight"] for it in (0, version))
    row_count = int((before != after).any(1).sum())
    print(f"{row_count} rows of cell.state_weight have changed in 3 rounds, expected 16")
    return row_count < 16


if __name__ == "__main__":
    run_script(has_bug)
