"""The set-up of the cases in which a restore of study 2 discards a round of the returned study 1."""

import shutil

from harness import IS_CONTROL, wait_until_ready


def list_verdicts(cluster):
    options = ("--config", cluster.get_kit(0))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    return [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]


def restore_undone_study(cluster):
    """With --control the restore is of study 1's backup, which also lacks the round of site 0."""
    data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
    cluster.run_command("study", "finish", check=True)
    cluster.run_command("backup", "create", "first", check=True)
    cluster.stop_nodes()
    data_directory.rename(old_directory)
    cluster.start_nodes()
    cluster.run_command("study", "start", "--after", "first", "--model", "model.safetensors", check=True)
    cluster.run_command("backup", "create", "second", check=True)
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)
    cluster.run_command("round", "resume", check=True)
    assert cluster.submit_delta(0).returncode == 0
    cluster.close_round()
    assert list_verdicts(cluster) == ["accepted"]
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "first" if IS_CONTROL else "second", check=True)
