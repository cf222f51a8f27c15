"""OH4: a restore omits a setting that 0.3.0 changed after the next study was undone.

Promise: OPS-07 and docs/backup.md. A restore repeats the later changes to its own study's settings.

The old disks return after `study start`, and 0.3.0 then sends `settings set`. With --control there is no next study.
"""

import shutil

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "backup", check=True)
if not IS_CONTROL:
    cluster.stop_nodes()
    data_directory.rename(old_directory)
    cluster.start_nodes()
    cluster.run_command("study", "start", "--after", "backup", "--model", "model.safetensors", check=True)
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)
cluster.run_command("settings", "set", "--round-duration=7m", binary=PREVIOUS_BINARY, check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
settings = cluster.run_command("settings", "show", check=True).text
report_result("7m" not in settings, f"the settings begin with {settings[:60]!r}")
