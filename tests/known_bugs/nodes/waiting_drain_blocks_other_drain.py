"""VB3: a drain that waits for disk space in its zone blocks a drain in another zone that has space (OPS-17).

Each of three zones has two nodes. The drain of n0 waits for disk space on n1. Then n2 is drained, whose stripes fit on
n3. `--control` omits the drain of n0.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=6,
    zones=list("aabbcc"),
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[100, 28, 100, 100, 100, 100],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
)
for _ in range(4):
    cluster.publish_round(EXPERTS)
for name in ["n2"] if harness.IS_CONTROL else ["n0", "n2"]:
    cluster.require_command("cluster", "drain-node", name, timeout=30)
is_drained = harness.wait_until(lambda: cluster.get_status()["nodes"][2]["stripe_count"] == 0, 30)
status = cluster.get_status()
harness.exit_with_result(
    not is_drained,
    f"the stripe counts are {[node['stripe_count'] for node in status['nodes']]}, and n3 has "
    f"{cluster.nodes[3].get_free_bytes() // harness.MIB} MiB free: {status['problems']}",
)
