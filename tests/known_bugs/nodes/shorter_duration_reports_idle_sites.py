"""RA5: a shorter `round_duration` for the next round makes the status name punctual sites as idle (OPS-20, OPS-30).

A site has contributed to round 1, and has synced for round 2, which lasts an hour. With `--control`, the setting stays.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2)
cluster.publish_round([0])
cluster.require_command("site", "sync", "--config", "sites/s0.toml", "--output", "synced.safetensors")
cluster.require_command("settings", "set", "--round-duration", "1h" if harness.IS_CONTROL else "2s")
time.sleep(6)
status = cluster.get_status()
assert status["remaining_ms"] > 3_000_000, status
harness.exit_with_result(status["idle_sites"], f"6 s into a round of 1 h, the problems are {status['problems']}")
