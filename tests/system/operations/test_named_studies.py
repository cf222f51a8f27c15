"""Several studies on one cluster, through the command line, the Python client and the dashboard."""

import subprocess

import httpx
import numpy as np
from safetensors.numpy import save_file

from system.harness import Cluster, wait_until
from system.harness.browser import Dashboard
from system.harness.tensors import create_constant_tensors
from system.restore.steps import restore_backup


def create_study(cluster, name, *options, initial_value=1.0):
    save_file(create_constant_tensors(initial_value), cluster.directory / f"{name}.safetensors")
    return cluster.request_json("study", "create", name, "--model", f"{name}.safetensors", *options)


def run_round(cluster, study, delta=0.125, loss=None, site_count=2):
    for site in cluster.open_sites(site_count, study=study):
        with site:
            version = site.sync().version
            if loss is not None:
                site.report_metrics({"loss": loss}, version=version, record_count=100)
            site.submit(version, create_constant_tensors(delta), tokens=dict.fromkeys(range(4), 100))
    return cluster.request_json("round", "close", "--study", study)["version"]


def read_weight(cluster, study, version):
    [value] = np.unique(np.concatenate([it.ravel() for it in cluster.export_model(version, "--study", study).values()]))
    return value


def list_studies(cluster, *options):
    return {it["name"]: it for it in cluster.request_json("study", "list", *options)["studies"]}


def test_study_has_its_own_model_sites_settings_and_operator(cluster):
    (cluster.directory / "sepsis.csv").write_text("site\ns0\ns1\n")
    cluster.request_json("account", "add", "alice", "--role", "study_operator")
    create_study(cluster, "sepsis", "--sites", "sepsis.csv", "--operators", "alice", "--round-duration", "2h")
    create_study(cluster, "stroke", "--like", "sepsis", "--operators", "", initial_value=2.0)
    assert [run_round(cluster, study) for study in ["sepsis", "sepsis", "stroke", "default"]] == [1, 2, 1, 1]
    assert [read_weight(cluster, study, 1) for study in ["default", "sepsis", "stroke"]] == [0.125, 1.125, 2.125]
    assert cluster.request_json("audit", "--version", 2, "--study", "sepsis")["matches"]
    settings = {it: cluster.request_json("settings", "show", "--study", it) for it in ["default", "sepsis", "stroke"]}
    assert settings["stroke"] == settings["sepsis"] != settings["default"]

    refusal = cluster.sync_site(2, "--study", "sepsis")
    assert refusal.returncode == 3 and "is in no study named" in refusal.text
    assert cluster.run_command("account", "add", "s3", "--study", "sepsis").returncode == 2
    (cluster.directory / "default.csv").write_text("site\ns2\n")
    cluster.request_json("study", "members", "--sites", "default.csv")
    assert cluster.request_json("site", "check", "--config", cluster.get_kit(0))["passed"]
    as_alice = ("--config", "accounts/alice.toml")
    assert list(list_studies(cluster, *as_alice)) == ["sepsis"]
    cluster.request_json("study", "members", "--study", "sepsis", "--all-sites", *as_alice)
    assert cluster.sync_site(2, "--study", "sepsis").json["version"] == 2
    cluster.request_json("backup", "create", "alice-backup", "--study", "sepsis", *as_alice)
    for arguments in [
        ("round", "pause"),
        ("round", "pause", "--study", "stroke"),
        ("cluster", "drain-node", "n0", "--study", "sepsis"),
        ("account", "list", "--study", "sepsis"),
    ]:
        assert cluster.run_command(*arguments, *as_alice).returncode == 3, arguments


def test_finished_study_is_deleted_only_with_its_final_backup_and_restored_by_itself(cluster):
    create_study(cluster, "sepsis")
    run_round(cluster, "sepsis")
    cluster.request_json("backup", "create", "early", "--study", "sepsis")
    run_round(cluster, "sepsis")
    assert cluster.run_command("study", "delete", "sepsis", "--without-backup").returncode == 3
    cluster.request_json("study", "finish", "--study", "sepsis")
    for options in [(), ("--backup", "early")]:
        assert cluster.run_command("study", "delete", "sepsis", *options).returncode == 3
    cluster.request_json("backup", "create", "final", "--study", "sepsis")
    cluster.request_json("study", "delete", "sepsis", "--backup", "final")
    assert list(list_studies(cluster)) == ["default"]
    wait_until(lambda: not any(list(node.data_directory.glob("chunk-lists-*")) for node in cluster.nodes))

    assert cluster.run_command("backup", "restore", "final").returncode == 2
    version = cluster.request_json("study", "restore", "final")["version"]
    assert (list_studies(cluster)["sepsis"]["state"], read_weight(cluster, "sepsis", version)) == ("finished", 1.25)
    cluster.request_json("round", "resume", "--study", "sepsis")
    assert run_round(cluster, "sepsis") == version + 1

    cluster.request_json("round", "pause", "--study", "sepsis")
    cluster.request_json("study", "delete", "sepsis", "--without-backup")
    create_study(cluster, "sepsis", initial_value=3.0)
    assert read_weight(cluster, "sepsis", run_round(cluster, "sepsis")) == 3.125


def test_backup_of_the_cluster_verifies_and_restores_every_study(cluster):
    for name in ["sepsis", "stroke"]:
        create_study(cluster, name)
        run_round(cluster, name)
    cluster.request_json("backup", "create", "backups/first")
    assert "Downloaded 0 B" in cluster.run_command("backup", "create", "backups/second", check=True).text
    (cluster.directory / "backups/first/studies/stroke/version-1").write_bytes(b"")
    assert cluster.run_command("backup", "verify", "backups/first").returncode == 2

    cluster.wipe_nodes()
    failure = cluster.run_command("backup", "restore", "backups/first")
    assert failure.returncode == 1 and "without study stroke" in failure.text
    cluster.wipe_nodes()
    report = restore_backup(cluster, "backups/second")
    versions = report["studies"]
    assert report["study_members"] == {"default": {}, "sepsis": {}, "stroke": {}}
    for name in ["sepsis", "stroke"]:
        assert run_round(cluster, name) == versions[name] + 1
        assert read_weight(cluster, name, versions[name] + 1) == 1.25


def test_dashboard_compares_two_studies_and_prometheus_accepts_their_metrics():
    cluster = Cluster()
    cluster.request_json("account", "add", "alice", "--role", "study_operator")
    create_study(cluster, "sepsis", "--operators", "alice")
    for study, losses in [("default", [0.9, 0.8]), ("sepsis", [0.9, 0.6, 0.3])]:
        for loss in losses:
            run_round(cluster, study, loss=loss, site_count=3)

    dashboard = Dashboard(cluster.directory / "admin.toml")
    wait_until(lambda: "sepsis" in dashboard.read_text("comparisons"))
    dashboard.run_script("document.querySelector('#comparisons a').click()")
    wait_until(lambda: "mean of sepsis" in dashboard.read_text("quality-legend"))
    points = dashboard.run_script("return document.querySelector('polyline.compared').getAttribute('points')")
    assert len(set(points.split())) == 3
    own_dashboard = Dashboard(cluster.directory / "accounts/alice.toml")
    wait_until(lambda: own_dashboard.read_text("studies") == "sepsis" and "4" in own_dashboard.read_text("open-round"))

    token = dashboard.run_script("return sessionStorage.getItem('moefed-token')")
    url = f"https://127.0.0.1:{cluster.nodes[0].api_port}/metrics"
    text = httpx.get(url, headers={"Authorization": f"Bearer {token}"}, verify=False).text
    assert 'moefed_evaluation_mean{study="sepsis",metric="loss"} 0.3' in text
    result = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert "parsing error" not in result.stderr, result.stderr
