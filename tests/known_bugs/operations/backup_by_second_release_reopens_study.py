"""UD3: the restore of a backup that release 0.2.0 made of a finished study of release 0.3.0 accepts submissions.

MOEFED_PREVIOUS_BINARY is release 0.3.0, with moefed-0.2.0 beside it. A study that was reopened before its backup must
stay open. With --control release 0.3.0 creates the backups.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("account", "add", "s3", "--privacy", "public", check=True)
assert cluster.submit_delta(3).returncode == 0
cluster.close_round()
backup_binary = PREVIOUS_BINARY if IS_CONTROL else Path(PREVIOUS_BINARY).with_name("moefed-0.2.0")
commands = {"finished": ("study", "finish"), "reopened": ("round", "resume")}
for backup, arguments in commands.items():
    cluster.run_command(*arguments, check=True)
    cluster.run_command("backup", "create", backup, binary=backup_binary, check=True)
# Without the history, the first restore does not repeat the later `round resume`.
(cluster.directory / "authority/history").rename(cluster.directory / "unused-history")
cluster.binary, results = BINARY, {}
for backup in commands:
    cluster.wipe_nodes()
    cluster.print_command("backup", "restore", backup, check=True)
    results[backup] = cluster.submit_delta(3)
assert results["reopened"].returncode == 0, results["reopened"].text
result = results["finished"]
assert result.returncode == 0 or "finished" in result.text, result.text
report_result(result.returncode == 0, f"the finished study's response: {result.text}")
