"""YE3: a restore omits a revocation that followed a rollback of the nodes' disks to before the backup (OPS-07).

All commands run in one directory. With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster(privacy=None)
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
cluster.run_command("round", "pause", check=True)
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.print_command("account", "revoke", "s0", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
result = cluster.print_command("site", "sync", "--output", "synced.safetensors", "--config", cluster.get_kit(0))
report_result(states["s0"] != "revoked", f"s0 is {states['s0']}, and its sync exits with {result.returncode}")
