"""OH3: after an undone restore, two `cluster init` make an offline site refuse a round that it has seen published.

Promise: CORE-02 and docs/study.md. A submission is `stale_base` only if neither the site nor the directory has seen its
round published. With --control there is no restore.
"""

import shutil

from harness import Cluster, create_directory, report_result
from undone_restore import run_undone_restore


def list_verdicts():
    options = ("--config", cluster.get_kit(2))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    return [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]


cluster = Cluster()
other_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
run_undone_restore(cluster)
# The history lacks this round, as it lacks a round that closes at its deadline.
assert cluster.submit_delta(2).returncode == 0
cluster.run_command("round", "close", directory=other_directory, check=True)
assert list_verdicts() == ["accepted"]
for _ in range(2):
    cluster.wipe_nodes()
    cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
verdicts = list_verdicts()
report_result(verdicts != ["accepted"], f"the merged submission is {verdicts}")
