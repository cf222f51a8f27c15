"""X4c: after the restore of a backup by release 0.3.0, a revert makes a version of an ended search the best.

Pinned version 0 has the lowest loss of the ended search, and version 6 that of the current one. With --control this
release creates the backup.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(description='[settings]\nbest_metric = "min:loss"')
sites = cluster.open_sites(3)
cluster.run_command("model", "pin", "--version", 0, check=True)
for loss in [0.1, None, None, None, None]:
    cluster.run_round(sites, loss)
for criterion in ["off", "min:loss"]:
    cluster.run_command("settings", "set", "--best-metric", criterion, check=True)
for loss in [2.0, 1.0]:
    cluster.run_round(sites, loss)
cluster.run_command("backup", "create", "backup", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY, check=True)
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
target_version = cluster.run_round(sites, 1.5)
cluster.run_round(sites, 1.5)
assert cluster.request_json("metrics")["best"]["version"] == 6
cluster.run_command("model", "revert", "--version", target_version, check=True)
best = cluster.request_json("metrics")["best"]
report_result(best["version"] != 6, f"the best version is {best}, expected version 6")
