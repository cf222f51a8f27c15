"""YC3b: a site that is offline from a restore by 0.3.0 until a second `cluster init` keeps a discarded receipt.

With --control the current `moefed status` runs before the nodes are emptied, and copies the cluster's restores.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
kit = cluster.get_kit(0)
kit.write_text(kit.read_text().split("[privacy]")[0] + '\n[privacy]\nmode = "public"\n')
cluster.run_command("backup", "create", "backup", check=True)
result = cluster.submit_delta(0)
assert result.returncode == 0, result.text
cluster.close_round()
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
cluster.binary = BINARY
if IS_CONTROL:
    cluster.get_status()
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", kit, check=True)
(receipt,) = cluster.request_json("site", "receipts", "--config", kit)["receipts"]
report_result(receipt["status"] != "refused", f"the discarded submission is {receipt['status']}")
