"""TD1: a restore omits a rolled-back change of one setting if another setting has changed since (OPS-07).

With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("backup", "create", "backup", check=True)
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
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
settings, expected = cluster.request_json("settings", "show"), {"max_token_count": 5000, "retained_rounds": 7}
actual = {key: settings[key] for key in expected}
report_result(actual != expected, f"the restored settings have {actual}, expected {expected}")
