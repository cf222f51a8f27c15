"""XC7b: after a rollback of the nodes' disks, a state change makes the restore omit that account's token rotation.

The replaced token is then valid again. With --control the disks are not rolled back.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result, wait_until_ready

cluster = Cluster()
# The restore also takes tokens from its directory's inventory, so another directory rotates them.
other_directory = create_directory()
shutil.copytree(cluster.directory, other_directory, ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
old_kit = cluster.get_kit(0)
new_kit = other_directory / old_kit.relative_to(cluster.directory)
data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
shutil.copytree(data_directory, snapshot_directory)
cluster.start_nodes()
for command, name in (("rotate-token", "s0"), ("revoke", "s1"), ("rotate-token", "s1")):
    cluster.run_command("account", command, name, directory=other_directory, check=True)
wait_until_ready(cluster)
cluster.stop_nodes()
if not IS_CONTROL:
    shutil.rmtree(data_directory)
    snapshot_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
# The rolled-back reinstatement of s1 must not undo its later suspension.
for command, name in (("suspend", "s0"), ("resume", "s0"), ("suspend", "s1")):
    cluster.run_command("account", command, name, check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
actual = {"s1": states["s1"]}
for name, path in (("is_old_token_valid", old_kit), ("is_new_token_valid", new_kit)):
    result = cluster.print_command("site", "sync", "--output", f"{name}.safetensors", "--config", path)
    actual[name] = result.returncode == 0
expected = {"s1": "suspended", "is_old_token_valid": False, "is_new_token_valid": True}
report_result(actual != expected, f"the restore results in {actual}, expected {expected}")
