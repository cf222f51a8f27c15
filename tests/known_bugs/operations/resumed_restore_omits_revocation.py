"""OC1: a resumed restore omits a revocation that was attempted after its first run, and the site is served.

Promise: OPS-07 and docs/backup.md. The revocation of a command that got no response applies before any site is served.

The restore loses its link before its upload, and is killed. `account revoke` times out, as the cluster is not open,
and the operator runs the restore again. With --control the revocation precedes the restore's first run.
"""

import os
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, report_result, start_proxy, wait_until


def attempt_revocation():
    assert cluster.print_command("account", "revoke", "s0", "--timeout", "3s").returncode == 4


def is_restore_recorded():
    entries = (cluster.directory / "authority" / "history").glob("0*.json")
    return any('"restored_version":1' in path.read_text() for path in entries)


cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
if IS_CONTROL:
    attempt_revocation()
environment = os.environ | start_proxy(is_restore_recorded)
with subprocess.Popen([BINARY, "backup", "restore", "backup"], cwd=cluster.directory, env=environment) as restore:
    wait_until(is_restore_recorded, 60)
    restore.kill()
wait_until(lambda: any("not open" in problem for problem in cluster.get_status().get("problems", [])))
if not IS_CONTROL:
    attempt_revocation()
cluster.print_command("backup", "restore", "backup", check=True)
result = cluster.print_command("site", "sync", "--config", cluster.get_kit(0), "--output", "synced.safetensors")
report_result("revoked" not in result.text, f"a sync with the revoked token exits with {result.returncode}")
