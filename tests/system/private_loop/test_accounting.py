"""A receipt's epsilon, checked against the noise that the site added and an accountant that shares no code with it."""

import numpy as np
import pytest

import moefed.torch
from moefed.torch.loop.private.passes import PatientPasses
from system.harness.local_cluster import start_private_cluster
from system.harness.models import PatientClassifier, create_labeled_patients
from system.harness.private_steps import compute_loss, compute_loss_metric, skip_release_waits

DELTA, PATIENT_COUNT = 1e-6, 200


def compute_epsilon(deviations):
    """Convolves the discretized privacy loss distributions of Gaussian mechanisms of sensitivity 1."""
    losses = np.fft.fftfreq(1 << 18, 1 / 40)
    spectrum = 1
    for mu in 1 / np.array(deviations):
        density = np.exp(-(((losses - mu**2 / 2) / mu) ** 2) / 2)
        spectrum = spectrum * np.fft.rfft(density / density.sum())
    probabilities, low, high = np.fft.irfft(spectrum), 0, 20
    while high - low > 1e-6:
        middle = (low + high) / 2
        delta = probabilities @ np.maximum(0, 1 - np.exp(middle - losses))
        low, high = (middle, high) if delta > DELTA else (low, middle)
    return high


def test_epsilon_covers_every_noisy_sum_of_steps_evaluations_and_a_recount():
    def record_sums(*arguments, **keywords):
        sums = compute_noisy_sums(*arguments, **keywords)
        releases.extend(sums.items())
        return sums

    compute_noisy_sums, PatientPasses.compute_noisy_sums, releases = PatientPasses.compute_noisy_sums, record_sums, []
    skip_release_waits()
    cluster, patients = (
        start_private_cluster(PatientClassifier(), "--backbone=shared", round_duration="1h"),
        create_labeled_patients(PATIENT_COUNT),
    )
    with moefed.torch.Site(cluster.get_site_config(0), PatientClassifier) as site:
        for index, training_round in enumerate(site.iterate_rounds(4)):
            if index % 2:
                training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 5)})
            training_round.train_patients(patients, compute_loss)
            epsilon = training_round.submit().max_epsilon
            expected_epsilon = compute_epsilon([noisy_sum.deviation for _, noisy_sum in releases])
            assert expected_epsilon <= epsilon + 1e-4
            assert epsilon == pytest.approx(expected_epsilon, rel=0.02)
            cluster.close_round()
            if index == 1:
                cluster.run_command("model", "revert", "--version", 1)

    # No patient has an error in the lowest or highest buckets, so those hold only the noise.
    noise = np.concatenate(
        [np.delete(values, np.s_[15:35]) / deviation for name, (values, deviation) in releases if name == "errors"]
    )
    assert abs(noise.std() - 1) < 6 / np.sqrt(2 * len(noise))
    # Each patient adds 1 to a count, so the deviations are those of a sensitivity of 1.
    counts = [noisy_sum for name, noisy_sum in releases if name == "patients" and len(noisy_sum.values) == 1]
    precisions = np.array([count.deviation**-2 for count in counts])
    mean_count = np.average([count.values[0] for count in counts], weights=precisions)
    assert abs(mean_count - PATIENT_COUNT) < 6 / np.sqrt(precisions.sum())
