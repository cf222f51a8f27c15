"""ZC1: a replica that does not answer counts as having the weights, so a revert publishes deleted weights (CORE-12).

A pinned version's segments are deleted on every running node, and a revert to it is refused. One follower then
crashes, and the revert is repeated at once. With `--control`, no node crashes.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2)
pinned_version = cluster.publish_round(range(2))
assert cluster.execute_action("pin_version", version=pinned_version)[0] == 200
time.sleep(1)
for node in cluster.nodes:  # A restart seals the segments, as reaching their size limit does.
    node.kill_process()
paths = [path for node in cluster.nodes for path in node.data_directory.glob("store/*.weights")]
for node in cluster.nodes:
    node.start_process()
for _ in range(4):
    cluster.publish_round(range(2))
for node in cluster.nodes:  # Empties the caches.
    node.kill_process()
    node.start_process()
assert harness.wait_until(cluster.is_ready, 20)
leader = cluster.get_leader()
follower = next(node for node in cluster.nodes if node is not leader)
for path in paths:
    path.unlink(missing_ok=True)
assert (result := cluster.execute_action("revert_model", version=pinned_version))[0] == 409, result
if not harness.IS_CONTROL:
    follower.kill_process()
status, _ = cluster.execute_action("revert_model", version=pinned_version)
if not harness.IS_CONTROL:
    follower.start_process()
assert harness.wait_until(lambda: cluster.send_request(follower, "GET", "/v1/round")[0] == 200, 20)
exit_status, _ = cluster.run_command("model", "export", "--output", "export.safetensors", timeout=8)
harness.exit_with_result(
    status == 200 and exit_status != 0,
    f"the repeated revert got HTTP {status}, and the export of the latest version has exit status {exit_status}",
)
