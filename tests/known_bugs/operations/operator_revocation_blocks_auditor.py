"""An auditor's commands fail with admin.toml after `operator` is revoked, although its `auditor_token` is valid.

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
commands = ["audit --version 1", "metrics", "actions", "receipts s0", "round show 1", "settings show"]
commands.append("model export --output export.safetensors")
failed_commands = [command for command in commands if cluster.print_command(*command.split()).returncode != 0]
assert cluster.print_command("account", "revoke", "s0").returncode != 0
report_result(bool(failed_commands), f"these commands fail: {failed_commands}")
