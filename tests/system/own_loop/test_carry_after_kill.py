"""Carried progress on a small disk."""

import multiprocessing
import subprocess
import time

import pytest
import torch
from torch import nn

import moefed
import moefed.torch
from system.harness import Cluster

EXPERT_COUNT, WIDTH = 24, 512
MODEL_BYTES = EXPERT_COUNT * WIDTH * WIDTH * 4
SIZE_FACTOR = 3.5


class WideModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT, bias=False)
        self.gate.weight.data = torch.eye(EXPERT_COUNT, WIDTH)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))

    def forward(self, features):
        weights, choices = self.gate(features).softmax(1).max(1)
        output = torch.zeros_like(features)
        for index in choices.unique().tolist():
            (rows,) = torch.where(choices == index)
            output = output.index_add(0, rows, self.experts[index](features[rows]) * weights[rows, None])
        return output


def train_round(
    config_path,
):
    """Expert 0 has 128 records and is sent. The others have 10 new records, and are carried."""
    with moefed.torch.Site(config_path, model := WideModel()) as site:
        for training_round in site.iterate_rounds(1):
            experts = torch.cat([torch.zeros(128, dtype=torch.long), torch.arange(1, EXPERT_COUNT).repeat(10)])
            features = 0.1 * torch.randn(len(experts), WIDTH) + 3 * nn.functional.one_hot(experts, WIDTH)
            training_round.add_records([f"{training_round.base_version}-{row}" for row in range(len(features))])
            (model(features) - 1).square().mean().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            print(f"base {training_round.base_version}: {training_round.submit().status}", flush=True)


def test_site_restarts_after_kill_during_write_of_carry():
    """Regression: after one SIGKILL during the writes to `carry/`, the site fails with ENOSPC at every restart.

    The state directory is a tmpfs that holds the documented sizes: the cache, the spool, and the withheld experts
    twice. The killed process leaves files that no index names. Only a successful write of the index removes them, and
    they take the space that it needs.
    """
    cluster = Cluster(
        {name: it.numpy() for name, it in WideModel().state_dict().items()}, privacy="consortium", site_count=2
    )
    (state := cluster.get_state_directory(0)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(SIZE_FACTOR * MODEL_BYTES)}", "tmpfs", state], check=True)
    train_round(kit := cluster.get_kit(0))
    cluster.close_round()
    process = multiprocessing.get_context("spawn").Process(target=train_round, args=[kit])
    process.start()
    while process.is_alive() and (len(list((state / "carry").iterdir())) < 1.7 * EXPERT_COUNT):
        time.sleep(0.001)
    process.kill()
    process.join()
    with moefed.Site(kit) as client:
        client.resume_submissions()
        if len(client.list_receipts()) > 1:
            cluster.close_round()
    for _ in range(3):
        try:
            train_round(kit)
            return
        except moefed.StorageError as error:
            print(f"restart: {error}")
    file_count = len(list((state / "carry").iterdir()))
    pytest.fail(f"3 restarts failed: carry/ has {file_count} files for {EXPERT_COUNT - 1} experts")
