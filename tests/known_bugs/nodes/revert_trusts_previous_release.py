"""ZC1b: a replica of an earlier release counts as having the weights, so a revert publishes deleted ones (CORE-12).

One of three nodes is upgraded, and gets the revert to a pinned version whose segments are deleted on every node.
With `--control`, one node of the earlier release keeps its segments, and the revert must succeed.
"""

import os
import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, binary=os.environ["MOEFED_PREVIOUS_BINARY"])
upgraded_node = cluster.nodes[0]


def pin_version_in_own_segments():
    """Returns the version and each node's new segments, which a restart has sealed."""
    earlier_paths = set(cluster.directory.glob("disks/*/data/store/*.weights"))
    version = cluster.publish_round(range(2))
    assert cluster.execute_action("pin_version", version=version)[0] == 200
    restart_nodes()
    return version, [set(node.data_directory.glob("store/*.weights")) - earlier_paths for node in cluster.nodes]


def restart_nodes():
    time.sleep(1)
    for node in cluster.nodes:
        node.kill_process()
    for node in cluster.nodes:
        node.start_process()
    assert harness.wait_until(cluster.is_ready, 30)


def delete_and_revert(version, paths_by_node):
    for paths in paths_by_node:
        assert paths
        for path in paths:
            path.unlink()
    return cluster.execute_action("revert_model", version=version)[0]


upgraded_node.binary = os.environ["MOEFED_BINARY"]
restart_nodes()
(kept_version, kept_paths), (lost_version, lost_paths) = pin_version_in_own_segments(), pin_version_in_own_segments()
for _ in range(4):
    cluster.publish_round(range(2))
restart_nodes()
cluster.nodes = [upgraded_node]
kept_status = delete_and_revert(kept_version, kept_paths[:2])
assert kept_status == 200, f"the revert to a version with one intact replica got HTTP {kept_status}"
assert harness.wait_until(lambda: cluster.get_version() > lost_version + 4, 20)
status = delete_and_revert(lost_version, lost_paths[:2] if harness.IS_CONTROL else lost_paths)
harness.exit_with_result(status != (200 if harness.IS_CONTROL else 409), f"the revert got HTTP {status}")
