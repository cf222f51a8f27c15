"""YE1: after a second restore has been undone, an emptied member joins its cluster, but refuses all clients.

n2 misses the first restore's data: it returns with an older disk after the second restore, and moves that aside. The
operator then returns n0 and n1 to their data from the first restore, and deletes n2's ledger and store.

Expected: n2 catches up and serves (CORE-12). With --control n2 never returns with the older disk.
"""

import re
import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready

cluster = Cluster()
data_directory = cluster.directory / "data"
cluster.run_command("backup", "create", "backup", check=True)
for name in ("created-data", "restored-data"):
    cluster.stop_nodes()
    data_directory.rename(cluster.directory / name)
    cluster.start_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    wait_until_ready(cluster)
if not IS_CONTROL:
    cluster.stop_nodes("n2")
    shutil.rmtree(data_directory / "n2")
    (cluster.directory / "created-data" / "n2").rename(data_directory / "n2")
    cluster.start_nodes("n2")
    wait_until(lambda: list((data_directory / "n2").glob("superseded-*")))
    wait_until_ready(cluster)

cluster.stop_nodes()
for name in ("n0", "n1"):
    shutil.rmtree(data_directory / name)
    (cluster.directory / "restored-data" / name).rename(data_directory / name)
for name in ("ledger", "store"):
    shutil.rmtree(data_directory / "n2" / name)
cluster.start_nodes()
timed_out = False
try:
    wait_until_ready(cluster)
except TimeoutError:
    timed_out = True

kit = cluster.get_kit(0)
addresses = f'addresses = ["127.0.0.1:{cluster.ports["n2"][0]}"]'
kit.write_text(re.sub(r"addresses = \[.*?\]", addresses, kit.read_text(), flags=re.DOTALL))
result = cluster.print_command("site", "sync", "--output", "synced.safetensors", "--config", kit, "--timeout", "10s")
status = cluster.get_status()
ready_names = [node["name"] for node in status["nodes"] if node["ready"]]
report_result(
    timed_out or result.returncode,
    f"the wait for readiness {'timed out' if timed_out else 'succeeded'}, the ready nodes are {ready_names}, and a "
    f"sync through n2 exits with {result.returncode}; problems: {status['problems']}",
)
