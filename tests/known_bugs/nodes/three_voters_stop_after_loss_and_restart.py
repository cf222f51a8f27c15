"""PA3: five nodes in zones a, a, a, b and c stop the ledger after one node is lost and another restarts (CORE-13).

A voter of zone a is lost. Two seconds later the node of zone b restarts, so four of five nodes run. With `--control`,
the nodes have no zones.
"""

import time

import harness

zones = None if harness.IS_CONTROL else ["a", "a", "a", "b", "c"]
cluster = harness.Cluster(
    harness.enter_namespaces(), node_count=5, expert_count=2, zones=zones, replace_node_after="10s"
)
cluster.publish_round(range(2))
time.sleep(3)
voters = [node for node, state in zip(cluster.nodes, cluster.get_status()["nodes"], strict=True) if state["is_voter"]]
submission = cluster.create_submission("s0", cluster.get_version(), [0, 1])
voters[0].kill_process()
time.sleep(2)
cluster.nodes[3].kill_process()
cluster.nodes[3].start_process()
receipt = cluster.send_submission(*submission, timeout=25)
harness.exit_with_result(
    "error" in receipt,
    f"with {len(voters)} voters, the submission gives {receipt}; problems: {cluster.get_status()['problems'][:2]}",
)
