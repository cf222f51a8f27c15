"""OH2: `cluster init` discards a finished study if the disks of the study before it were read in the meantime.

Promise: CORE-02. A receipt is `stale_base` exactly if its round was discarded. No restore occurs here.

Study 2 is finished and backed up. The operator starts the nodes on the kept disks of study 1 to export its model,
empties them, and begins study 3. With --control the disks of study 1 stay aside.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

MODEL_OPTIONS = ("--model", "model.safetensors")


def list_verdicts():
    options = ("--config", cluster.get_kit(0))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    return [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]


cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "first", check=True)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
cluster.run_command("study", "start", "--after", "first", *MODEL_OPTIONS, check=True)
assert cluster.submit_delta(0).returncode == 0
cluster.close_round()
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "second", check=True)
assert list_verdicts() == ["accepted"]
if not IS_CONTROL:
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)
    cluster.export_model(0)
cluster.wipe_nodes()
cluster.print_command("cluster", "init", *MODEL_OPTIONS, check=True)
verdicts = list_verdicts()
report_result(verdicts != ["accepted"], f"the merged submission of study 2 is {verdicts}")
