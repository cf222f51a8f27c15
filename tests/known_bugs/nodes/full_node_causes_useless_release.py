"""QA6: all old versions are released for a full node that does not store them (OPS-12, CORE-17).

Another program has filled the disk of one node of three up to its reserve, and rounds continue on the other two. One of
those is down for 30 s while a site submits. With `--control` the other program's file is deleted first.
"""

import harness

EXPERTS = range(16)

directory = harness.enter_namespaces()
cluster = harness.Cluster(
    directory,
    expert_count=len(EXPERTS),
    disk_mib=[400, 400, 100],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
)
restarted_node, _, full_node = cluster.nodes
other_path = full_node.disk / "other-file"
other_path.write_bytes(bytes(full_node.get_free_bytes() - harness.MIB))
for _ in range(24):
    cluster.publish_round(EXPERTS)
if harness.IS_CONTROL:
    other_path.unlink()
    assert harness.wait_until(cluster.is_ready, 20), f"{full_node.name} did not catch up"
initial_versions = cluster.get_status()["retained_versions"]

restarted_node.kill_process()
receipt = cluster.submit_deltas("s1", [0], timeout=30)
restarted_node.start_process()
retained_versions = cluster.get_status()["retained_versions"]
harness.exit_with_result(
    "error" in receipt and retained_versions != initial_versions,
    f"the retained versions went from {initial_versions} to {retained_versions}, "
    f"and the submission got {receipt.get('status', receipt)}",
)
