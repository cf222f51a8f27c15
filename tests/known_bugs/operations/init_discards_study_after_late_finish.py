"""ON1b: `cluster init` discards a study after `study finish` on earlier disks, which publishes no version.

Promise: CORE-02, and docs/study.md: `cluster init` continues an earlier study only if it has executed an operator's
action and published a version since its disks returned.

The last round of study 1 closes at its deadline. Study 2 begins with `cluster init` and merges a submission. The
operator finishes study 1 on its kept disks, empties the nodes, and begins study 3. With --control the operator runs
`status` after that deadline.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready
from undone_restore import submit_and_publish
from undone_study import list_verdicts

INIT_ARGUMENTS = ("cluster", "init", "--model", "model.safetensors")


def get_site_version():
    return cluster.request_json("site", "sync", "--output", "s1.safetensors", "--config", cluster.get_kit(1))["version"]


cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("settings", "set", "--round-duration", "5s", check=True)
submit_and_publish(cluster, 1)
assert cluster.submit_delta(1).returncode == 0
wait_until(lambda: get_site_version() == 2, 60)
if IS_CONTROL:
    cluster.get_status()
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command(*INIT_ARGUMENTS, check=True)
submit_and_publish(cluster, 0)
assert list_verdicts(cluster) == ["accepted"]
cluster.stop_nodes()
shutil.rmtree(data_directory)
old_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.print_command("study", "finish", check=True)
assert cluster.get_status()["version"] == 2, "the returned disks have published a version"
cluster.wipe_nodes()
cluster.print_command(*INIT_ARGUMENTS, check=True)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["accepted"], f"the merged submission of study 2 is {verdicts}")
