"""The automatic replacement of a node that is dead or only partly works."""

import itertools
import os
import signal
import subprocess
import time

from system.harness import ApiCluster, measure_wait, run_shell

CATCH_UP_TEXT = "the ledger has caught up"


def test_node_that_crashes_after_each_catch_up_is_replaced():
    """Regression: a node that crashes soon after each catch-up is never replaced (crates/consensus/README.md).

    For 30 s, one node of five is killed 0.5 s after each catch-up, as for lack of memory, and restarted 2 s later, as
    by moefed's unit.
    """
    cluster = ApiCluster(node_count=5, expert_count=4, settings={"replace_node_after": "8s"})
    faulty_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
    cluster.publish_round(range(4))
    faulty_node.kill_process()

    def run_until_caught_up() -> None:
        previous_count = len(faulty_node.find_log_lines(CATCH_UP_TEXT))
        faulty_node.start_process()
        assert measure_wait(lambda: len(faulty_node.find_log_lines(CATCH_UP_TEXT)) > previous_count, 30)

    deadline, start_count = time.monotonic() + 30, 0
    while time.monotonic() < deadline:
        run_until_caught_up()
        start_count += 1
        time.sleep(0.5)
        faulty_node.kill_process()
        time.sleep(2)

    stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
    assert stripe_count <= 0, f"after {start_count} starts, {faulty_node.name} holds {stripe_count} stripes"


def test_node_with_hung_file_system_is_replaced():
    """Regression: a node whose file system hangs keeps its stripes, so one later crash blocks all submissions.

    strace blocks every sync of one node of five. Three times `replace_node_after` later, another replica of the gate
    crashes.
    """
    cluster = ApiCluster(node_count=5, expert_count=4, settings={"replace_node_after": "4s"})
    gate_replicas, leader = cluster.get_status()["gate"][0]["replicas"], cluster.get_leader()
    faulty_node, crashed_node = [node for node in cluster.nodes if node.name in gate_replicas and node is not leader][
        :2
    ]
    cluster.nodes.remove(faulty_node)  # Requests avoid it, as those of sites do.
    options = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=600s", "--output=/dev/null"]
    tracer = subprocess.Popen(["strace", "-f", *options, f"--attach={faulty_node.process.pid}"], stderr=subprocess.PIPE)
    assert b"attached" in (line := tracer.stderr.readline()), line
    cluster.publish_round(range(4), timeout=120)
    time.sleep(12)
    has_stripes = faulty_node.name in cluster.get_status()["gate"][0]["replicas"]
    cluster.run_command("status", timeout=30)

    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", range(4), timeout=3)  # Ends before the crashed node is replaced.
    assert not has_stripes or "error" not in receipt, (
        f"{faulty_node.name} is still a replica after 12 s: {has_stripes}; after the next crash, a site gets {receipt}"
    )


def test_unwritable_node_is_replaced_despite_leader_changes():
    """Regression: each leader change restarts the `replace_node_after` of a node that cannot write its store.

    One of five nodes has a read-only store, and must lose its stripes within 120 s, 12 times `replace_node_after`.
    Until then the leader is paused for 2 s every 7 s, which causes an election.
    """
    cluster = ApiCluster(node_count=5, expert_count=4, settings={"replace_node_after": "10s"})
    leader = cluster.get_leader()
    faulty_node = next(node for node in reversed(cluster.nodes) if node is not leader)
    faulty_node.kill_process()  # A restart closes the segments, whose descriptors would stay writable.
    faulty_node.start_process()
    time.sleep(1)
    assert measure_wait(cluster.is_ready, 30), f"{faulty_node.name} is not ready"
    store = faulty_node.data_directory / "store"
    run_shell(f"mount --bind -o ro {store} {store}")
    cluster.publish_round(range(4))
    assert measure_wait(lambda: faulty_node.find_log_lines("cannot write to the store"), 10), "no write failed"
    failed_at = time.monotonic()
    for pause_index in itertools.count():
        time.sleep(max(0, failed_at + 4 + 7 * pause_index - time.monotonic()))
        stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
        if stripe_count == 0 or time.monotonic() - failed_at > 120:
            break
        assert measure_wait(cluster.get_leader, 10), "the ledger has no leader"
        leader = cluster.get_leader()
        node = next(node for node in cluster.nodes if (node is leader))
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        node.process.send_signal(signal.SIGCONT)
    assert stripe_count <= 0, (
        f"after {time.monotonic() - failed_at:.0f} s, the read-only node has {stripe_count} stripes"
    )


def test_dead_node_is_replaced_despite_leader_changes():
    """Regression: each leader change restarts a dead node's `replace_node_after`, so it is never replaced.

    One of five nodes is down for 30 s, three times `replace_node_after`. Every 7 s the leader is paused for 2 s, which
    causes an election.
    """
    cluster = ApiCluster(node_count=5, expert_count=4, settings={"replace_node_after": "10s"})
    cluster.publish_round(range(4))
    dead_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
    dead_node.kill_process()
    killed_at = time.monotonic()
    for pause_index in range(4):
        time.sleep(max(0, killed_at + 4 + 7 * pause_index - time.monotonic()))
        assert measure_wait(cluster.get_leader, 10), "the ledger has no leader"
        leader = cluster.get_leader()
        node = next(node for node in cluster.nodes if node.process and (node is leader))
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        node.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    state = next(node for node in cluster.get_status()["nodes"] if node["name"] == dead_node.name)
    assert state["stripe_count"] <= 0 and not state["is_voter"], (
        f"after {time.monotonic() - killed_at:.0f} s, the dead node has {state['stripe_count']} stripes, "
        f"and is_voter is {state['is_voter']}"
    )


MEMBER_GROUP_ID, EXPERTS = 20000, range(8)


def test_member_that_never_catches_up_is_replaced():
    """Regression: a member that answers heartbeats but never catches up keeps its stripes after `replace_node_after`.

    One of four nodes restarts and cannot connect to its peers.
    """
    cluster = ApiCluster(node_count=4, settings={"replace_node_after": "8s"})
    cluster.publish_round(EXPERTS)
    leader = cluster.get_leader()
    member_index, member = next(entry for entry in enumerate(cluster.nodes) if entry[1] is not leader)
    cluster.nodes = [node for node in cluster.nodes if node is not member]
    rules = "".join(f"meta skgid {MEMBER_GROUP_ID} tcp dport {node.peer_port} drop;" for node in cluster.nodes)
    run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
    member.kill_process()
    # The packet filter identifies the member's connections by its group id.
    group_id = os.getgid()
    os.setgid(MEMBER_GROUP_ID)
    member.start_process()
    os.setgid(group_id)

    def count_member_stripes():
        return cluster.get_status()["nodes"][member_index]["stripe_count"]

    is_replaced = measure_wait(lambda: count_member_stripes() == 0, 40)
    assert is_replaced, f"{member.name} holds {count_member_stripes()} stripes"


def test_dead_nodes_with_only_copies_of_old_blobs_are_replaced():
    """Regression: old blobs that only dead nodes hold block their replacement, and thereby all rounds, for ever.

    One of five nodes misses a round, and is still repairing it when the next is published. Two others are then lost for
    good. The survivors have a majority of the votes, and all of the latest weights.
    """
    experts = range(8)

    cluster = ApiCluster(node_count=5, resources={"repair_bytes_per_second": 100_000_000})
    replica_ids = cluster.request_with_retry("GET", "/v1/cluster")[1]["stripe_replicas"][1]
    lagging_node, *lost_nodes = (cluster.nodes[node_id] for node_id in replica_ids)
    config_path = cluster.directory / "nodes" / lagging_node.name / "node.toml"
    lagging_node.kill_process()
    cluster.publish_round(experts, cluster.sites)
    config_path.write_text(config_path.read_text().replace("100000000", "100000"))
    lagging_node.start_process()
    assert measure_wait(lambda: cluster.send_request(lagging_node, "GET", "/readyz")[0] == 200, 30)
    cluster.publish_round(experts)
    time.sleep(1)
    for node in lost_nodes:
        node.kill_process()
    cluster.request_json("settings", "set", "--replace-node-after", "4s")
    cluster.request_json("model", "export", "--output", "latest.safetensors")
    for node in lost_nodes:
        cluster.request_json("cluster", "remove-node", node.name)
    receipt = cluster.submit_deltas("s1", experts, timeout=45)
    assert "error" not in receipt, (
        f"a submission gets {receipt.get('status', receipt)}; problems: {cluster.get_status()['problems']}"
    )


def test_node_that_receives_no_chunks_is_replaced():
    """Regression: a running node that receives ledger entries, but no chunk, is never replaced.

    Packets of over 9,000 bytes to one node's peer port are dropped. Rounds are published for five times
    `replace_node_after`.
    """
    experts = range(8)

    cluster = ApiCluster(
        node_count=5, expert_count=len(experts), expert_bytes=65536, settings={"replace_node_after": "5s"}
    )
    cluster.publish_round(experts)
    leader = cluster.get_leader()
    faulty_node = next(node for node in cluster.nodes if node is not leader)
    run_shell(
        "nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add"
        " rule ip faults "
        f"input tcp dport {faulty_node.peer_port} meta length > {9000} drop'"
    )
    cluster.nodes.remove(faulty_node)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        version = cluster.publish_round(experts)
        time.sleep(2)
    status = cluster.get_status()
    state = status["nodes"][faulty_node.index]
    assert state["stripe_count"] <= 0 and not state["is_voter"], (
        f"at version {version}, {faulty_node.name} has {state['stripe_count']} stripes, and is_voter is "
        f"{state['is_voter']}; problems: {status['problems']}"
    )


def test_node_that_receives_only_heartbeats_is_replaced():
    """Regression: a running node that answers heartbeats, but receives no ledger entry or chunk, is never replaced.

    Packets of over 1,400 bytes to one node's peer port are dropped, as with a wrong MTU. Rounds are published for five
    times `replace_node_after`.
    """
    experts = range(32)

    cluster = ApiCluster(
        node_count=5, expert_count=len(experts), expert_bytes=16384, settings={"replace_node_after": "5s"}
    )
    cluster.publish_round(experts)
    leader = cluster.get_leader()
    faulty_node = next(node for node in cluster.nodes if node is not leader)
    run_shell(
        "nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add"
        " rule ip faults "
        f"input tcp dport {faulty_node.peer_port} meta length > {1400} drop'"
    )
    cluster.nodes.remove(faulty_node)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        version = cluster.publish_round(experts)
        time.sleep(2)
    status = cluster.get_status()
    state = status["nodes"][faulty_node.index]
    assert state["stripe_count"] <= 0 and not state["is_voter"], (
        f"at version {version}, {faulty_node.name} has {state['stripe_count']} stripes, and is_voter is "
        f"{state['is_voter']}; problems: {status['problems']}"
    )
