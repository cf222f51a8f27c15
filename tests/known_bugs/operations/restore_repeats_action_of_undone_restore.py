"""TC2: after a restore was undone, the next restore reinstates a site that its backup holds as revoked.

The old disks return after a restore and a rotation, and the operator continues with them. With --control that rotation
happens in the original cluster, without the first restore.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("backup", "create", "backups/first", check=True)
if not IS_CONTROL:
    cluster.stop_nodes()
    data_directory.rename(old_directory)
    cluster.start_nodes()
    cluster.print_command("backup", "restore", "backups/first", check=True)
cluster.print_command("account", "rotate-token", "s2", check=True)
if not IS_CONTROL:
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)
cluster.print_command("account", "revoke", "s2", check=True)
cluster.run_round(cluster.open_sites(2))
cluster.run_command("backup", "create", "backups/second", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backups/second", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
exit_status = cluster.submit_delta(2).returncode
report_result(states["s2"] != "revoked", f"the revoked site is {states['s2']}; its submission exits with {exit_status}")
