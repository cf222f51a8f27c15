"""After a rotation of `operator` without a response, neither `rotate-token` nor `backup restore` works on empty nodes.

With --control the response arrives.
"""

import time

from harness import IS_CONTROL, Cluster, has_sent_action, report_result, start_proxy

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
sent_directory = cluster.directory / "authority/history/sent"
environment = start_proxy(lambda: not IS_CONTROL and has_sent_action(sent_directory))
cluster.print_command("account", "rotate-token", "operator", "--timeout", "3s", environment=environment)
assert cluster.run_command("account", "list").returncode == (0 if IS_CONTROL else 3)
time.sleep(1)
cluster.wipe_nodes()
cluster.print_command("account", "rotate-token", "operator", "--timeout", "3s")
restore = cluster.print_command("backup", "restore", "backup", "--timeout", "15s")
report_result(
    restore.returncode and "authority/rotations" not in restore.text,
    f"the restore exits with {restore.returncode}: {restore.text.splitlines()[0]}",
)
