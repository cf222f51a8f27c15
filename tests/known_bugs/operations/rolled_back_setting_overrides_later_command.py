"""PC3: a restore replaces the backup's value of a setting, which a later command set, with a rolled-back one (OPS-07).

That command names two settings, and the rolled-back cluster already has one of the values. With --control the disks
are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("settings", "set", "--max-token-count", 4000, check=True)
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("settings", "set", "--max-token-count", 50, check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.run_command("settings", "set", "--max-token-count", 4000, "--retained-rounds", 7, check=True)
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
actual = cluster.request_json("settings", "show")["max_token_count"]
report_result(actual != 4000, f"max_token_count is {actual}, expected 4000")
