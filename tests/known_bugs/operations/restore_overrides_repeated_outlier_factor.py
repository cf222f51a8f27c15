"""The restore of a backup of 0.2.0 reports that it repeats `outlier_rms_factor=300`, but the cluster gets 30.

The operator set that factor after the upgrade. With --control the factor is 301.
"""

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, upgrade_cluster, wait_until_ready

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("backup", "create", "backup", check=True)
upgrade_cluster(cluster)
expected_factor = 301 if IS_CONTROL else 300
cluster.run_command("settings", "set", "--outlier-rms-factor", expected_factor, check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
wait_until_ready(cluster)
factor = cluster.get_status()["settings"]["outlier_rms_factor"]
report_result(factor != expected_factor, f"outlier_rms_factor is {factor}, expected {expected_factor}")
