"""Passes that end after their release time, beside a punctual site."""

import multiprocessing
import time
from contextlib import contextmanager, suppress
from functools import partial

import moefed.torch
from system.harness import wait_until
from system.harness.local_cluster import start_private_cluster
from system.harness.models import PatientClassifier, create_labeled_patients


def run_punctual_site(config_path):
    patients = create_labeled_patients(30, seed=2)
    with (
        suppress(moefed.UnavailableError),
        moefed.torch.Site(config_path, PatientClassifier, timeout_seconds=5) as site,
    ):
        for training_round in site.iterate_rounds():
            training_round.train_patients(patients, PatientClassifier.compute_loss)
            training_round.submit()


@contextmanager
def open_slow_site(round_duration):
    """Yield the cluster and site 0, once the punctual site has published version 1."""
    model = PatientClassifier()
    with start_private_cluster(model, "--backbone=shared", site_count=2, round_duration=round_duration) as cluster:
        multiprocessing.get_context("spawn").Process(
            target=run_punctual_site, args=(cluster.get_site_config(1),)
        ).start()
        with moefed.torch.Site(cluster.get_site_config(0), PatientClassifier, patient_timeout_seconds=60) as site:
            wait_until(lambda: site.client.get_round().version > 0, 90, interval=0.05)
            yield cluster, site


def compute_late_loss(model, records, finish_at):
    time.sleep(max(0, finish_at - time.monotonic()))
    return model.compute_loss(records)


def get_deadline(site, training_round):
    return time.monotonic() + site.client.get_round().get_remaining_seconds(training_round.base_version + 1)


def submit_step(training_round, finish_at):
    training_round.train_patients(create_labeled_patients(30), partial(compute_late_loss, finish_at=finish_at))
    return training_round.submit()


def test_step_that_misses_its_release_time_before_shorter_rounds_is_acknowledged():
    with open_slow_site("15s") as (cluster, site):
        finish_at = get_deadline(site, training_round := next(site.iterate_rounds())) - 0.6
        cluster.run_command("settings", "set", "--round-duration=5s")
        assert submit_step(training_round, finish_at).is_acknowledged


def test_passes_that_always_end_most_of_a_period_late_are_not_always_refused():
    with open_slow_site("8s") as (_, site):
        statuses = [
            submit_step(training_round, get_deadline(site, training_round) + 0.9 * 8).status
            for training_round in site.iterate_rounds(3)
        ]
    assert statuses != ["refused"] * 3
