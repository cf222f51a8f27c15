"""YC1: a site that misses one study lists its merged submissions as refused, although it saw their rounds published.

The operator runs `cluster init` on emptied nodes twice, as after importing the wrong model. Another directory closes
the rounds, so the history lacks them, as it lacks rounds that close at their deadline. With --control it runs once.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster = Cluster()
directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
options = ("--config", cluster.get_kit(0))
for _ in range(2):
    assert cluster.submit_delta(0).returncode == 0
    cluster.run_command("round", "close", directory=directory, check=True)
assert cluster.request_json("site", "sync", "--output", "synced.safetensors", *options)["version"] == 2
for _ in range(1 if IS_CONTROL else 2):
    cluster.wipe_nodes()
    cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
    cluster.get_status()
cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
verdicts = [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]
report_result(verdicts != ["accepted"] * 2, f"the verdicts of the two merged submissions are {verdicts}")
