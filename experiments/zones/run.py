#!/usr/bin/env python3
"""Runs `deadline-burst` on six nodes in three zones, and prints each round's overhead. journal/zones.md has results.

Usage: run.py BINARY SCENARIO [ZONE_RTT_MS] [SITE_COUNT] [EXPERT_BYTES]
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

ROUND_SECONDS = 8
SINGLE_FAULTS = [(action, target, 4) for action in ("kill", "pause") for target in ("control_leader", "follower")]
# Each round's fault: its action, its target and its duration in seconds
SCENARIOS = {
    "healthy": [None] * 6,
    "failover": [None, None, *SINGLE_FAULTS * 2, None],
    "isolate": [None, None, *[("isolate", target, 4) for target in ("control_leader", "follower")] * 2, None],
    "terminate": [None, None, *[("terminate", target, 4) for target in ("control_leader", "follower")] * 2, None],
    "stays-killed": [None, None, ("kill", "follower", 4 * ROUND_SECONDS), None, None, None],
    "stays-paused": [None, None, ("pause", "follower", 4 * ROUND_SECONDS), None, None, None],
    "zone-paused": [None, None, ("pause", "zone:1", 4 * ROUND_SECONDS), None, None, None],
}
# Five of the six nodes vote, and this one does not at first.
FOLLOWER = "node:5"


def main() -> None:
    binary, scenario, *values = sys.argv[1:]
    round_trip_ms, site_count, expert_bytes = [*values, *["70", "60", "80000"][len(values) :]]
    faults = SCENARIOS[scenario]
    options = (
        f"--sites {site_count} --expert-bytes {expert_bytes} --rounds {len(faults)} --round-duration {ROUND_SECONDS}s"
    )
    simulate = [binary, "simulate", "--encoding", "quantized", "--weights-format", "quantized", "--workload"]
    workload = json.loads(subprocess.check_output([*simulate, "deadline-burst", *options.split(), "--print-workload"]))
    for workload_round, fault in zip(workload["rounds"], faults, strict=True):
        if fault:
            action, target, seconds = fault
            target = FOLLOWER if target == "follower" else target
            trigger = {"after_acks": int(site_count) // 4}
            workload_round["faults"] = [{**trigger, "action": action, "target": target, "duration_seconds": seconds}]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "workload.json")
        path.write_text(json.dumps(workload))
        command = [*simulate, str(path), "--json", "--nodes", "6", "--zones", "3", "--zone-rtt-ms", round_trip_ms]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout)
    for fault, result in zip(faults, report["rounds"], strict=False):
        phases = " ".join(f"{name} {it['p99']:.2f}" for name, it in result["overhead_breakdown_seconds"].items())
        name = " ".join(fault[:2]) if fault else "-"
        print(f"{name:21} p99 {result['p99_overhead_seconds']:.2f}, wait {result['close_delay_seconds']:.2f}; {phases}")
    keys = "violations on_time_fraction repeated_upload_fraction repeated_download_fraction cross_zone_bytes"
    print({key: report[key] for key in [*keys.split(), "server_cpu_seconds"]})


if __name__ == "__main__":
    main()
