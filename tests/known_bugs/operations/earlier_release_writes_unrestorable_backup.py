"""Release 0.2.0 backs up a next study. This release verifies the backup but cannot restore it.

Expected: the cluster refuses the backup, or it can be restored. With --control this release creates the backup.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, start_next_study

assert PREVIOUS_BINARY, "expected MOEFED_PREVIOUS_BINARY"
cluster = Cluster()
cluster.run_round(cluster.open_sites(1))
start_next_study(cluster)
assert cluster.submit_delta(1).returncode == 0
cluster.close_round()
creation = cluster.print_command("backup", "create", "nightly/1", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY)
if creation.returncode or cluster.print_command("backup", "verify", "nightly/1").returncode:
    assert not IS_CONTROL
    report_result(False, "the backup was refused")
cluster.wipe_nodes()
result = cluster.print_command("backup", "restore", "nightly/1", "--timeout", "30s")
report_result(result.returncode, f"the restore of the verified backup exits with {result.returncode}")
