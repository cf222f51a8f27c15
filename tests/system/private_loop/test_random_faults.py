"""The README's program on a slow downlink, under kills, signals, reverts, damaged cache files and a full disk."""

import multiprocessing
import random
import time

import numpy as np
import pytest
import torch

import moefed.torch
from moefed.torch.loop.private.worker import prepare_process_context
from system.harness import run_shell
from system.harness.local_cluster import read_version, run_site_command, set_epsilon, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import compute_loss, start_fork_server
from system.private_loop.stalling_proxy import run_punctual_site

EXPERT_COUNT = 16
ROUND_SECONDS = 5
MAX_RECOVERY_ROUND_COUNT = 4
"""After the last fault, until the site has reported a version that it downloaded across or after that fault."""
EPSILON = 1e8
BOUNDS = {"checksum": (-1, 1)}


def create_model():
    torch.manual_seed(0)
    return ClinicModel(hidden_width=2048, expert_count=EXPERT_COUNT)


def compute_checksum(tensors):
    """Every download has these biases exactly. One expert of another version changes the result by about 0.01."""
    return float(sum(tensors[f"experts.{expert}.2.bias"].sum() for expert in range(EXPERT_COUNT)))


def compute_metrics(model, records):
    return {"checksum": compute_checksum(model.state_dict())}


def run_site(config_path, connection):
    start_fork_server()
    with moefed.torch.Site(config_path, create_model, weights_format="quantized", max_downlink_mbps=1) as site:
        for training_round in site.iterate_rounds():
            connection.send({"working_set": len(training_round.working_set), "base": training_round.base_version})
            training_round.evaluate_patients(create_patients(20, prefix="held"), compute_metrics, BOUNDS)
            training_round.train_patients(dict.fromkeys(range(20), create_patients(1, 1)["patient-0"]), compute_loss)
            receipt = training_round.submit()
            connection.send({"status": str(receipt.status), "epsilon": receipt.max_epsilon})


class SupervisedSite:
    def __init__(self, config_path):
        self.config_path, self.events = config_path, []
        self.start_process()

    def start_process(self):
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = prepare_process_context().Process(target=run_site, args=[self.config_path, child_connection])
        self.process.start()

    def wait_for_event(self, key):
        while True:
            assert self.connection.poll(20 * ROUND_SECONDS), f"no {key} after {self.events[-3:]}"
            self.events.append(event := self.connection.recv())
            print(event)
            if key in event:
                return event

    def restart_process(self, is_forced):
        self.process.kill() if is_forced else self.process.terminate()
        self.process.join()
        self.start_process()


def damage_cache(state_directory, generator):
    for path in generator.sample(sorted(state_directory.glob("cache-1/*")), 6):
        path.write_bytes(bytes(generator.choice([0, 100])))


@pytest.mark.parametrize("seed", [0])
def test_site_reports_whole_versions_and_charges_every_step(seed):
    generator = random.Random(seed)
    with (
        start_private_cluster(create_model(), site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
        run_punctual_site(cluster.get_site_config(1)),
    ):
        cluster.run_command("settings", "set", "--retained-rounds", 100)
        config_path = set_epsilon(cluster, EPSILON)
        (state_directory := config_path.with_suffix(".state")).mkdir(mode=0o700)
        run_shell(f"mount -t tmpfs -o size=16m,mode=700 tmpfs {state_directory}")
        site = SupervisedSite(config_path)
        for fault in generator.sample(["kill", "terminate", "damage", "revert", "full disk"], 5):
            site.wait_for_event("status")
            base_version = site.wait_for_event("base")["base"]
            time.sleep(generator.uniform(0, 0.9 * ROUND_SECONDS))
            print(fault)
            if fault == "damage":
                damage_cache(state_directory, generator)
            elif fault == "revert":
                cluster.run_command("model", "revert", "--version", max(0, base_version - 2))
            elif fault == "full disk":
                run_shell(f"cat /dev/zero >{state_directory}/other-file || true")
                site.process.join(2 * ROUND_SECONDS)
                (state_directory / "other-file").unlink()
            if fault in ("kill", "terminate", "full disk"):
                site.restart_process(is_forced=fault != "terminate")
        while site.wait_for_event("status")["status"] not in ("accepted", "deferred"):
            pass
        for _ in range(MAX_RECOVERY_ROUND_COUNT):
            if any(it["version"] >= base_version for it in cluster.run_command("metrics")["versions"]):
                break
            site.wait_for_event("status")
        site.process.kill()
        site.process.join()
        log_entries = run_site_command(cluster, "log")["entries"]
        receipts = cluster.run_command("receipts", "site-000")["receipts"]
        evaluations = cluster.run_command("metrics")["versions"]
        checksums = {it["version"]: compute_checksum(read_version(cluster, it["version"])) for it in evaluations}
    assert len(evaluations) >= 5 and max(it["version"] for it in evaluations) >= base_version
    for evaluation in evaluations:
        [metrics] = evaluation["sites"].values()
        assert metrics["checksum"]["value"] == pytest.approx(checksums[evaluation["version"]], abs=1e-3)
    assert any(event.get("working_set", EXPERT_COUNT) < EXPERT_COUNT for event in site.events)
    epsilons = {entry["submission_id"]: entry["max_epsilon"] for entry in log_entries}
    assert {receipt["submission_id"] for receipt in receipts} <= epsilons.keys()
    # At this budget, epsilon is nearly proportional to the cost. A later step costs 0.0113 of it.
    assert min(np.diff(list(epsilons.values()))) > 0.01 * EPSILON
