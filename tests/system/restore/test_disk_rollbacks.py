"""Disk rollbacks."""

import shutil

from system.harness import Cluster, create_directory


def test_revocation_after_a_rollback_to_before_the_backup_holds():
    """A restore follows."""
    cluster = Cluster(privacy=None)
    data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
    cluster.stop_nodes()
    shutil.copytree(data_directory, snapshot_directory)
    cluster.start_nodes()
    cluster.run_command("round", "pause", check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
    cluster.start_nodes()
    cluster.wait_until_ready()
    cluster.run_command("account", "revoke", "s0", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    result = cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", cluster.get_kit(0))
    assert states["s0"] == "revoked", f"s0 is {states['s0']}, and its sync exits with {result.returncode}"


def test_revocation_holds_after_two_rollbacks():
    """A rotation precedes it, and the second snapshot is the older one."""

    def copy_disks(source_name, destination_name):
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory / destination_name, ignore_errors=True)
        shutil.copytree(cluster.directory / source_name, cluster.directory / destination_name)
        cluster.start_nodes()
        cluster.wait_until_ready()

    cluster = Cluster(privacy=None)
    cluster.run_command("backup", "create", "backup", check=True)
    copy_disks("data", "first-snapshot")
    cluster.run_command("round", "pause", check=True)
    copy_disks("data", "second-snapshot")
    cluster.run_command("account", "rotate-token", "s0", check=True)
    copy_disks("second-snapshot", "data")
    copy_disks("first-snapshot", "data")
    cluster.run_command("account", "revoke", "s0", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    result = cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", cluster.get_kit(0))
    assert states["s0"] == "revoked", f"s0 is {states['s0']}, and its sync exits with {result.returncode}"


def test_rolled_back_rotation_holds_after_a_change_of_the_state():
    """A restore follows."""
    cluster = Cluster()
    # The restore also takes tokens from its directory's inventory, so another directory rotates them.
    other_directory = create_directory()
    shutil.copytree(cluster.directory, other_directory, ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
    old_kit = cluster.get_kit(0)
    new_kit = other_directory / old_kit.relative_to(cluster.directory)
    data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    shutil.copytree(data_directory, snapshot_directory)
    cluster.start_nodes()
    for command, name in (("rotate-token", "s0"), ("revoke", "s1"), ("rotate-token", "s1")):
        cluster.run_command("account", command, name, directory=other_directory, check=True)
    cluster.wait_until_ready()
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
    cluster.start_nodes()
    cluster.wait_until_ready()
    # The rolled-back reinstatement of s1 must not undo its later suspension.
    for command, name in (("suspend", "s0"), ("resume", "s0"), ("suspend", "s1")):
        cluster.run_command("account", command, name, check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    actual = {"s1": states["s1"]}
    for name, path in (("is_old_token_valid", old_kit), ("is_new_token_valid", new_kit)):
        result = cluster.run_command("site", "sync", "--output", f"{name}.safetensors", "--config", path)
        actual[name] = result.returncode == 0
    expected = {"s1": "suspended", "is_old_token_valid": False, "is_new_token_valid": True}
    assert actual == expected, f"the restore results in {actual}, expected {expected}"


def test_status_after_a_rollback_keeps_the_revocations():
    """A restore follows."""
    cluster = Cluster()
    data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
    other_directory = create_directory()
    for name in ("admin.toml", "ca.pem"):
        shutil.copy(cluster.directory / name, other_directory)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    shutil.copytree(data_directory, snapshot_directory)
    cluster.start_nodes()
    cluster.run_command("account", "revoke", "s0", directory=other_directory, check=True)
    for command in ("suspend", "resume"):
        cluster.run_command("account", command, "s1", directory=other_directory, check=True)
    # `moefed status` copies the revocation.
    cluster.wait_until_ready()
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
    cluster.start_nodes()
    cluster.wait_until_ready()
    # The rolled-back resumption must not undo this later suspension.
    cluster.run_command("account", "suspend", "s1", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    expected = states | {"s0": "revoked", "s1": "suspended"}
    assert states == expected, f"the states after the restore are {states}, expected {expected}"


def test_rotation_in_an_undone_restore_does_not_end_a_later_revocation():
    """The next restore's backup has the revocation."""
    cluster = Cluster()
    data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
    cluster.run_command("backup", "create", "backups/first", check=True)
    cluster.stop_nodes()
    data_directory.rename(old_directory)
    cluster.start_nodes()
    cluster.run_command("backup", "restore", "backups/first", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command("account", "rotate-token", "s2", check=True)
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    cluster.wait_until_ready()
    cluster.run_command("account", "revoke", "s2", check=True)
    cluster.run_round(cluster.open_sites(2))
    cluster.run_command("backup", "create", "backups/second", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backups/second", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    exit_status = cluster.sync_and_submit(2).returncode
    assert states["s2"] == "revoked", f"the revoked site is {states['s2']}; its submission exits with {exit_status}"
