"""UC5b: after `backup restore --version N`, a site of release 0.3.0 keeps `accepted` for the discarded open round N.

With --control, N is 3 above the last published version.
"""

import json

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster()
assert cluster.submit_delta(0, binary=PREVIOUS_BINARY).returncode == 0
assert cluster.close_round() == 1
cluster.run_command("backup", "create", "backup", check=True)
assert json.loads(cluster.submit_delta(0, 0.25, binary=PREVIOUS_BINARY).stdout)["round"] == 2
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", "--version", 4 if IS_CONTROL else 2, check=True)
options = ("--config", cluster.get_kit(0))
cluster.run_command("site", "sync", "--output", "synced.safetensors", *options, binary=PREVIOUS_BINARY, check=True)
status = cluster.request_json("site", "receipts", *options, binary=PREVIOUS_BINARY)["receipts"][-1]["status"]
report_result(status == "accepted", f"`site receipts` lists the discarded submission as {status}")
