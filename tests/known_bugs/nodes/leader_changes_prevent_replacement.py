"""TA4: each leader change restarts a dead node's `replace_node_after`, so it is never replaced (CORE-13).

One of five nodes is down for 30 s, three times `replace_node_after`. Every 7 s the leader is paused for 2 s, which
causes an election. With `--control`, a follower is paused instead.
"""

import signal
import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), node_count=5, expert_count=4, replace_node_after="10s")
cluster.publish_round(range(4))
dead_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
dead_node.kill_process()
killed_at = time.monotonic()
for pause_index in range(4):
    time.sleep(max(0, killed_at + 4 + 7 * pause_index - time.monotonic()))
    assert harness.wait_until(cluster.get_leader, 10), "the ledger has no leader"
    leader = cluster.get_leader()
    node = next(node for node in cluster.nodes if node.process and (node is leader) != harness.IS_CONTROL)
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    node.process.send_signal(signal.SIGCONT)
time.sleep(3)
state = next(node for node in cluster.get_status()["nodes"] if node["name"] == dead_node.name)
harness.exit_with_result(
    state["stripe_count"] > 0 or state["is_voter"],
    f"after {time.monotonic() - killed_at:.0f} s, the dead node has {state['stripe_count']} stripes, "
    f"and is_voter is {state['is_voter']}",
)
