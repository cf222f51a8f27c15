"""Measures what distance and node failures cost the sites of six nodes in three zones, and prints a JSON line a run.

Each run is a verified `deadline-burst`. Round 1 has the first download and closes early. The faults fire after a
quarter of round 2's acknowledgements, and last through the next round, which shows what a lost node costs later.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from fnmatch import fnmatch
from itertools import combinations
from pathlib import Path
from typing import Any

NODE_COUNT, ZONE_COUNT = 6, 3


@dataclass(frozen=True)
class Situation:
    name: str
    faults: list[tuple[str, str]] = field(default_factory=list)
    """Actions and their targets."""
    later_faults: list[tuple[str, str]] = field(default_factory=list)
    """These fire about a minute after the others."""
    zone_rtt_ms: int = 70
    is_restart: bool = False


def iterate_situations() -> Iterator[Situation]:
    yield Situation("healthy-0ms", zone_rtt_ms=0)
    yield Situation("healthy-70ms")
    for name, target in (("leader", "control_leader"), ("node", "node:5")):
        for action in ("kill", "pause", "isolate"):
            yield Situation(f"one-{action}-{name}", [(action, target)])
        yield Situation(f"terminate-{name}", [("terminate", target)], is_restart=True)
    for action in ("kill", "pause"):
        for pair in combinations(range(NODE_COUNT), 2):
            yield Situation(f"two-{action}-{pair[0]}{pair[1]}", [(action, f"node:{index}") for index in pair])
        for zone in range(ZONE_COUNT):
            yield Situation(f"zone-{action}-{zone}", [(action, f"zone:{zone}")], [(action, f"node:{zone + 1}")])


def create_workload(arguments: argparse.Namespace, situation: Situation) -> dict[str, Any]:
    round_count = 3 + 60 // arguments.round_seconds * bool(situation.later_faults)
    options = f"--workload deadline-burst --sites {arguments.sites} --expert-bytes {arguments.expert_bytes}"
    options += f" --rounds {round_count} --round-duration {arguments.round_seconds}s --seed {arguments.seed}"
    command = [arguments.binary, "simulate", "--print-workload", *options.split(), *["--private"] * arguments.private]
    workload: dict[str, Any] = json.loads(subprocess.check_output(command))
    rounds = workload["rounds"]
    rounds[0]["close_early"] = True
    for submission in rounds[0]["submissions"]:
        del submission["finish_before_close_seconds"]
        submission["train_seconds"] = 0
    for index, faults in ((1, situation.faults), (round_count - 2, situation.later_faults)):
        duration_seconds = 1 if situation.is_restart else (round_count - index - 0.5) * arguments.round_seconds
        trigger = {"after_acks": arguments.sites // 4, "duration_seconds": duration_seconds}
        rounds[index].setdefault("faults", []).extend({"action": it[0], "target": it[1], **trigger} for it in faults)
    return workload


def measure_situation(arguments: argparse.Namespace, situation: Situation) -> dict[str, Any]:
    workload = create_workload(arguments, situation)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "workload.json")
        path.write_text(json.dumps(workload))
        options = f"--nodes {NODE_COUNT} --zones {ZONE_COUNT} --zone-rtt-ms {situation.zone_rtt_ms} --retained-rounds 1"
        options += " --encoding quantized --weights-format quantized --site-data-dir /dev/shm --timeout 60s --json"
        command = [arguments.binary, "simulate", "--workload", str(path), *options.split()]
        completed = subprocess.run(command, capture_output=True, text=True)
    if not completed.stdout.startswith("{") or "rounds" not in (report := json.loads(completed.stdout)):
        return {"error": completed.stderr[-300:]}
    rounds = report["rounds"][1 : len(workload["rounds"])]
    return {
        "p99": [round(entry["p99_overhead_seconds"], 2) for entry in rounds],
        "close_delay": [round(entry["close_delay_seconds"], 2) for entry in rounds],
        "late": sum(entry["late_count"] for entry in rounds),
        "violations": [violation["promise"] for violation in report["violations"]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="a release build of moefed")
    parser.add_argument("--situations", nargs="+", default=["*"], metavar="PATTERN", help="such as 'two-kill-*'")
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--expert-bytes", type=int, default=2_000_000)
    parser.add_argument("--round-seconds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=2027)
    parser.add_argument("--private", action="store_true")
    arguments = parser.parse_args()
    for situation in iterate_situations():
        if any(fnmatch(situation.name, pattern) for pattern in arguments.situations):
            result = {"name": situation.name, **measure_situation(arguments, situation)}
            print(json.dumps(result, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
