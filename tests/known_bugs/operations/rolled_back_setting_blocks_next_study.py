"""PC2: `study start` refuses the final backup if a rollback of the disks once removed a change of a setting.

Another setting has changed since. With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("settings", "set", "--max-token-count", 5000, check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.run_command("settings", "set", "--retained-rounds", 7, check=True)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
result = cluster.print_command("study", "start", "--after", "backup", "--model", "model.safetensors")
report_result(result.returncode != 0, f"`study start` exits with {result.returncode}")
