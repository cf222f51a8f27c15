"""The scenarios. Each is one workload file, derived from a built-in workload, and the systems that run it."""

import json
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Document = dict[str, Any]

# A private workload selects its own encodings.
MOEFED_OPTIONS = {
    "moefed-quantized": ["--encoding", "quantized", "--weights-format", "quantized"],
    "baseline": ["--encoding", "quantized", "--weights-format", "quantized"],
    "moefed": ["--encoding", "lossless", "--weights-format", "f32"],
}
PEER_COMMANDS = {"flower": ["peers.flower", "f32"], "flower-4bit": ["peers.flower", "4bit"], "flare": ["peers.flare"]}
# Rounds 2 to 5 of the `failover` scenario.
FAILOVER_FAULTS = [("shard", "kill"), ("shard", "pause"), ("ledger", "kill"), ("ledger", "pause")]


def add_failover_faults(workload: Document) -> None:
    """Each fault fires at the round's first acknowledgement, when nearly all other sites are still uploading."""
    for plan, (leader, action) in zip(workload["rounds"][1:], FAILOVER_FAULTS, strict=True):
        use_counts = Counter(expert for submission in plan["submissions"] for expert in submission["tokens"])
        target = f"shard_leader:{use_counts.most_common(1)[0][0]}" if leader == "shard" else "control_leader"
        plan["faults"] = [{"after_acks": 1, "action": action, "target": target, "duration_seconds": 5}]


@dataclass(frozen=True)
class Scenario:
    builtin_name: str
    site_count: int
    systems: tuple[str, ...] = ("moefed",)
    # Sites do not train, and a round closes once its submissions are decided.
    closes_early: bool = False
    is_throttled: bool = True
    is_private: bool = False
    has_faults: bool = False
    round_count: int = 3
    node_count: int = 5
    expert_bytes: int = 1_000_000
    round_duration: str = "22.5s"

    def create_workload(self, binary: Path, seed: int) -> Document:
        command = [str(binary), "simulate", "--print-workload", "--workload", self.builtin_name]
        command += ["--sites", str(self.site_count), "--rounds", str(self.round_count)]
        command += ["--expert-bytes", str(self.expert_bytes), "--seed", str(seed)]
        # The private planner chooses its encodings by their share of the round, so that must keep production's scale.
        command += ["--round-duration", "10m" if self.closes_early and not self.is_private else self.round_duration]
        command += ["--no-training"] * self.closes_early
        command += [] if self.is_throttled else ["--unthrottled"]
        command += ["--private"] * self.is_private
        workload: Document = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        if self.has_faults:
            add_failover_faults(workload)
        return workload


SCENARIOS = {
    "private-40": Scenario(
        "meridale", 40, ("moefed-quantized", "baseline", "flower", "flower-4bit"), closes_early=True, is_private=True
    ),
    "throttled-40": Scenario("meridale", 40, (*MOEFED_OPTIONS, *PEER_COMMANDS), closes_early=True),
    "unthrottled-100": Scenario(
        "meridale", 100, (*MOEFED_OPTIONS, *PEER_COMMANDS), closes_early=True, is_throttled=False
    ),
    "meridale": Scenario("meridale", 100, ("moefed-quantized", "baseline"), round_count=2),
    "deadline-burst": Scenario("deadline-burst", 100, tuple(MOEFED_OPTIONS), round_count=2),
    "failover": Scenario(
        "deadline-burst", 100, ("moefed-quantized",), has_faults=True, round_count=5, round_duration="10s"
    ),
    "memory-4000": Scenario("meridale", 4000, closes_early=True, round_count=2, expert_bytes=32_000),
    "hot-experts": Scenario("hot-experts", 400, closes_early=True, node_count=12),
}
