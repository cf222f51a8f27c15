"""ON2: after a read of the first study's disks, the third study refuses a round that a site has seen published.

Promise: CORE-02, and docs/study.md: a submission is `stale_base` only if neither the site nor the directory has seen
its round published, and reading or exporting from the disks of an earlier study discards nothing.

A second operator closes the last round of study 1, which site 0 sees. Study 2 begins with `cluster init`. The operator
exports a model from the kept disks of study 1, continues study 2, and begins study 3 from its backup. With --control
the disks of study 1 stay aside.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result, start_next_study, wait_until_ready
from undone_study import list_verdicts


def swap_disks():
    cluster.stop_nodes()
    temporary_directory = data_directory.rename(cluster.directory / "temporary-data")
    old_directory.rename(data_directory)
    temporary_directory.rename(old_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)


cluster = Cluster()
other_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
assert cluster.submit_delta(0).returncode == 0
cluster.run_command("round", "close", directory=other_directory, check=True)
assert list_verdicts(cluster) == ["accepted"]
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
if not IS_CONTROL:
    swap_disks()
    cluster.export_model(1)
    swap_disks()
start_next_study(cluster)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["accepted"], f"the merged submission of study 1 is {verdicts}")
