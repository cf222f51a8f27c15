"""QA1: a zone that returns after a replacement never regains all its stripes, although they fit (OPS-18, CORE-10).

Zone a has two nodes, and zones b and c have one each. Live data fills 84% of the disk of b. Its node is down for
longer than `replace_node_after` and returns. Once the status has no problem, zone a is lost.
With `--control` the node of zone b is never down.
"""

import time

import harness

EXPERTS = range(16)

directory = harness.enter_namespaces()
cluster = harness.Cluster(
    directory,
    node_count=4,
    zones=["a", "a", "b", "c"],
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[200, 200, 86, 200],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="4s",
)
for _ in range(13):
    cluster.execute_action("pin_version", version=cluster.publish_round(EXPERTS))
returning_node = cluster.nodes[2]
print("free MiB in zone b:", returning_node.get_free_bytes() / harness.MIB)


def count_stripes():
    return {node["name"]: node["stripe_count"] for node in cluster.get_status()["nodes"]}


if not harness.IS_CONTROL:
    returning_node.kill_process()
    assert harness.wait_until(lambda: count_stripes().get(returning_node.name) == 0, 20), "no replacement"
    returning_node.start_process()
time.sleep(20)
cluster.publish_round(EXPERTS)
assert harness.wait_until(cluster.is_ready, 10), "the cluster is not ready"
stripe_counts, problems = count_stripes(), cluster.get_status()["problems"]
cluster.print_status()
cluster.require_command("settings", "set", "--replace-node-after", "5m")
for node in cluster.nodes[:2]:
    node.kill_process()
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=12)
harness.exit_with_result(
    "error" in receipt,
    f"of {len(cluster.stripes)} stripes the nodes hold {stripe_counts}, and the problems are {problems}; "
    f"after the loss of zone a, a submission gets {receipt.get('status', receipt)}",
)
