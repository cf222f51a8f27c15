"""VA4b: a backup by release 0.2.0 reopens a study that was finished before an earlier restore.

MOEFED_PREVIOUS_BINARY is release 0.3.0, with moefed-0.2.0 beside it. The control omits the earlier restore.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("account", "add", "s3", "--privacy", "public", check=True)
assert cluster.submit_delta(3).returncode == 0
cluster.run_command("study", "finish", check=True)
cluster.run_command("model", "revert", "--version", 0, check=True)
if not IS_CONTROL:
    cluster.run_command("backup", "create", "first/backup", check=True)
    cluster.wipe_nodes()
    cluster.print_command("backup", "restore", "first/backup", check=True)
assert "finished" in cluster.submit_delta(3, 0.25).text
backup_binary = Path(PREVIOUS_BINARY).with_name("moefed-0.2.0")
cluster.run_command("backup", "create", "backup", binary=backup_binary, check=True)
cluster.binary = BINARY
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
result = cluster.submit_delta(3)
assert result.returncode == 0 or "finished" in result.text, result.text
report_result(result.returncode == 0, f"the finished study's response: {result.text}")
