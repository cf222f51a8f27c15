"""VB7: a replacement counts the latest round's chunks as free, so later rounds refuse a site (CORE-10, CORE-17).

Two sites take part in every round on four equal disks. A node dies, and the leader releases all history to replace it.
With `--control` the node stays down without a replacement.
"""

import harness

EXPERTS, SITES = range(16), ("s0", "s1")

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=28,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="1h" if harness.IS_CONTROL else "4s",
    retained_rounds=1,
)
for _ in range(2):
    cluster.publish_round(EXPERTS, sites=SITES)
cluster.nodes[0].kill_process()
harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 20)
try:
    outcome = [cluster.publish_round(EXPERTS, sites=SITES, timeout=20) for _ in range(4)]
except AssertionError as error:
    outcome = error
status = cluster.get_status()
harness.exit_with_result(
    isinstance(outcome, AssertionError),
    f"four rounds give {outcome!r}; versions {status['retained_versions']} are retained, and the stripe counts are "
    f"{[node['stripe_count'] for node in status['nodes']]}",
)
