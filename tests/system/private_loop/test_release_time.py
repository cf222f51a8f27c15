"""A private step reaches a round that accepts it, at a time that no patient affects."""

import contextlib
import subprocess
import time
from functools import partial
from pathlib import Path

import pytest

import moefed.torch
from system.harness import expect_failure
from system.harness.local_cluster import run_site_command, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import (
    compute_loss,
    compute_loss_metric,
    take_private_step,
)
from system.private_loop.stalling_proxy import run_punctual_site


def test_step_follows_an_early_close():
    """After an early close, a charged step is sent before the deadline of the next, shorter round."""
    with (
        start_private_cluster(ClinicModel(), site_count=2, round_duration="30s") as cluster,
        run_punctual_site(cluster.get_site_config(1)),
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        training_round = next(site.iterate_rounds())
        training_round.train_patients(create_patients(10), compute_loss)
        cluster.run_command("settings", "set", "--round-duration", "6s")
        cluster.close_round()
        assert training_round.submit().status == "deferred"


ROUND_SECONDS = 6


def compute_slow_loss(model, tokens):
    time.sleep(ROUND_SECONDS * (len(tokens) == 100))
    return model.compute_loss(tokens)


@pytest.mark.parametrize("timeout_seconds", [1, 60])
def test_slow_patient_does_not_move_the_upload(timeout_seconds):
    cohort, upload_times = create_patients(30), []
    with (
        start_private_cluster(ClinicModel(), round_duration=f"{ROUND_SECONDS}s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel, patient_timeout_seconds=timeout_seconds) as site,
    ):
        for patients in cohort, cohort, cohort | create_patients(1, token_count=100, prefix="added"):
            take_private_step(site, patients, compute_slow_loss)
            upload_times.append(time.monotonic())
    with expect_failure("S7") if timeout_seconds > ROUND_SECONDS else contextlib.nullcontext():
        assert upload_times[-1] - upload_times[-2] <= 1.5 * ROUND_SECONDS


def test_upload_of_over_a_round_does_not_expire():
    """A step whose upload takes 1.2 rounds is either counted or not charged."""
    round_seconds = 7
    model, patients, violations = ClinicModel(hidden_width=32768), create_patients(5), []
    expert_bits = 32 * sum(parameter.numel() for parameter in model.experts[0].parameters())
    uplink_mbps = expert_bits / 1e6 / (1.2 * round_seconds)
    policy = moefed.torch.UploadPolicy(encoding="raw", max_experts=1)
    with (
        start_private_cluster(model, site_count=2, round_duration=f"{round_seconds}s") as cluster,
        run_punctual_site(cluster.get_site_config(1)),
        moefed.torch.Site(
            cluster.get_site_config(0), partial(ClinicModel, hidden_width=32768), policy, max_uplink_mbps=uplink_mbps
        ) as site,
    ):
        epsilon = 0
        for training_round in site.iterate_rounds(2):
            training_round.train_patients(patients, compute_loss)
            receipt = training_round.submit()
            previous_epsilon, epsilon = epsilon, run_site_command(cluster, "log")["max_epsilon"]
            print(f"base {receipt.base_version}: {receipt.status} ({receipt.reason}); epsilon {epsilon}")
            if epsilon > previous_epsilon and receipt.status == "refused":
                violations.append(f"the step on base {receipt.base_version} was charged, and is {receipt.reason}")
    with expect_failure("XB6", strict=False):
        assert not violations


FSYNC_DELAY_MICROSECONDS = 1_200_000


@contextlib.contextmanager
def delay_fsyncs(cluster):
    paths = Path(f"/proc/{cluster._process.pid}/task").glob("*/children")
    process_options = [f"--attach={process_id}" for path in paths for process_id in path.read_text().split()]
    injection = f"--inject=fsync,fdatasync:delay_exit={FSYNC_DELAY_MICROSECONDS}"
    command = ["strace", "-fqq", "--output=/dev/null", "--trace=fsync,fdatasync", injection, *process_options]
    with subprocess.Popen(command) as tracer:
        try:
            yield
            assert tracer.poll() is None, "strace exited"
        finally:
            tracer.terminate()


def test_close_waits_for_a_site_whose_witness_and_report_a_slow_ledger_delays():
    with (
        start_private_cluster(ClinicModel(), site_count=2, round_duration="30s") as cluster,
        run_punctual_site(cluster.get_site_config(1)),
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        training_round = next(site.iterate_rounds())
        deadline = time.monotonic() + site.client.get_round().remaining_seconds
        training_round.evaluate_patients(create_patients(5, prefix="held-out"), compute_loss_metric, {"loss": (0, 5)})
        training_round.train_patients(create_patients(5), compute_loss)
        time.sleep(deadline - 3.5 - time.monotonic())
        with delay_fsyncs(cluster):
            receipt = training_round.submit()
    assert receipt.status == "accepted"
