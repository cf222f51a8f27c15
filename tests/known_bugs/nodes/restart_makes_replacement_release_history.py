"""YA5: a restart makes a blocked replacement release all history, and later rounds refuse a site (CORE-10, CORE-17).

Two sites take part in every round on four equal disks. A node dies, and the others lack the space to replace it. One of
them is then down for 8 s. `--control` omits that restart.
"""

import time

import harness

EXPERTS, SITES = range(16), ("s0", "s1")

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=28,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="15s",
    retained_rounds=1,
)
for _ in range(2):
    cluster.publish_round(EXPERTS, sites=SITES)
cluster.nodes[0].kill_process()
assert harness.wait_until(lambda: "n0 is out of service" in " ".join(cluster.get_status()["problems"]), 60)
if not harness.IS_CONTROL:
    follower = next(node for node in cluster.nodes[1:] if node is not cluster.get_leader())
    follower.kill_process()
    time.sleep(8)
    follower.start_process()
time.sleep(6)
try:
    outcome = [cluster.publish_round(EXPERTS, sites=SITES, timeout=20) for _ in range(4)]
except AssertionError as error:
    outcome = error
status = cluster.get_status()
harness.exit_with_result(
    isinstance(outcome, AssertionError),
    f"four rounds give {outcome!r}; versions {status['retained_versions']} are retained, and the stripe counts are "
    f"{[node['stripe_count'] for node in status['nodes']]}",
)
