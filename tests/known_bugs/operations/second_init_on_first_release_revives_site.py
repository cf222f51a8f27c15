"""XC3: a second `cluster init` onto nodes of release 0.1.0 reinstates a revoked site, and begins at version 0.

The operator's `moefed` is current throughout. With --control the emptied nodes are current too.
"""

import shutil

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.binary = BINARY
cluster.run_command("account", "revoke", "s0", check=True)
cluster.stop_nodes()
shutil.rmtree(cluster.directory / "data")
cluster.start_nodes(binary=BINARY if IS_CONTROL else PREVIOUS_BINARY)
cluster.print_command("cluster", "init", "--model", "model.safetensors", "--timeout", "20s")
options = ("--output", "s0.safetensors", "--config", cluster.get_kit(0), "--timeout", "8s")
status = cluster.print_command("site", "sync", *options).returncode
report_result(status == 0, f"the revoked site's sync exits with {status}")
