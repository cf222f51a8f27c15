"""Operator directory."""

import os
import shutil
import stat
import subprocess

from system.harness import BINARY, Cluster, create_directory, start_proxy

OWNER_ID = 65534


def test_owner_uses_the_directory_after_commands_by_root():
    """Root adds an account in a user's directory."""

    def run_as_owner(*arguments):
        options = (f"--reuid={OWNER_ID}", f"--regid={OWNER_ID}", "--clear-groups")
        return cluster.run_command(*options, "./moefed", *arguments, binary="setpriv")

    cluster = Cluster()
    # The owner may not have access to the directory of BINARY.
    shutil.copy(BINARY, cluster.directory / "moefed")
    # moefed creates temporary files by absolute path, and the test runner's TMPDIR is private to root.
    cluster.directory.parent.chmod(cluster.directory.parent.stat().st_mode | stat.S_IXOTH)
    paths = [path for path in cluster.directory.iterdir() if path.name != "data"]
    subprocess.run(["chown", "-R", str(OWNER_ID), *paths], check=True)
    shutil.chown(cluster.directory, OWNER_ID)
    assert run_as_owner("backup", "create", "backups/first").returncode == 0

    run_command = cluster.run_command
    for arguments in [
        ("account", "add", "s8", "--privacy", "public"),
        ("account", "add", "alice", "--role", "operator"),
        ("account", "rotate-token", "s0"),
        ("account", "rotate-token", "operator"),
        ("cluster", "provision", "--description", "cluster.toml"),
        ("cluster", "renew-certificates"),
        ("backup", "create", "backups/second"),
    ]:
        assert run_command(*arguments).returncode == 0

    results = [
        run_as_owner(*arguments)
        for arguments in [
            ("account", "add", "s9"),
            ("account", "rotate-token", "s8"),
            ("account", "rotate-token", "alice"),
            ("cluster", "renew-certificates"),
            ("backup", "create", "backups/third"),
        ]
    ]
    cluster.wipe_nodes()
    results.append(run_as_owner("backup", "restore", "backups/first"))
    exit_statuses = [result.returncode for result in results]
    assert not any(exit_statuses), f"the owner's commands exit with {exit_statuses}"


def test_status_by_root_records_revocations_in_the_directory_of_a_user():
    """This is what a system cron job does."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    other_directory = create_directory() / "deployment"
    shutil.copytree(cluster.directory, other_directory, ignore=shutil.ignore_patterns("data"))
    subprocess.run(["chown", "-R", "65534", "admin.toml", "authority"], cwd=cluster.directory, check=True)
    cluster.run_command("account", "revoke", "s0", directory=other_directory, check=True)
    status = cluster.run_command("status", check=True)
    print(f"standard error of `moefed status`: {status.stderr!r}")

    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    result = cluster.sync_and_submit(0)
    assert states["s0"] == "revoked" or status.stderr, (
        f"s0 is {states['s0']}, and its `site submit` exits with {result.returncode}"
    )


def test_refused_command_records_an_earlier_revocation_from_elsewhere():
    """A restore follows."""
    cluster, other_directory = Cluster(), create_directory()
    for name in ("admin.toml", "ca.pem"):
        shutil.copy(cluster.directory / name, other_directory)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.run_command("account", "revoke", "s1", directory=other_directory, check=True)
    assert cluster.run_command("round", "close").returncode == (3)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
    assert states["s1"] == "revoked", f"the site that was revoked before the last command is {states['s1']}"


def test_revocation_from_inside_the_accounts_directory_is_recorded():
    """The command runs in `accounts/` with `--config alice.toml`."""
    cluster = Cluster()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    directory, config = (cluster.directory / "accounts", "alice.toml")
    cluster.run_command("account", "revoke", "s0", "--config", config, directory=directory, check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    submission = cluster.sync_and_submit(0)
    assert submission.returncode != 0, (
        f"after the restore, a submission with the revoked token exits with {submission.returncode}"
    )


def test_revocation_that_lost_its_response_holds_after_a_restore():
    """The cluster has executed it."""
    cluster = Cluster()
    cluster.wait_until_ready()
    cluster.run_command("backup", "create", "backup", check=True)

    def get_state():
        return next(
            account["state"]
            for account in cluster.request_json("account", "list")["accounts"]
            if account["name"] == "s0"
        )

    environment = start_proxy(lambda: get_state() == "revoked")
    cluster.run_command("account", "revoke", "s0", "--timeout", "8s", environment=environment)
    assert get_state() == "revoked"
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    submission = cluster.sync_and_submit(0)
    assert submission.returncode != 0, (
        f"after the restore, a submission with the revoked token exits with {submission.returncode}"
    )


def test_revocation_without_a_quorum_holds_after_a_restore():
    """The cluster has not executed it."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes("n1", "n2")
    revocation = cluster.run_command("account", "revoke", "s0", "--timeout", "3s")
    assert revocation.returncode == 4
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    submission = cluster.sync_and_submit(0)
    assert submission.returncode != 0, f"a submission of the revoked site exits with {submission.returncode}"


CLOCK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int offset = clock == CLOCK_REALTIME && access(getenv("CLOCK_OFFSET_MARKER"), F_OK) == 0 ? 3600 : 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec += offset;
    return result;
}
"""


def test_revocation_holds_although_an_earlier_action_has_a_later_timestamp():
    """The operator's clock was corrected in between."""
    other_directory = create_directory()
    library_path, marker_path = other_directory / "clock.so", other_directory / "clock-offset"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=CLOCK_SOURCE, text=True, check=True
    )
    os.environ |= {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_MARKER": str(marker_path)}
    cluster = Cluster()
    del os.environ["LD_PRELOAD"]
    marker_path.touch()
    cluster.run_command("account", "rotate-token", "s0", check=True)
    marker_path.unlink(missing_ok=True)
    cluster.run_command("backup", "create", "backup", check=True)
    for name in ("admin.toml", "ca.pem"):
        shutil.copy(cluster.directory / name, other_directory)

    def is_revoked():
        accounts = cluster.request_json("account", "list", directory=other_directory)["accounts"]
        return any((account["name"], account["state"]) == ("s0", "revoked") for account in accounts)

    revocation = cluster.run_command("account", "revoke", "s0", "--timeout", "12s", environment=start_proxy(is_revoked))
    assert revocation.returncode == 4 and is_revoked()
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    submission = cluster.sync_and_submit(0)
    assert submission.returncode != 0, f"a submission of the revoked site exits with {submission.returncode}"


def test_kits_connect_after_an_api_certificate_is_withdrawn():
    """The description has `[api_certificate]` for one provisioning."""
    directory = create_directory()
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout api.key -out api.pem"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    files = {"certificate_file": "api.pem", "key_file": "api.key", "ca": "api.pem"}
    section = "[api_certificate]\n" + "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
    cluster = Cluster()
    cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
    for description in (section, ""):
        cluster.description = description
        print(cluster.provision_nodes().text)
    cluster.run_command("account", "list", check=True)
    commands = [
        ("site", "sync", "--output", "s0.safetensors", "--config", cluster.get_kit(0)),
        ("account", "list", "--config", "accounts/alice.toml"),
    ]
    statuses = [cluster.run_command(*command, "--timeout", "8s").returncode for command in commands]
    assert not any(statuses), f"commands with the kit and with the further account exit with {statuses}"
