"""`moefed site report` and `moefed study report`."""

import shutil

import moefed.torch
from private_sites import ClinicModel, create_patients, take_step
from test_cohort_statistics import report_statistics, run_site_command
from test_private_step import cluster, model  # noqa: F401

# ruff: noqa: F811

MARKUP = "<script>alert(1)</script>"


def train_one_round(cluster):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        receipt = take_step(site, create_patients(20))
    cluster.close_round()
    return receipt


def test_reports_list_the_releases_the_budget_and_the_audit(cluster, tmp_path):
    run_site_command(cluster, "exclude", "withdrawn-patient")
    report_statistics(cluster.get_site_config(0), {}, {"patients": moefed.Count()})
    receipt = train_one_round(cluster)
    report = run_site_command(cluster, "report", "--output", tmp_path / "site.html")
    assert report["warnings"] == [] and report["excluded_patient_count"] == 1
    assert report["study_epsilons"] == {"default": report["max_epsilon"]} == {"default": receipt.max_epsilon}
    statistics, step = report["releases"][:2]
    assert statistics["contents"] == "Statistics: cohort/patients" and statistics["max_epsilon"] < step["max_epsilon"]
    assert step["receipt"]["submission_id"] == receipt.submission_id
    assert report["comparisons"]["default"]["matching_count"] == 1
    page = (tmp_path / "site.html").read_text()
    assert f"more than epsilon {receipt.max_epsilon}" in page and "withdrawn-patient" not in page

    cluster.run_command("settings", "set", f'--training-config={{"note": "{MARKUP}"}}')
    report = cluster.run_command("study", "report", "--audit=latest", "--output", tmp_path / "study.html")
    site = report["sites"]["site-000"]
    assert (site["mode"], site["update_count"], site["statistics"]) == ("public", 1, ["cohort/patients"])
    assert [(audit["version"], audit["matches"]) for audit in report["audits"]] == [(1, True)]
    page = (tmp_path / "study.html").read_text()
    assert "1 of 1 sites have not declared" in page and "&lt;script&gt;" in page and "<script" not in page


def test_site_report_names_a_submission_that_only_the_ledger_has(cluster):
    receipt = train_one_round(cluster)
    with moefed.Site(cluster.get_site_config(0)) as site:
        state_directory = site.state_directory
    shutil.rmtree(state_directory)
    report = run_site_command(cluster, "report", expected_status=1)
    assert report["comparisons"]["default"]["unknown_submissions"] == [receipt.submission_id]
    assert "no record of" in report["warnings"][0]


def test_site_report_claims_no_bound_and_no_comparison_that_it_lacks(cluster, tmp_path):
    with moefed.Site(cluster.get_site_config(0)) as site:
        site.report_metrics({"loss": 1}, version=0, record_count=100)
    cluster.stop()
    run_site_command(cluster, "report", "--timeout=200ms", "--output", tmp_path / "site.html", expected_status=4)
    page = (tmp_path / "site.html").read_text()
    assert "No epsilon bounds" in page and "was not compared with the ledger" in page and 'class="passed"' not in page


def test_reports_name_the_published_and_the_approved_code(cluster, tmp_path):
    (directory := tmp_path / "package").mkdir()
    (directory / "train.py").write_text("")
    keys = 'command = ["python", "train.py"]\ndataset = "notes"\nsynthetic_patients = "train.py"\nepsilon = 4\n'
    (directory / "study.toml").write_text(keys)
    package_hash = cluster.run_command("study", "publish", directory)["package_hash"]
    run_site_command(cluster, "approve", package_hash, "--max-epsilon=2")
    run_site_command(cluster, "withdraw", package_hash)
    run_site_command(cluster, "report", "--output", tmp_path / "site.html")
    cluster.run_command("study", "report", "--output", tmp_path / "study.html")
    site_page, study_page = ((tmp_path / name).read_text() for name in ("site.html", "study.html"))
    assert site_page.count(package_hash) == 2 and "Approved, up to epsilon 2" in site_page and "Withdrawn" in site_page
    assert package_hash in study_page and "has no package" not in study_page
