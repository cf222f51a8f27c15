"""VA7: provisioning applies an unsent revocation of `operator` to the bootstrap token, but `study start` ignores it.

The revocation fails because the nodes are stopped. With --control it is omitted.
"""

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
if not IS_CONTROL:
    options = ("--config", "accounts/alice.toml", "--timeout", "2s")
    assert cluster.print_command("account", "revoke", "operator", *options).returncode == 4
cluster.provision_nodes()
cluster.wipe_nodes()
start = cluster.print_command("study", "start", "--after", "backup", "--model", "model.safetensors", "--timeout", "20s")
report_result(start.returncode != 0, f"`study start` by the active account `operator` exits with {start.returncode}")
