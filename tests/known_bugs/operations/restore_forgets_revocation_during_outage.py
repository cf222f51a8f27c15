"""A revocation that gets no response because the ledger has no quorum is neither applied nor named by the restore.

With --control the revocation precedes the outage.
"""

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
if not IS_CONTROL:
    cluster.stop_nodes("n1", "n2")
revocation = cluster.print_command("account", "revoke", "s0", "--timeout", "60s" if IS_CONTROL else "3s")
assert revocation.returncode == (0 if IS_CONTROL else 4)
cluster.wipe_nodes()
restore = cluster.print_command("backup", "restore", "backup", check=True)
submission = cluster.submit_delta(0)
report_result(
    submission.returncode == 0 and "s0" not in restore.text,
    f"a submission of the revoked site exits with {submission.returncode}",
)
