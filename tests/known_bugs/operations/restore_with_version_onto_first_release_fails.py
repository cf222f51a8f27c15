"""YC4: `backup restore --version` onto nodes of 0.1.0 creates a ledger, and then fails without naming the cause.

With --control `--version` is omitted, and the command is refused before it changes the nodes.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
result = cluster.print_command(
    "backup", "restore", "backup", *(() if IS_CONTROL else ("--version", 100)), binary=BINARY
)
report_result(result.returncode and "upgrade" not in result.text, f"the restore exits with {result.returncode}")
