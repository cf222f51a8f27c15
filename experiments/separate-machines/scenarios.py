"""The runs of docs/sizing.md: a built-in workload, its changes, and the options of the sites and the cluster."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

QUANTIZED = "--encoding quantized --weights-format quantized"
FULL_SIZE = "--workload deadline-burst --expert-bytes 40000000 --rounds 2"
PRIVATE = "--workload meridale --private --rounds 2"
TWO_MEGABYTE_BURST = "--workload deadline-burst --expert-bytes 2000000"
REGIONS = {"zone_count": 3, "settings": ()}
REAL_LINKS = "--workload meridale --experts 16 --expert-bytes 40000000 --rounds 1 --unthrottled --no-training"


def list_popular_experts(plan):
    counts = Counter(expert for submission in plan["submissions"] for expert in submission["tokens"])
    return [expert for expert, _ in counts.most_common()]


def add_leader_faults(workload):
    """From round 2, in turn, kills and pauses a shard's leader, then the ledger's, after 250 acknowledgements."""
    for index, plan in enumerate(workload["rounds"][1:]):
        target = f"shard_leader:{list_popular_experts(plan)[0]}" if index % 4 < 2 else "control_leader"
        action = ["kill", "pause"][index % 2]
        plan["faults"] = [{"after_acks": 250, "action": action, "target": target, "duration_seconds": 5}]


def add_hot_experts(workload):
    """300 sites use the five most popular experts, in exchange for others."""
    for plan in workload["rounds"]:
        hot_experts = list_popular_experts(plan)[:5]
        for submission in plan["submissions"][:300]:
            experts = dict.fromkeys([*hot_experts, *submission["tokens"]])
            submission["tokens"] = dict(zip(experts, sorted(submission["tokens"].values(), reverse=True), strict=False))


def add_hot_experts_and_node_loss(workload):
    add_hot_experts(workload)
    add_node_loss(workload)


def add_hot_experts_and_warm_up(workload):
    """Round 1, which has the first download, has no training and closes early."""
    add_hot_experts(workload)
    remove_training(workload["rounds"][0])


def remove_training(plan):
    plan["close_early"] = True
    for submission in plan["submissions"]:
        del submission["finish_before_close_seconds"]
        submission["train_seconds"] = 0


def add_faults(workload, round_number, action, targets, duration_seconds):
    """They fire after a quarter of the round's acknowledgements."""
    trigger = {"after_acks": len(workload["sites"]) // 4, "duration_seconds": duration_seconds}
    workload["rounds"][round_number - 1]["faults"] = [{"action": action, "target": it, **trigger} for it in targets]


def add_private_double_loss(workload):
    """The first nodes of two zones of five share a replica set. Round 4 keeps the sites running, so that they can
    resend the chunks of round 3 whose only copies were on those nodes."""
    add_hot_experts_and_warm_up(workload)
    remove_training(workload["rounds"][3])
    add_faults(workload, 3, "pause", ["node:0", "node:5"], 86400)


def add_slow_links_and_leader_loss(workload):
    """On a fifth of the usual links, small experts get the encodings of the full size. Round 3 loses the leader."""
    for site in workload["sites"]:
        site.update(uplink_mbps=4, downlink_mbps=20)
    remove_training(workload["rounds"][0])
    add_faults(workload, 3, "kill", ["control_leader"], 5)


def add_regional_faults(workload):
    """Rounds 4 and 5 lack two nodes of different zones. Round 7 loses a zone, and round 9 another node."""
    period_seconds = workload["round_seconds"]
    add_faults(workload, 4, "pause", ["node:0", "node:2"], 1.5 * period_seconds)
    add_faults(workload, 7, "pause", ["node:4", "node:5"], 3.5 * period_seconds)
    add_faults(workload, 9, "pause", ["node:1"], 1.5 * period_seconds)


def add_node_loss(workload):
    """Stops the leader of the most popular expert for good, after 250 of 400 acknowledgements in the last round."""
    plan = workload["rounds"][-1]
    target = f"shard_leader:{list_popular_experts(plan)[0]}"
    after_acks = len(workload["sites"]) * 250 // 400
    plan["faults"] = [{"after_acks": after_acks, "action": "pause", "target": target, "duration_seconds": 86400}]


def set_expert_count(expert_count, workload):
    for submission in workload["rounds"][0]["submissions"]:
        experts = range(submission["site"], submission["site"] + expert_count)
        submission["tokens"] = {expert % workload["model"]["expert_count"]: 1000 for expert in experts}


@dataclass
class Scenario:
    workload_options: str
    site_options: str = QUANTIZED
    edit_workload: Callable | None = None
    max_node_count: int | None = None
    closes_early: bool = False
    loses_machine: bool = False
    """The paused node's ports go silent, which needs root."""
    records_repair: bool = False
    """The run ends when the lost node's stripes are repaired."""
    zone_count: int = 0
    """Consecutive nodes share a zone."""
    settings: tuple[str, ...] = ('replace_node_after = "30s"',)
    has_public_address: bool = False
    """Sites reach the first node only, as they would a load balancer."""


SCENARIOS = {
    "meridale": Scenario("--workload meridale"),
    "hot-experts": Scenario("--workload hot-experts"),
    "deadline-burst": Scenario("--workload deadline-burst"),
    "leader-faults": Scenario("--workload deadline-burst --rounds 5", edit_workload=add_leader_faults),
    "token-routing": Scenario("--workload token-routing --rounds 5"),
    "4000-sites": Scenario(
        "--workload meridale --sites 4000 --experts 1024 --expert-bytes 50000 --round-duration 22.5s"
    ),
    "6000-sites": Scenario(
        "--workload deadline-burst --private --sites 6000 --expert-bytes 48000 --round-duration 60s --rounds 4",
        "",
        add_slow_links_and_leader_loss,
    ),
    # Private sites would each keep a file for all 73,752 stripes, so these download only the experts that they train.
    "6144-experts": Scenario(
        "--workload meridale --experts 6144 --site-experts 1000 --expert-bytes 43008 --gate-bytes 86016"
        " --stripe-bytes 3584 --round-duration 100s --rounds 3"
    ),
    "five-nodes": Scenario(
        "--workload deadline-burst --expert-bytes 8000000",
        QUANTIZED,
        add_node_loss,
        5,
        loses_machine=True,
        records_repair=True,
    ),
    "five-nodes-small": Scenario(
        "--workload deadline-burst --rounds 4", QUANTIZED, add_node_loss, 5, loses_machine=True, records_repair=True
    ),
    "full-size": Scenario(
        FULL_SIZE, edit_workload=add_hot_experts_and_node_loss, loses_machine=True, records_repair=True
    ),
    "private-full-size": Scenario(f"{PRIVATE} --expert-bytes 40000000", "", add_hot_experts_and_warm_up, **REGIONS),
    "private-double-loss": Scenario(
        "--workload meridale --private --rounds 4 --expert-bytes 40000000 --round-duration 5m",
        "",
        add_private_double_loss,
        loses_machine=True,
        **REGIONS,
    ),
    "regions": Scenario(f"{TWO_MEGABYTE_BURST} --rounds 4", **REGIONS),
    "regional-faults": Scenario(f"{TWO_MEGABYTE_BURST} --rounds 10", edit_workload=add_regional_faults, **REGIONS),
    "private-rehearsal": Scenario(
        f"{PRIVATE} --sites 8 --experts 16 --round-duration 8s", "", add_hot_experts_and_warm_up, **REGIONS
    ),
    "long-burst-five-nodes": Scenario("--workload deadline-burst --rounds 10", max_node_count=5),
    "long-leader-faults": Scenario("--workload deadline-burst --rounds 10", edit_workload=add_leader_faults),
    "long-token-routing": Scenario("--workload token-routing --rounds 10"),
    "burst-lossless": Scenario("--workload deadline-burst", ""),
    "long-burst-lossless": Scenario("--workload deadline-burst --rounds 10", ""),
    "real-links": Scenario(f"{REAL_LINKS} --sites 40", QUANTIZED, partial(set_expert_count, 10), closes_early=True),
    "real-links-lossless": Scenario(f"{REAL_LINKS} --sites 40", "", partial(set_expert_count, 3), closes_early=True),
    "real-links-one-address": Scenario(
        f"{REAL_LINKS} --sites 4", QUANTIZED, partial(set_expert_count, 6), closes_early=True, has_public_address=True
    ),
}
