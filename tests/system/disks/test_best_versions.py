"""The best versions on full disks."""

import time

from system.harness import MIB, ApiCluster, measure_wait
from system.rounds.metric_reports import get_best_version, report_loss, revert_model

EXPERTS = range(8)


def test_best_version_stays_while_a_later_one_leads_on_its_first_report():
    """The second report makes version 4 worse than version 1, after the disks have filled."""
    cluster = ApiCluster(
        site_count=8,
        expert_bytes=MIB // 2,
        disk_mib=64,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"best_metric": "min:loss"},
    )
    for loss in (1.0, 2.0, 2.0):
        report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": loss, "s1": loss})
    assert get_best_version(cluster) == 1
    report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": 0.9})
    for node in cluster.nodes:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 3 * MIB))
    for site in cluster.sites:
        receipt = cluster.submit_deltas(site, EXPERTS, timeout=12)
        if "error" in receipt or cluster.get_status()["retained_versions"] != [0, 1, 2, 3, 4]:
            break
    else:
        raise AssertionError("expected a shortage of disk space")
    report_loss(cluster, 4, {"s1": 5.0})
    best_version = get_best_version(cluster)
    assert best_version == 1, (
        f"the best version is {best_version}, expected 1; retained versions:"
        f" {cluster.get_status()['retained_versions']}"
    )


def test_best_version_stays_while_a_later_one_leads_with_as_many_reporters():
    """A third report makes version 4 worse than version 1, after the disks have filled."""
    cluster = ApiCluster(
        site_count=8,
        expert_bytes=MIB // 2,
        disk_mib=64,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"best_metric": "min:loss"},
    )
    for loss in (1.0, 2.0, 2.0):
        report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": loss, "s1": loss})
    assert get_best_version(cluster) == 1
    report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": 0.9, "s2": 0.9})
    for node in cluster.nodes:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 3 * MIB))
    for site in cluster.sites:
        receipt = cluster.submit_deltas(site, EXPERTS, timeout=12)
        if "error" in receipt or cluster.get_status()["retained_versions"] != [0, 1, 2, 3, 4]:
            break
    else:
        raise AssertionError("expected a shortage of disk space")
    report_loss(cluster, 4, {"s1": 5.0})
    best_version = get_best_version(cluster)
    assert best_version == 1, (
        f"the best version is {best_version}, expected 1; retained versions:"
        f" {cluster.get_status()['retained_versions']}"
    )


def test_worse_versions_with_more_reporters_yield_so_that_rounds_continue():
    """Each version is better than its predecessor for every site, and has at most as many reporters."""
    cluster = ApiCluster(
        site_count=5,
        expert_bytes=MIB // 2,
        disk_mib=64,
        resources={"reserved_disk_bytes": 12 * MIB},
        settings={"best_metric": "min:loss", "retained_rounds": 1},
    )
    for loss, site_count in [(4.0, 5), (3.0, 4), (2.0, 3), (1.0, 3)]:
        reporters = cluster.sites[:site_count]
        report_loss(cluster, cluster.publish_round(EXPERTS), dict.fromkeys(reporters, loss))
    assert get_best_version(cluster) == 4
    time.sleep(6)  # The nodes delete released chunks every 5 s.
    for node in cluster.nodes:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 4 * MIB))
    receipt = cluster.submit_deltas("s0", EXPERTS, timeout=30)
    status = cluster.get_status()
    assert "error" not in receipt, (
        f"with versions {status['retained_versions']} retained and {status['pinned_versions']} pinned, the submission "
        f"gives {receipt}; problems: {status['problems']}"
    )


def test_reverted_best_versions_stay_until_best_metric_is_turned_off():
    """Versions 1 and 3 are each the best until a revert undoes them. Version 9 is better."""
    cluster = ApiCluster(
        expert_bytes=MIB // 2,
        disk_mib=96,
        resources={"reserved_disk_bytes": 12 * MIB},
        settings={"best_metric": "min:loss", "retained_rounds": 1, "version_history": "0s"},
    )

    def publish_version(loss):
        report_loss(cluster, cluster.publish_round(EXPERTS), dict.fromkeys(cluster.sites, loss))

    for loss in (9.0, 8.0):
        publish_version(loss)
        revert_model(cluster, cluster.get_version() - 1)
    for _ in range(4):
        cluster.publish_round(EXPERTS)
    publish_version(1.0)
    assert get_best_version(cluster) == 9
    time.sleep(6)  # The nodes delete released chunks every 5 s.
    # Without the latest round's chunks and version 7, each node still has no space for a submission of 4 MiB.
    for node, state in zip(cluster.nodes, cluster.get_status()["nodes"], strict=True):
        remaining_bytes = state["shard"]["unreserved_bytes"] + 10 * MIB
        with (node.disk / "other-file").open("ab", buffering=0) as file:
            while remaining_bytes > 0:
                assert measure_wait(lambda node=node: node.get_free_bytes() > 4 * MIB, 20), "no compaction"
                remaining_bytes -= file.write(bytes(min(remaining_bytes, MIB)))
    time.sleep(2)
    status, error = cluster.submit_deltas("s0", EXPERTS, timeout=2)["error"]
    assert status == 507 and "keep 3 pinned or best versions" in error["message"], error
    assert {1, 3, 9} <= set(cluster.get_status()["retained_versions"])
    for criterion in ("off", "min:loss"):
        cluster.request_json("settings", "set", "--best-metric", criterion)
    assert cluster.submit_deltas("s0", EXPERTS, timeout=25).get("status") == "accepted"
