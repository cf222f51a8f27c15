"""VB2: a restart during a drain that waits for disk space places two replicas in one zone (OPS-18, CORE-10).

Each of three zones has two nodes. One is drained, and waits for disk space on the other in its zone, which then
restarts within 3 s. With `--drained` the drained node restarts instead. `--control` omits the restart.
"""

import sys
import time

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


def list_stripe_counts():
    return [node["stripe_count"] for node in cluster.get_status()["nodes"]]


for _ in range(4):
    cluster.publish_round(EXPERTS)
cluster.require_command("cluster", "drain-node", "n0", timeout=30)
time.sleep(5)
initial_counts = list_stripe_counts()
if not harness.IS_CONTROL:
    restarted_node = cluster.nodes[0 if "--drained" in sys.argv else 1]
    restarted_node.kill_process()
    time.sleep(3)
    restarted_node.start_process()
assert harness.wait_until(cluster.is_ready, 30), "the cluster is not ready"
time.sleep(8)
stripe_counts, problems = list_stripe_counts(), cluster.get_status()["problems"]
harness.exit_with_result(
    sum(stripe_counts[:2]) < len(cluster.stripes),
    f"the counts of {len(cluster.stripes)} stripes went from {initial_counts} to {stripe_counts}: {problems}",
)
