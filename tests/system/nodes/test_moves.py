"""Moves of stripes to nodes that fail or cannot fetch."""

import os
import subprocess
import time

from system.harness import ApiCluster, create_directory, enable_write_stalls, measure_wait, run_shell

NEW_GROUP_ID, EXPERTS = 20000, range(8)


def test_move_to_node_without_outbound_links_is_aborted():
    """Regression: moves to a node that cannot open connections are never aborted, so one crash blocks all rounds.

    The firewalls of three nodes do not admit a new fourth one yet. It answers the leader's heartbeats, but fetches
    nothing. One old node then crashes, and every stripe keeps two connected replicas.
    """
    cluster = ApiCluster(settings={"replace_node_after": "4s"})
    cluster.publish_round(EXPERTS)
    old_nodes, leader = cluster.nodes, cluster.get_leader()
    new_node = cluster.create_node()
    rules = "".join(f"meta skgid {NEW_GROUP_ID} tcp dport {node.peer_port} drop;" for node in old_nodes)
    run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
    # The packet filter identifies the new node's connections by its group id.
    group_id = os.getgid()
    os.setgid(NEW_GROUP_ID)
    new_node.start_process()
    os.setgid(group_id)
    cluster.nodes = old_nodes
    cluster.run_json_command("cluster", "add-node", new_node.name, timeout=10)
    assert measure_wait(lambda: len(cluster.get_status()["nodes"]) == 4, 30), "the new node was not added"
    time.sleep(6)
    cluster.publish_round(EXPERTS)
    next(node for node in old_nodes if node is not leader).kill_process()
    try:
        outcome = cluster.publish_round(EXPERTS, timeout=25)
    except AssertionError as error:
        outcome = error
    cluster.run_command("status", timeout=30)
    assert not isinstance(outcome, AssertionError), f"the round after the crash gives {outcome!r}"


def test_move_to_member_that_cannot_fetch_is_aborted():
    """Regression: moves to a member that cannot fetch are never aborted, so one crash blocks every publication.

    A drained member that has caught up can no longer connect to its peers, and is added again. Another follower then
    crashes, and every stripe keeps two connected replicas.
    """
    member_group_id, experts = 20000, range(8)

    cluster = ApiCluster()
    old_nodes, member = cluster.nodes, cluster.create_node()
    # The packet filter identifies the member's connections by its group id.
    group_id = os.getgid()
    os.setgid(member_group_id)
    member.start_process()
    os.setgid(group_id)
    for action in ("add-node", "drain-node"):
        cluster.request_json("cluster", action, member.name)
    assert measure_wait(lambda: cluster.is_ready() and not cluster.get_status()["nodes"][3]["stripe_count"], 60)
    cluster.nodes, leader = old_nodes, cluster.get_leader()
    cluster.publish_round(experts)
    rules = "".join(f"meta skgid {member_group_id} tcp dport {node.peer_port} drop;" for node in old_nodes)
    run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
    cluster.request_json("cluster", "add-node", member.name)
    time.sleep(4)
    next(node for node in old_nodes if node is not leader).kill_process()
    try:
        outcome = cluster.publish_round(experts, timeout=25)
    except AssertionError as error:
        outcome = error
    assert not isinstance(outcome, AssertionError), f"the round after the crash gives {outcome!r}"


def test_rounds_continue_after_crashes_during_completion_of_move():
    """Regression: the incoming node of a move and a remaining replica crash while the move's completion is proposed but
    not committed.

    The followers' disks stall on that entry until the crashes, for a few milliseconds.
    """
    directory = create_directory()
    enable_write_stalls()
    cluster = ApiCluster(directory=directory, node_count=6, expert_count=128, expert_bytes=4096)
    leader, incoming_node = cluster.get_leader(), cluster.create_node()
    replica = cluster.nodes[5]
    incoming_node.start_process()
    operation = "CompleteMoves"
    time.sleep(3)
    assert measure_wait(lambda: not cluster.get_status()["problems"], 20)
    followers = [node for node in cluster.nodes[:5] if node is not leader]
    for node in followers:
        node.stall_writes(operation)
    log_paths = list(leader.data_directory.glob("ledger/raft-*/log-*"))

    def count_operations():
        return sum(path.read_bytes().count(operation.encode()) for path in log_paths)

    initial_count = count_operations()
    subprocess.Popen([cluster.binary, "cluster", "add-node", incoming_node.name], cwd=cluster.directory)
    assert measure_wait(lambda: count_operations() > initial_count, 40, 0.002)
    incoming_node.kill_process()
    replica.kill_process()
    for node in followers:
        node.resume_writes()
    time.sleep(1)
    print(
        "replica sets:",
        {
            tuple(sorted(replicas))
            for replicas in cluster.request_with_retry("GET", "/v1/cluster")[1]["stripe_replicas"]
        },
    )
    receipt = cluster.submit_deltas("s0", range(128), timeout=60)
    cluster.run_command("status", timeout=30)
    assert receipt.get("status") == "accepted", f"a submission after the crashes got {receipt}"
