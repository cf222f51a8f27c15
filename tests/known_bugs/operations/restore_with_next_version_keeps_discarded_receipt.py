"""After `backup restore --version N`, a site keeps `accepted` for its submission to the discarded open round N.

N is one above the highest version that was ever published, as docs/backup.md allows. The control omits --version.
"""

import json

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
assert cluster.submit_delta(0).returncode == 0
assert cluster.close_round() == 1
cluster.run_command("backup", "create", "backup", check=True)
assert json.loads(cluster.submit_delta(0, 0.25).stdout)["round"] == 2
cluster.wipe_nodes()
version = cluster.request_json("backup", "restore", "backup", *(() if IS_CONTROL else ("--version", 2)))["version"]
assert cluster.export_model(version)["experts.0.w"][0] == 0.125
kit_option = ("--config", cluster.get_kit(0))
cluster.run_command("site", "sync", "--output", "synced.safetensors", *kit_option, check=True)
listed = cluster.request_json("site", "receipts", *kit_option)["receipts"][-1]["status"]
files = ("--deltas", "s0-deltas.safetensors", "--tokens", "s0-tokens.json")
result = cluster.print_command("site", "submit", "--base-version", 1, *files, *kit_option, "--json")
repeated = json.loads(result.stdout)["status"]
report_result(
    "accepted" in (listed, repeated),
    f"for the discarded submission, `site receipts` says {listed} and `site submit` {repeated}",
)
