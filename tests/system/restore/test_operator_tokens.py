"""Operator tokens."""

import shutil
import time

from system.harness import (
    ApiCluster,
    Cluster,
    create_directory,
    expect_failure,
    measure_wait,
    run_shell,
    start_proxy,
)
from system.restore.steps import replace_machines

ALICE = ("--config", "accounts/alice.toml")


def test_new_node_configuration_overrides_an_outdated_bootstrap_file():
    """n0 is down while `operator` is resumed and alice is revoked, so alice must not restore onto it."""
    cluster = Cluster()
    cluster.wait_until_ready()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("account", "suspend", "operator", *ALICE, check=True)
    cluster.run_command("backup", "create", "backup", *ALICE, check=True)
    copied_directory = shutil.copytree(
        cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data", "bootstrap-tokens*")
    )
    time.sleep(2)
    cluster.stop_nodes("n0")
    cluster.run_command("account", "resume", "operator", *ALICE, check=True)
    cluster.run_command("account", "revoke", "alice", check=True)
    cluster.provision_nodes()
    time.sleep(2)
    cluster.wipe_nodes()
    result = cluster.run_command("backup", "restore", "backup", *ALICE, "--timeout", "15s", directory=copied_directory)
    assert result.returncode != 0, f"a restore with the revoked token exits with {result.returncode}"


def test_rotated_operator_token_cannot_restore_onto_emptied_nodes():
    """The nodes keep their node.toml from before the rotation."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    copied_directory = shutil.copytree(
        cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data")
    )
    cluster.run_command("account", "rotate-token", "operator", check=True)
    cluster.wipe_nodes()
    result = cluster.run_command("backup", "restore", "backup", "--timeout", "8s", directory=copied_directory)
    assert result.returncode != 0, f"a restore with the rotated token exits with {result.returncode}"


def test_rotated_token_cannot_restore_onto_nodes_with_a_read_only_configuration():
    """The nodes cannot record the rotation."""
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2, expert_bytes=4096)
    cluster.request_json("backup", "create", "backups/first")
    operator_directory = shutil.copytree(
        directory, directory / "operator", ignore=shutil.ignore_patterns("disks", "data")
    )
    run_shell(f"mount --bind --read-only {directory}/nodes {directory}/nodes")
    run_shell(f"cd {operator_directory} && {cluster.binary} account rotate-token operator")
    assert measure_wait(
        lambda: all(cluster.send_request(it, "GET", "/v1/status")[0] == 401 for it in cluster.nodes), 120
    )
    cluster.wipe_nodes()
    exit_status, output = cluster.run_json_command("backup", "restore", "backups/first", "--timeout", "20s")
    with expect_failure("N9b"):
        assert exit_status != 0, f"a restore with the rotated token exits with {exit_status}: {output}"


def test_restore_keeps_the_first_operator_revoked():
    """The backup has the revocation."""
    cluster = Cluster()
    alice = ("--config", "accounts/alice.toml")
    revoked_directory = create_directory()
    for name in ["admin.toml", "ca.pem"]:
        shutil.copy(cluster.directory / name, revoked_directory)
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("account", "revoke", "operator", *alice, check=True)
    copied_directory = create_directory() / "copy"
    shutil.copytree(cluster.directory, copied_directory, ignore=shutil.ignore_patterns("data"))
    cluster.run_command("account", "rotate-token", "alice", *alice, directory=copied_directory, check=True)
    cluster.run_command(
        "backup", "create", cluster.directory / "backup", *alice, directory=copied_directory, check=True
    )
    assert cluster.run_command("account", "list", directory=revoked_directory).returncode != 0

    cluster.stop_nodes()
    cluster.provision_nodes()
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", *alice, "--timeout", "20s")
    cluster.run_command("backup", "confirm", *alice, "--timeout", "5s")
    result = cluster.run_command("account", "suspend", "s0", "--timeout", "5s", directory=revoked_directory)
    assert result.returncode != 0, f"an action with the revoked token exits with {result.returncode} after the restore"


class InstalledCluster(Cluster):
    def install_files(self):
        shutil.copytree(self.directory / "nodes", self.directory / "installed", dirs_exist_ok=True)

    def start_nodes(self):
        if not (self.directory / "installed").exists():
            self.install_files()
        for node in self.nodes:
            node.config_path = self.directory / "installed" / node.name / "node.toml"
        super().start_nodes()


def test_operator_restores_after_a_suspension_has_ended():
    """The nodes recorded both changes."""
    cluster = InstalledCluster()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("account", "suspend", "operator", "--config", "accounts/alice.toml", check=True)
    cluster.install_files()
    cluster.run_command("account", "resume", "operator", "--config", "accounts/alice.toml", check=True)
    cluster.run_round(cluster.open_sites(2))
    cluster.run_command("backup", "create", "backup", check=True)
    time.sleep(2)
    cluster.wipe_nodes()
    exit_status = cluster.run_command("backup", "restore", "backup", "--timeout", "20s").returncode
    assert not cluster.list_exited_nodes()
    assert not exit_status, f"the restore by the active account operator exits with {exit_status}"


def test_auditor_token_works_after_the_operator_beside_it_is_revoked():
    """Both tokens are in admin.toml."""
    cluster = Cluster()
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.close_round()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("account", "revoke", "operator", "--config", "accounts/alice.toml", check=True)
    commands = ["audit --version 1", "metrics", "actions", "receipts s0", "round show 1", "settings show"]
    commands.append("model export --output export.safetensors")
    failed_commands = [command for command in commands if cluster.run_command(*command.split()).returncode != 0]
    assert cluster.run_command("account", "revoke", "s0").returncode != 0
    assert not failed_commands, f"these commands fail: {failed_commands}"


def test_restore_succeeds_after_a_revocation_of_operator_lost_its_response():
    """The restore is onto new machines."""
    cluster = Cluster()
    cluster.wait_until_ready()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("backup", "create", "backup", check=True)

    def is_revoked():
        return cluster.run_command("account", "list").returncode != 0

    environment = start_proxy(lambda: is_revoked())
    cluster.run_command("account", "revoke", "operator", *ALICE, "--timeout", "10s", environment=environment)
    assert is_revoked()
    replace_machines(cluster)
    is_restored = any(
        cluster.run_command("backup", "restore", "backup", *options, "--timeout", "12s").returncode == 0
        for options in (ALICE, ())
    )
    assert is_restored, f"is_restored is {is_restored} after a restore with each operator's token"


def test_restore_succeeds_after_a_revocation_of_operator_was_never_sent():
    """The nodes are emptied, and not provisioned again."""
    cluster = Cluster()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    options = ("--config", "accounts/alice.toml", "--timeout", "2s")
    assert cluster.run_command("account", "revoke", "operator", *options).returncode == 4
    cluster.wipe_nodes()
    is_restored = any(
        cluster.run_command("backup", "restore", "backup", "--config", path, "--timeout", "20s").returncode == 0
        for path in ("accounts/alice.toml", "admin.toml")
    )
    if is_restored:
        assert "revoked" in cluster.run_command("account", "suspend", "s0").text
    assert is_restored, f"one of the two operators can restore: {is_restored}"
