"""UD1: former nodes that failed once to write `ledger/replaced` acknowledge a submission after their next restart.

The write fails when the first notice of the restore arrives, because a directory has the temporary file's path. That
directory is then removed. With --control the write succeeds.
"""

import contextlib
import time

from harness import IS_CONTROL, Cluster, find_free_ports, report_result, wait_until

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
former_names, old_kit = list(cluster.ports), cluster.get_kit(0).read_text()
ledger_directories = [cluster.directory / "data" / name / "ledger" for name in former_names]
ports = [port for port in find_free_ports(12) if all(port not in pair for pair in cluster.ports.values())]
cluster.ports = {f"m{index}": ports[2 * index : 2 * index + 2] for index in range(3)}
cluster.provision_nodes()
cluster.start_nodes()
cluster.run_command("backup", "restore", "backup", check=True)

temporary_paths = [] if IS_CONTROL else [directory / "replaced.tmp" for directory in ledger_directories]
for path in temporary_paths:
    path.mkdir()
cluster.start_nodes(*former_names)
log_paths = [cluster.directory / f"{name}.log" for name in former_names]
wait_until(lambda: all("no longer serves" in path.read_text() for path in log_paths), 60)
time.sleep(1)
for path in temporary_paths:
    path.rmdir()
with contextlib.suppress(TimeoutError):
    wait_until(lambda: all((directory / "replaced").exists() for directory in ledger_directories))

cluster.stop_nodes()
cluster.start_nodes(*former_names)
cluster.get_kit(0).write_text(old_kit)
result = cluster.submit_delta(0)
assert result.returncode == 0 or "was restored on other nodes" in result.text, result.text
report_result(result.returncode == 0, f"the former nodes' response: {result.text}")
