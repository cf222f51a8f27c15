"""XC4: after step 1 of docs/upgrading.md, the operator's `moefed` cannot restore onto nodes of release 0.1.0.

With --control the operator still runs release 0.1.0.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
result = cluster.print_command("backup", "restore", "backup", binary=PREVIOUS_BINARY if IS_CONTROL else BINARY)
report_result(result.returncode and "upgrade" not in result.text, f"the restore exits with {result.returncode}")
