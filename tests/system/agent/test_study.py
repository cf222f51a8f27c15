"""A study of 20 agents whose package changes while agents and nodes are killed."""

import collections

from system.agent.agents import (
    PRIVATE_LOOP,
    Agent,
    create_private_model,
    get_site_states,
    list_sandbox_processes,
    publish_package,
    write_package,
)
from system.harness import Cluster, wait_until

SITE_COUNT, PRIVATE_SITES, UNAPPROVING_SITE, FAILING_SITE = 20, ["s0", "s1", "s2"], "s18", "s19"
PROGRAM = """
import json, os, pathlib, tomllib

PACKAGE_NUMBER = {package_number}

if __name__ == "__main__":
    dataset = json.loads(pathlib.Path(os.environ["MOEFED_DATASET"], "patients.json").read_text())
    assert "error" not in dataset, dataset["error"]
    if tomllib.loads(pathlib.Path("site.toml").read_text())["site"] in {private_sites}:
        import private_loop
        private_loop.train()
    else:
        import numpy_loop
        numpy_loop.train(PACKAGE_NUMBER)
"""
# The token count tells the audit which package's code made a submission.
NUMPY_LOOP = """
import numpy as np
import moefed

def train(package_number):
    with moefed.Site("site.toml") as site:
        site.resume_submissions()
        version = max((it.base_version + 1 for it in site.list_receipts() if it.is_acknowledged), default=0)
        while True:
            snapshot = site.sync(min_version=version)
            deltas = {name: np.full_like(array, 1e-3) for name, array in snapshot.read_weights(range(4)).items()}
            site.submit(snapshot.version, deltas, dict.fromkeys(range(4), 100 * package_number))
            version = snapshot.version + 1
"""


def publish_numbered_package(cluster, package_number):
    program = PROGRAM.format(package_number=package_number, private_sites=PRIVATE_SITES)
    files = {"numpy_loop.py": NUMPY_LOOP, "private_loop.py": PRIVATE_LOOP}
    return publish_package(cluster, write_package(program, files))


def create_cluster():
    # The private sites' noise is far above the other sites' deltas.
    settings = {"round_duration": "6s", "outlier_rms_factor": 0, "retained_rounds": 64}
    cluster = Cluster(create_private_model(), site_count=SITE_COUNT, node_count=5, settings=settings)
    for site in PRIVATE_SITES:
        cluster.get_kit(site).write_text(cluster.get_kit(site).read_text().replace('"public"', '"differential"'))
    return cluster


def wait_for_contributions(agents, package_hash):
    for agent in agents:
        agent.wait_until(
            lambda agent=agent: any(
                receipt["round"] and receipt["package_hash"] == package_hash for receipt in agent.list_receipts()
            )
        )


def test_package_changes_while_agents_and_nodes_are_killed():
    cluster = create_cluster()
    agents = {
        site: Agent(cluster, site, **{"error": "Jane Doe"} if site == FAILING_SITE else {}) for site in cluster.sites
    }
    approving_agents = [agent for site, agent in agents.items() if site != UNAPPROVING_SITE]
    training_agents = [agent for agent in approving_agents if agent.name != FAILING_SITE]
    for agent in agents.values():
        agent.start_process()
    hashes = [publish_numbered_package(cluster, 1)]
    for agent in approving_agents:
        agent.approve_package(hashes[0], "--max-epsilon", 3)
    wait_for_contributions(training_agents, hashes[0])

    killed_agents, leader = training_agents[::2], cluster.get_leader()
    leader.kill_process()
    hashes.append(publish_numbered_package(cluster, 2))
    for agent in killed_agents:
        agent.kill_process()
    for agent in approving_agents:
        agent.approve_package(hashes[1], "--max-epsilon", 3)
    leader.start_process()
    for agent in killed_agents:
        agent.start_process()
    wait_for_contributions(training_agents, hashes[1])

    cluster.stop_nodes()
    agents["s1"].kill_process()
    agents["s1"].start_process()
    cluster.start_nodes()
    cluster.wait_until_ready()
    receipt_counts = [len(agent.list_receipts()) for agent in training_agents]
    for agent, receipt_count in zip(training_agents, receipt_counts, strict=True):
        agent.wait_for_receipts(receipt_count + 1)

    expected_states = dict.fromkeys(agents, "ready") | {UNAPPROVING_SITE: "awaiting_approval", FAILING_SITE: "failed"}
    agents[FAILING_SITE].wait_until(lambda: get_site_states(cluster) == expected_states)
    assert not any(site["has_log"] for site in cluster.request_json("sites")["sites"])

    # After the finish, each private program delivers what it has been charged for, and exits.
    last_version = cluster.request_json("study", "finish")["version"]
    for site in PRIVATE_SITES:
        agents[site].wait_until(lambda site=site: "exited successfully" in agents[site].log_path.read_text())
    for agent in agents.values():
        agent.process.terminate()
    assert [agent.process.wait() for agent in agents.values()] == [0] * SITE_COUNT
    wait_until(lambda: not list_sandbox_processes())

    contributions = []
    for version in range(1, last_version + 1):
        assert cluster.request_json("audit", "--version", version)["matches"]
        contributions += cluster.request_json("round", "show", version)["contributions"]
    assert max(collections.Counter((it["site"], it["base_version"]) for it in contributions).values()) == 1
    assert {it["site"] for it in contributions} == {agent.name for agent in training_agents}
    for contribution in (it for it in contributions if it["site"] not in PRIVATE_SITES):
        assert contribution["package_hash"] == hashes[contribution["tokens"]["0"] // 100 - 1]

    for agent in training_agents:
        receipts, log = agent.list_receipts(), cluster.request_json("site", "log", "--config", agent.kit)
        # An empty round changes its package at once, and then accepts only the private steps of the old one.
        replaced = [it for it in receipts if agent.name not in PRIVATE_SITES and it.get("package_hash") == hashes[0]]
        other_reasons = {it["reason"] for it in receipts if not (it in replaced and it["reason"] == "wrong_package")}
        assert other_reasons <= {None, "stale_base", "expired", "study_finished"}
        merged_ids = {it["submission_id"] for it in contributions if it["site"] == agent.name}
        assert {it["submission_id"] for it in receipts if it["round"]} == merged_ids
        steps = [entry for entry in log["entries"] if entry["tokens"]]
        assert {it["submission_id"] for it in receipts} <= {step["submission_id"] for step in steps}
        if agent.name in PRIVATE_SITES:
            # A kill between an entry and its charge leaves an entry whose epsilon the next step has too.
            charged_ids = {step["max_epsilon"]: step["submission_id"] for step in steps}.values()
            assert set(charged_ids) == {it["submission_id"] for it in receipts}
            assert len({it["base_version"] for it in receipts}) == len(receipts)
            assert log["reports"] and not log["has_exact_release"] and 0 < log["max_epsilon"] <= 3
