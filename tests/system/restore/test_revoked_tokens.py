"""No revoked or replaced token works in a restored cluster or in a next study."""

import shutil
import tomllib

import pytest

from system.harness import BINARY, ApiCluster, Cluster
from system.restore.steps import (
    copy_kit,
    copy_operator_directory,
    get_sync_status,
    publish_submission,
    restore_backup,
    return_disks,
    save_disks,
)

NEXT_CLUSTER_COMMANDS = {
    "restore": ("backup", "restore", "backup"),
    "study": ("study", "start", "--after", "backup", "--model", "model.safetensors"),
    "init": ("cluster", "init", "--model", "model.safetensors"),
}


def list_states(cluster, **options):
    return {
        account["name"]: account["state"] for account in cluster.request_json("account", "list", **options)["accounts"]
    }


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["current", "recorded_by_previous_release"])
@pytest.mark.parametrize("command", NEXT_CLUSTER_COMMANDS)
def test_tokens_that_were_invalidated_after_the_backup_stay_invalid(previous_binary, command, is_upgraded):
    cluster = Cluster(site_count=11, binary=previous_binary if is_upgraded else BINARY)
    invalid_kits = [copy_kit(cluster, site) for site in range(9)]
    cluster.request_json("study", "finish")
    cluster.request_json("backup", "create", "backup")
    other_directory, old_disks = copy_operator_directory(cluster), save_disks(cluster)

    # A rollback of the disks undoes these, and the directory then reads the cluster.
    cluster.request_json("account", "revoke", "s0")
    cluster.request_json("account", "rotate-token", "s1")
    return_disks(cluster, old_disks)
    cluster.request_json("account", "revoke", "s2")
    cluster.request_json("account", "revoke", "s3")
    for _ in range(2):
        invalid_kits.append(copy_kit(cluster, 3))
        cluster.request_json("account", "rotate-token", "s3")
    cluster.request_json("account", "suspend", "s4")
    cluster.request_json("account", "add", "added", "added-and-revoked", "--privacy", "public")
    cluster.request_json("account", "revoke", "added-and-revoked")
    invalid_kits.append(cluster.get_kit("added-and-revoked"))
    # The directory learns of another one's commands from any command of its own.
    cluster.request_json("account", "revoke", "s5", directory=other_directory)
    cluster.request_json("account", "rotate-token", "s6", directory=other_directory)
    cluster.request_json("status")
    cluster.stop_nodes()
    for arguments in [("revoke", "s7"), ("rotate-token", "s8")]:
        assert cluster.run_command("account", *arguments, "--timeout", "1s").returncode == 4

    cluster.binary = BINARY
    cluster.wipe_nodes()
    cluster.request_json(*NEXT_CLUSTER_COMMANDS[command])
    assert [get_sync_status(cluster, kit) for kit in invalid_kits] == [3] * len(invalid_kits)
    cluster.request_json("backup", "confirm")
    assert [get_sync_status(cluster, kit) for kit in invalid_kits] == [3] * len(invalid_kits)
    assert [cluster.sync_site(site).returncode for site in (1, 3, 9, "added")] == [0] * 4
    states = list_states(cluster)
    assert [states[name] for name in ("s4", "s6", "s7", "s10")] == ["suspended", "active", "revoked", "active"]
    for site in ("s7", "s8"):
        cluster.request_json("account", "rotate-token", site)
        assert cluster.sync_site(site).returncode == 0


def test_token_that_the_directory_never_saw_revoked_works_at_no_time_if_it_is_revoked_before_the_confirmation(cluster):
    cluster.request_json("account", "add", "alice", "--role", "operator")
    cluster.request_json("backup", "create", "backup")
    other_directory = copy_operator_directory(cluster)
    for name in ("s0", "alice"):
        cluster.request_json("account", "revoke", name, directory=other_directory)
    cluster.wipe_nodes()
    report = cluster.request_json("backup", "restore", "backup")
    assert {account["state"] for account in report["accounts"]} == {"active"}
    assert "backup confirm" in " ".join(cluster.get_status()["problems"])

    result = cluster.sync_site(0, "--timeout", "1s")
    assert (result.returncode, "backup confirm" in result.text) == (4, True)
    assert cluster.run_command("backup", "confirm", "--config", "accounts/alice.toml").returncode == 3
    assert cluster.run_command("account", "suspend", "operator").returncode == 3
    assert not cluster.request_json("backup", "confirm", "--dry-run")["is_confirmed"]
    cluster.stop_nodes()
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert get_sync_status(cluster, cluster.get_kit(1), "1s") == 4

    for name in ("s0", "alice"):
        cluster.request_json("account", "revoke", name)
    assert cluster.request_json("backup", "confirm")["is_confirmed"]
    assert [cluster.sync_site(site).returncode for site in (0, 1)] == [3, 0]
    assert cluster.run_command("status", "--config", "accounts/alice.toml").returncode == 3


def test_outdated_directory_revives_no_token_that_the_backup_shows_as_replaced_or_revoked(cluster):
    outdated_directory, first_kits = copy_operator_directory(cluster), [copy_kit(cluster, site) for site in (0, 1)]
    for arguments in [("rotate-token", "s0"), ("rotate-token", "s1"), ("revoke", "s1")]:
        cluster.request_json("account", *arguments)
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    report = restore_backup(cluster, cluster.directory / "backup", directory=outdated_directory)
    assert report["outdated_accounts"] == ["s0"]
    assert [get_sync_status(cluster, kit) for kit in [*first_kits, cluster.get_kit(1), cluster.get_kit(0)]] == [
        3,
        3,
        3,
        0,
    ]


def test_token_that_another_directory_issued_and_replaced_between_two_commands_stays_invalid(cluster):
    other_directory = copy_operator_directory(cluster)
    shutil.copytree(cluster.directory / "sites", other_directory / "sites")
    cluster.request_json("account", "rotate-token", "s0", directory=other_directory)
    kit = shutil.copy(other_directory / "sites/s0.toml", other_directory / "sites/second.toml")
    cluster.request_json("backup", "create", cluster.directory / "backup", directory=other_directory)
    cluster.request_json("account", "rotate-token", "s0", directory=other_directory)
    cluster.request_json("status")
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    assert [get_sync_status(cluster, path) for path in (kit, other_directory / "sites/s0.toml")] == [3, 0]


def test_revocation_from_elsewhere_on_a_rolled_back_cluster_covers_the_newer_token(cluster):
    other_directory, old_disks = copy_operator_directory(cluster), save_disks(cluster)
    cluster.request_json("account", "rotate-token", "s0")
    return_disks(cluster, old_disks)
    cluster.request_json("account", "revoke", "s0", directory=other_directory)
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    assert [cluster.sync_site(site).returncode for site in (0, 1)] == [3, 0]


def test_refused_revocation_is_not_recorded(cluster):
    cluster.request_json("backup", "create", "backup")
    assert cluster.run_command("account", "revoke", "operator").returncode == 3
    cluster.wipe_nodes()
    assert not restore_backup(cluster, "backup")["is_caller_token_replaced"]


def test_only_operator_gets_a_new_token_if_its_own_was_revoked_during_the_outage(cluster):
    cluster.request_json("backup", "create", "backup")
    shutil.copy(cluster.directory / "admin.toml", cluster.directory / "old.toml")
    cluster.stop_nodes()
    assert cluster.run_command("account", "revoke", "operator", "--timeout", "1s").returncode == 4
    cluster.wipe_nodes()
    assert restore_backup(cluster, "backup")["is_caller_token_replaced"]
    assert [cluster.run_command("status", "--config", name).returncode for name in ("old.toml", "admin.toml")] == [3, 0]


def test_revocation_without_a_response_is_reported_until_it_is_repeated(cluster):
    cluster.stop_nodes()
    assert cluster.run_command("account", "revoke", "s0", "--timeout", "1s").returncode == 4
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert "`rotate-token` for s0" in cluster.run_command("status").text
    cluster.request_json("account", "revoke", "s0")
    assert "has revoked" not in cluster.run_command("status").text


@pytest.mark.parametrize("command", ["restore", "confirm"])
def test_revocation_that_was_attempted_during_a_restore_holds(cluster, command):
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.stop_nodes()
    assert cluster.run_command("account", "revoke", "s0", "--timeout", "1s").returncode == 4
    cluster.start_nodes()
    cluster.request_json("backup", command, *["backup"] * (command == "restore"))
    assert list_states(cluster)["s0"] == "revoked"


def test_other_commands_since_the_backup_are_listed_and_not_repeated(cluster):
    cluster.request_json("settings", "set", "--site-token-cap", "5")
    publish_submission(cluster)
    cluster.request_json("backup", "create", "backup")
    commands = ["settings set --site-token-cap 6", "model pin --version 1", "model revert --version 0", "study finish"]
    for command in commands:
        cluster.run_command(*command.split(), check=True)
    cluster.stop_nodes()
    commands.append("account suspend s0 --timeout 1s")
    assert cluster.run_command(*commands[-1].split()).returncode == 4
    cluster.wipe_nodes()
    report = cluster.request_json("backup", "restore", "backup")
    assert [entry["command"] for entry in report["commands"]] == [f"moefed {command}" for command in commands]
    assert (report["weights_version"], report["settings"]["policy"]["site_token_cap"]) == (1, 5)
    text = cluster.run_command("backup", "confirm", check=True).text
    assert all(command in text for command in commands)
    assert cluster.request_json("actions")["actions"][-1]["action"] == {"action": "confirm_restore"}


@pytest.mark.parametrize("command", ["revoke", "rotate-token"])
def test_revocation_without_a_response_holds_for_an_account_that_only_the_backup_knows(command):
    cluster = ApiCluster(expert_count=2, expert_bytes=1024)
    outdated_directory = copy_operator_directory(cluster)
    cluster.request_json("account", "add", "late")
    cluster.tokens["late"] = tomllib.loads(cluster.get_kit("late").read_text())["token"]
    cluster.request_json("backup", "create", "backup")
    cluster.stop_nodes()
    cluster.run_command("account", command, "late", "--timeout", "1s", directory=outdated_directory)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", cluster.directory / "backup", directory=outdated_directory, check=True)
    cluster.run_command("backup", "confirm", directory=outdated_directory, check=True)
    statuses = [cluster.request_with_retry("GET", "/v1/round", site, timeout=2)[0] for site in ("late", "s0")]
    assert statuses == [401, 200]
