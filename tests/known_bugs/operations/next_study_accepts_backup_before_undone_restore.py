"""TC2c: the fix of TC2b must not let `study start` accept a backup that lacks an action or a study (docs/study.md).

Each time the old disks return, and `moefed status` reaches them. With --control nothing is undone, and the backup is
accepted.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"


def start_study(backup):
    cluster.wipe_nodes()
    return cluster.print_command("study", "start", "--after", backup, "--model", "model.safetensors")


def run_and_undo(*commands):
    cluster.wipe_nodes()
    for arguments in commands:
        cluster.run_command(*arguments, check=True)
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    shutil.copytree(old_directory, data_directory)
    cluster.start_nodes()
    wait_until_ready(cluster)


def is_refused(backup):
    result = start_study(backup)
    return result.returncode == 2 and "has followed it" in result.text


def is_new_backup_refused(backup):
    cluster.run_command("backup", "create", backup, check=True)
    return is_refused(backup)


cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "first", check=True)
if IS_CONTROL:
    report_result(start_study("first").returncode, "`study start` after the last backup")
cluster.stop_nodes()
shutil.copytree(data_directory, old_directory)
cluster.start_nodes()
run_and_undo(("backup", "restore", "first"))
refusals = {"backup from before the undone restore": is_refused("first")}

history_directory, history_copy = cluster.directory / "authority" / "history", cluster.directory / "history-copy"
shutil.copytree(history_directory, history_copy)
run_and_undo(("backup", "restore", "first"), ("account", "revoke", "s0"))
refusals["revocation in the undone restore"] = is_new_backup_refused("second")

# Without that revocation, only the undone study can cause the next refusal.
shutil.rmtree(history_directory)
history_copy.rename(history_directory)
run_and_undo(("cluster", "init", "--model", "model.safetensors"))
refusals["undone study"] = is_new_backup_refused("third")
report_result(not all(refusals.values()), f"the refusals are {refusals}")
