"""SH1: the moves to a returned node are aborted for lack of space, although its stripes fit (OPS-18).

Live data fills 84% of the disk of the only node in its zone. With `--control` that disk is as large as the others.
The copy is throttled, so that it spans several heartbeats.
"""

import time

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    zones=["a", "a", "b", "c"],
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[200, 200, 200 if harness.IS_CONTROL else 86, 200],
    resources={"reserved_disk_bytes": 2 * harness.MIB, "repair_bytes_per_second": 32 * harness.MIB},
    replace_node_after="4s",
)
for _ in range(13):
    cluster.execute_action("pin_version", version=cluster.publish_round(EXPERTS))
returning_node = cluster.nodes[2]


def count_stripes():
    return next(it["stripe_count"] for it in cluster.get_status()["nodes"] if it["name"] == returning_node.name)


returning_node.kill_process()
assert harness.wait_until(lambda: count_stripes() == 0, 20), "no replacement"
returning_node.start_process()
assert harness.wait_until(lambda: count_stripes() > 0, 20), "no move to the returned node"
stripe_counts = []
for _ in range(100):
    stripe_counts.append(count_stripes())
    time.sleep(0.05)
harness.exit_with_result(
    stripe_counts != sorted(stripe_counts) or stripe_counts[-1] < len(cluster.stripes),
    f"of {len(cluster.stripes)} stripes, the returned node had {list(dict.fromkeys(stripe_counts))}",
)
