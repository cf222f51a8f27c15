"""TD2: a restore suspends a site that was suspended, revoked and readmitted, if a rollback removed the revocation.

With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("backup", "create", "backup", check=True)
cluster.run_command("account", "suspend", "s0", check=True)
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("account", "revoke", "s0", check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.run_command("account", "rotate-token", "s0", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
report_result(states["s0"] != "active", f"the readmitted site is {states['s0']}")
