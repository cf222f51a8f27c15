"""Which version is the best when the reporting sites change."""

from system.harness import ApiCluster, Cluster, expect_failure
from system.rounds.metric_reports import get_best_version, report_loss

OTHER_LOSS, OTHER_RECORD_COUNT, BEST_MEAN = 1.37, 100, 1.0


def test_best_version_reveals_no_metric_of_another_site():
    """Regression: the best version in a site's list of metrics reveals another site's value.

    Site s4 replaces its own report of an open version, and observes at which value `best` disappears from its answer.
    Given the record count of s3, that threshold gives its value.
    """
    cluster = ApiCluster(site_count=5, settings={"best_metric": "min:loss"})

    def find_threshold(version, record_count):
        low, high = -10.0, 10.0
        for _ in range(14):
            loss = (low + high) / 2
            report = {"version": version, "record_count": record_count, "metrics": {"loss": loss}}
            assert cluster.request_with_retry("POST", "/v1/evaluations", "s4", report)[0] == 200
            best = cluster.request_with_retry("GET", "/v1/evaluations", "s4")[1]["best"]
            low, high = (loss, high) if best is None else (low, loss)
        return low

    report_loss(cluster, 0, dict.fromkeys(cluster.sites[:3], BEST_MEAN))
    for _ in range(4):
        version = cluster.publish_round([0])
    report_loss(cluster, version, {"s3": OTHER_LOSS})
    estimate = 2 * BEST_MEAN - find_threshold(version, OTHER_RECORD_COUNT)
    assert abs(estimate - OTHER_LOSS) >= 0.01, f"s4 computes {estimate:.3f}, and s3 reported {OTHER_LOSS}"


def test_better_version_beats_one_whose_reporter_left():
    """Regression: a version whose only reporter has left keeps every later version from becoming the best.

    Five sites report version 0. Site s4, whose losses are low, reports version 1, and leaves with two others. The
    remaining two report ten ever better versions.
    """
    cluster = ApiCluster(site_count=5, settings={"best_metric": "min:loss"})
    report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0) | {"s4": 2.0})
    report_loss(cluster, cluster.publish_round([0]), {"s4": 1.9})
    for index in range(10):
        latest_version = cluster.publish_round([0])
        report_loss(cluster, latest_version, dict.fromkeys(cluster.sites[:2], 8.0 - index / 2))
    best_version = get_best_version(cluster)
    assert best_version == latest_version, f"the best version is {best_version}, expected {latest_version}"


def test_departed_reporter_does_not_select_best_version():
    """Regression: a version whose only reporter has left beats one that every site has reported.

    Five sites report version 0. One of them reports version 1 and is revoked, and two others leave.
    """
    cluster = ApiCluster(site_count=5, settings={"best_metric": "min:loss"})
    report_loss(cluster, 0, dict.fromkeys(cluster.sites, 1.0))
    report_loss(cluster, cluster.publish_round([0]), {"s4": 0.9})
    cluster.request_json("account", "revoke", "s4")
    remaining_sites = cluster.sites[:2]
    for _ in range(6):
        report_loss(cluster, cluster.publish_round([0], remaining_sites), dict.fromkeys(remaining_sites, 2.0))
    best_version = get_best_version(cluster)
    assert best_version == 0, f"the best version is {best_version}, expected 0"


def test_version_with_few_reporters_outlasts_worse_successor():
    """Regression: a retained version with few reporters is released for a new best version that it beats.

    Five sites report version 0, and two of them leave. Two sites report version 1, which is the best for both, and
    three report the later versions.
    """
    cluster = ApiCluster(site_count=5, settings={"best_metric": "min:loss"})
    report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0))
    report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(cluster.sites[:2], 1.0))
    for _ in range(7):
        report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(cluster.sites[:3], 2.0))
    best_version = get_best_version(cluster)
    assert best_version == 1, (
        f"the best version is {best_version}, expected 1; retained versions:"
        f" {cluster.get_status()['retained_versions']}"
    )


LOSSES_BY_SITE_INDEX = [{0: 1.0, 1: 1.0}, {1: 0.9, 2: 5.0}, {0: 4.0, 1: 2.0, 2: 3.0}]


def test_cycle_of_comparisons_releases_no_better_version():
    """Known issue: versions with different reporters beat each other in a cycle, and their order decides which is the
    best.

    On their common reporters, version 1 beats 0, 2 beats 1, and 0 beats 2. Version 2 becomes the best. Version 0 is
    released, although its loss is lower at every site that reported both.
    """
    cluster = Cluster()
    cluster.run_command("settings", "set", "--best-metric", "min:loss", "--version-history", "0s", check=True)
    sites = cluster.open_sites(3, timeout_seconds=120)
    for version, losses in enumerate(LOSSES_BY_SITE_INDEX + [{}] * 5):
        for site_index, loss in losses.items():
            sites[site_index].report_metrics({"loss": loss}, version=version, record_count=100)
        cluster.run_round(sites)
    best, retained_versions = cluster.request_json("metrics")["best"], cluster.get_status()["retained_versions"]
    with expect_failure("N27b"):
        assert 0 in retained_versions, (
            f"the best version is {best}; retained: {retained_versions}; version 0 has loss 1.0"
        )


def test_better_version_with_few_reporters_becomes_best():
    """Regression: once under a quarter of the sites report, no better version becomes the best."""
    cluster = Cluster(site_count=13)
    cluster.run_command("settings", "set", "--best-metric", "min:loss", check=True)
    sites = cluster.open_sites(13)
    cluster.run_round(sites, 2.3)
    for loss in [0.1, 0.5, 0.5, 0.5, 0.5, 0.5]:
        cluster.run_round(sites[:3], loss)
    best, retained_versions = cluster.request_json("metrics")["best"], cluster.get_status()["retained_versions"]
    assert 1 in retained_versions, f"the best version is {best}; retained: {retained_versions}; version 1 has loss 0.1"
