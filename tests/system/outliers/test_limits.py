"""What the outlier rule does where the ledger lacks the evidence for a right verdict."""

from system.harness import ApiCluster
from system.harness.constant_submissions import TIMEOUT_SECONDS, close_round, get_json, submit_delta


def test_first_commit_of_a_study_is_reported_by_the_close():
    """Its deltas are 1,000 times those of the seven other sites."""
    cluster = ApiCluster(site_count=8, expert_count=2, expert_bytes=4096)
    faulty_site = cluster.sites[0]
    for site in cluster.sites:
        submit_delta(cluster, site, 0, delta=1.0 if site == faulty_site else 1e-3)
    close_round(cluster, 1)
    reports = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
    assert len(reports) == 1 and reports[0].startswith(f"Site {faulty_site} "), reports
    assert "moefed model revert --version 0" in reports[0]


def test_undeclared_rise_of_the_rate_refuses_only_the_first_third():
    """All ten sites raise their learning rate 100 times in their own scripts."""
    cluster = ApiCluster(site_count=10, expert_count=2, expert_bytes=4096)
    for site in cluster.sites:
        assert submit_delta(cluster, site, 0, delta=1e-4)["status"] == "accepted"
    close_round(cluster, 1)
    receipts = {site: submit_delta(cluster, site, 1, delta=1e-2) for site in cluster.sites}
    refused_sites = [site for site, receipt in receipts.items() if receipt.get("reason") == "outlier"]
    assert refused_sites == cluster.sites[:3]
    close_round(cluster, 2)
    assert all(submit_delta(cluster, site, 2, delta=1e-2)["status"] == "accepted" for site in cluster.sites)


NOISE = {"gradient_deviation": 1e-3, "delta_deviation": 1e-3, "max_epsilon": 1.0, "remaining_steps": 0}


def read_first_round_summary(cluster):
    activity = get_json(cluster, "/v1/rounds/1/activity")
    return activity["median_delta"], [site["name"] for site in activity["sites"] if site["is_outlier"]]


def test_private_step_keeps_the_outlier_mark_of_a_closed_round():
    """The site's next submission is of the other kind."""
    cluster = ApiCluster(expert_count=2, expert_bytes=4096)
    for site, delta in zip(cluster.sites, (1e-3, 2e-3, 3e-3, 2e-2), strict=True):
        assert submit_delta(cluster, site, 0, delta)["status"] == "accepted"
    close_round(cluster, 1)
    expected = read_first_round_summary(cluster)
    privacy = {"mode": "differential", "noise": NOISE}
    charge = {"mode": "differential", "charge_count": 1, "charge_id": "01" * 32, "max_epsilon": 1.0}
    assert (result := cluster.request_with_retry("PUT", "/v1/privacy", "s3", charge, TIMEOUT_SECONDS))[0] == 200, result
    assert submit_delta(cluster, "s3", 1, 1e-3, privacy=privacy)["status"] == "accepted"
    close_round(cluster, 2)
    actual = read_first_round_summary(cluster)
    assert actual == expected, f"the median and the outliers of round 1 were {expected}, and are {actual}"
