"""ON1: `cluster init` discards a study after a read of earlier disks whose last round the directory lacked.

Promise: CORE-02, and docs/study.md: reading or exporting from the disks of an earlier study discards nothing.

A second operator closes the last round of study 1. Study 2 begins with `cluster init`, merges a submission, and is
finished and backed up. The operator exports a model from the kept disks of study 1, empties the nodes, and begins study
3. With --control the first operator closes that round.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result, wait_until_ready
from undone_restore import submit_and_publish
from undone_study import list_verdicts

INIT_ARGUMENTS = ("cluster", "init", "--model", "model.safetensors")

cluster = Cluster()
other_directory = shutil.copytree(cluster.directory, create_directory() / "copy", ignore=shutil.ignore_patterns("data"))
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
assert cluster.submit_delta(1).returncode == 0
cluster.run_command("round", "close", directory=cluster.directory if IS_CONTROL else other_directory, check=True)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command(*INIT_ARGUMENTS, check=True)
submit_and_publish(cluster, 0)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "second", check=True)
assert list_verdicts(cluster) == ["accepted"]
cluster.stop_nodes()
shutil.rmtree(data_directory)
old_directory.rename(data_directory)
cluster.start_nodes()
wait_until_ready(cluster)
cluster.export_model(1)
cluster.wipe_nodes()
cluster.print_command(*INIT_ARGUMENTS, check=True)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["accepted"], f"the merged submission of study 2 is {verdicts}")
