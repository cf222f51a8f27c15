"""The dashboard's findings in a real private study."""

from contextlib import ExitStack

import torch

import moefed.torch
from system.harness import wait_until
from system.harness.browser import Dashboard
from system.harness.local_cluster import run_site_command, start_local_cluster
from system.harness.models import MixtureClassifier, create_cohort

ROUND_COUNT = 12


def compute_loss(model, record):
    return torch.nn.functional.cross_entropy(model(record[0][None])[0], record[1])


def compute_metrics(model, record):
    return {"accuracy": float(model(record[0][None]).argmax() == record[1])}


def create_patients(seed, patient_count, label_shift=0):
    features, labels = create_cohort(patient_count, seed)
    records = zip(features, (labels + label_shift) % 3, strict=True)
    return {f"{seed}-{index}": (row.clone(), label.clone()) for index, (row, label) in enumerate(records)}


def test_dashboard_names_only_the_private_site_whose_labels_have_shifted():
    torch.manual_seed(0)
    cluster = start_local_cluster(MixtureClassifier(), "--backbone=shared", site_count=3, round_duration="1h")
    with ExitStack() as stack:
        sites = [
            stack.enter_context(moefed.torch.Site(cluster.get_site_config(index), MixtureClassifier))
            for index in range(3)
        ]
        for training_rounds in zip(*(site.iterate_rounds(ROUND_COUNT) for site in sites), strict=False):
            for index, training_round in enumerate(training_rounds):
                has_shifted_labels = index == 2 and training_round.base_version >= ROUND_COUNT - 2
                held_out = create_patients(10 + index, 200, label_shift=int(has_shifted_labels))
                training_round.evaluate_patients(held_out, compute_metrics, {"accuracy": (0, 1)})
                training_round.train_patients(create_patients(index, 200), compute_loss)
                assert training_round.submit().status == "accepted"
            cluster.close_round()

    for version in cluster.run_command("metrics", "--site=site-000")["versions"]:
        assert 0.005 < version["sites"]["site-000"]["accuracy"]["deviation"] < 0.1, version
    assert not run_site_command(cluster, "log")["has_exact_release"]
    dashboard = Dashboard(cluster.directory / "admin.toml")
    assert wait_until(lambda: "worse" in dashboard.read_text("diagnosis"), 60), dashboard.read_text("quality-table")
    assert "1 site getting worse in accuracy: site-002." in dashboard.read_text("diagnosis")
