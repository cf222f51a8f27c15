"""The choice of the ledger's voters, and failures while it changes."""

import contextlib
import signal
import time

import pytest

from system.harness import (
    ApiCluster,
    block_ports,
    create_directory,
    enable_write_stalls,
    expect_failure,
    measure_wait,
    unblock_ports,
)


def test_added_nodes_give_no_zone_a_majority_of_voters():
    """Regression: two nodes added to one of three zones give it a majority of the voters, and its loss stops the
    ledger.

    The cluster has one node in each of three zones. Two nodes are added to zone a, and that zone then fails.
    """
    cluster = ApiCluster(expert_count=2, zones=["a", "b", "c"], settings={"replace_node_after": "5s"})
    cluster.publish_round(range(2))
    for zone in ["a", "a"]:
        node = cluster.create_node(zone=zone)
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    time.sleep(2)
    assert measure_wait(lambda: cluster.is_ready() and not cluster.get_status()["problems"], 40), cluster.get_status()
    voter_zones = [node["zone"] for node in cluster.get_status()["nodes"] if node["is_voter"]]

    submission = cluster.create_submission("s0", cluster.get_version(), [0, 1])
    for node in cluster.nodes:
        if node.zone == "a":
            node.kill_process()
    receipt = cluster.send_submission(*submission, timeout=20)
    assert "error" not in receipt, (
        f"with voters in zones {voter_zones} and zone a down, the submission gives {receipt}; "
        f"first problem: {cluster.get_status()['problems'][:1]}"
    )


def test_removed_node_is_listed_until_it_loses_its_vote():
    """Regression: `remove-node` drops nodes from the status while they are still voters; stopping them destroys the
    quorum.

    Three of five machines are replaced as docs/operator-guide.md says: add the new nodes, run `remove-node`, and stop
    each old node "once `moefed status` no longer lists it". One new node crashes before the removal. All settings are
    defaults. Expected: a node leaves the status only after its vote has moved, so the acknowledged submission is
    published.
    """
    cluster = ApiCluster(node_count=5)
    old_nodes = cluster.nodes[2:]
    cluster.publish_round(range(8))
    new_nodes = [cluster.create_node() for _ in old_nodes]
    for node in new_nodes:
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    time.sleep(2)
    assert measure_wait(lambda: cluster.is_ready() and not cluster.get_status()["problems"], 30)
    receipt = cluster.submit_deltas("s0", range(8))
    assert receipt.get("status") == "accepted", receipt
    new_nodes[0].kill_process()
    time.sleep(2)
    for node in old_nodes:
        print(
            f"remove-node {node.name} exits",
            cluster.run_json_command("cluster", "remove-node", node.name, timeout=15)[0],
        )

    def list_unlisted_nodes():
        names = [node["name"] for node in cluster.request_json("status")["nodes"]]
        return [node for node in old_nodes if node.name not in names]

    measure_wait(lambda: list_unlisted_nodes() == old_nodes, 20)
    time.sleep(10)
    cluster.run_command("status", timeout=30)
    for node in list_unlisted_nodes():
        print(f"stopping {node.name}, which the status no longer lists")
        node.kill_process()
        node.wipe_disk()
        cluster.nodes.remove(node)
    new_nodes[0].start_process()
    time.sleep(3)
    status, result = cluster.execute_action("close_round", round=receipt["round"], timeout=30)
    if status != 200:
        cluster.run_command("status", timeout=30)
        print(
            "cluster resume:",
            cluster.run_json_command("--timeout", "5s", "cluster", "resume", "--no-disk-was-restored", timeout=20),
        )
        pytest.fail(
            f"every listed node runs, but acknowledged round {receipt['round']} cannot close: HTTP {status} {result}"
        )
    assert measure_wait(lambda: cluster.get_version() >= receipt["round"], 20)
    assert not cluster.verify_versions(), f"round {receipt['round']} is published"


def test_removed_voter_is_listed_by_name():
    """Regression: a removed node that still votes is listed by its peer address instead of its name, if it joined after
    the others.

    docs/operator-guide.md says to stop a node once `moefed status` no longer lists it.
    """
    cluster = ApiCluster(node_count=3)
    first_nodes = list(cluster.nodes)
    cluster.publish_round(range(8))
    new_nodes = [cluster.create_node() for _ in range(3)]
    for node in []:
        node.kill_process()
        node.start_process()
        assert measure_wait(cluster.is_ready, 30)
    for node in new_nodes:
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    time.sleep(2)
    assert measure_wait(lambda: cluster.is_ready() and not cluster.get_status()["problems"], 40)
    voter_names = {node["name"] for node in cluster.get_status()["nodes"] if node["is_voter"]}
    removed_node = next(node for node in new_nodes if node.name in voter_names)
    next(node for node in new_nodes if node.name not in voter_names).kill_process()
    time.sleep(3)
    print(cluster.run_json_command("cluster", "remove-node", removed_node.name, timeout=15))
    time.sleep(10)
    cluster.run_command("status", timeout=30)
    http_status, status = cluster.send_request(first_nodes[0], "GET", "/v1/status")
    assert http_status == 200, status
    voters = {node["name"]: node["is_reachable"] for node in status["nodes"] if node["is_voter"]}
    has_bug = not voters.keys() <= {node.name for node in cluster.nodes} or not all(voters.values())
    assert not has_bug, f"{removed_node.name} runs, and the status has these voters and reachabilities: {voters}"


def test_members_serve_after_replacement_of_voters_beside_spare_node():
    """Regression: after a replacement of voters, a member refuses every request as "from before a restore".

    n3 and the spare n4 are provisioned, and only n3 is added. Later n5 and n6 are added, and n0 to n2 are removed as
    the operator guide says.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    original_nodes = list(cluster.nodes)

    def add_node(node):
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
        assert measure_wait(cluster.is_ready, 30), f"{node.name} is not ready"

    def list_member_names():
        return [node["name"] for node in cluster.get_status()["nodes"]]

    member = cluster.create_node()
    cluster.create_node()
    add_node(member)
    for _ in range(2):
        add_node(cluster.create_node())
    for node in original_nodes:
        cluster.request_json("cluster", "remove-node", node.name)
        cluster.nodes.remove(node)
        assert measure_wait(lambda node=node: node.name not in list_member_names() and cluster.is_ready(), 30)
        node.kill_process()
        cluster.provision_nodes()

    cluster.run_command("status", timeout=30)
    readiness_status, _ = cluster.send_request(member, "GET", "/readyz")
    is_served = measure_wait(lambda: cluster.send_request(member, "GET", "/v1/round", "s0")[0] == 200, 5)
    assert is_served, (
        f"{member.name} answers /readyz with {readiness_status}, and a site's /v1/round with "
        f"{cluster.send_request(member, 'GET', '/v1/round', 's0')}"[:400]
    )


def test_five_nodes_in_three_zones_survive_a_loss_and_a_restart():
    """Regression: five nodes in zones a, a, a, b and c stop the ledger after one node is lost and another restarts.

    A voter of zone a is lost. Two seconds later the node of zone b restarts, so four of five nodes run.
    """
    zones = ["a", "a", "a", "b", "c"]
    cluster = ApiCluster(node_count=5, expert_count=2, zones=zones, settings={"replace_node_after": "10s"})
    cluster.publish_round(range(2))
    time.sleep(3)
    voters = [
        node for node, state in zip(cluster.nodes, cluster.get_status()["nodes"], strict=True) if state["is_voter"]
    ]
    submission = cluster.create_submission("s0", cluster.get_version(), [0, 1])
    voters[0].kill_process()
    time.sleep(2)
    cluster.nodes[3].kill_process()
    cluster.nodes[3].start_process()
    receipt = cluster.send_submission(*submission, timeout=25)
    assert "error" not in receipt, (
        f"with {len(voters)} voters, the submission gives {receipt}; problems: {cluster.get_status()['problems'][:2]}"
    )


def test_reduction_of_voters_drops_down_node():
    """Regression: draining one node of five beside a down node keeps that node as one of three voters.

    n0 is down, and the operator drains n4. The healthy n3 loses its vote. One restart of n1 then stops the ledger,
    although four of five nodes run.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=2)
    down_node = cluster.nodes[0]
    down_node.kill_process()
    time.sleep(3)
    cluster.request_json("cluster", "drain-node", "n4")
    time.sleep(8)
    voters = [node["name"] for node in cluster.get_status()["nodes"] if node["is_voter"]]
    cluster.publish_round(range(2))

    cluster.nodes[1].kill_process()
    cluster.remove_boot_records(cluster.nodes[1])
    cluster.nodes[1].start_process()
    version = cluster.get_version(timeout=20)
    cluster.run_command("status", timeout=30)
    assert version >= 0, (
        f"with {down_node.name} down, the drain chose the voters {voters}; 20 s after a restart of n1, "
        f"the ledger {'has no quorum' if version < 0 else 'has a quorum'} on four running nodes"
    )


def test_ledger_resumes_after_power_loss_during_change_of_voters():
    """Regression: all nodes lose power during a change of the voters, and all return with intact disks. The ledger must
    resume unaided.

    The leader writes a joint membership while the other old voters are unreachable, and crashes. Their disks then stall
    before they write the next leader's first entry, which only the two incoming voters store. No write that returned is
    lost.
    """
    directory = create_directory()
    enable_write_stalls()
    for attempt in range(4):
        (directory / str(attempt)).mkdir()
        cluster = ApiCluster(directory=directory / str(attempt), node_count=7, expert_count=2, expert_bytes=4096)
        version, leader = cluster.publish_round([0, 1]), cluster.get_leader()
        old_voters, incoming_voters = [node for node in cluster.nodes[:5] if node is not leader], cluster.nodes[5:]
        for node in incoming_voters:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        for node in old_voters:
            cluster.request_json("cluster", "drain-node", node.name)
        step_count = len(leader.find_log_lines("SetNodes"))
        for node in incoming_voters:
            node.process.send_signal(signal.SIGCONT)
        measure_wait(lambda: len(leader.find_log_lines("SetNodes")) > step_count, 5, 0.002)  # noqa: B023
        time.sleep(0.015)
        block_ports([node.peer_port for node in old_voters], "reject with tcp reset")
        time.sleep(0.3)
        print(leader.find_log_lines("SetVoters")[-1:])
        leader.kill_process()
        for node in old_voters:
            node.stall_writes("Append")
        unblock_ports()
        time.sleep(3)
        cluster.stop_nodes()
        cluster.remove_boot_records(*cluster.nodes)
        for node in old_voters:
            node.resume_writes()
        cluster.start_nodes()
        duration = measure_wait(lambda: cluster.get_version(2) == version, 60)  # noqa: B023
        assert all(node.is_running() for node in cluster.nodes)
        if duration is None:
            cluster.run_command("status", timeout=30)
            print(
                "cluster resume:", cluster.run_json_command("cluster", "resume", "--no-disk-was-restored", timeout=15)
            )
            print("version afterwards:", cluster.get_version(15))
            pytest.fail("all seven nodes ran for 60 s without a leader")
        print(f"attempt {attempt}: the ledger resumed after {duration:.1f} s")
        cluster.stop_nodes()


@pytest.mark.parametrize("is_reboot", [False, True])
def test_follower_restarts_beside_dead_voter(is_reboot):
    """One of three voters is dead, and the other follower restarts with its disk intact. A reboot is a known issue."""
    cluster = ApiCluster(expert_count=2, expert_bytes=4096)
    leader = cluster.get_leader()
    dead_node, restarted_node = [node for node in cluster.nodes if node is not leader]
    dead_node.kill_process()
    version = cluster.publish_round([0, 1])
    restarted_node.process.terminate()
    restarted_node.process.wait()
    if is_reboot:
        cluster.remove_boot_records(restarted_node)
    restarted_node.start_process()
    receipt = cluster.send_submission(*cluster.create_submission("s0", version, [0, 1]), timeout=45)
    cluster.run_command("status", timeout=30)
    with expect_failure("V14") if is_reboot else contextlib.nullcontext():
        assert receipt.get("status") == "accepted", f"with two of three nodes running, a submission got {receipt}"
