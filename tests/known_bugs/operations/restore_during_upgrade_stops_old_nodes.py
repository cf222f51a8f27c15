"""XC2: a restore onto partly upgraded nodes uses the receiving node's feature level, so the other nodes exit.

The operator's file lists only the upgraded node, because the client otherwise selects one at random. With --control no
node is upgraded.
"""

import re
import shutil
import time

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
shutil.rmtree(cluster.directory / "data")
cluster.start_nodes("n0", binary=PREVIOUS_BINARY if IS_CONTROL else BINARY)
cluster.start_nodes("n1", "n2")
addresses = f'addresses = ["127.0.0.1:{cluster.ports["n0"][0]}"]'
config = re.sub(r"addresses = .*", addresses, (cluster.directory / "admin.toml").read_text())
(cluster.directory / "first-node.toml").write_text(config)
options = ("--config", "first-node.toml", "--timeout", "15s")
status = cluster.print_command("backup", "restore", "backup", *options, binary=BINARY).returncode
time.sleep(2)
exited_nodes = cluster.list_exited_nodes()
for name in exited_nodes:
    print((cluster.directory / f"{name}.log").read_text()[-500:])
# Exit status 3 is an explicit refusal.
report_result(exited_nodes or status not in (0, 3), f"the restore exits with {status}; exited nodes: {exited_nodes}")
