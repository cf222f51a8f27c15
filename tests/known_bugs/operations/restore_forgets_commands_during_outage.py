"""UL1: commands that read the cluster before they send their action leave no record if the ledger has no quorum.

One command is killed while it waits. With --control the commands precede the outage.
"""

import subprocess
import time

from harness import BINARY, IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
if not IS_CONTROL:
    cluster.stop_nodes("n1", "n2")
suspension = subprocess.Popen([BINARY, "account", "suspend", "s1", "--timeout", "5m"], cwd=cluster.directory)
commands = {
    "rotate the token of s0": "account rotate-token s0",
    "rotate the token of operator": "account rotate-token operator",
    "add accounts s9": "account add s9",
    "max_staleness=3" if IS_CONTROL else "change the settings": "settings set --max-staleness 3",
}
for command in commands.values():
    result = cluster.print_command(*command.split(), "--timeout", "60s" if IS_CONTROL else "2s")
    assert result.returncode == (0 if IS_CONTROL else 4)
sent_directory, deadline = cluster.directory / "authority/history/sent", time.monotonic() + 20
while time.monotonic() < deadline and not any('"s1"' in path.read_text() for path in sent_directory.glob("*.json")):
    time.sleep(0.1)
suspension.kill()
suspension.wait()
cluster.wipe_nodes()
restore = cluster.print_command("backup", "restore", "backup", check=True)
unnamed_actions = [text for text in [*commands, "set account s1 to suspended"] if text not in restore.text]
accepted_sites = [index for index in range(3) if cluster.submit_delta(index).returncode == 0]
assert ("s9" in cluster.run_command("account", "list", check=True).text) == IS_CONTROL
cluster.run_command("account", "rotate-token", "s0", check=True)
assert cluster.submit_delta(0).returncode == 0
report_result(
    bool(unnamed_actions) or accepted_sites != [2],
    f"the restore omits {unnamed_actions}, and sites {accepted_sites} can submit, expected only site 2",
)
