"""Holds of old versions during partitions and leader changes."""

import time

from system.harness import ApiCluster, create_directory, measure_wait, run_shell

FIRST_GROUP_ID = 20000


def test_former_leader_cancels_no_renewed_hold():
    """Regression: a former leader cancels a hold that the new leader has renewed.

    The leader is cut off for about 4 s, from just before a hold expires. A site renews the hold at the new leader.
    """
    cluster = ApiCluster(first_group_id=FIRST_GROUP_ID, expert_count=2, settings={"version_history": "0s"})
    for _ in range(2):
        cluster.publish_round([0])
    # A request stays in the nodes' reports for 3 s, and the hold lasts another 30 s.
    expires_at = time.monotonic() + 33
    assert cluster.request_with_retry("POST", "/v1/versions/1/hold", "s1")[0] == 204
    time.sleep(1)
    for _ in range(6):
        cluster.publish_round([0])
    time.sleep(expires_at - 3 - time.monotonic())
    leader = cluster.get_leader()
    cluster.nodes = [node for node in cluster.nodes if node is not leader]
    rules = f"meta skgid {FIRST_GROUP_ID + leader.index} drop; tcp dport {leader.peer_port} reject with tcp reset;"
    time.sleep(expires_at - 0.3 - time.monotonic())
    run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
    time.sleep(2)
    assert measure_wait(lambda: cluster.request_with_retry("GET", "/v1/versions/latest")[0] == 200, 20)
    hold_status, _ = cluster.request_with_retry("POST", "/v1/versions/1/hold", "s1")
    assert hold_status == 204, f"the renewal got HTTP {hold_status}"
    print(f"the hold was renewed {time.monotonic() - expires_at:.1f} s after its first expiry")
    run_shell("nft delete table inet faults")
    time.sleep(7)
    read_status, _ = cluster.request_with_retry("GET", "/v1/versions/1", "s1")
    assert read_status != 410, f"7 s after a confirmed hold, the version gets HTTP {read_status}"


def test_isolated_node_confirms_no_hold_that_expires():
    """Regression: a node that the leader cannot reach confirms a hold that then expires.

    A site holds a version, and renews the hold after 29 s at a follower whose peer port has just become unreachable.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2, settings={"version_history": "0s"})
    leader = cluster.get_leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    for _ in range(2):
        cluster.publish_round([0])
    assert cluster.send_request(leader, "POST", "/v1/versions/1/hold", "s1")[0] == 204
    held_at = time.monotonic()
    for _ in range(6):
        cluster.publish_round([0])
    time.sleep(held_at + 28 - time.monotonic())
    rule = f"type filter hook input priority 0; tcp dport {follower.peer_port} drop;"
    run_shell(f"nft 'table inet faults {{ chain input {{ {rule} }}; }}'")
    time.sleep(1)
    hold_status, _ = cluster.send_request(follower, "POST", "/v1/versions/1/hold", "s1")
    time.sleep(8)
    read_status, _ = cluster.send_request(leader, "GET", "/v1/versions/1", "s1")
    assert hold_status != 204 or read_status != 410, (
        f"the renewed hold got HTTP {hold_status}, and 8 s later the version gets HTTP {read_status}"
    )


def test_isolated_node_confirms_no_hold_of_superseded_version():
    """Regression: an isolated node confirms the hold of a superseded version that it takes for the latest.

    A site holds version 1 at a follower that has missed the publication of version 2.
    """
    cluster = ApiCluster(expert_count=2, settings={"version_history": "0s", "retained_rounds": 1, "max_staleness": 0})
    cluster.publish_round([0])
    leader = cluster.get_leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    assert cluster.submit_deltas("s0", [0]).get("status") == "accepted"
    assert cluster.send_request(follower, "GET", "/v1/round")[1]["version"] == 1
    cluster.nodes = [leader]
    rule = f"type filter hook input priority 0; tcp dport {follower.peer_port} drop;"
    run_shell(f"nft 'table inet faults {{ chain input {{ {rule} }}; }}'")
    assert cluster.execute_action("close_round", round=2)[0] == 200
    assert measure_wait(lambda: cluster.get_version() == 2, 30)
    time.sleep(1)
    held_at = time.monotonic()
    hold_status, _ = cluster.send_request(follower, "POST", "/v1/versions/1/hold", "s1")
    cluster.publish_round([0])
    read_status, _ = cluster.send_request(leader, "GET", "/v1/versions/1", "s1")
    elapsed_seconds = time.monotonic() - held_at
    assert hold_status != 204 or read_status != 410 or elapsed_seconds >= 30, (
        f"the hold got HTTP {hold_status}, and {elapsed_seconds:.1f} s later the version gets HTTP {read_status}"
    )
