"""Moves of stripes between small or full disks."""

import time

from system.harness import MIB, ApiCluster, create_directory, measure_wait


def test_added_nodes_free_the_space_of_their_stripes():
    """Pinned versions fill the disks."""
    cluster = ApiCluster(expert_count=32, expert_bytes=MIB, disk_mib=900)
    all_experts, pinned_versions = range(cluster.expert_count), [0]
    for _ in range(30):
        cluster.execute_action("pin_version", version=pinned_versions[-1])
        if "error" in (receipt := cluster.submit_deltas("s0", all_experts, timeout=10)):
            break
        cluster.request_json("round", "close")
        pinned_versions.append(receipt["round"])
        time.sleep(0.5)
    assert receipt["error"][0] == 507, receipt
    cluster.run_command("status", timeout=30)
    for _ in range(2):
        node = cluster.create_node(disk_mib=900)
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    time.sleep(2)
    assert measure_wait(lambda: not any("moving" in problem for problem in cluster.get_status()["problems"]), 40)
    for site in cluster.sites[:3]:  # These need less than half of the space that either remedy should free.
        if "error" in (receipt := cluster.submit_deltas(site, all_experts, timeout=40)):
            break
    cluster.run_command("status", timeout=30)
    assert "error" not in receipt, f"the result for site {site} is {receipt}"


EXPERTS = range(16)


def test_drain_waits_for_space_in_its_zone():
    """The other node of the zone has a small disk."""
    cluster = ApiCluster(
        node_count=6,
        zones=list("aabbcc"),
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[100, 28, 100, 100, 100, 100],
        resources={"reserved_disk_bytes": 2 * MIB},
    )
    for _ in range(4):
        cluster.publish_round(EXPERTS)
    exit_status, _ = cluster.run_json_command("cluster", "drain-node", "n0", timeout=30)
    measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 15)
    measure_wait(lambda: not cluster.get_status()["problems"], 10)
    problems = cluster.get_status()["problems"]
    for node in cluster.nodes[2:4]:
        node.kill_process()
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=20)
    assert "error" not in receipt, (
        f"the drain exited with {exit_status}, and the status had the problems {problems}; without zone b,"
        " a submission "
        f"gets {receipt.get('status', receipt)}"
    )


def test_history_yields_to_moves_only_if_submissions_resume():
    """Another program's file fills one of the two nodes of zone a, and the only one of zone b."""
    cluster = ApiCluster(
        node_count=4,
        zones=list("aabc"),
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[90, 76, 110, 110],
        resources={"reserved_disk_bytes": 48 * MIB},
    )
    for _ in range(10):
        cluster.publish_round(EXPERTS)
    initial_versions = cluster.get_status()["retained_versions"]
    for node in cluster.nodes[::2]:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 8 * MIB))
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=45)
    status = cluster.get_status()
    assert "error" not in receipt or status["retained_versions"] == initial_versions, (
        f"of versions {initial_versions}, {status['retained_versions']} remain; the stripe counts are "
        f"{[node['stripe_count'] for node in status['nodes']]}, and a submission gets {receipt.get('status', receipt)}"
    )


def test_history_yields_to_the_stripes_of_a_full_majority():
    """Two of five nodes are full, and unpinned history fills the other three."""
    cluster = ApiCluster(
        node_count=5,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=62,
        resources={"reserved_disk_bytes": 32 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(10):
        cluster.publish_round(EXPERTS)
    for node in cluster.nodes[:2]:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 8 * MIB))
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=45)
    assert "error" not in receipt, (
        f"with versions {cluster.get_status()['retained_versions']} retained and none pinned, a submission gets "
        f"{receipt.get('status', receipt)}"
    )


def test_moves_that_fit_are_not_aborted():
    """Live data fills 84% of the disk of the only node in its zone, which returns after its replacement."""
    cluster = ApiCluster(
        node_count=4,
        zones=["a", "a", "b", "c"],
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[200, 200, 86, 200],
        resources={"reserved_disk_bytes": 2 * MIB, "repair_bytes_per_second": 32 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(13):
        cluster.execute_action("pin_version", version=cluster.publish_round(EXPERTS))
    returning_node = cluster.nodes[2]

    def count_stripes():
        return next(it["stripe_count"] for it in cluster.get_status()["nodes"] if it["name"] == returning_node.name)

    returning_node.kill_process()
    assert measure_wait(lambda: count_stripes() == 0, 20), "no replacement"
    returning_node.start_process()
    assert measure_wait(lambda: count_stripes() > 0, 20), "no move to the returned node"
    stripe_counts = []
    for _ in range(100):
        stripe_counts.append(count_stripes())
        time.sleep(0.05)
    assert stripe_counts == sorted(stripe_counts) and stripe_counts[-1] >= len(cluster.stripes), (
        f"of {len(cluster.stripes)} stripes, the returned node had {list(dict.fromkeys(stripe_counts))}"
    )


def test_waiting_drain_keeps_its_zone_during_a_restart():
    """A drain waits for disk space on the other node of its zone, which then restarts."""
    cluster = ApiCluster(
        node_count=6,
        zones=list("aabbcc"),
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[100, 28, 100, 100, 100, 100],
        resources={"reserved_disk_bytes": 2 * MIB},
    )

    def list_stripe_counts():
        return [node["stripe_count"] for node in cluster.get_status()["nodes"]]

    for _ in range(4):
        cluster.publish_round(EXPERTS)
    cluster.request_json("cluster", "drain-node", "n0", timeout=30)
    time.sleep(5)
    initial_counts = list_stripe_counts()
    restarted_node = cluster.nodes[1]
    restarted_node.kill_process()
    time.sleep(3)
    restarted_node.start_process()
    assert measure_wait(cluster.is_ready, 30), "the cluster is not ready"
    time.sleep(8)
    stripe_counts, problems = list_stripe_counts(), cluster.get_status()["problems"]
    assert sum(stripe_counts[:2]) >= len(cluster.stripes), (
        f"the counts of {len(cluster.stripes)} stripes went from {initial_counts} to {stripe_counts}: {problems}"
    )


def test_returned_zone_regains_all_stripes_that_fit():
    """The only node of a zone returns after its replacement."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        node_count=4,
        zones=["a", "a", "b", "c"],
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[200, 200, 86, 200],
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(13):
        cluster.execute_action("pin_version", version=cluster.publish_round(EXPERTS))
    returning_node = cluster.nodes[2]
    print("free MiB in zone b:", returning_node.get_free_bytes() / MIB)

    def count_stripes():
        return {node["name"]: node["stripe_count"] for node in cluster.get_status()["nodes"]}

    returning_node.kill_process()
    assert measure_wait(lambda: count_stripes().get(returning_node.name) == 0, 20), "no replacement"
    returning_node.start_process()
    time.sleep(20)
    cluster.publish_round(EXPERTS)
    assert measure_wait(cluster.is_ready, 10), "the cluster is not ready"
    stripe_counts, problems = count_stripes(), cluster.get_status()["problems"]
    cluster.run_command("status", timeout=30)
    cluster.request_json("settings", "set", "--replace-node-after", "5m")
    for node in cluster.nodes[:2]:
        node.kill_process()
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=12)
    assert "error" not in receipt, (
        f"of {len(cluster.stripes)} stripes the nodes hold {stripe_counts}, and the problems are {problems}; "
        f"after the loss of zone a, a submission gets {receipt.get('status', receipt)}"
    )


def test_full_majority_gives_its_stripes_to_nodes_with_space():
    """Another program's file fills two replicas of the gate, in a cluster of six."""
    experts = range(8)

    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        node_count=6,
        disk_mib=48,
        resources={"reserved_disk_bytes": 16 * MIB},
        settings={"replace_node_after": "4s"},
    )
    cluster.publish_round(experts)
    gate_replicas = cluster.get_status()["gate"][0]["replicas"]
    for node in [node for node in cluster.nodes if node.name in gate_replicas][:2]:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 8 * MIB))
    receipt = cluster.submit_deltas("s1", experts, timeout=30)
    cluster.run_command("status", timeout=30)
    assert "error" not in receipt, f"with 4 of 6 disks empty, a submission gets {receipt.get('status', receipt)}"


def test_waiting_drain_blocks_no_drain_in_another_zone():
    """The drain of n0 waits for disk space on n1. The stripes of n2 fit on n3."""
    cluster = ApiCluster(
        node_count=6,
        zones=list("aabbcc"),
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[100, 28, 100, 100, 100, 100],
        resources={"reserved_disk_bytes": 2 * MIB},
    )
    for _ in range(4):
        cluster.publish_round(EXPERTS)
    for name in ["n0", "n2"]:
        cluster.request_json("cluster", "drain-node", name, timeout=30)
    is_drained = measure_wait(lambda: cluster.get_status()["nodes"][2]["stripe_count"] == 0, 30)
    status = cluster.get_status()
    assert is_drained, (
        f"the stripe counts are {[node['stripe_count'] for node in status['nodes']]}, and n3 has "
        f"{cluster.nodes[3].get_free_bytes() // MIB} MiB free: {status['problems']}"
    )
