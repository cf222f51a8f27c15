"""Runs the workloads of journal/client-transfers.md and prints each phase's median and worst overhead.

Usage: run.py MOEFED_BINARY WORKLOAD...
With ablation.patch applied, MOEFED_ABLATE_NO_PACING=1, MOEFED_ABLATE_NO_PRECONNECT=1, MOEFED_ABLATE_NO_PROBES=1 and
MOEFED_ABLATE_FIXED_COUNT=3 each turn one mechanism off.
"""

import json
import random
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Shape:
    experts_per_site: tuple[int, ...] = (10, 12, 14, 24, 28, 30)
    expert_count: int = 64
    expert_bytes: int = 1_000_000
    uplink_mbps: float = 20
    downlink_mbps: float = 100
    rtt_ms: int = 30
    round_count: int = 3
    fault_action: str | None = None


FAULT_SITES = (10, 10, 11, 12, 13, 15, 18, 24)
FAULT_TARGETS = ("shard_leader:0", "control_leader", "shard_leader:1")
SHAPES = {
    "base": Shape(),
    "rtt300": Shape(rtt_ms=300),
    "big": Shape((1, 1, 2), expert_count=4, expert_bytes=40_000_000, round_count=1),
    "slow": Shape((1, 1), expert_count=4, uplink_mbps=0.5, downlink_mbps=0.5, round_count=1),
    "kill": Shape(FAULT_SITES, fault_action="kill"),
    "pause": Shape(FAULT_SITES, fault_action="pause"),
}


def build_workload(name: str) -> dict[str, object]:
    shape, generator = SHAPES[name], random.Random(1)
    rounds = []
    for target in FAULT_TARGETS[: shape.round_count]:
        submissions = []
        for site, count in enumerate(shape.experts_per_site):
            experts = [0, 1][:count] + generator.sample(range(2, shape.expert_count), max(0, count - 2))
            submissions.append({"site": site, "train_seconds": 0.5, "tokens": dict.fromkeys(experts, 100)})
        fault = {"after_acks": 2, "action": shape.fault_action, "target": target, "duration_seconds": 5}
        rounds.append({"submissions": submissions, "faults": [fault] if shape.fault_action else []})
    gate_bytes = min(shape.expert_bytes // 4, 1_000_000)
    model = {"expert_count": shape.expert_count, "expert_bytes": shape.expert_bytes, "gate_bytes": gate_bytes}
    link = {"uplink_mbps": shape.uplink_mbps, "downlink_mbps": shape.downlink_mbps, "rtt_ms": shape.rtt_ms}
    sites = [link] * len(shape.experts_per_site)
    workload = {"format": 1, "name": name, "seed": 7, "round_seconds": 600}
    return {**workload, "model": model, "sites": sites, "rounds": rounds}


def run_workload(binary: str, name: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        Path(directory, "workload.json").write_text(json.dumps(build_workload(name)))
        options = "--workload workload.json --close-early --site-data-dir . --data-dir run --report report.json"
        command = [str(Path(binary).resolve()), "simulate", *options.split()]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
        report = json.loads(Path(directory, "report.json").read_text())
    phases = report["overhead_breakdown_seconds"].items()
    print(name, *(f"{phase} {seconds['p50']:.3f}/{seconds['max']:.3f}" for phase, seconds in phases))
    print("  worst by round:", *(f"{entry['p99_overhead_seconds']:.2f}" for entry in report["rounds"]))


if __name__ == "__main__":
    for workload_name in sys.argv[2:]:
        run_workload(sys.argv[1], workload_name)
