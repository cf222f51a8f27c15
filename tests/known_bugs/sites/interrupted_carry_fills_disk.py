"""PY-09, SITE-09: after one SIGKILL during the writes to `carry/`, the site fails with ENOSPC at every restart.

The state directory is a tmpfs that holds the documented sizes: the cache, the spool, and the withheld experts
twice. The killed process leaves files that no index names. Only a successful write of the index removes them, and they
take the space that it needs. The control kills the site after `submit` has returned.
"""

import os
import sys

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-Urm", sys.executable, *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
import atexit
import multiprocessing
import signal
import subprocess
import time

import harness
import torch
from torch import nn

import moefed.torch

EXPERT_COUNT, WIDTH = 24, 512
MODEL_BYTES = EXPERT_COUNT * WIDTH * WIDTH * 4
SIZE_FACTOR = float(os.environ.get("SIZE_FACTOR", 3.5))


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


def train_round(config_path, kills_itself=False):
    """Expert 0 has 128 records and is sent. The others have 10 new records, and are carried."""
    with moefed.torch.Site(config_path, model := WideModel()) as site:
        for training_round in site.iterate_rounds(1):
            experts = torch.cat([torch.zeros(128, dtype=torch.long), torch.arange(1, EXPERT_COUNT).repeat(10)])
            features = 0.1 * torch.randn(len(experts), WIDTH) + 3 * nn.functional.one_hot(experts, WIDTH)
            training_round.add_records([f"{training_round.base_version}-{row}" for row in range(len(features))])
            (model(features) - 1).square().mean().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            print(f"base {training_round.base_version}: {training_round.submit().status}", flush=True)
            if kills_itself:
                os.kill(os.getpid(), signal.SIGKILL)


def check_restarts():
    cluster = harness.Cluster({name: it.numpy() for name, it in WideModel().state_dict().items()}, privacy="consortium")
    (state := cluster.get_state_directory(0)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(SIZE_FACTOR * MODEL_BYTES)}", "tmpfs", state], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", state])
    train_round(kit := cluster.get_kit(0))
    cluster.close_round()
    process = multiprocessing.get_context("spawn").Process(target=train_round, args=(kit, harness.IS_CONTROL))
    process.start()
    while process.is_alive() and (harness.IS_CONTROL or len(list((state / "carry").iterdir())) < 1.7 * EXPERT_COUNT):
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
            harness.report_result(False, "the restarted site submitted")
        except moefed.StorageError as error:
            print(f"restart: {error}")
    file_count = len(list((state / "carry").iterdir()))
    harness.report_result(True, f"3 restarts failed: carry/ has {file_count} files for {EXPERT_COUNT - 1} experts")


if __name__ == "__main__":
    check_restarts()
