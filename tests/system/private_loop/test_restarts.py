"""A site's process is killed between the end of its passes and the release time."""

import multiprocessing
import time

import pytest
import torch

import moefed.torch
from moefed.torch.loop.private.update import MOMENTUM
from moefed.torch.loop.private.worker import prepare_process_context
from system.harness import sleep_until
from system.harness.local_cluster import run_site_command, set_epsilon, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import (
    compute_loss,
    compute_loss_metric,
    read_delta,
    start_fork_server,
    take_private_step,
)
from system.private_loop.stalling_proxy import run_punctual_site

ROUND_SECONDS = 24
ROUND_EPSILON = 1.8008
"""That of one evaluation and a campaign's first step."""


def train_round(config_path, loading_seconds, work_seconds, signal_step=lambda: None):
    with moefed.torch.Site(config_path, ClinicModel) as site:
        for training_round in site.iterate_rounds(1):
            assert not site.resumed_receipts
            time.sleep(loading_seconds)
            training_round.evaluate_patients(create_patients(200, prefix="held"), compute_loss_metric, {"loss": (0, 5)})
            training_round.train_patients(create_patients(20), compute_loss)
            signal_step()
            time.sleep(work_seconds)
            training_round.submit()


def serve_round(connection):
    start_fork_server()
    connection.send("ready")
    train_round(*connection.recv(), lambda: connection.send("trained"))


def start_doomed_site():
    """Returns a function with the arguments of `train_round`, which kills a process once that has computed its step."""
    connection, child_connection = multiprocessing.Pipe()
    (process := prepare_process_context().Process(target=serve_round, args=[child_connection])).start()
    assert connection.recv() == "ready"

    def train_until_killed(*arguments):
        connection.send(arguments)
        assert connection.poll(120) and connection.recv() == "trained"
        process.kill()
        process.join()

    return train_until_killed


@pytest.mark.parametrize(
    ("loading_share", "work_share", "restart_share", "expected_status"),
    [(0, 0, 0, "accepted"), (0.6, 0, 0, "deferred"), (0, 0.7, 0.3, "deferred")],
    ids=["at-once", "slow-loading", "work-before-submit"],
)
def test_step_and_metrics_count_once_after_a_kill(loading_share, work_share, restart_share, expected_status):
    """The restarted script does all of its work again, and is deferred if that no longer fits the round."""
    train_until_killed = start_doomed_site()
    with (
        start_private_cluster(ClinicModel(), site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
        run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    ):
        restart_at = (
            time.monotonic() + punctual_site.get_round().remaining_seconds - (1 - restart_share) * ROUND_SECONDS
        )
        arguments = cluster.get_site_config(0), loading_share * ROUND_SECONDS, work_share * ROUND_SECONDS
        train_until_killed(*arguments)
        sleep_until(restart_at)
        train_round(*arguments)
        statuses = [receipt["status"] for receipt in cluster.run_command("receipts", "site-000")["receipts"]]
        log = run_site_command(cluster, "log")
        stored_versions = {entry["version"] for entry in cluster.run_command("metrics")["versions"]}
    assert [entry["report"]["version"] for entry in log["reports"] if entry["is_sent"]] == [*stored_versions] == [0]
    assert (statuses, log["max_epsilon"]) == ([expected_status], ROUND_EPSILON)


def test_momentum_has_exactly_the_sent_steps_after_a_kill():
    """With a tiny rate, both gradients are equal, so the second step is longer only by the first one's momentum."""
    torch.manual_seed(0)
    train_until_killed = start_doomed_site()
    with start_private_cluster(ClinicModel(), '--training-config={"max_rate": 0.001}', round_duration="6s") as cluster:
        train_until_killed(config_path := set_epsilon(cluster, 1e8), 0, 60)
        receipts = []
        while not receipts or receipts[-1].round < 2:
            with moefed.torch.Site(config_path, ClinicModel) as site:
                receipts.append(take_private_step(site, create_patients(20)))
                site.load_latest(receipts[-1].round)
        ratio = read_delta(cluster, 2).norm() / read_delta(cluster, 1).norm()
    assert ratio == pytest.approx(1 + MOMENTUM**2 / (1 + MOMENTUM), abs=0.1)
