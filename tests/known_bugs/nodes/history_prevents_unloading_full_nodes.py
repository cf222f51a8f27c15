"""UA5: two full nodes of five block all submissions, while unpinned history fills the other three (CORE-17).

Another program's file leaves a quarter of `reserved_disk_bytes` free on two nodes. Their own history is smaller than
their deficit, so nothing is released, and their stripes fit on no other node with that history.
With `--control`, the operator releases the history by hand, and the stripes move.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=5,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=62,
    resources={"reserved_disk_bytes": 32 * harness.MIB},
    replace_node_after="4s",
)
for _ in range(10):
    cluster.publish_round(EXPERTS)
for node in cluster.nodes[:2]:
    (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 8 * harness.MIB))
if harness.IS_CONTROL:
    cluster.require_command("settings", "set", "--version-history", "0s", "--retained-rounds", "1")
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=45)
harness.exit_with_result(
    "error" in receipt,
    f"with versions {cluster.get_status()['retained_versions']} retained and none pinned, a submission gets "
    f"{receipt.get('status', receipt)}",
)
