"""RC5b: the restore of a backup that release 0.2.0 made of a 0.3.0 cluster lacks the sites' privacy records.

MOEFED_PREVIOUS_BINARY is release 0.3.0, with moefed-0.2.0 beside it. With --control release 0.3.0 creates the backup.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("account", "add", "s3", "--privacy", "public", check=True)
assert cluster.submit_delta(3).returncode == 0
cluster.close_round()
expected = cluster.get_status()["site_privacy"]
assert "s3" in expected
backup_binary = PREVIOUS_BINARY if IS_CONTROL else Path(PREVIOUS_BINARY).with_name("moefed-0.2.0")
cluster.run_command("backup", "create", "backup", binary=backup_binary, check=True)
cluster.binary = BINARY
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
status = cluster.get_status()
assert status["version"]
actual = status.get("site_privacy", {})
report_result("s3" not in actual, f"site_privacy is {actual}, expected {expected}")
