"""TA1: two nodes added to one of three zones give it a majority of the voters, and its loss stops the ledger (CORE-10).

The cluster has one node in each of three zones. Two nodes are added to zone a, and that zone then fails. With
`--control`, the second added node is in zone b.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, zones=["a", "b", "c"], replace_node_after="5s")
cluster.publish_round(range(2))
for zone in ["a", "b" if harness.IS_CONTROL else "a"]:
    node = cluster.create_node(zone=zone)
    node.start_process()
    cluster.require_command("cluster", "add-node", node.name)
time.sleep(2)
assert harness.wait_until(lambda: cluster.is_ready() and not cluster.get_status()["problems"], 40), cluster.get_status()
voter_zones = [node["zone"] for node in cluster.get_status()["nodes"] if node["is_voter"]]

submission = cluster.create_submission("s0", cluster.get_version(), [0, 1])
for node in cluster.nodes:
    if node.zone == "a":
        node.kill_process()
receipt = cluster.send_submission(*submission, timeout=20)
harness.exit_with_result(
    "error" in receipt,
    f"with voters in zones {voter_zones} and zone a down, the submission gives {receipt}; "
    f"first problem: {cluster.get_status()['problems'][:1]}",
)
