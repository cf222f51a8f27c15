"""YC1b: a site that misses several studies and restores must keep the verdicts of the rounds that it saw (CORE-02).

Site 0 misses a `cluster init`, a `study start` and a restore, none of which discards its round. Site 1 misses a restore
that discards its round, and two `cluster init`. With --control each site connects after every command.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result

MODEL_OPTIONS = ("--model", "model.safetensors")


def list_verdicts(site_index):
    options = ("--config", cluster.get_kit(site_index))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    return [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]


def publish_unrecorded_round(site_index):
    """Another directory closes the round, so the history lacks it, as it lacks a round that closes at its deadline."""
    assert cluster.submit_delta(site_index).returncode == 0
    cluster.run_command("round", "close", directory=other_directory, check=True)
    assert list_verdicts(site_index) == ["accepted"]


def run_on_empty_nodes(site_index, *arguments):
    cluster.wipe_nodes()
    cluster.run_command(*arguments, check=True)
    if IS_CONTROL:
        list_verdicts(site_index)


cluster = Cluster()
other_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
publish_unrecorded_round(0)
run_on_empty_nodes(0, "cluster", "init", *MODEL_OPTIONS)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "backups/first", check=True)
run_on_empty_nodes(0, "study", "start", "--after", "backups/first", *MODEL_OPTIONS)
cluster.run_command("backup", "create", "backups/second", check=True)
run_on_empty_nodes(0, "backup", "restore", "backups/second")
verdicts = list_verdicts(0)

cluster.run_command("backup", "create", "backups/third", check=True)
publish_unrecorded_round(1)
run_on_empty_nodes(1, "backup", "restore", "backups/third")
for _ in range(2):
    run_on_empty_nodes(1, "cluster", "init", *MODEL_OPTIONS)
verdicts += list_verdicts(1)
report_result(verdicts != ["accepted", "refused"], f"the merged and the discarded submission are {verdicts}")
