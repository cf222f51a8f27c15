"""PC1: the second restore of a study applies a setting that only the next study had (OPS-07).

The history has a second epoch, here from a rollback of the disks. With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, start_next_study, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("account", "suspend", "s0", check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.run_command("account", "suspend", "s0", check=True)
expected = cluster.request_json("settings", "show")["max_token_count"]
start_next_study(cluster, "backup")
cluster.run_command("settings", "set", "--max-token-count", 50, check=True)
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
assert cluster.request_json("settings", "show")["max_token_count"] == expected
cluster.run_command("settings", "set", "--retained-rounds", 7, check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
actual = cluster.request_json("settings", "show")["max_token_count"]
report_result(actual != expected, f"max_token_count is {actual}, expected {expected}")
