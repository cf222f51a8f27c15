"""OP2: `cluster init` continues an undone restore if an earlier attempt of that restore was interrupted.

Promise: CORE-02, and docs/study.md: if the old disks have returned after a restore, `cluster init` continues the old
cluster. The operator interrupts `backup restore` with SIGINT, empties the nodes, restores again, and then returns to
the old disks. With --control the first attempt completes.
"""

import shutil
import signal
import subprocess
import time

from harness import BINARY, IS_CONTROL, Cluster, report_result, wait_until_ready
from undone_restore import submit_and_publish
from undone_study import list_verdicts


def has_restore_entry():
    paths = (cluster.directory / "authority" / "history").glob("*.json")
    return any('"restored_version":1' in path.read_text().replace(" ", "") for path in paths)


cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("backup", "create", "backup", check=True)
submit_and_publish(cluster, 0)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
with subprocess.Popen([BINARY, "backup", "restore", "backup"], cwd=cluster.directory) as restore:
    while restore.poll() is None and not has_restore_entry():
        time.sleep(0.002)
    if not IS_CONTROL:
        restore.send_signal(signal.SIGINT)
assert (restore.returncode == 0) == IS_CONTROL, f"backup restore exited with {restore.returncode}"
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
cluster.stop_nodes()
shutil.rmtree(data_directory)
old_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
submit_and_publish(cluster, 0)
assert list_verdicts(cluster) == ["accepted"] * 2
cluster.get_status()
cluster.wipe_nodes()
cluster.print_command("cluster", "init", "--model", "model.safetensors", check=True)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["accepted"] * 2, f"the merged submissions of the old cluster are {verdicts}")
