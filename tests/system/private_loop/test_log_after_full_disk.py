"""The site's log after a private step that a full disk prevented."""

import shutil
import subprocess

import torch
from torch import nn

import moefed.torch
from system.harness import Cluster

FREE_BYTES = 28 << 10


class DenseMixture(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(8, 2, bias=False)
        self.experts = nn.ModuleList(nn.Linear(8, 8) for _ in range(2))

    def forward(self, features):
        weights = self.gate(features).softmax(1)
        return sum(weights[:, index, None] * expert(features) for index, expert in enumerate(self.experts))


def compute_loss(model, records):
    return (model(records) - 1).square().mean()


def test_log_does_not_list_unsent_step_as_accepted():
    """Regression: after a full disk, `site log` lists a private step that never left the site as sent and accepted.

    The disk has room for the spool and the log's entry, but not for `patient-budgets`, so `train_patients` raises
    `StorageError` and the spool is deleted unsent. The restarted site takes the round's only step. The state directory
    is a tmpfs in a private mount namespace.
    """

    def take_step(fills_disk):
        with moefed.torch.Site(cluster.get_kit(0), DenseMixture) as site:
            for training_round in site.iterate_rounds(1):
                if fills_disk:
                    (state / "filler").write_bytes(bytes(shutil.disk_usage(state).free - FREE_BYTES))
                training_round.train_patients(patients, compute_loss)
                print("submit:", training_round.submit().status)

    patients, model = dict(enumerate(torch.randn(1200, 1, 8))), DenseMixture()
    weights = {name: it.numpy() for name, it in model.state_dict().items()}
    cluster = Cluster(weights, description='[settings]\nround_duration = "15s"', privacy="differential", site_count=2)
    cluster.run_command("round", "pause", check=True)
    (state := cluster.get_state_directory(0)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", state], check=True)
    try:
        take_step(fills_disk=True)
    except moefed.StorageError as error:
        print(error)
        (state / "filler").unlink()
        take_step(fills_disk=False)
    print(text := cluster.run_command("site", "log", "--config", cluster.get_kit(0), check=True).stdout)
    accepted_count = text.count("base version 0: accepted")
    assert accepted_count == 1, f"`site log` lists {accepted_count} accepted steps for base 0, expected 1"
