"""The means of a private evaluation."""

import math
from functools import partial

import numpy as np
import pytest
import torch

import moefed.torch
from moefed.torch.loop.private.estimates import NoisySum
from moefed.torch.loop.private.evaluation import compute_means
from moefed.torch.loop.private.measurements import MetricMeasurement
from moefed.torch.loop.private.update import StepSettings
from private_sites import (
    ClinicModel,
    compute_loss_metric,
    copy_metrics,
    create_patients,
    name_metric,
    remove_noise,
)
from seeded_noise import SeededCharge, seed_noise  # noqa: F401
from test_private_step import cluster, model, set_training_config  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def site(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        site.load_latest()
        yield site


def evaluate_values(site, patients, name="error", bounds=(0, 1)):
    means = site.evaluate_patients(patients, partial(name_metric, name=name), {name: bounds})
    return means and means[name]


def create_values(prefix, value, count=2000):
    return {f"{prefix}-{index}": value for index in range(count)}


def spend_campaign(cluster, site, patients, budget_share):
    """Charge a campaign's 42 evaluations to `patients`, and start the next campaign."""
    set_training_config(cluster, budget_share=budget_share)
    charges, settings = next(site.iterate_rounds()).charges, StepSettings(budget_share=budget_share)
    passes = site._create_passes(patients, "compute_metrics", copy_metrics, 900)
    while charge := charges.plan_charge("evaluation", passes, settings):
        site.client._native_site.charge_absence(charge)
    set_training_config(cluster, budget_share=budget_share, campaign=1)


def test_exhausted_patients_report_nothing(cluster, site):
    spend_campaign(cluster, site, patients := create_values("returning", 0.9), 1)
    assert evaluate_values(site, patients) is None
    assert not any(evaluation.values for evaluation in site.client.list_metrics())


def test_noise_of_exhausted_patients_is_rarely_reported_among_many_metrics():
    generator, bounds = np.random.default_rng(0), {f"metric-{index}": (0, 1) for index in range(64)}
    report_count = 0
    for _ in range(4000):
        sums = {"patients": NoisySum(generator.normal(size=65), 1), "metrics": NoisySum(generator.normal(size=129), 1)}
        report_count += bool(compute_means(sums, bounds, 1, have_budgets=False))
    assert report_count <= 6


def test_returning_and_new_patients_have_the_same_weight(cluster, site):
    spend_campaign(cluster, site, patients := create_values("returning", 0), 0.9)
    assert evaluate_values(site, patients | create_values("new", 1)) == pytest.approx(0.5, abs=0.02)
    [version] = cluster.run_command("metrics")["versions"]
    assert version["means"]["error"]["record_count"] == pytest.approx(4000, rel=0.05)


def test_other_patients_or_bounds_do_not_get_an_earlier_result(site, caplog):
    mean = evaluate_values(site, patients := create_values("validation", 0.1))
    assert evaluate_values(site, create_values("test", 0.9)) is None
    assert evaluate_values(site, patients, bounds=(0.5, 1)) is None
    assert "give these other names" in caplog.text
    assert evaluate_values(site, patients) == site.client.list_metrics()[0].values["error"] == mean


def test_mean_leaves_out_the_patients_whose_value_is_nan(site):
    patients = create_values("labelled", {"loss": 0.5, "is_labelled": True, "undefined": math.nan}, 3600)
    patients |= create_values("unlabelled", {"loss": math.nan, "is_labelled": False, "undefined": math.nan}, 400)
    means = site.evaluate_patients(
        patients, copy_metrics, {"loss": (0, 20), "is_labelled": (0, 1), "undefined": (0, 1)}
    )
    assert means["loss"] == pytest.approx(0.5, abs=0.3) and means["is_labelled"] == pytest.approx(0.9, abs=0.02)
    assert math.isnan(means["undefined"]) and site.client.list_metrics()[0].values.keys() == {"loss", "is_labelled"}


def test_report_without_a_withheld_metric_is_not_the_result_of_another_evaluation(site):
    patients = create_values("validation", {"error": 0.1, "undefined": math.nan})
    site.evaluate_patients(patients, copy_metrics, {"error": (0, 1), "undefined": (0, 1)})
    assert evaluate_values(site, create_values("test", 0.9)) == pytest.approx(0.9, abs=0.02)


def test_clinic_reports_many_metrics_of_new_patients_in_a_later_campaign(cluster, site):
    spend_campaign(cluster, site, {"returning": 0}, 1)
    metrics = {f"metric_{index}": 0.7 for index in range(6)}
    means = site.evaluate_patients(create_values("new", metrics, 100), copy_metrics, dict.fromkeys(metrics, (0, 1)))
    assert means == pytest.approx(metrics, abs=0.31)


def test_evaluation_in_training_mode_is_not_routed_to_reserved_experts(start_cluster, model):
    with torch.no_grad():
        for expert, output in zip(model.experts, (-1, -1, 1, 1), strict=True):
            expert[2].weight.zero_()
            expert[2].bias.fill_(output)
    patients = create_patients(50)
    expected = model.compute_loss(torch.cat(list(patients.values()))).item()
    cluster = start_cluster(model, "--backbone=shared", "--reserve=2,3=site-000")
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        means = training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 5)})
    assert means["loss"] == pytest.approx(expected, abs=0.01) and expected > 0.5


def test_sparse_metric_is_reported_once_with_its_own_count(cluster, site):
    patients = create_values("positive", {"loss": 0.9, "recall": 0.1}, 300)
    patients |= create_values("negative", {"loss": 0.9, "recall": math.nan}, 2700)
    means, repeated = (
        site.evaluate_patients(patients, copy_metrics, {"loss": (0, 1), "recall": (0, 1)}) for _ in range(2)
    )
    [version] = cluster.run_command("metrics")["versions"]
    counts = {name: it["record_count"] for name, it in version["means"].items()}
    assert counts == pytest.approx({"loss": 3000, "recall": 300}, abs=80)
    assert means == repeated and cluster.run_command("status")["site_privacy"]["site-000"]["charge_count"] == 1


def test_clinic_withholds_the_metric_that_none_of_its_patients_has(site):
    metrics = {"loss": 0.3, "accuracy": 0.8, "specificity": 0.8, "recall": math.nan}
    site.evaluate_patients(create_values("clinic", metrics, 60), copy_metrics, dict.fromkeys(metrics, (0, 1)))
    assert site.client.list_metrics()[0].values.keys() == {"loss", "accuracy", "specificity"}


@pytest.mark.parametrize("hides_marks", [False, True])
def test_noise_of_over_four_deviations_does_not_report_a_metric_without_values(site, monkeypatch, hides_marks):
    metrics = {"loss": 0.3, "accuracy": 0.8, "specificity": 0.8, "recall": math.nan}

    def draw_noise(_, length):
        """Lower the marks of the missing recall, or raise the count of its values."""
        if length > 2 * len(metrics):
            return -4.7 * hides_marks * np.eye(length)[2 * len(metrics) - 1]
        direction = np.array([MetricMeasurement(metrics).decode_counts(it)[0, -1] for it in np.eye(length)])
        return 4.3 * (not hides_marks) * direction

    monkeypatch.setattr(SeededCharge, "draw_noise", draw_noise)
    means = site.evaluate_patients(create_values("clinic", metrics, 60), copy_metrics, dict.fromkeys(metrics, (0, 1)))
    assert [name for name, mean in means.items() if math.isnan(mean)] == ["recall"]


@pytest.mark.parametrize("absent_names", [[], ["metric_15"]])
def test_clinic_reports_the_metrics_that_most_of_its_patients_have(site, absent_names):
    values = {f"metric_{index}": 0.6 for index in range(16)} | dict.fromkeys(absent_names, math.nan)
    patients = create_values("labelled", values, 90)
    patients |= create_values("unlabelled", values | dict.fromkeys(list(values)[:4], math.nan), 60)
    means = site.evaluate_patients(patients, copy_metrics, dict.fromkeys(values, (0, 1)))
    assert [name for name, mean in means.items() if math.isnan(mean)] == absent_names


@pytest.mark.parametrize("is_training_mode", [True, False])
def test_own_evaluation_that_was_routed_to_reserved_experts_is_refused(start_cluster, model, is_training_mode):
    cluster = start_cluster(model, "--backbone=shared", "--reserve=2,3=site-000")
    [records] = create_patients(1).values()
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        with torch.set_grad_enabled(not is_training_mode), pytest.raises(moefed.InvalidInputError, match="reserved"):
            training_round.report_metrics({"loss": model.train(is_training_mode).compute_loss(records)}, record_count=1)
        with torch.inference_mode():
            loss = model.eval().compute_loss(records)
        assert training_round.report_metrics({"loss": loss}, record_count=1) == "accepted"


@pytest.mark.parametrize("value", [2.5, 0.3])
def test_declared_deviation_is_that_of_the_reported_mean(value):
    generator, bounds, patient_count, deviation = np.random.default_rng(0), {"loss": (0, 5), "mae": (0, 5)}, 500, 8
    counts = patient_count * MetricMeasurement(bounds).encode_counts(np.zeros(2, bool))
    totals = patient_count * np.array([(2 * value / 5 - 1) / math.sqrt(2)] * 2 + [0, 0, 0.3])
    results = []
    for _ in range(2000):
        exact_sums = {"patients": counts, "metrics": totals}
        sums = {name: NoisySum(generator.normal(exact, deviation), deviation) for name, exact in exact_sums.items()}
        [group] = compute_means(sums, bounds, 1, have_budgets=True).values()
        results.append(group["loss"])
    means, declared_deviations = np.array(results).T
    assert declared_deviations.mean() == pytest.approx(means.std(), rel=0.05)
