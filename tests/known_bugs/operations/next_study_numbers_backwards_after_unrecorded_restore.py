"""N20d: a second `cluster init` publishes a lower version than an unrecorded restore that began ahead of the clock.

`--version` gives the restore the version that nodes choose if their clocks are one day ahead. `cluster init` runs in
an older copy of the directory. With --control it runs in the original, which has a record of the restore.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
directory = cluster.directory
if not IS_CONTROL:
    directory = shutil.copytree(directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
cluster.wipe_nodes()
first_version = int(1000 * (time.time() + 86400))
cluster.run_command("backup", "restore", "backup", "--version", first_version, check=True)
cluster.wipe_nodes()
second_version = cluster.request_json("cluster", "init", "--model", "model.safetensors", directory=directory)["version"]
report_result(second_version <= first_version, f"version {second_version} follows version {first_version}")
