"""`account rotate-token` reports that the old token no longer works, but issues that same token again.

An earlier rotation lost its response, and the operator copied the token from the file that its error names.
With --control the operator repeats the interrupted command instead.
"""

import tomllib

from harness import IS_CONTROL, Cluster, has_sent_action, report_result, start_proxy

cluster = Cluster()
config_path = cluster.directory / "admin.toml"
sent_directory = cluster.directory / "authority/history/sent"
environment = start_proxy(lambda: has_sent_action(sent_directory))
rotation = cluster.print_command("account", "rotate-token", "operator", "--timeout", "3s", environment=environment)
assert "authority/rotations/operator" in rotation.text
assert cluster.run_command("account", "list").returncode == 3, "the rotation did not take effect"
if IS_CONTROL:
    cluster.run_command("account", "rotate-token", "operator", check=True)
else:
    config, token = config_path.read_text(), (cluster.directory / "authority/rotations/operator").read_text()
    config_path.write_text(config.replace(tomllib.loads(config)["operator_token"], token))
cluster.run_command("account", "list", check=True)

(cluster.directory / "leaked.toml").write_text(config_path.read_text())
cluster.print_command("account", "rotate-token", "operator", check=True)
result = cluster.print_command("account", "revoke", "s0", "--config", "leaked.toml")
report_result(
    result.returncode == 0, f"an action with the token from before the rotation exits with {result.returncode}"
)
