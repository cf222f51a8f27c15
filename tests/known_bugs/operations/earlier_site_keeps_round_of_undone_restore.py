"""OH6: after an undone restore and `cluster init`, a site of 0.3.0 keeps `accepted` for a round of that restore.

Promise: CORE-02, and docs/study.md: sites list the submissions of the undone restore as `stale_base`.

The round is the first one that the directory has not seen. With --control the directory has seen it.
"""

import shutil

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, create_directory, report_result, wait_until_ready

cluster = Cluster()
other_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
assert cluster.submit_delta(0, binary=PREVIOUS_BINARY).returncode == 0
# The history lacks a round that another directory closes, as it lacks one that closes at its deadline.
cluster.run_command("round", "close", directory=cluster.directory if IS_CONTROL else other_directory, check=True)
cluster.stop_nodes()
shutil.rmtree(data_directory)
old_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
options = ("--config", cluster.get_kit(0))
cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, binary=PREVIOUS_BINARY, check=True)
receipts = cluster.request_json("site", "receipts", *options, binary=PREVIOUS_BINARY)["receipts"]
verdicts = [receipt["status"] for receipt in receipts]
report_result(verdicts != ["refused"], f"the submission of the undone restore is {verdicts}")
