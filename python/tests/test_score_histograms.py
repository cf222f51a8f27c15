"""AUROC, sensitivity, specificity and calibration of a private evaluation."""

import math

import numpy as np
import pytest
import torch
from sklearn.calibration import calibration_curve
from sklearn.metrics import brier_score_loss, recall_score, roc_auc_score

import moefed.torch
from moefed import Scores
from private_sites import ClinicModel, copy_metrics, remove_noise
from seeded_noise import seed_noise  # noqa: F401
from test_private_step import cluster, model  # noqa: F401

# ruff: noqa: F811

TENTHS = np.arange(1, 10) / 10


def draw_scores(seed, patient_count, prevalence):
    generator = np.random.default_rng(seed)
    labels = generator.random(patient_count) < prevalence
    return 1 / (1 + np.exp(-1.5 * generator.normal(1.5 * labels - 1))), labels


def evaluate_values(config_path, values, bounds):
    with moefed.torch.Site(config_path, ClinicModel) as site:
        site.load_latest()
        results = site.evaluate_patients(dict(enumerate(values)), copy_metrics, bounds)
        assert site.evaluate_patients(dict(enumerate(values)), copy_metrics, bounds) == results
        return results


def test_pooled_metrics_without_noise_equal_those_of_scikit_learn(cluster):
    cluster.run_command("settings", "set", "--best-metric=max:risk/auroc")
    cohorts = [draw_scores(0, 300, 0.1), draw_scores(1, 100, 0.7)]
    for index, cohort in enumerate(cohorts):
        values = [{"risk": (torch.tensor([score]), label), "loss": 1} for score, label in zip(*cohort, strict=True)]
        evaluate_values(remove_noise(cluster, index), values, {"risk": Scores(0.3, TENTHS), "loss": (0, 2)})
    scores, labels = map(np.concatenate, zip(*cohorts, strict=True))
    positive_shares, mean_scores = calibration_curve(labels, scores, n_bins=10)
    expected = {
        "loss": 1,
        "risk/auroc": roc_auc_score(labels, np.digitize(scores, TENTHS)),
        "risk/sensitivity": recall_score(labels, scores >= 0.3),
        "risk/specificity": recall_score(~labels, scores < 0.3),
        "risk/brier": brier_score_loss(labels, scores),
        "risk/calibration_error": np.histogram(scores, 10, (0, 1))[0] @ abs(positive_shares - mean_scores) / 400,
    }
    page = cluster.run_command("metrics")
    assert {name: it["mean"] for name, it in page["versions"][0]["means"].items()} == pytest.approx(expected, abs=3e-4)
    assert page["best"]["mean"] == pytest.approx(expected["risk/auroc"], abs=3e-4)
    [result] = cluster.run_command("statistics")["statistics"]
    assert [it["mean_score"] for it in result["calibration"]] == pytest.approx(mean_scores, abs=1e-3)
    assert [it["positive_share"]["value"] for it in result["calibration"]] == pytest.approx(positive_shares, abs=1e-3)
    assert cluster.run_command("status")["site_privacy"]["site-000"]["charge_count"] == 1


def test_patient_has_a_weight_of_one_whatever_the_records(cluster):
    pairs = [([0.9] * 1000, [1] * 1000), ([0.1, 0.9, math.nan], [1, 1, 0]), (0.1, 0), ([], [])]
    pairs += [(7.0, 1), (0.9, 2), ([0.9, 0.9], [0]), None]
    results = evaluate_values(remove_noise(cluster), [{"risk": pair} for pair in pairs], {"risk": Scores()})
    assert [results["risk/sensitivity"], results["risk/specificity"]] == pytest.approx([0.75, 1], abs=0.01)
    [result] = cluster.run_command("statistics")["statistics"]
    assert sum(it["patients"]["value"] for it in result["calibration"]) == pytest.approx(3, abs=0.02)


def test_noisy_auroc_is_within_its_declared_error(cluster):
    scores, labels = draw_scores(0, 2000, 0.3)
    values = [{"risk": pair} for pair in zip(scores, labels, strict=True)]
    evaluate_values(cluster.get_site_config(0), values, {"risk": Scores()})
    auroc = cluster.run_command("metrics")["versions"][0]["means"]["risk/auroc"]
    assert 0.01 < auroc["deviation"] < 0.025
    assert auroc["mean"] == pytest.approx(roc_auc_score(labels, scores), abs=3 * auroc["deviation"])


def test_invalid_scores_are_refused_before_a_charge(cluster):
    with pytest.raises(moefed.InvalidInputError, match="strictly between 0 and 1"):
        Scores(threshold=1)
    with pytest.raises(moefed.InvalidInputError, match="also that of a metric"):
        evaluate_values(cluster.get_site_config(0), [], {"risk": Scores(), "risk/brier": (0, 1)})
