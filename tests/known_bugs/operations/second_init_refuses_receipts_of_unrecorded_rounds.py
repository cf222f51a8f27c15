"""UC4: a second `cluster init` turns receipts into refusals although the site has seen their rounds published.

Another directory closes the rounds, so the history lacks them, as it lacks rounds that close at their deadline. With
--control this directory closes them. The third submission's round is never published, so it must be refused.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result, start_next_study

cluster = Cluster()
directory = cluster.directory
if not IS_CONTROL:
    directory = shutil.copytree(directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
for _ in range(2):
    assert cluster.submit_delta(0).returncode == 0
    cluster.run_command("round", "close", directory=directory, check=True)
assert cluster.submit_delta(0).returncode == 0


def sync_and_list_verdicts():
    options = ("--config", cluster.get_kit(0))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    receipts = cluster.request_json("site", "receipts", *options)["receipts"]
    return {receipt["base_version"]: receipt["status"] for receipt in receipts}


cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
verdicts = [sync_and_list_verdicts()]
start_next_study(cluster)
verdicts.append(sync_and_list_verdicts())
expected = {0: "accepted", 1: "accepted", 2: "refused"}
report_result(verdicts != [expected] * 2, f"the verdicts in the next two studies are {verdicts}, expected {expected}")
