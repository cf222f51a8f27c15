"""XC7: after the nodes' disks are rolled back, `moefed status` deletes the directory's copy of the later actions.

The restore then reinstates a site that another directory revoked. With --control no command precedes the restore.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
other_directory = create_directory()
for name in ("admin.toml", "ca.pem"):
    shutil.copy(cluster.directory / name, other_directory)
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("account", "revoke", "s0", directory=other_directory, check=True)
for command in ("suspend", "resume"):
    cluster.run_command("account", command, "s1", directory=other_directory, check=True)
# `moefed status` copies the revocation.
wait_until_ready(cluster)
cluster.stop_nodes()
shutil.rmtree(data_directory)
snapshot_directory.rename(data_directory)
cluster.start_nodes()
if not IS_CONTROL:
    wait_until_ready(cluster)
    # The rolled-back resumption must not undo this later suspension.
    cluster.run_command("account", "suspend", "s1", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
expected = states | {"s0": "revoked", "s1": "active" if IS_CONTROL else "suspended"}
report_result(states != expected, f"the states after the restore are {states}, expected {expected}")
