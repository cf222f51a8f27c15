"""OC7: the restore of a study repeats a setting that release 0.3.0 has changed in the next study.

Promise: docs/backup.md. If a later study began, only its changes to accounts apply.

The current release starts the next study. The directory's last command is a `settings set` by MOEFED_PREVIOUS_BINARY,
which is release 0.3.0. With --control the current release runs that command.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, start_next_study

cluster = Cluster()
start_next_study(cluster, "backup")
binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
cluster.run_command("settings", "set", "--site-token-cap", "10", binary=binary, check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
token_cap = cluster.request_json("settings", "show")["policy"]["site_token_cap"]
report_result(token_cap is not None, f"the first study's site_token_cap is {token_cap}, expected None")
