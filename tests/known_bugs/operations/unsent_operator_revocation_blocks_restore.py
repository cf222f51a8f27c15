"""VA8: after an unsent revocation of `operator`, no account can restore onto the emptied nodes without provisioning.

With --control the revocation precedes the outage.
"""

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
cluster.run_command("backup", "create", "backup", check=True)
if not IS_CONTROL:
    cluster.stop_nodes()
options = ("--config", "accounts/alice.toml", "--timeout", "60s" if IS_CONTROL else "2s")
assert cluster.print_command("account", "revoke", "operator", *options).returncode == (0 if IS_CONTROL else 4)
cluster.wipe_nodes()
is_restored = any(
    cluster.print_command("backup", "restore", "backup", "--config", path, "--timeout", "20s").returncode == 0
    for path in ("accounts/alice.toml", "admin.toml")
)
if is_restored:
    assert "revoked" in cluster.print_command("account", "suspend", "s0").text
report_result(not is_restored, f"one of the two operators can restore: {is_restored}")
