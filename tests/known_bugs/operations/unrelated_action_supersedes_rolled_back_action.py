"""YD1: after a rollback of the nodes' disks, a later action makes the restore omit one that it does not undo.

A suspension discards a revocation, and a token's rotation discards a suspension. With --control the disks are not
rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("account", "revoke", "s0", check=True)
cluster.run_command("account", "suspend", "s1", check=True)
wait_until_ready(cluster)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
# The control refuses this command, because the account is still revoked.
cluster.run_command("account", "suspend", "s0", check=not IS_CONTROL)
cluster.run_command("account", "rotate-token", "s1", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
expected = states | {"s0": "revoked", "s1": "suspended"}
report_result(states != expected, f"the states after the restore are {states}, expected {expected}")
