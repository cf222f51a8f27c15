"""SG1: after a restore has been undone, a node with a damaged ledger rejects its own cluster permanently.

n2 returns with its old disk and moves that data aside. The operator then returns all nodes to their data from before
the restore. Later, n2's ledger is moved away, as the runbook of MoefedLedgerDiverged says.

Expected: n2 fetches the ledger again. With --control the operator also deletes `rejected-incarnations`.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready

cluster = Cluster()
data, old_data = cluster.directory / "data", cluster.directory / "old-data"
cluster.run_command("backup", "create", "backup", check=True)
assert cluster.submit_delta(0).returncode == 0
last_version = cluster.close_round()
cluster.stop_nodes()
data.rename(old_data)
cluster.start_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
wait_until_ready(cluster)
cluster.stop_nodes("n2")
shutil.rmtree(data / "n2")
(old_data / "n2").rename(data / "n2")
cluster.start_nodes("n2")
[superseded_directory] = wait_until(lambda: list((data / "n2").glob("superseded-*")))
wait_until_ready(cluster)

cluster.stop_nodes()
for name in ("n0", "n1"):
    shutil.rmtree(data / name)
    (old_data / name).rename(data / name)
for name in ("ledger", "store"):
    shutil.rmtree(data / "n2" / name)
    (superseded_directory / name).rename(data / "n2" / name)
if IS_CONTROL:
    (data / "n2" / "rejected-incarnations").unlink(missing_ok=True)
cluster.start_nodes()
wait_until_ready(cluster)
assert cluster.submit_delta(1).returncode == 0
assert cluster.close_round() == last_version + 1

cluster.stop_nodes("n2")
(data / "n2" / "ledger").rename(cluster.directory / "damaged-ledger")
cluster.start_nodes("n2")
try:
    wait_until_ready(cluster)
except TimeoutError:
    cluster.print_command("status")
    print("".join((cluster.directory / "n2.log").read_text().splitlines(keepends=True)[-5:]))
    report_result(True, "n2 has not rejoined its cluster after 60 s")
report_result(False, "n2 has rejoined its cluster")
