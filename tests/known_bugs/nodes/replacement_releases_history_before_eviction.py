"""VB4: a replacement releases old versions although evicting stalled submissions would suffice (CORE-17, OPS-12).

Four sites upload their chunks and never commit. A node then dies. `--control` omits the uploads.
"""

import time

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    site_count=5,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=42,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="4s",
    retained_rounds=1,
)
for _ in range(4):
    version = cluster.publish_round(EXPERTS)
for site in [] if harness.IS_CONTROL else cluster.sites[1:]:
    submission = cluster.create_submission(site, version, list(EXPERTS))
    assert cluster.send_submission(*submission, should_commit=False) == {}
time.sleep(11)
initial_versions = cluster.get_status()["retained_versions"]
cluster.nodes[0].kill_process()
is_replaced = harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 30)
versions = cluster.get_status()["retained_versions"]
eviction_count = sum(len(node.find_log_lines("evicting stalled")) for node in cluster.nodes)
harness.exit_with_result(
    versions != initial_versions or not is_replaced,
    f"of versions {initial_versions}, {versions} remain after {eviction_count} evictions; the replacement took "
    f"{is_replaced} s",
)
