"""VB9: history is released because the node with space for a dead node's stripes is restarting (CORE-17, OPS-12).

One of six nodes dies. The other in its zone is down for 8 s when `replace_node_after` ends. `--control` omits
that restart.
"""

import time

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=6,
    zones=list("aabbcc"),
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[100, 100, 27, 27, 27, 27],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="12s",
)
# A new leader would restart the timer of `replace_node_after`.
while (leader := cluster.get_leader()) in cluster.nodes[:2]:
    leader.kill_process()
    time.sleep(3)
    leader.start_process()
    assert harness.wait_until(cluster.is_ready, 30), "the cluster is not ready"
for _ in range(8):
    cluster.publish_round(EXPERTS)
initial_versions = cluster.get_status()["retained_versions"]
cluster.nodes[0].kill_process()
time.sleep(11)
if not harness.IS_CONTROL:
    cluster.nodes[1].kill_process()
    time.sleep(8)
    cluster.nodes[1].start_process()
assert harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 40), "n0 is not replaced"
versions = cluster.get_status()["retained_versions"]
harness.exit_with_result(versions != initial_versions, f"of versions {initial_versions}, {versions} remain")
