"""PA1: each leader change restarts the `replace_node_after` of a node that cannot write its store (CORE-13).

One of five nodes has a read-only store, and must lose its stripes within 120 s, 12 times `replace_node_after`. Until
then the leader is paused for 2 s every 7 s, which causes an election. With `--control`, a follower is paused instead.
"""

import itertools
import signal
import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), node_count=5, expert_count=4, replace_node_after="10s")
leader = cluster.get_leader()
faulty_node = next(node for node in reversed(cluster.nodes) if node is not leader)
faulty_node.kill_process()  # A restart closes the segments, whose descriptors would stay writable.
faulty_node.start_process()
time.sleep(1)
assert harness.wait_until(cluster.is_ready, 30), f"{faulty_node.name} is not ready"
store = faulty_node.data_directory / "store"
harness.run_shell(f"mount --bind -o ro {store} {store}")
cluster.publish_round(range(4))
assert harness.wait_until(lambda: faulty_node.find_log_lines("cannot write to the store"), 10), "no write failed"
failed_at = time.monotonic()
for pause_index in itertools.count():
    time.sleep(max(0, failed_at + 4 + 7 * pause_index - time.monotonic()))
    stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
    if stripe_count == 0 or time.monotonic() - failed_at > 120:
        break
    assert harness.wait_until(cluster.get_leader, 10), "the ledger has no leader"
    leader = cluster.get_leader()
    node = next(node for node in cluster.nodes if (node is leader) != harness.IS_CONTROL)
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    node.process.send_signal(signal.SIGCONT)
harness.exit_with_result(
    stripe_count > 0, f"after {time.monotonic() - failed_at:.0f} s, the read-only node has {stripe_count} stripes"
)
