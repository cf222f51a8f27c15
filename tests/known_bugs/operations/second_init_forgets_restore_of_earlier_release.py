"""YC3: a second `cluster init` forgets a restore by release 0.3.0, so discarded submissions become `accepted` again.

With --control the current `moefed status` runs before the nodes are emptied, and copies the cluster's restores.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result


def sync_and_list_verdicts():
    options = ("--config", cluster.get_kit(0))
    cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, check=True)
    return [receipt["status"] for receipt in cluster.request_json("site", "receipts", *options)["receipts"]]


cluster = Cluster(binary=PREVIOUS_BINARY)
kit = cluster.get_kit(0)
kit.write_text(kit.read_text().split("[privacy]")[0] + '\n[privacy]\nmode = "public"\n')
cluster.run_command("backup", "create", "backup", check=True)
for _ in range(2):
    result = cluster.submit_delta(0)
    assert result.returncode == 0, result.text
    cluster.close_round()
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
assert sync_and_list_verdicts() == ["refused"] * 2
cluster.binary = BINARY
if IS_CONTROL:
    cluster.get_status()
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
verdicts = sync_and_list_verdicts()
report_result(verdicts != ["refused"] * 2, f"the verdicts of the two discarded submissions are {verdicts}")
