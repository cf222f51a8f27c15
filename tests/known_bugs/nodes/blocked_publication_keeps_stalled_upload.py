"""QA10: a blocked publication releases old versions and keeps an abandoned upload (OPS-12, CORE-17).

A site uploads 8 MiB and crashes before its commit. Another program then takes the free space, and the round closes.
With `--control` another site's begin is refused meanwhile, so that the nodes report the stalled upload.
"""

import time

import harness

EXPERTS = range(4)

directory = harness.enter_namespaces()
cluster = harness.Cluster(
    directory,
    expert_count=32,
    expert_bytes=harness.MIB // 4,
    disk_mib=100,
    resources={"reserved_disk_bytes": 8 * harness.MIB},
)
for _ in range(12):
    cluster.publish_round(EXPERTS)
round_number = cluster.submit_deltas("s0", range(12))["round"]
assert cluster.send_submission(*cluster.create_submission("s1", 12, range(32)), should_commit=False) == {}
time.sleep(12)
initial_versions = cluster.get_status()["retained_versions"]
# The nodes compact their segments after each step.
for index, free_mib in enumerate([10, 1]):
    for node in cluster.nodes:
        (node.disk / f"other-file-{index}").write_bytes(bytes(node.get_free_bytes() - free_mib * harness.MIB))
    time.sleep(2)
assert cluster.execute_action("close_round", round=round_number)[0] == 200
if harness.IS_CONTROL:
    cluster.submit_deltas("s2", range(32), timeout=0.1)
assert harness.wait_until(lambda: cluster.get_version() == round_number, 25), "the round is not published"
pending_count = cluster.request_with_retry("GET", "/v1/round")[1]["pending_count"]
releases = [line for node in cluster.nodes for line in node.find_log_lines("ReleaseVersions")]
harness.exit_with_result(
    releases,
    f"the retained versions went from {initial_versions} to {cluster.get_status()['retained_versions']}, "
    f"and {pending_count} abandoned upload remains",
)
