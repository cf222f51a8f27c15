"""YD2: after a restore from another directory and a second `cluster init`, backed-up submissions become `stale_base`.

The site does not connect between the two commands. With --control the restore runs in the directory of the init.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster = Cluster()
directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
options, backup_path = ("--config", cluster.get_kit(0)), cluster.directory / "backup"
for _ in range(2):
    assert cluster.submit_delta(0).returncode == 0
    cluster.run_command("round", "close", directory=directory, check=True)
assert cluster.request_json("site", "sync", "--output", "synced.safetensors", *options)["version"] == 2
cluster.run_command("backup", "create", backup_path, directory=directory, check=True)
cluster.wipe_nodes()
cluster.run_command(
    "backup", "restore", backup_path, directory=cluster.directory if IS_CONTROL else directory, check=True
)
model_path = cluster.directory / "restored.safetensors"
cluster.run_command("model", "export", "--output", model_path, directory=directory, check=True)
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", model_path, check=True)
cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
verdicts = [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]
report_result(verdicts != ["accepted"] * 2, f"the verdicts of the two restored submissions are {verdicts}")
