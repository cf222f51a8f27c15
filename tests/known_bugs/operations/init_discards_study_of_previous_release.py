"""ON3: `cluster init` discards a study that 0.3.0 ran, after a read of the disks of the study before it.

Promise: CORE-02, and docs/study.md: reading or exporting from the disks of an earlier study discards nothing.

Release 0.3.0 runs two studies. The operator installs this release, exports a model from the kept disks of study 1,
empties the nodes, and begins study 3. With --control the disks of study 1 stay aside.
"""

import shutil

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, wait_until_ready
from undone_study import list_verdicts

MODEL_OPTIONS = ("--model", "model.safetensors")


class PublicCluster(Cluster):
    def provision_nodes(self):
        return super().provision_nodes("--privacy", "public")


cluster = PublicCluster(binary=PREVIOUS_BINARY)
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "first", check=True)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command("study", "start", "--after", "first", *MODEL_OPTIONS, check=True)
result = cluster.submit_delta(0)
assert result.returncode == 0, result.text
cluster.close_round()
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "second", check=True)
assert list_verdicts(cluster) == ["accepted"]
cluster.binary = BINARY
if not IS_CONTROL:
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)
    cluster.export_model(0)
cluster.wipe_nodes()
cluster.print_command("cluster", "init", *MODEL_OPTIONS, check=True)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["accepted"], f"the merged submission of study 2 is {verdicts}")
