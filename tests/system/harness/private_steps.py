"""Steps of the private loop, and callbacks that its worker can import."""

import json
import os
from multiprocessing import forkserver, resource_tracker, util
from unittest.mock import patch

import torch

from moefed.torch.loop.private.charges import RoundCharges
from system.harness.local_cluster import read_version


def start_fork_server():
    """Forks the workers' server from this process, which has imported PyTorch. Call it before any thread starts.

    Otherwise the first `Site` would start an interpreter, whose imports take seconds of the test's rounds.
    """

    def fork_interpreter(path, arguments, descriptors):
        if process_id := os.fork():
            return process_id
        forkserver._forkserver.__init__()  # The caller holds its lock.
        try:
            exec(arguments[-1], {})
        finally:
            os._exit(0)

    resource_tracker.ensure_running()
    with patch.object(util, "spawnv_passfds", fork_interpreter):
        forkserver.ensure_running()


def compute_loss(model, records):
    return model.compute_loss(records)


def compute_loss_metric(model, records):
    return {"loss": model.compute_loss(records)}


class ObservedPatients(dict):
    """Calls `observe_read` in the script's process, during the passes."""

    def __init__(self, patients, observe_read):
        super().__init__(patients)
        self.observe_read = observe_read

    def __getitem__(self, identifier):
        self.observe_read()
        return super().__getitem__(identifier)


def take_private_step(site, patients, compute_loss=compute_loss):
    for training_round in site.iterate_rounds(1):
        training_round.train_patients(patients, compute_loss)
        receipt = training_round.submit()
    return receipt


def start_campaign(cluster, campaign):
    """Restarts the open round, which then has the new settings."""
    cluster.run_command("settings", "set", "--training-config", json.dumps({"campaign": campaign}))
    cluster.run_command("round", "pause")
    cluster.run_command("round", "resume")


def skip_release_waits():
    """Lets the `differential` sites of this process submit at once, so that the test can close the rounds."""
    RoundCharges._wait_for_release = lambda _: None


def read_delta(cluster, version):
    before, after = (read_version(cluster, index) for index in (version - 1, version))
    return torch.cat([(after[name] - before[name]).flatten() for name in before])
