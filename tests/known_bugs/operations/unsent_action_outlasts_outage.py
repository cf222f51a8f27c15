"""UL2: the record of an action that was never sent must affect only a restore that directly follows the outage.

It must not apply after a later command has reached the cluster, nor make `study start` refuse the final backup.
"""

from harness import Cluster, report_result

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes("n1", "n2")
assert cluster.print_command("account", "revoke", "s0", "--timeout", "2s").returncode == 4
cluster.start_nodes("n1", "n2")
cluster.run_command("model", "pin", "--version", 0, check=True)
cluster.wipe_nodes()
restore = cluster.print_command("backup", "restore", "backup", check=True)
cluster.run_command("model", "export", "--output", "next.safetensors", check=True)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "final", check=True)
cluster.stop_nodes("n1", "n2")
assert cluster.print_command("study", "finish", "--timeout", "2s").returncode == 4
cluster.wipe_nodes()
start = cluster.print_command("study", "start", "--after", "final", "--model", "next.safetensors")
report_result("s0" in restore.text or start.returncode != 0, f"`study start` exits with {start.returncode}")
