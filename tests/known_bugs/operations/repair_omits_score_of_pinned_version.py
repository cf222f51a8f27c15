"""After `backup repair` has supplied a pinned version's metrics, a revert still selects a worse best version.

With --control the restored copy is intact.
"""

import shutil
import struct

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_command("settings", "set", "--best-metric", "min:loss", check=True)
sites = cluster.open_sites(3)
for loss in [0.9, 0.312345, 0.8, 0.1, 0.7, 0.7, 0.7, 0.7]:
    version = cluster.run_round(sites, loss)
    if version <= 2:
        cluster.run_command("model", "pin", "--version", version, check=True)
cluster.run_command("backup", "create", "intact", check=True)
archive_path = shutil.copytree(cluster.directory / "intact", cluster.directory / "copy") / "archive"
if not IS_CONTROL:
    archive = bytearray(archive_path.read_bytes())
    archive[archive.index(struct.pack(">d", 0.312345))] ^= 1
    archive_path.write_bytes(archive)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "copy", check=True)
cluster.print_command("backup", "repair", "intact", check=True)
cluster.print_command("model", "revert", "--version", 2, check=True)
cluster.print_command("metrics")
best = cluster.request_json("metrics")["best"]
report_result(best["version"] != 1, f"the best version is {best}, expected version 1 with loss 0.312345")
