"""UC4b: a second `cluster init` turns a merged receipt into a refusal if its publication was recorded nowhere.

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
assert cluster.export_model(2)["experts.0.w"][0] == 0.25
cluster.binary = BINARY
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "export.safetensors", check=True)
assert cluster.submit_delta(0).returncode == 0
verdicts = [receipt["status"] for receipt in cluster.request_json("site", "receipts", "--config", kit)["receipts"]]
report_result("refused" in verdicts, f"the verdicts of three submissions are {verdicts}")
