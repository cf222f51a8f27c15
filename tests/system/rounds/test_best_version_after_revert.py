"""A revert releases no version that was or becomes the best."""

from system.harness import ApiCluster
from system.rounds.metric_reports import get_best_version, report_loss, revert_model


def test_revert_between_reports_keeps_best_version():
    """Regression: a revert releases the best version while a later one leads on its first report.

    Version 1 has the best mean. One of two sites has reported version 8 when the operator reverts. The other site's
    report makes version 8 the worst, and the operator undoes the revert.
    """
    cluster = ApiCluster(settings={"best_metric": "min:loss"})
    for loss in (1.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0):
        report_loss(cluster, cluster.publish_round([0]), {"s0": loss, "s1": loss})
    assert get_best_version(cluster) == 1
    report_loss(cluster, cluster.publish_round([0]), {"s0": 0.9})
    revert_model(cluster, 0)
    report_loss(cluster, 8, {"s1": 5.0})
    revert_model(cluster, 8)
    best_version = get_best_version(cluster)
    assert best_version == 1, (
        f"after the revert is undone, the best version is {best_version}, expected 1; versions "
        f"{cluster.get_status()['retained_versions']} are retained"
    )


def test_revert_keeps_best_version_with_few_reporters():
    """Regression: a revert releases the best version if that won after most sites had left.

    Five sites report version 0, and three of them leave. Version 1 becomes the best, and a revert undoes it.
    """
    cluster = ApiCluster(site_count=5, settings={"best_metric": "min:loss"})
    report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0))
    remaining_sites = cluster.sites[:2]
    for loss in (1.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0):
        report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(remaining_sites, loss))
    assert get_best_version(cluster) == 1
    revert_model(cluster, 0)
    revert_model(cluster, 8)
    best_version = get_best_version(cluster)
    assert best_version == 1, (
        f"after the revert is undone, the best version is {best_version}, expected 1; versions "
        f"{cluster.get_status()['retained_versions']} are retained"
    )


def test_revert_to_another_branch_keeps_best_version():
    """Regression: a revert to another branch releases the best version that it undoes, if the target is higher.

    The operator reverts version 4 to 0, which gives 5, then to 3, which becomes the best, and then to 5 again.
    """
    cluster = ApiCluster(settings={"best_metric": "min:loss"})
    for loss in (4.0, 3.0, 2.0, 1.0):
        report_loss(cluster, cluster.publish_round([0]), {"s0": loss})
    assert revert_model(cluster, 0) == 5
    cluster.request_json("model", "pin", "--version", 5)
    revert_model(cluster, 3)
    for _ in range(4):
        report_loss(cluster, cluster.publish_round([0]), {"s0": 5.0})
    assert get_best_version(cluster) == 3
    revert_model(cluster, 5)
    revert_model(cluster, 10)
    best_version = get_best_version(cluster)
    assert best_version == 3, (
        f"after the revert is undone, the best version is {best_version}, expected 3; versions "
        f"{cluster.get_status()['retained_versions']} are retained"
    )
