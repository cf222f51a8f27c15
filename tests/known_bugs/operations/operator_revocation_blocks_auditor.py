"""`moefed audit` with admin.toml fails after the account `operator` is revoked, although its `auditor_token` is valid.

The control removes the revoked `operator_token` from the file.
"""

import re

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
assert cluster.submit_delta(0).returncode == 0
cluster.close_round()
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
cluster.run_command("account", "revoke", "operator", "--config", "accounts/alice.toml", check=True)
if IS_CONTROL:
    config_path = cluster.directory / "admin.toml"
    config_path.write_text(re.sub(r"operator_token = .*\n", "", config_path.read_text()))
result = cluster.print_command("audit", "--version", 1)
report_result(result.returncode != 0, f"the audit exits with {result.returncode}")
