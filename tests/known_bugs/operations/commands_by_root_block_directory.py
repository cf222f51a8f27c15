"""OE1: after root's `account add` in a user's directory, that user can neither add accounts nor restore (OPS-07).

Root also rotates tokens, provisions and renews the certificates. With --control the owner runs those commands.
"""

import shutil
import stat
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, report_result

OWNER_ID = 65534


def run_as_owner(*arguments):
    options = (f"--reuid={OWNER_ID}", f"--regid={OWNER_ID}", "--clear-groups")
    return cluster.print_command(*options, "./moefed", *arguments, binary="setpriv")


cluster = Cluster()
# The owner may not have access to the directory of BINARY.
shutil.copy(BINARY, cluster.directory / "moefed")
# moefed creates temporary files by absolute path, and the test runner's TMPDIR is private to root.
cluster.directory.parent.chmod(cluster.directory.parent.stat().st_mode | stat.S_IXOTH)
paths = [path for path in cluster.directory.iterdir() if path.name != "data"]
subprocess.run(["chown", "-R", str(OWNER_ID), *paths], check=True)
shutil.chown(cluster.directory, OWNER_ID)
assert run_as_owner("backup", "create", "backups/first").returncode == 0

run_command = run_as_owner if IS_CONTROL else cluster.print_command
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
report_result(any(exit_statuses), f"the owner's commands exit with {exit_statuses}")
