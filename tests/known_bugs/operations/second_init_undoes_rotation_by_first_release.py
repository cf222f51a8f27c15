"""A second `cluster init` undoes a rotation that release 0.1.0 made in the same directory after a restore.

The old token works again, and the directory's kit does not. MOEFED_PREVIOUS_BINARY is release 0.1.0. With --control
this release rotates the token.
"""

import shutil

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, upgrade_cluster


def sync_site(kit_path):
    arguments = ("site", "sync", "--config", kit_path, "--output", "s0.safetensors", "--timeout", "15s")
    return cluster.print_command(*arguments).returncode


cluster = Cluster(binary=PREVIOUS_BINARY)
upgrade_cluster(cluster)
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)

old_kit_path = shutil.copy(cluster.get_kit(0), cluster.directory / "sites/old-kit.toml")
cluster.print_command("account", "rotate-token", "s0", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY, check=True)
assert sync_site(old_kit_path) == 3

cluster.wipe_nodes()
cluster.print_command("cluster", "init", "--model", "model.safetensors", check=True)
old_status, new_status = sync_site(old_kit_path), sync_site(cluster.get_kit(0))
report_result(
    old_status == 0 or new_status != 0,
    f"a sync exits with {old_status} for the old token, and with {new_status} for the directory's kit",
)
