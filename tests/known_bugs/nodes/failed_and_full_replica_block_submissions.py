"""YA3: a stripe with a failed and a full replica blocks submissions, and the latest round is not released (CORE-17).

One of five nodes dies, and another's disk is full. The other three have space for a submission, and for the dead node's
stripes once the latest round's chunks are released. With `--control` no disk is full.
"""

import time

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=5,
    site_count=6,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=64,
    resources={"reserved_disk_bytes": 24 * harness.MIB},
    replace_node_after="3s",
    retained_rounds=1,
)
cluster.publish_round(EXPERTS, sites=cluster.sites)
time.sleep(2)
for node, free_mib in zip(cluster.nodes[1:], [37 if harness.IS_CONTROL else 3, 37, 37, 37], strict=True):
    (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - free_mib * harness.MIB))
time.sleep(1)
cluster.nodes[0].kill_process()
receipt = cluster.submit_deltas("s0", EXPERTS, timeout=30)
status = cluster.get_status()
harness.exit_with_result(
    "error" in receipt,
    f"the submission gives {receipt}; the stripe counts are {[node['stripe_count'] for node in status['nodes']]}; "
    f"problems: {status['problems']}",
)
