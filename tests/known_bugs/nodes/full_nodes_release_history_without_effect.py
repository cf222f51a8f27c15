"""VB11: history is released for the moves from full nodes, although submissions stay refused (CORE-17, OPS-12).

Zone a has two nodes, and zones b and c have one each. Another program's file fills one node of zone a and that of
zone b. `--control` omits the zones.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    zones=None if harness.IS_CONTROL else list("aabc"),
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[90, 76, 110, 110],
    resources={"reserved_disk_bytes": 48 * harness.MIB},
)
for _ in range(10):
    cluster.publish_round(EXPERTS)
initial_versions = cluster.get_status()["retained_versions"]
for node in cluster.nodes[::2]:
    (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 8 * harness.MIB))
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=45)
status = cluster.get_status()
harness.exit_with_result(
    "error" in receipt and status["retained_versions"] != initial_versions,
    f"of versions {initial_versions}, {status['retained_versions']} remain; the stripe counts are "
    f"{[node['stripe_count'] for node in status['nodes']]}, and a submission gets {receipt.get('status', receipt)}",
)
