"""The noise that the cluster expects in a round, from which each site derives its rate."""

import json

import moefed.torch
from moefed.torch.loop.private.update import MAX_OWN_NOISE_STEPS, StepSettings
from private_sites import ClinicModel, create_patients, remove_noise, take_step


def test_noisy_site_with_little_weight_does_not_set_the_rate_of_the_others(start_cluster, monkeypatch):
    def record_deviation(settings, own_deviation, *arguments):
        deviations.append(own_deviation)
        return compute_rate(settings, own_deviation, *arguments)

    deviations, compute_rate = [], StepSettings.compute_rate
    monkeypatch.setattr(StepSettings, "compute_rate", record_deviation)
    cluster = start_cluster(ClinicModel(), "--backbone=shared", site_count=5)
    with cluster.get_site_config(4).open("a") as kit:
        kit.write("epsilon = 1e4\n")
    for index, patient_count in enumerate([32, 32, 32, 32, 8]):
        path = remove_noise(cluster, index) if index < 4 else cluster.get_site_config(index)
        with moefed.torch.Site(path, ClinicModel) as site:
            assert take_step(site, create_patients(patient_count)).is_acknowledged
    cluster.close_round()
    with moefed.Site(cluster.get_site_config(0)) as site:
        merged_deviation = json.loads(site._native_site.witness_charges())["shared"]
    # Four equal sites alone halve the noise.
    assert deviations[-1] > 100 * deviations[0]
    assert 1 / MAX_OWN_NOISE_STEPS < merged_deviation / deviations[0] < 0.6
