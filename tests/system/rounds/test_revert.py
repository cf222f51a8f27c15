"""Reverts while weights or replicas are missing."""

import subprocess
import time

import pytest

from system.harness import MIB, ApiCluster, Cluster, create_constant_tensors, measure_wait


def test_revert_to_deleted_weights_is_refused():
    """Regression: weights in a deleted segment never count as lost, so a revert publishes a version without weights.

    A pinned version's segments are deleted on every running node. The latest version is intact. Expected: the revert to
    the pinned version is refused.
    """
    cluster = ApiCluster(expert_count=2, resources={"scrub_bytes_per_second": 64 * MIB})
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
    assert measure_wait(cluster.is_ready, 20)
    for path in filter(lambda path: path.exists(), paths):
        path.unlink()
    time.sleep(22)  # One pass of the scrubber, and the delay after which a blob counts as lost.
    print(cluster.get_status()["problems"])
    print(cluster.execute_action("revert_model", version=pinned_version))
    exit_status, _ = cluster.run_json_command("model", "export", "--output", "export.safetensors", timeout=8)
    assert exit_status == 0, f"the export of the latest version has exit status {exit_status}"


def test_revert_does_not_count_on_unreachable_replica():
    """Regression: a replica that does not answer counts as having the weights, so a revert publishes deleted weights.

    A pinned version's segments are deleted on every running node, and a revert to it is refused. One follower then
    crashes, and the revert is repeated at once.
    """
    cluster = ApiCluster(expert_count=2)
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
    assert measure_wait(cluster.is_ready, 20)
    leader = cluster.get_leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    for path in paths:
        path.unlink(missing_ok=True)
    assert (result := cluster.execute_action("revert_model", version=pinned_version))[0] == 409, result
    follower.kill_process()
    status, _ = cluster.execute_action("revert_model", version=pinned_version)
    follower.start_process()
    assert measure_wait(lambda: cluster.send_request(follower, "GET", "/v1/round")[0] == 200, 20)
    exit_status, _ = cluster.run_json_command("model", "export", "--output", "export.safetensors", timeout=8)
    assert status != 200 or exit_status == 0, (
        f"the repeated revert got HTTP {status}, and the export of the latest version has exit status {exit_status}"
    )


EXPERT_COUNT = 32
MAX_WAIT_SECONDS = 25


def build_model(value):
    return create_constant_tensors(value, experts=range(EXPERT_COUNT), expert_count=EXPERT_COUNT)


def test_revert_ends_at_its_timeout():
    """Regression: `model revert --timeout 3s` waits without end or output while the open round cannot be published.

    Three of six nodes are down, so the ledger has a quorum and some stripes have no replica.
    """
    cluster = Cluster(model=build_model(0.0), node_count=6)
    (site,) = cluster.open_sites(1)
    site.submit(site.sync().version, build_model(0.125), tokens=dict.fromkeys(range(EXPERT_COUNT), 100))
    cluster.stop_nodes("n3", "n4", "n5")
    cluster.run_command("account", "list", check=True)
    arguments = ("model", "revert", "--version", "0")
    try:
        cluster.run_command(*arguments, "--timeout", "3s", timeout=MAX_WAIT_SECONDS)
    except subprocess.TimeoutExpired as error:
        pytest.fail(f"with --timeout 3s the command still runs after {MAX_WAIT_SECONDS} s; stderr: {error.stderr}")
