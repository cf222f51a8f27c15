"""The cluster stops, reverts, finishes or lowers a limit during a private round, or the site's disk fills."""

import os
import re
import signal
import subprocess
import threading
import time
from functools import cache, partial
from pathlib import Path

import numpy as np
import pytest
import torch

import moefed.torch
from system.harness.local_cluster import run_site_command, set_epsilon, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import (
    ObservedPatients,
    compute_loss,
    compute_loss_metric,
    read_delta,
    take_private_step,
)

TIMEOUT_SECONDS = 30


def test_close_returns_during_an_outage():
    """`Site.close` gives up on its charged metrics while the cluster is down."""
    model, violations = (ClinicModel(), [])
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with start_private_cluster(model, round_duration="4s") as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
                for training_round in site.iterate_rounds():
                    training_round.evaluate_patients(create_patients(100), compute_loss_metric, {"loss": (0, 5)})
                    break
                cluster.stop()
                signal.alarm(TIMEOUT_SECONDS)
            signal.alarm(0)
        except KeyboardInterrupt:
            violations.append(f"Site.close had not returned after {TIMEOUT_SECONDS} s, with rounds of 4 s")
    assert not violations


def signal_nodes(cluster, signal_number):
    for path in Path(f"/proc/{cluster._process.pid}/task").glob("*/children"):
        for process_id in path.read_text().split():
            os.kill(int(process_id), signal_number)


def test_evaluation_waits_for_a_stalled_background_upload():
    """`evaluate_patients` after `submit_in_background` succeeds while the cluster does not answer."""
    model, patients, held_out = ClinicModel(), create_patients(30), create_patients(200, prefix="held-out")
    violations = []
    with (
        start_private_cluster(model, round_duration="6s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        for round_index, training_round in enumerate(site.iterate_rounds(2)):
            training_round.load_experts()
            training_round.train_patients(patients, compute_loss)
            if round_index == 0:
                training_round.submit()
                continue
            timer = threading.Timer(8, signal_nodes, [cluster, signal.SIGCONT])
            signal_nodes(cluster, signal.SIGSTOP)
            timer.start()
            training_round.submit_in_background()
            try:
                training_round.evaluate_patients(held_out, compute_loss_metric, {"loss": (0, 5)})
            except moefed.InvalidInputError as error:
                violations.append(f"evaluate_patients raised {error!r}")
            timer.join()
    assert not violations


def test_step_after_the_end_of_the_study_is_not_charged():
    """A `consortium` site charges no step if the study finishes during its passes."""
    with (
        start_private_cluster(ClinicModel(), "--backbone=shared", round_duration="15m") as cluster,
        moefed.torch.Site(select_consortium_mode(cluster.get_site_config(0)), ClinicModel) as site,
    ):
        epsilon = take_private_step(site, create_patients(20)).max_epsilon
        cluster.close_round()
        finish_study = cache(partial(cluster.run_command, "study", "finish"))
        assert take_private_step(site, ObservedPatients(create_patients(20), finish_study)).status == "withheld"
        assert run_site_command(cluster, "log")["max_epsilon"] == epsilon


def select_consortium_mode(config_path):
    config_path.write_text(config_path.read_text().replace('"differential"', '"consortium"'))
    return config_path


def test_late_step_after_a_revert_is_not_charged():
    @cache
    def revert_and_overrun():
        cluster.run_command("model", "revert", "--version", 0)
        time.sleep(7)

    with (
        start_private_cluster(ClinicModel(), round_duration="6s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        epsilon = take_private_step(site, create_patients(60)).max_epsilon
        assert take_private_step(site, ObservedPatients(create_patients(60), revert_and_overrun)).status == "withheld"
        assert run_site_command(cluster, "log")["max_epsilon"] == epsilon


def test_limit_that_is_lowered_during_a_round_does_not_end_the_loop():
    with (
        start_private_cluster(ClinicModel(), round_duration="12s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        lower_limit = cache(partial(cluster.run_command, "settings", "set", "--max-token-count=100"))
        receipt = take_private_step(site, ObservedPatients(create_patients(400), lower_limit))
    assert receipt.is_acknowledged or "lowered max_token_count" in receipt.next_step


def submit_bias_change(config_path, bias_change):
    with moefed.Site(select_consortium_mode(config_path)) as site:
        weights, counts = site.sync().read_weights(range(4)), dict.fromkeys(range(4), 1000)
        deltas = {name: np.full_like(it, bias_change * name.endswith("2.bias")) for name, it in weights.items()}
        site.sync(min_version=site.submit(0, deltas, counts, records=counts).round)


def compute_regression_loss(model, records):
    return (model(records) - records[:, :4]).square().mean()


def measure_step_norm(cluster, config_path):
    with moefed.torch.Site(config_path, ClinicModel) as site:
        receipt = take_private_step(site, create_patients(60, 1), compute_regression_loss)
        site.load_latest(receipt.round)
    return read_delta(cluster, receipt.round).norm().item()


def test_revert_restores_the_length_of_the_steps():
    """A step on a harmful version does not shorten the steps after its revert."""
    torch.manual_seed(0)
    with start_private_cluster(ClinicModel(), site_count=3) as cluster:
        config_paths, norms = [set_epsilon(cluster, 1e8, index) for index in range(2)], []
        submit_bias_change(cluster.get_site_config(2), 5)
        measure_step_norm(cluster, config_paths[0])
        for config_path in config_paths:
            cluster.run_command("model", "revert", "--version", 0)
            norms.append(measure_step_norm(cluster, config_path))
    assert norms[0] >= 0.7 * norms[1]


def test_log_omits_metrics_that_a_full_disk_left_uncharged(tmp_path):
    @cache
    def fill_disk():
        status = os.statvfs(tmp_path)
        filler_path.write_bytes(bytes((status.f_bavail - 3) * status.f_frsize))

    def evaluate_version(patients):
        with moefed.torch.Site(kit, ClinicModel) as site:
            site.load_latest()
            site.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 2)})

    with start_private_cluster(ClinicModel(), round_duration="10s") as cluster:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", tmp_path], check=True)
        kit, filler_path = cluster.get_site_config(0), tmp_path / "filler"
        kit.write_text(re.sub(r"state_directory = .*", f'state_directory = "{tmp_path}/state"', kit.read_text()))
        with pytest.raises(moefed.StorageError):
            evaluate_version(ObservedPatients(create_patients(1000), fill_disk))
        filler_path.unlink()
        evaluate_version(create_patients(1000))
        log = subprocess.check_output([cluster.binary, "site", "log", f"--config={kit}"], text=True)
    assert len(re.findall(r"^\s+sent\s+loss =", log, re.MULTILINE)) == 1, log
