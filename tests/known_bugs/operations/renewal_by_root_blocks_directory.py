"""After root has renewed the certificates in a user's 0.3.0 directory, that user can neither rotate nor restore.

MOEFED_PREVIOUS_BINARY is release 0.3.0. With --control the directory's owner renews the certificates.
"""

import shutil
import stat
import subprocess

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, upgrade_cluster

OWNER_ID = 65534


def run_as_owner(*arguments):
    options = (f"--reuid={OWNER_ID}", f"--regid={OWNER_ID}", "--clear-groups")
    return cluster.print_command(*options, "./moefed", *arguments, binary="setpriv")


cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("account", "add", "s9", "--privacy", "consortium", check=True)
upgrade_cluster(cluster)
# The owner may not have access to the directory of BINARY.
shutil.copy(BINARY, cluster.directory / "moefed")
# moefed creates temporary files by absolute path, and the test runner's TMPDIR is private to root.
cluster.directory.parent.chmod(cluster.directory.parent.stat().st_mode | stat.S_IXOTH)
subprocess.run(["chown", "-R", str(OWNER_ID), cluster.directory], check=True)
assert run_as_owner("backup", "create", "backup").returncode == 0

run_renewal = run_as_owner if IS_CONTROL else cluster.print_command
assert run_renewal("cluster", "renew-certificates").returncode == 0

rotation = run_as_owner("account", "rotate-token", "s0")
cluster.wipe_nodes()
restore = run_as_owner("backup", "restore", "backup")
report_result(
    rotation.returncode or restore.returncode,
    f"the owner's rotation exits with {rotation.returncode}, and the restore with {restore.returncode}",
)
