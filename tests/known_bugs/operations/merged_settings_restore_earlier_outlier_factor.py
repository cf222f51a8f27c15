"""PC4: the restore of a backup by 0.2.0 has outlier_rms_factor 300, although the upgrade made it 30 (COMPAT-06).

MOEFED_PREVIOUS_BINARY is release 0.2.0. The history has a second epoch, here from a rollback of the disks. With
--control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, upgrade_cluster, wait_until_ready

cluster = Cluster(binary=PREVIOUS_BINARY)
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("backup", "create", "backup", check=True)
upgrade_cluster(cluster)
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
cluster.run_command("settings", "set", "--max-close-delay", "1m", check=True)
assert cluster.request_json("settings", "show")["outlier_rms_factor"] == 30
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
actual = cluster.request_json("settings", "show")["outlier_rms_factor"]
report_result(actual != 30, f"outlier_rms_factor is {actual}, expected 30")
