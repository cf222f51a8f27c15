"""The operator's commands and full disks while two replicas of a stripe are down, on six nodes in three zones."""

import numpy as np
import pytest

from system.harness import MIB, ApiCluster, wait_until

EXPERTS = range(8)


def list_stripes(cluster):
    status = wait_until(lambda: (status := cluster.get_status())["nodes"] and status)
    return status["gate"] + [stripe for expert in status["experts"] for stripe in expert["stripes"]]


def has_substitutes(cluster):
    return any(stripe.get("substitutes") for stripe in list_stripes(cluster))


def start_cluster(**options):
    """Returns the cluster at version 1, and the replicas of the gate."""
    cluster = ApiCluster(node_count=6, zones="abcabc", settings={"replace_node_after": "1h"}, **options)
    cluster.publish_round(EXPERTS)
    cluster.wait_until_ready()
    return cluster, list_stripes(cluster)[0]["replicas"]


def start_degraded_cluster(**options):
    """Returns the cluster at version 2, which substitutes have published, the gate's survivor and the stopped nodes."""
    cluster, (survivor, *stopped_names) = start_cluster(**options)
    cluster.stop_nodes(*stopped_names)
    assert cluster.publish_round(EXPERTS, ["s0", "s1"]) == 2
    assert has_substitutes(cluster)
    return cluster, survivor, stopped_names


def test_backup_without_two_replicas_restores_without_substitutes():
    cluster, _, _ = start_degraded_cluster()
    expected_weights = cluster.export_model(2)
    assert all(cluster.request_json("audit", "--version", version)["matches"] for version in (1, 2))
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    cluster.wait_until_ready()
    assert not has_substitutes(cluster)
    weights = cluster.export_model(cluster.get_version())
    assert all(np.array_equal(weights[name], expected_weights[name]) for name in expected_weights)
    cluster.stop_nodes(*list_stripes(cluster)[0]["replicas"][:2])
    assert cluster.request_json("audit", "--version", cluster.publish_round(EXPERTS))["matches"]


@pytest.mark.parametrize("role", ["survivor", "substitute", "stopped"])
def test_node_is_removed_without_two_replicas(role):
    """Its disk is gone as soon as the status omits it, so every version must have other copies by then."""
    cluster, survivor, stopped_names = start_degraded_cluster()
    [substitute] = list_stripes(cluster)[0]["substitutes"]
    name = {"survivor": survivor, "substitute": substitute, "stopped": stopped_names[0]}[role]
    assert cluster.submit_deltas("s2", EXPERTS)["round"] == 3
    cluster.request_json("cluster", "remove-node", name)
    cluster.publish_round(EXPERTS)
    cluster.start_nodes(*set(stopped_names) - {name} or ())
    wait_until(lambda: len(nodes := cluster.get_status()["nodes"]) == 5 and all(it["name"] != name for it in nodes), 60)
    cluster.stop_nodes(name)
    cluster.publish_round(EXPERTS)
    wait_until(lambda: not has_substitutes(cluster), 60)
    assert all(len(set(stripe["replicas"]) - {name}) == 3 for stripe in list_stripes(cluster))
    assert cluster.verify_versions() == []
    assert all(cluster.request_json("audit", "--version", version)["matches"] for version in (3, 4))
    assert cluster.export_model(0)


def test_history_survives_the_survivor_once_the_substitutes_have_left():
    cluster, survivor, stopped_names = start_degraded_cluster()
    cluster.get_node(stopped_names[0]).wipe_disk()
    cluster.start_nodes(*stopped_names)
    wait_until(lambda: not has_substitutes(cluster), 60)
    cluster.wait_until_ready()
    cluster.stop_nodes(survivor, stopped_names[1])
    assert all(cluster.request_json("audit", "--version", version)["matches"] for version in (1, 2))
    assert cluster.request_json("model", "revert", "--version", 1)["version"] == 3
    cluster.publish_round(EXPERTS)
    assert cluster.verify_versions() == []


def test_substitute_whose_disk_fills_is_replaced():
    cluster, _, stopped_names = start_degraded_cluster(disk_mib=320, expert_bytes=MIB // 4)
    # Until then, the full node could be the third of five voters that is out.
    wait_until(lambda: not any(it["is_voter"] for it in cluster.get_status()["nodes"] if it["name"] in stopped_names))
    [substitute] = list_stripes(cluster)[0]["substitutes"]
    cluster.get_node(substitute).fill_disk()
    for _ in range(2):
        cluster.publish_round(EXPERTS, ["s0", "s1"], timeout=60)
    assert cluster.verify_versions() == []


def test_site_of_the_previous_release_works_without_two_replicas(previous_binary):
    cluster, _, _ = start_degraded_cluster()
    expected_weights, cluster.binary = cluster.export_model(2), previous_binary
    assert cluster.sync_with_cli("s2", timeout=30)[1]["version"] == 2
    assert cluster.submit_with_cli("s2", 2, timeout=30)[1]["status"] == "accepted"
    weights = cluster.export_model(2)
    assert all(np.array_equal(weights[name], expected_weights[name]) for name in expected_weights)
    assert cluster.request_json("audit", "--version", cluster.close_round())["matches"]
    assert cluster.request_json("status")["version"] == 3
