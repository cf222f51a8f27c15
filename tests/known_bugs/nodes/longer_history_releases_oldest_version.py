"""RA4: raising `version_history` releases the oldest version of the series at once (OPS-12, OPS-13).

The history is 15 rounds. After 21 rounds the operator raises it to 30 days. With `--control`, it keeps its value.
"""

import time

import harness

OLD_HISTORY = "1500ms"

cluster = harness.Cluster(
    harness.enter_namespaces(), expert_count=2, round_duration="100ms", version_history=OLD_HISTORY
)
cluster.require_command("round", "pause")
for _ in range(21):
    time.sleep(0.15)  # Each round then counts as exactly one round_duration.
    cluster.publish_round([0])
before = cluster.get_status()["retained_versions"]
cluster.require_command("settings", "set", "--version-history", OLD_HISTORY if harness.IS_CONTROL else "30days")
after = cluster.get_status()["retained_versions"]
_, result = cluster.run_command("model", "revert", "--version", before[1])
harness.exit_with_result(after != before, f"retained {before}, then {after}; the revert to {before[1]} gave {result}")
