"""XA11: old versions are released for a refused submission that has been acknowledged since (OPS-12, CORE-17).

The disks lack space for one submission. The release of one round's chunks admits it, and the site commits. No site
then waits. With `--control` the site commits only once the record of its refusal has expired.
"""

import time

import harness

EXPERTS = range(8)
REFUSAL_LIFETIME_SECONDS = 5

cluster = harness.Cluster(
    harness.enter_namespaces(),
    expert_bytes=harness.MIB // 4,
    disk_mib=64,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
)
for _ in range(6):
    cluster.publish_round(EXPERTS)
time.sleep(2)
status = cluster.get_status()
for node, node_status in zip(cluster.nodes, status["nodes"], strict=True):
    remaining_bytes = node_status["shard"]["unreserved_bytes"] - harness.MIB
    with (node.disk / "other-file").open("ab", buffering=0) as file:
        # `unreserved_bytes` includes dead records, which the node compacts as its disk fills.
        while remaining_bytes:
            remaining_bytes -= file.write(bytes(min(remaining_bytes, max(0, node.get_free_bytes() - 2 * harness.MIB))))
            time.sleep(0.2)
time.sleep(2)
submission = cluster.create_submission("s0", status["version"], list(EXPERTS))
if harness.IS_CONTROL:
    assert cluster.send_submission(*submission, should_commit=False) == {}
    time.sleep(REFUSAL_LIFETIME_SECONDS)
assert cluster.send_submission(*submission).get("status") == "accepted"
expected_versions = cluster.get_status()["retained_versions"]
assert any(node.find_log_lines("ReleaseRound") for node in cluster.nodes), "expected a shortage of disk space"
time.sleep(REFUSAL_LIFETIME_SECONDS + 1)
retained_versions = cluster.get_status()["retained_versions"]
harness.exit_with_result(
    retained_versions != expected_versions,
    f"versions {expected_versions} were retained at the acknowledgement, and {retained_versions} remain",
)
