"""ZC3: a drain while segment files are temporarily absent loses a pinned version (CORE-12, OPS-12).

Three nodes are drained onto three new ones while a pinned version's segments are in another directory. They return
intact. With `--control`, they return before the drain.
"""

import time

import harness


def restore_segments():
    while temporary_paths:
        path, temporary_path = temporary_paths.popitem()
        temporary_path.rename(path)


cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2)
old_nodes, pinned_version = list(cluster.nodes), cluster.publish_round(range(2))
assert cluster.execute_action("pin_version", version=pinned_version)[0] == 200
time.sleep(1)
temporary_paths = {
    path: node.disk / path.name for node in old_nodes for path in node.data_directory.glob("store/*.weights")
}
for round_count in (4, 0):  # The first restart seals the segments, and the second empties the caches.
    for node in old_nodes:
        node.kill_process()
        node.start_process()
    for _ in range(round_count):
        cluster.publish_round(range(2))
assert harness.wait_until(cluster.is_ready, 20)
for path, temporary_path in temporary_paths.items():
    path.rename(temporary_path)
if harness.IS_CONTROL:
    restore_segments()
for node in [cluster.create_node() for _ in old_nodes]:
    node.start_process()
    cluster.require_command("cluster", "add-node", node.name)
for node in old_nodes:
    cluster.require_command("cluster", "drain-node", node.name)
harness.wait_until(lambda: not any(node.count_store_bytes("weights") for node in old_nodes), 30)
restore_segments()
time.sleep(6)
exit_status, _ = cluster.run_command("model", "export", "--version", pinned_version, "--output", "export", timeout=8)
print(cluster.get_status()["problems"])
harness.exit_with_result(
    exit_status != 0, f"after the files returned, the export of version {pinned_version} has exit status {exit_status}"
)
