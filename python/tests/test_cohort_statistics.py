"""Cohort statistics, from a script without PyTorch to `moefed statistics`."""

import json
import math
import subprocess
import sys
from collections import UserDict
from contextlib import ExitStack

import numpy as np
import pytest

import moefed
from moefed import Categories, Count, Histogram, Mean
from private_sites import ClinicModel, remove_noise

STATISTICS = {
    "patients": Count(),
    "age": Histogram([40, 65]),
    "mean_age": Mean(0, 100, get_value=lambda records: records["age"]),
    "sex": Categories(["female", "male"]),
}


@pytest.fixture
def private_cluster(start_cluster, model):
    return start_cluster(model, "--privacy=differential", has_floors=True)


def create_patients(ages):
    return {index: {"age": age, "sex": "female"} for index, age in enumerate(ages)}


def report_statistics(config_path, patients, statistics=STATISTICS, **options):
    with moefed.Site(config_path) as site:
        return site.report_statistics(patients, statistics, **{"release_seconds": 0.05} | options)


def read_results(cluster, *options):
    return {result["name"]: result for result in cluster.run_command("statistics", *options)["statistics"]}


def run_site_command(cluster, *arguments, expected_status=0):
    command = [cluster.binary, "site", *map(str, arguments), f"--config={cluster.get_site_config(0)}", "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == expected_status, result
    return json.loads(result.stdout)


def get_site_privacy(cluster):
    return cluster.run_command("status")["site_privacy"]["site-000"]


def test_cluster_adds_the_counts_of_sites_before_it_divides(private_cluster):
    for index, ages in enumerate([[30] * 90, [40, 70, 500] * 10]):
        report_statistics(remove_noise(private_cluster, index), create_patients(ages))
    results = read_results(private_cluster)
    values = {name: [row["value"] for row in result["rows"]] for name, result in results.items()}
    assert values["patients"] == pytest.approx([120], abs=0.05)
    assert values["age"] == pytest.approx([90, 10, 20, 0], abs=0.05)
    assert values["mean_age"] == pytest.approx([40, 120, 0], abs=0.05)
    assert results["age"]["site_count"] == 2 and results["age"]["rows"][0]["share"]["value"] == pytest.approx(
        0.75, 1e-3
    )
    assert read_results(private_cluster, "--site=site-001")["mean_age"]["rows"][0]["value"] == pytest.approx(
        70, abs=0.1
    )
    assert private_cluster.run_command("metrics")["versions"] == []


class LazyPatients(UserDict):
    def __getitem__(self, key):
        return super().__getitem__(key)()


def test_unusual_patient_adds_one_to_one_bin_and_raises_nothing(private_cluster, caplog):
    values = [None, math.nan, "secret", [1, 2], np.ones(3), {}, 10**400, -math.inf, 1e300]
    patients = LazyPatients({index: lambda it=it: {"age": it, "sex": it} for index, it in enumerate(values)})
    patients |= {"no columns": dict, "unreadable": lambda: 1 / 0}
    results = report_statistics(remove_noise(private_cluster), patients)
    assert results["age"] == pytest.approx({"< 40": 1, "[40, 65)": 0, ">= 65": 1, "(missing)": 9}, abs=0.05)
    assert results["mean_age"] == pytest.approx({"mean": 50, "patients": 2, "(missing)": 9}, abs=0.5)
    assert results["sex"] == pytest.approx({"female": 0, "male": 0, "(other)": 4, "(missing)": 7}, abs=0.05)
    assert "counts 7 patients as missing" in caplog.text
    assert "secret" not in str(read_results(private_cluster))


def test_error_of_every_patient_is_raised_only_outside_differential_mode(cluster):
    with pytest.raises(KeyError, match="weight"):
        report_statistics(cluster.get_site_config(0), create_patients([30]), {"weight": Mean(0, 200)})
    assert get_site_privacy(cluster)["charge_count"] == 0


def test_noise_has_the_declared_deviation_which_the_budget_share_buys(private_cluster):
    statistics = {f"bins-{index}": Histogram(range(250)) for index in range(4)}
    report_statistics(private_cluster.get_site_config(0), {}, statistics, budget_share=1 / 16)
    results = read_results(private_cluster).values()
    # A deviation of 0.6529 has an epsilon of 8 at a delta of 1e-6. Four times that costs a sixteenth of the budget.
    assert [result["deviation"] for result in results] == pytest.approx([4 * 0.6529] * 4, rel=1e-3)
    assert get_site_privacy(private_cluster)["max_epsilon"] == pytest.approx(3.6, abs=0.1)
    # The tolerance is 9 standard errors.
    assert np.std([result["sums"] for result in results]) == pytest.approx(4 * 0.6529, rel=0.2)


def test_excluded_patient_is_not_read(private_cluster):
    run_site_command(private_cluster, "exclude", "withdrawn")
    patients = LazyPatients(withdrawn=pytest.fail, other=lambda: {"age": 30})
    results = report_statistics(remove_noise(private_cluster), patients, {"age": Histogram([40])})
    assert results["age"] == pytest.approx({"< 40": 1, ">= 40": 0, "(missing)": 0}, abs=0.05)


def test_restart_repeats_the_release_without_a_charge_whatever_the_patients(private_cluster):
    config_path = private_cluster.get_site_config(0)
    results = report_statistics(config_path, create_patients([30] * 50))
    privacy = get_site_privacy(private_cluster)
    assert privacy["charge_count"] == 1 and privacy["max_epsilon"] > 0
    private_cluster.run_command("model", "revert", "--version=0")
    assert report_statistics(config_path, create_patients([70] * 500)) == results
    assert get_site_privacy(private_cluster) == privacy
    assert read_results(private_cluster)["patients"]["rows"][0]["value"] == results["patients"]["patients"]

    changed = report_statistics(config_path, {}, STATISTICS | {"age": Histogram([50])})
    assert changed["sex"] == results["sex"] and list(changed["age"]) == ["< 50", ">= 50", "(missing)"]
    assert get_site_privacy(private_cluster)["charge_count"] == 2
    log = run_site_command(private_cluster, "log")
    assert [len(entry["report"]["statistics"]) for entry in log["reports"]] == [4, 1]


def test_archived_statistics_are_unchanged(private_cluster):
    report_statistics(private_cluster.get_site_config(0), create_patients([30] * 50))
    results = read_results(private_cluster)
    for version in range(5):
        private_cluster.run_command("model", "revert", f"--version={version}")
    assert read_results(private_cluster) == results and len(results) == len(STATISTICS)


def test_each_study_pays_for_its_own_statistics_even_under_a_deleted_name(private_cluster, tmp_path):
    config_path = remove_noise(private_cluster)
    for patient_count in (10, 20):
        private_cluster.run_command("study", "create", "sepsis", "--model", tmp_path / "initial.safetensors")
        with moefed.Site(config_path, study="sepsis") as site:
            site.report_statistics(dict.fromkeys(range(patient_count)), {"patients": Count()}, release_seconds=0.05)
        [row] = read_results(private_cluster, "--study=sepsis")["patients"]["rows"]
        assert row["value"] == pytest.approx(patient_count, abs=0.05) and read_results(private_cluster) == {}
        private_cluster.run_command("study", "finish", "--study=sepsis")
        private_cluster.run_command("backup", "create", backup := tmp_path / str(patient_count), "--study=sepsis")
        private_cluster.run_command("study", "delete", "sepsis", "--backup", backup)
    report = run_site_command(private_cluster, "report")
    assert [release["study"] for release in report["releases"]] == ["sepsis"] * 2
    assert report["study_epsilons"]["sepsis"] == report["max_epsilon"] and "not compared" in report["warnings"][0]


def test_counts_are_unbiased_if_other_open_studies_have_reserved_the_budget(private_cluster, tmp_path, caplog):
    config_path, patients = remove_noise(private_cluster), dict.fromkeys(range(5000))
    for study in "abc":
        private_cluster.run_command("study", "create", study, "--model", tmp_path / "initial.safetensors")
    with ExitStack() as stack:
        for study in ("default", *"abc"):
            site = stack.enter_context(moefed.Site(config_path, study=study))
            site.get_round()
            site._native_site.witness_charges()
        for prefix in ("new", "returning"):
            statistics = {f"{prefix}-{index}": Count() for index in range(30)}
            site.report_statistics(patients, statistics, release_seconds=0.05)
    results = read_results(private_cluster, "--study=c")
    assert [result["rows"][0]["value"] for result in results.values()] == pytest.approx([5000] * 60, abs=1)
    assert results["returning-0"]["deviation"] == pytest.approx(math.sqrt(2) * results["new-0"]["deviation"], rel=1e-3)
    assert "the statistics have 1.55 times the noise" in caplog.text


def test_statistics_are_refused_while_a_step_waits_for_its_release(start_cluster):
    cluster = start_cluster(ClinicModel(), "--backbone=shared", "--privacy=differential", has_floors=True)
    with (
        pytest.raises(moefed.InvalidInputError, match="before iterate_rounds"),
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        assert site.client.report_statistics({}, {"before": Count()}, release_seconds=0.05).keys() == {"before"}
        next(site.iterate_rounds()).train_patients({}, ClinicModel.compute_loss)
        site.client.report_statistics({}, {"after": Count()}, release_seconds=0.05)
    assert read_results(cluster).keys() == {"before"}


def test_script_killed_before_the_release_time_charges_and_sends_nothing(private_cluster):
    script = """
import sys, moefed
def read_age(records):
    print("torch" in sys.modules, flush=True)
statistics = {"age": moefed.Mean(0, 99, get_value=read_age)}
moefed.Site(sys.argv[1]).report_statistics({1: {}}, statistics, release_seconds=3600)
"""
    command = [sys.executable, "-c", script, private_cluster.get_site_config(0)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "False\n"
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
        finally:
            process.kill()
    assert read_results(private_cluster) == {} and get_site_privacy(private_cluster)["charge_count"] == 0


@pytest.mark.parametrize(
    ("statistics", "options"),
    [
        ({"age": Histogram([2, 1])}, {}),
        ({"age": Mean(0, math.inf)}, {}),
        ({"a b": Count()}, {}),
        ({"age": (0, 100)}, {}),
        ({}, {}),
        ({"label": Categories([1, "1"])}, {}),
        ({f"count-{index}": Count() for index in range(65)}, {}),
        (STATISTICS, {"budget_share": 0.5}),
        (STATISTICS, {"budget_share": math.nan}),
    ],
)
def test_invalid_arguments_are_refused_before_a_charge(private_cluster, statistics, options):
    with pytest.raises(moefed.InvalidInputError):
        report_statistics(private_cluster.get_site_config(0), create_patients([30]), statistics, **options)
    assert not private_cluster.run_command("status")["site_privacy"].get("site-000", {}).get("charge_count")
