"""Versions."""

import json
import shutil
import time

from safetensors.numpy import load_file

from system.harness import Cluster, create_directory, expect_failure


def test_restore_from_an_outdated_directory_exceeds_earlier_restores():
    """The copy of the directory precedes two restores."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    copied_directory = shutil.copytree(
        cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data")
    )
    versions = []
    for directory in [cluster.directory, cluster.directory, copied_directory]:
        cluster.wipe_nodes()
        versions.append(cluster.request_json("backup", "restore", "backup", directory=directory)["version"])
    assert versions[2] > versions[1], f"the restores publish the versions {versions}"


def test_restore_exceeds_an_unrecorded_one_that_began_ahead_of_the_clock():
    """Only the nodes know of that restore."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    directory = cluster.directory
    directory = shutil.copytree(directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
    cluster.wipe_nodes()
    first_version = int(1000 * (time.time() + 86400))
    cluster.run_command("backup", "restore", "backup", "--version", first_version, check=True)
    cluster.wipe_nodes()
    second_version = cluster.request_json("backup", "restore", "backup", directory=directory)["version"]
    assert second_version > first_version, f"version {second_version} follows version {first_version}"


def test_second_init_exceeds_an_unrecorded_restore_that_began_ahead_of_the_clock():
    """Only the nodes know of that restore."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    directory = cluster.directory
    directory = shutil.copytree(directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
    cluster.wipe_nodes()
    first_version = int(1000 * (time.time() + 86400))
    cluster.run_command("backup", "restore", "backup", "--version", first_version, check=True)
    cluster.wipe_nodes()
    second_version = cluster.request_json("cluster", "init", "--model", "model.safetensors", directory=directory)[
        "version"
    ]
    assert second_version > first_version, f"version {second_version} follows version {first_version}"


def test_restore_on_new_machines_exceeds_an_unrecorded_one_that_began_ahead_of_the_clock():
    """Neither the directory nor the nodes know of that restore."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    directory = cluster.directory
    provisioned_nodes = shutil.copytree(directory / "nodes", create_directory() / "nodes")
    directory = shutil.copytree(directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
    cluster.wipe_nodes()
    first_version = int(1000 * (time.time() + 86400))
    cluster.run_command("backup", "restore", "backup", "--version", first_version, check=True)
    cluster.stop_nodes()
    # New machines have only the files that the operator's directory provides.
    shutil.rmtree(cluster.directory / "nodes")
    shutil.copytree(provisioned_nodes, cluster.directory / "nodes")
    cluster.wipe_nodes()
    second_version = cluster.request_json("backup", "restore", "backup", directory=directory)["version"]
    with expect_failure("N20c"):
        assert second_version > first_version, f"version {second_version} follows version {first_version}"


def test_study_from_an_outdated_directory_reuses_no_version():
    """The copy of the directory was kept with the backup."""
    cluster = Cluster()
    backup, copied_directory = cluster.directory / "backups" / "first-study", create_directory() / "copy"
    cluster.run_command("study", "finish", check=True)
    cluster.run_command("backup", "create", backup, check=True)
    shutil.copytree(cluster.directory, copied_directory, ignore=shutil.ignore_patterns("data", "backups"))
    cluster.wipe_nodes()
    cluster.run_command("study", "start", "--after", backup, "--model", "model.safetensors", check=True)
    for _ in range(2):
        receipt = json.loads(cluster.sync_and_submit(0, 0.125).stdout)
        seen_version = cluster.close_round()
    sync_arguments = ("site", "sync", "--config", "sites/s0.toml", "--output", "synced.safetensors", "--timeout", "3s")
    cluster.run_command(*sync_arguments, check=True)
    print("weights:", load_file(cluster.directory / "synced.safetensors")["experts.0.w"][0])

    cluster.wipe_nodes()
    if cluster.run_command(
        "study", "start", "--after", backup, "--model", "model.safetensors", directory=copied_directory
    ).returncode:
        return
    first_version = cluster.get_status()["version"]
    cluster.run_command(*sync_arguments)
    for _ in range(2):
        assert cluster.sync_and_submit(1, -0.5).returncode == 0
        cluster.close_round()
    cluster.run_command(*sync_arguments)
    print(
        "weights:",
        load_file(cluster.directory / "synced.safetensors")["experts.0.w"][0],
        "cluster:",
        cluster.export_model("latest")["experts.0.w"][0],
    )
    files = ("--deltas", "s0-input.safetensors", "--tokens", "s0-input.json")
    cluster.run_command(
        "site", "submit", "--config", "sites/s0.toml", "--base-version", receipt["base_version"], *files
    )
    cluster.run_command("receipts", "s0")
    assert first_version > seen_version, f"the study opens at version {first_version}, and s0 has seen {seen_version}"
