"""OH1: a resumed restore repeats a suspension without the confirmed resumption that has ended it.

Promise: OPS-07 and docs/backup.md. A restore repeats the later changes to accounts, so an active site stays active.

The first run uses a copy of the directory from the time of the backup, and is killed before its upload. The operator
runs it again in the current directory. With --control the first run also uses the current directory.
"""

import os
import shutil
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, create_directory, report_result, start_proxy, wait_until


def is_restore_recorded():
    entries = (first_directory / "authority" / "history").glob("0*.json")
    return any('"restored_version":1' in path.read_text() for path in entries)


cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
old_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
first_directory = cluster.directory if IS_CONTROL else old_directory
for action in ("suspend", "resume"):
    cluster.run_command("account", action, "s0", check=True)
cluster.wipe_nodes()
environment = os.environ | start_proxy(is_restore_recorded)
with subprocess.Popen([BINARY, "backup", "restore", "backup"], cwd=first_directory, env=environment) as restore:
    wait_until(is_restore_recorded, 60)
    restore.kill()
wait_until(lambda: any("not open" in problem for problem in cluster.get_status().get("problems", [])))
cluster.print_command("backup", "restore", "backup", check=True)
result = cluster.print_command("site", "sync", "--config", cluster.get_kit(0), "--output", "synced.safetensors")
report_result(result.returncode, f"a sync of the resumed site exits with {result.returncode}")
