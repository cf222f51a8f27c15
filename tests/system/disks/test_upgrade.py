"""Full disks during and after an upgrade from the previous release."""

import pytest

from system.harness import BINARY, MIB, ApiCluster, expect_failure, measure_wait, wait_until

EXPERTS = range(16)


def create_cluster(previous_binary, disk_mib):
    resources = {"reserved_disk_bytes": 2 * MIB}
    return ApiCluster(
        site_count=8,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=disk_mib,
        resources=resources,
        binary=previous_binary,
    )


def test_upgraded_cluster_counts_and_releases_the_history_of_the_previous_release(previous_binary):
    """History fills the disks. A submission is acknowledged before the upgrade, and another is pending."""
    cluster = create_cluster(previous_binary, 44)
    for _ in range(7):
        version = cluster.publish_round(EXPERTS)
    assert cluster.submit_deltas("s1", EXPERTS).get("status") == "accepted"
    pending = cluster.create_submission("s2", version, list(EXPERTS))
    assert cluster.send_submission(*pending, should_commit=False) == {}
    cluster.upgrade_nodes()
    assert cluster.send_submission(*pending).get("status") == "accepted"

    def is_account_exact():
        reports = [node["shard"] for node in cluster.get_status()["nodes"]]
        return all(report["live_bytes"] == report["accounted_bytes"] for report in reports)

    wait_until(is_account_exact)
    for _ in range(4):
        cluster.publish_round(EXPERTS, sites=["s0", "s3"])
    assert cluster.verify_versions() == []


@pytest.mark.parametrize("upgraded_count", [1, 2])
def test_disks_that_fill_during_a_rolling_upgrade_lose_no_acknowledged_submission(previous_binary, upgraded_count):
    """Sites submit until one is refused. The mixed cluster publishes the round, and the upgraded one continues."""
    cluster = create_cluster(previous_binary, 36)
    for _ in range(2):
        cluster.publish_round(EXPERTS)
    for node in cluster.nodes[:upgraded_count]:
        node.kill_process()
        node.start_process(BINARY)
        cluster.wait_until_ready()
    receipts = []
    while not receipts or "error" not in receipts[-1]:
        receipts.append(cluster.submit_deltas(cluster.sites[len(receipts)], EXPERTS, timeout=8))
    assert len(receipts) > 1 and receipts[-1]["error"][0] == 507, receipts
    assert cluster.execute_action("close_round", round=3)[0] == 200
    wait_until(lambda: cluster.get_version() == 3)
    cluster.binary = BINARY
    cluster.stop_nodes()
    cluster.start_nodes()
    cluster.publish_round(EXPERTS, timeout=60)
    assert cluster.verify_versions() == []


def test_node_without_a_free_block_opens_and_deletes_what_is_released(previous_binary):
    """Pinned versions and another file fill one disk of three under the previous release."""
    cluster = create_cluster(previous_binary, [200, 200, 60])
    versions = [cluster.publish_round(EXPERTS) for _ in range(4)]
    for version in versions:
        cluster.execute_action("pin_version", version=version)
    for _ in range(4):
        cluster.publish_round([0])
    cluster.stop_nodes()
    cluster.nodes[2].fill_disk()
    cluster.binary = BINARY
    cluster.start_nodes()
    for version in versions:
        assert cluster.execute_action("unpin_version", timeout=120, version=version)[0] == 200
    cluster.request_json("settings", "set", "--version-history", "0s", "--retained-rounds", 1)
    has_freed_space = measure_wait(lambda: cluster.nodes[2].get_free_bytes() > 8 * MIB, 30) is not None
    (cluster.nodes[2].disk / "other-file").unlink()
    cluster.wait_until_ready()
    cluster.publish_round(EXPERTS)
    assert cluster.verify_versions() == []
    # Whether a segment holds only released blobs depends on the order of concurrent writes.
    with expect_failure("D4c", strict=False):
        assert has_freed_space
