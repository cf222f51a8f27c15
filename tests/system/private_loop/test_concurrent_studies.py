"""Two sites, with one kit each, take private steps in two studies at once, while they and a node are killed."""

import math
import multiprocessing
import os
import random
import signal
import subprocess
import time

import numpy as np

import moefed.torch
from moefed.torch.loop.private.worker import prepare_process_context
from system.harness.local_cluster import run_site_command, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import compute_loss, start_fork_server

STUDIES = ["default", "sepsis"]
ROUND_SECONDS = 4
LIFETIME_PRECISION = 2.34563
"""The square of mu for epsilon 8 at delta 1e-6."""
WITHDRAWN_PATIENT = "patient-7"


class RecordingPatients(dict):
    def __init__(self, patients):
        super().__init__(patients)
        self.read_identifiers = set()

    def __getitem__(self, identifier):
        self.read_identifiers.add(identifier)
        return super().__getitem__(identifier)


def run_site(config_path, study, connection):
    start_fork_server()
    patients = RecordingPatients(create_patients(20))
    with moefed.torch.Site(config_path, ClinicModel, study=study) as site:
        for training_round in site.iterate_rounds():
            patients.read_identifiers.clear()
            started_at = time.time()
            training_round.train_patients(patients, compute_loss)
            receipt = training_round.submit()
            if receipt.is_acknowledged:
                connection.send((started_at, receipt.submission_id, patients.read_identifiers))


class SupervisedSite:
    def __init__(self, config_path, study):
        self.config_path, self.study, self.submission_ids = config_path, study, set()
        self.start_process()

    def start_process(self):
        self.connection, child_connection = multiprocessing.Pipe()
        arguments = [self.config_path, self.study, child_connection]
        self.process = prepare_process_context().Process(target=run_site, args=arguments)
        self.process.start()

    def wait_for_step(self, earliest_time):
        """Returns the identifiers that an acknowledged step has read, if it began after `earliest_time`."""
        while True:
            assert self.connection.poll(30 * ROUND_SECONDS), f"{self.config_path.name} is stalled in {self.study}"
            started_at, submission_id, identifiers = self.connection.recv()
            self.submission_ids.add(submission_id)
            if started_at > earliest_time:
                return identifiers

    def kill_process(self):
        self.process.kill()
        self.process.join()


def compute_delta(epsilon, precision):
    """Integrates the privacy loss of Gaussian mechanisms whose squared mu add to `precision`."""
    values, step = np.linspace(0, 12, 120_000, retstep=True)
    densities = [np.exp(-((values - mean) ** 2) / 2) / math.sqrt(math.tau) for mean in (math.sqrt(precision), 0)]
    return np.maximum(densities[0] - math.exp(epsilon) * densities[1], 0).sum() * step


def compute_remaining_share(step_count):
    """Returns what the first steps of one default campaign leave of a budget, by the documented schedule."""
    return 1 - (5 + (step_count - 1) * 37 / 39) / 84


def test_two_studies_share_each_patients_budget_under_kills():
    generator = random.Random(0)
    with start_private_cluster(ClinicModel(), site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster:
        cluster.run_command(
            "study", "create", "sepsis", "--model", cluster.model_path, "--backbone=shared", "--like=default"
        )
        sites = [SupervisedSite(cluster.get_site_config(index), study) for index in range(2) for study in STUDIES]
        assert all(WITHDRAWN_PATIENT in site.wait_for_step(0) for site in sites)
        for killed_sites in [sites[:1], sites[1:3], [], sites]:
            time.sleep(generator.uniform(0, ROUND_SECONDS))
            if not killed_sites:
                os.kill(int(next(cluster.directory.glob("nodes/*/pid")).read_text()), signal.SIGKILL)
            for site in killed_sites:
                site.kill_process()
                site.start_process()
            killed_at = time.time()
            for site in sites:
                site.wait_for_step(killed_at)
        command = [cluster.binary, "site", "exclude", "-", f"--config={cluster.get_site_config(0)}"]
        assert subprocess.run(command, input=WITHDRAWN_PATIENT.encode("utf-16"), check=False).returncode == 2
        subprocess.run(command, input=f"{WITHDRAWN_PATIENT} \r\n".encode(), check=True)
        excluded_at = time.time()
        assert [len(site.wait_for_step(excluded_at)) for site in sites] == [19, 19, 20, 20]
        for site in sites:
            site.kill_process()

        log = run_site_command(cluster, "log")
        step_counts = []
        for site in sites[:2]:
            receipts = cluster.run_command("receipts", "site-000", "--study", site.study)["receipts"]
            entries = [entry for entry in log["entries"] if entry["study"] == site.study and entry.get("max_epsilon")]
            received_ids = {receipt["submission_id"] for receipt in receipts}
            assert site.submission_ids <= received_ids <= {entry.get("submission_id") for entry in entries}
            assert len({receipt["base_version"] for receipt in receipts}) == len(receipts) >= 6
            assert min(np.diff([entry["max_epsilon"] for entry in entries])) >= 0
            version = cluster.run_command("status", "--study", site.study)["version"]
            assert cluster.run_command("audit", "--version", version, "--study", site.study)["matches"]
            step_counts.append(len(receipts))
        state_directory = cluster.get_site_config(0).with_suffix(".state")
        files = [path for path in state_directory.rglob("*") if path.is_file()]
        assert not any(WITHDRAWN_PATIENT.encode() in path.read_bytes() for path in files)
    # Each step spends its share of what both studies have left. Steps that overlap spend slightly more.
    precision = LIFETIME_PRECISION * (1 - math.prod(map(compute_remaining_share, step_counts)))
    assert compute_delta(log["max_epsilon"], precision) <= 1e-6
    assert max(log["study_epsilons"].values()) < log["max_epsilon"] < 8
    assert log["excluded_patient_count"] == 2  # With and without the blank.
