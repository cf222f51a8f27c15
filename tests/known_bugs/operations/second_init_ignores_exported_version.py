"""UL4: a second `cluster init` ignores the version of an exported directory, and refuses that model's receipts.

The control exports the model with the current release, which records the latest version in the history.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
kit = cluster.get_kit(0)
kit.write_text(kit.read_text().split("[privacy]")[0] + '\n[privacy]\nmode = "public"\n')
for _ in range(2):
    assert cluster.submit_delta(0).returncode == 0
    cluster.close_round()
cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
assert cluster.submit_delta(0).returncode == 0
cluster.run_command("model", "export", "--output", "exported", check=True)
cluster.binary = BINARY
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "exported", check=True)
assert cluster.submit_delta(0).returncode == 0
verdicts = [receipt["status"] for receipt in cluster.request_json("site", "receipts", "--config", kit)["receipts"]]
expected = ["accepted", "accepted", "refused", "accepted"]
report_result(verdicts != expected, f"the verdicts are {verdicts}, expected {expected}")
