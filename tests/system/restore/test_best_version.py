"""Best version."""

import threading
import time

import moefed
from system.harness import ApiCluster, Cluster, start_proxy


def test_backup_has_the_best_version_of_its_metrics():
    """A metric arrives during `backup create`."""
    cluster = Cluster(description='[settings]\nbest_metric = "min:loss"')
    sites = cluster.open_sites(3)
    cluster.run_round(sites, loss=1.0)
    cluster.run_command("study", "finish", check=True)
    for site in sites[:2]:
        site.report_metrics({"loss": 0.9}, version=site.sync().version, record_count=100)
    report_lock, has_reported = threading.Lock(), threading.Event()

    def send_last_report():
        with report_lock:
            if not has_reported.is_set():
                sites[2].report_metrics({"loss": 5.0}, version=sites[2].sync().version, record_count=100)
                has_reported.set()

    def delay_weights_response():
        """Delays the backup's download of the weights until the last report is accepted. It drops no connection."""
        if any(cluster.directory.glob("backup/version-*")):
            send_last_report()
        return False

    cluster.run_command("backup", "create", "backup", check=True, environment=start_proxy(delay_weights_response))
    assert has_reported.is_set(), "expected the last report before the end of the backup"
    cluster.run_command("metrics", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command("metrics", check=True)
    metrics = cluster.request_json("metrics")
    means = {evaluation["version"]: evaluation["means"]["loss"]["mean"] for evaluation in metrics["versions"]}
    best_version = metrics["best"]["version"]
    assert best_version == min(means, key=means.get), (
        f"the restored best version is {best_version}, with mean losses {means}"
    )


def test_backup_has_the_version_that_loses_only_for_its_few_reporters():
    """That version can still win after the restore."""
    cluster = Cluster(site_count=7, description='[settings]\nbest_metric = "min:loss"')
    sites = cluster.open_sites(7)
    cluster.run_round(sites, 2.3)
    for loss in [0.1, 0.5]:
        cluster.run_round(sites[:2], loss)
    cluster.run_command("backup", "create", "backup", check=True)
    saved_files = sorted(path.name for path in cluster.directory.glob("backup/version-*"))
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    for _ in range(4):
        cluster.run_round(sites[:2], 0.5)
    best = cluster.request_json("metrics")["best"]
    assert best["version"] == 1, f"the best version is {best}, expected version 1; the backup has {saved_files}"


def test_backup_during_an_absence_has_the_version_that_all_sites_validated():
    """Most sites are absent when the backup is taken."""
    cluster = Cluster(site_count=7, description='[settings]\nbest_metric = "min:loss"')
    sites = cluster.open_sites(7)
    for loss in [2.0, 1.0]:
        cluster.run_round(sites, loss)
    for loss in [0.99, 1.5, 1.5, 1.5, 1.5, 1.5]:
        cluster.run_round(sites[:2], loss)
    cluster.run_command("backup", "create", "backup", check=True)
    saved_files = sorted(path.name for path in cluster.directory.glob("backup/version-*"))
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_round(sites, 3.0)
    best = cluster.request_json("metrics")["best"]
    assert best["version"] == 1, f"the best version is {best}, expected version 1; the backup has {saved_files}"


def test_backup_has_the_best_version_while_best_metric_is_mistyped():
    """The earlier search continues in the backup."""
    cluster = ApiCluster(site_count=3, expert_count=2, expert_bytes=4096, settings={"best_metric": "min:loss"})
    sites = [moefed.Site(cluster.get_kit(site), timeout_seconds=20) for site in cluster.sites]
    for loss in [2.0, 0.1, 3.0, 3.1, 3.2, 3.3, 3.4, 3.5, 3.6]:
        version = cluster.publish_round([0, 1])
        for site in sites:
            site.report_metrics({"loss": loss}, version=version, record_count=100)

    def export_best_version():
        exit_status, output = cluster.run_json_command(
            "model", "export", "--version", "best", "--output", "best.safetensors"
        )
        return output.get("version") if exit_status == 0 else output

    assert export_best_version() == 2
    cluster.request_json("settings", "set", "--best-metric", "min:los")
    print(cluster.request_json("backup", "create", "backups/first"))
    cluster.request_json("settings", "set", "--best-metric", "min:loss")
    assert export_best_version() == 2
    cluster.wipe_nodes()
    print(cluster.request_json("backup", "restore", "backups/first"))
    cluster.request_json("backup", "confirm")
    cluster.request_json("settings", "set", "--best-metric", "min:loss")
    best_version = export_best_version()
    assert best_version == 2, f"expected best version 2 after the restore, got {best_version}"


def test_restore_keeps_the_best_version_of_a_site_that_only_evaluates():
    """The study is finished before its backup."""
    cluster = Cluster(site_count=8, description='[settings]\nbest_metric = "min:loss"')
    training_site, *reporters = cluster.open_sites(8)
    for site in reporters:
        site.report_metrics({"loss": 5}, version=0, record_count=100)
    version = cluster.run_round([training_site])
    for loss in [4, 3, 2, 1, 2, 3]:
        reporters[0].report_metrics({"loss": loss}, version=version, record_count=100)
        version = cluster.run_round([training_site])
    cluster.run_command("study", "finish", check=True)
    expected = cluster.request_json("metrics")["best"]
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    cluster.wait_until_ready()
    best = cluster.request_json("metrics")["best"]
    assert best == expected, f"the best version is {best}, expected {expected}"


def test_revert_after_a_restore_selects_the_best_pinned_version():
    """The revert goes back past the best version."""
    cluster = Cluster()
    cluster.run_command("settings", "set", "--best-metric", "min:loss", check=True)
    sites = cluster.open_sites(3)
    losses = [2.3, 0.5, 0.7, 0.4, 0.9]
    for version, loss in enumerate(losses):
        if version in (1, 2):
            cluster.run_command("model", "pin", "--version", version, check=True)
        cluster.run_round(sites, loss)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command("model", "revert", "--version", 2, check=True)
    cluster.run_command("model", "export", "--version", "best", "--output", "best.safetensors")
    cluster.run_round(sites, losses[2])
    cluster.run_command("metrics")
    best = cluster.request_json("metrics")["best"]
    assert best and best["version"] == 1, f"the best version is {best}, expected the pinned version 1 with loss 0.5"


def test_restore_does_not_resume_a_search_that_was_ended():
    """`best_metric = off` precedes the backup."""
    cluster = Cluster(description='[settings]\nbest_metric = "min:loss"')
    sites = cluster.open_sites(3)
    cluster.run_command("model", "pin", "--version", 0, check=True)
    for loss in [0.1, None, None, None, None]:
        cluster.run_round(sites, loss)
    for criterion in ["off", "min:loss"]:
        cluster.run_command("settings", "set", "--best-metric", criterion, check=True)
    for loss in [2.0, 1.0]:
        cluster.run_round(sites, loss)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    target_version = cluster.run_round(sites, 1.5)
    cluster.run_round(sites, 1.5)
    assert cluster.request_json("metrics")["best"]["version"] == 6
    cluster.run_command("model", "revert", "--version", target_version, check=True)
    best = cluster.request_json("metrics")["best"]
    assert best["version"] == 6, f"the best version is {best}, expected version 6"


def test_nodes_survive_a_revert_with_a_best_metric():
    """The revert follows a restore."""
    cluster = Cluster()
    cluster.run_command("settings", "set", "--best-metric", "min:loss", check=True)
    sites = cluster.open_sites(3)
    for loss in [2.3, 1.5, 1.0, 1.1, 1.05, 0.9, 0.8, 0.7, 0.6, 0.5]:
        cluster.run_round(sites, loss)
    for site in sites:
        site.close()
    print(cluster.run_command("status").text.splitlines()[0])
    cluster.run_command("model", "revert", "--version", 4, "--timeout", "8s")
    time.sleep(1)
    crashed_nodes = cluster.list_exited_nodes()
    cluster.stop_nodes()
    cluster.start_nodes()
    result = cluster.sync_and_submit(0)
    backup = cluster.run_command("backup", "create", "backup", "--timeout", "5s")
    for name in cluster.node_names:
        print(
            name,
            [
                line[-160:]
                for line in (cluster.directory / f"{name}.log").read_text().splitlines()
                if "panicked" in line
            ][:4],
        )
    assert not crashed_nodes and not result.returncode and not backup.returncode, (
        f"nodes that exited at the revert: {crashed_nodes}; after a restart: {cluster.list_exited_nodes()}; "
        f"exit status of a submission: {result.returncode}, of a backup: {backup.returncode}"
    )


def test_backup_counts_the_best_version_as_pinned_like_the_status():
    cluster = Cluster(settings={"best_metric": "min:loss"})
    sites = cluster.open_sites(3)
    for loss in (3, 1, 2):
        cluster.run_round(sites, loss)
    assert "with 1 pinned" in cluster.run_command("backup", "create", "backup").text
    assert cluster.request_json("backup", "verify", "backup")["pinned_versions"] == [1]
    assert cluster.get_status()["pinned_versions"] == [1]
