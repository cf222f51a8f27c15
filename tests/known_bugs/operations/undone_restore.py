"""The set-up of the cases in which the disks from before a restore return."""

import shutil

from harness import IS_CONTROL, wait_until_ready


def submit_and_publish(cluster, site_index):
    result = cluster.submit_delta(site_index)
    assert result.returncode == 0, result.text
    cluster.close_round()


def run_undone_restore(cluster, restore_arguments=("backup", "restore", "backups/first")):
    """Site 0 submits before and after the restore, in the old cluster. Site 1 submits only in the restored cluster.

    With --control there is no restore, and site 1 does not submit.
    """
    data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
    cluster.run_command("backup", "create", "backups/first", check=True)
    submit_and_publish(cluster, 0)
    if not IS_CONTROL:
        cluster.stop_nodes()
        data_directory.rename(old_directory)
        cluster.start_nodes()
        cluster.run_command(*restore_arguments, check=True)
        submit_and_publish(cluster, 1)
        cluster.stop_nodes()
        shutil.rmtree(data_directory)
        old_directory.rename(data_directory)
        cluster.start_nodes()
        wait_until_ready(cluster)
    submit_and_publish(cluster, 0)


def find_wrong_verdicts(cluster):
    """Returns, by site, the verdicts that differ from those of the old cluster's rounds."""
    wrong_verdicts = {}
    for site_index, expected in enumerate([["accepted"] * 2, [] if IS_CONTROL else ["refused"]]):
        options = ("--config", cluster.get_kit(site_index))
        cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
        verdicts = [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]
        if verdicts != expected:
            wrong_verdicts[f"s{site_index}"] = verdicts
    return wrong_verdicts
