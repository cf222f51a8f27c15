"""YE4: after a second rollback to an older snapshot, a restore repeats a rotation after a later revocation (OPS-07).

The rotation then reinstates the account. With --control the second rollback is omitted.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready


def copy_disks(source_name, destination_name):
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / destination_name, ignore_errors=True)
    shutil.copytree(cluster.directory / source_name, cluster.directory / destination_name)
    cluster.start_nodes()
    wait_until_ready(cluster)


cluster = Cluster(privacy=None)
cluster.run_command("backup", "create", "backup", check=True)
copy_disks("data", "first-snapshot")
cluster.run_command("round", "pause", check=True)
copy_disks("data", "second-snapshot")
cluster.run_command("account", "rotate-token", "s0", check=True)
copy_disks("second-snapshot", "data")
if not IS_CONTROL:
    copy_disks("first-snapshot", "data")
cluster.print_command("account", "revoke", "s0", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
result = cluster.print_command("site", "sync", "--output", "synced.safetensors", "--config", cluster.get_kit(0))
report_result(states["s0"] != "revoked", f"s0 is {states['s0']}, and its sync exits with {result.returncode}")
