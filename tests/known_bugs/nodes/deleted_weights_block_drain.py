"""SB3: old weights that are deleted on every running replica are never reported as lost, and block a drain (OPS-17).

The segments of versions 0 and 1 are deleted. The latest version is intact. With `--control` they are truncated instead.
"""

import time

import harness


def is_loss_reported():
    return any("cannot be downloaded or reverted to" in problem for problem in cluster.get_status()["problems"])


cluster = harness.Cluster(
    harness.enter_namespaces(), expert_count=2, resources={"scrub_bytes_per_second": 64 * harness.MIB}
)
cluster.publish_round(range(2))
time.sleep(1)
paths = [path for node in cluster.nodes for path in node.data_directory.glob("store/*.weights")]
for round_count in (4, 0):  # The first restart seals the segments, and the second empties the caches.
    for node in cluster.nodes:
        node.kill_process()
        node.start_process()
    for _ in range(round_count):
        cluster.publish_round(range(2))
assert harness.wait_until(cluster.is_ready, 20)
for path in filter(lambda path: path.exists(), paths):
    if harness.IS_CONTROL:
        path.write_bytes(b"")
    else:
        path.unlink()
assert harness.wait_until(lambda: cluster.get_status()["problems"], 40), "no scrub has found the damage"
new_node = cluster.create_node()
new_node.start_process()
cluster.require_command("cluster", "add-node", new_node.name)
cluster.require_command("cluster", "drain-node", "n0")
harness.wait_until(is_loss_reported, 45)
# While the files may return, a drain that waits is correct if the status names the affected versions.
harness.exit_with_result(not is_loss_reported(), f"the problems are {cluster.get_status()['problems']}")
