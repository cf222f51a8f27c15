"""Operators and sites of the previous release beside upgraded nodes."""

import numpy as np
import pytest

from system.harness import BINARY, Cluster, wait_until


@pytest.fixture
def upgraded_cluster(previous_binary):
    """Version 1 has the constant 0.125."""
    cluster = Cluster(binary=previous_binary)
    cluster.sync_and_submit(0)
    cluster.close_round()
    cluster.upgrade_nodes()
    return cluster


def publish_round(cluster, binary, expected_value):
    assert cluster.sync_and_submit(0, binary=binary).json["status"] == "accepted"
    assert all(np.all(tensor == expected_value) for tensor in cluster.export_model(cluster.close_round()).values())


def restore_backup(cluster):
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")


@pytest.mark.parametrize("action", ["revoke", "rotate-token"])
def test_token_that_the_previous_operator_invalidates_after_the_backup_stays_invalid(
    upgraded_cluster, previous_binary, action
):
    cluster = upgraded_cluster
    cluster.request_json("backup", "create", "backup")
    (old_kit := cluster.get_kit("old")).write_text(cluster.get_kit(1).read_text())
    cluster.request_json("account", action, "s1", binary=previous_binary)
    restore_backup(cluster)
    assert cluster.sync_site(1, "--timeout", "5s", kit=old_kit).returncode == 3
    assert cluster.sync_site(1, "--timeout", "5s").returncode == (3 if action == "revoke" else 0)


def test_backup_by_the_previous_operator_keeps_revoked_tokens_and_receipts(upgraded_cluster, previous_binary):
    cluster = upgraded_cluster
    cluster.request_json("account", "revoke", "s1")
    publish_round(cluster, BINARY, 0.25)
    cluster.request_json("backup", "create", "backup", binary=previous_binary)
    restore_backup(cluster)
    assert cluster.sync_site(1, "--timeout", "5s").returncode == 3
    publish_round(cluster, BINARY, 0.375)
    receipts = cluster.request_json("site", "receipts", "--config", cluster.get_kit(0))["receipts"]
    assert [receipt["is_in_model"] for receipt in receipts] == [True] * 3


def test_restore_by_the_previous_operator_serves_no_revoked_token(upgraded_cluster, previous_binary):
    cluster = upgraded_cluster
    cluster.request_json("backup", "create", "backup")
    cluster.request_json("account", "revoke", "s1")
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", "--timeout", "20s", binary=previous_binary)
    assert cluster.sync_site(1, "--timeout", "3s").returncode != 0
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    assert cluster.sync_site(1, "--timeout", "5s").returncode == 3
    publish_round(cluster, previous_binary, 0.25)


def test_site_alternates_between_releases_through_a_restore_and_a_next_study(upgraded_cluster, previous_binary):
    cluster = upgraded_cluster
    publish_round(cluster, BINARY, 0.25)
    cluster.request_json("backup", "create", "backup")
    publish_round(cluster, previous_binary, 0.375)
    restore_backup(cluster)
    publish_round(cluster, previous_binary, 0.375)
    publish_round(cluster, BINARY, 0.5)
    cluster.start_next_study()
    for round_count, binary in enumerate([BINARY, previous_binary, BINARY], start=1):
        publish_round(cluster, binary, 0.125 * round_count)
    receipts = cluster.request_json("site", "receipts", "--config", cluster.get_kit(0))["receipts"]
    assert [receipt["is_in_model"] for receipt in receipts] == [False] * 5 + [True] * 3


@pytest.mark.parametrize("has_lost_lists", [False, True])
def test_previous_site_restores_chunks_that_every_node_has_lost(upgraded_cluster, previous_binary, has_lost_lists):
    """Its sync uploads them without a begin. If their hashes are lost too, it must repeat its submission."""
    cluster = upgraded_cluster
    assert cluster.sync_and_submit(0, binary=previous_binary).json["status"] == "accepted"
    wait_until(lambda: all(list(node.data_directory.glob("chunk-lists/*")) for node in cluster.nodes))
    cluster.stop_nodes()
    for node in cluster.nodes:
        for pattern in ["store/*.chunks"] + ["chunk-lists/*"] * has_lost_lists:
            for path in node.data_directory.glob(pattern):
                path.unlink()
    cluster.start_nodes()

    def count_lost_chunks():
        return sum(len(node["shard"]["lost_chunks"]) for node in cluster.get_status()["nodes"] if node.get("shard"))

    def restore_chunks():
        if has_lost_lists:
            cluster.sync_and_submit(0, binary=previous_binary)
        else:
            cluster.sync_site(0, binary=previous_binary)
        return count_lost_chunks() == 0

    wait_until(count_lost_chunks)
    wait_until(restore_chunks)
    assert all(np.all(tensor == 0.25) for tensor in cluster.export_model(cluster.close_round()).values())
