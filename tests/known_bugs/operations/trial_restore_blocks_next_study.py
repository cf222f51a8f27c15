"""XC8: a restore that an earlier release rehearsed before the cluster's creation makes `study start` refuse its backup.

With --control the trial cluster is not restored.
"""

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, upgrade_cluster

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("backup", "create", "trial", check=True)
if not IS_CONTROL:
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "trial", check=True)
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
upgrade_cluster(cluster)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "final", check=True)
cluster.wipe_nodes()
status = cluster.print_command("study", "start", "--after", "final", "--model", "model.safetensors").returncode
report_result(status, f"`study start` from the final backup exits with {status}")
