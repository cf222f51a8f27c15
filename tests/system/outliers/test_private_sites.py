"""Private sites."""

from system.harness.direct_cluster import DirectCluster

NOISE = {"gradient_deviation": 1e-3, "delta_deviation": 1e-3, "max_epsilon": 1.0, "remaining_steps": 0}


def test_token_count_outlier_among_private_sites_is_refused():
    """Regression: among private sites, no token count is refused as an outlier.

    Eight sites declare noise and 1,000 tokens. One then declares 4,000,000,000, so that it alone decides the expert.
    """
    privacy = {"mode": "differential", "noise": NOISE}
    cluster = DirectCluster(site_count=8)
    for site in cluster.sites:
        assert cluster.prepare_submission(site, 0, {1: 1000}, privacy=privacy).submit_all()["status"] == "accepted"
    assert cluster.close_round() == 1
    for site in cluster.sites[1:]:
        assert cluster.prepare_submission(site, 1, {1: 1000}, privacy=privacy).submit_all()["status"] == "accepted"
    receipt = cluster.prepare_submission("s0", 1, {1: 4_000_000_000}, privacy=privacy).submit_all()
    assert cluster.close_round() == 2
    print("problems:", cluster.get_json_once("/v1/status")["problems"])
    print("4,000,000 times the peers' count:", receipt.get("status"), receipt.get("reason"))
    assert receipt.get("status") != "accepted"


def test_declared_noise_does_not_bypass_outlier_check():
    """Regression: with peers, a commit of over 30 times their RMS must be refused as an outlier.

    After a round of eight sites, one sends deltas 100,000 times the usual ones, and declares a noise deviation of
    1e-30. It is then the only site of its kind, and is compared with nobody.
    """
    NOISE = {"gradient_deviation": 1e-30, "delta_deviation": 1e-30, "max_epsilon": 1.0, "remaining_steps": 0}
    cluster = DirectCluster(site_count=8)
    for site in cluster.sites:
        assert cluster.prepare_submission(site, 0, {1: 10}).submit_all()["status"] == "accepted"
    assert cluster.close_round() == 1
    privacy = {"mode": "consortium", "noise": NOISE}
    receipt = cluster.prepare_submission("s0", 1, {1: 10}, scale=100, privacy=privacy).submit_all()
    print("receipt:", receipt.get("status"), receipt.get("reason"))
    assert receipt.get("status") != "accepted"


def test_very_large_private_site_is_accepted_beside_small_ones():
    """Regression: a private site with over 100,000,000 tokens is refused beside sites that are too small to measure
    theirs.

    Every patient has 4,096 tokens. Four clinics of 30 patients declare one token for each, as such sites can in their
    first steps. The hospital has 30,000 patients, so the true ratio is 1,000 and the limit 10,000. The counts are
    declared through the API, without training.
    """
    privacy, token_count = {"mode": "differential", "noise": NOISE}, 4096 * (30_000)
    cluster = DirectCluster(site_count=5)
    for site in cluster.sites[1:]:
        assert cluster.prepare_submission(site, 0, {1: 30}, privacy=privacy).submit_all()["status"] == "accepted"
    receipt = cluster.prepare_submission("s0", 0, {1: token_count}, privacy=privacy).submit_all()
    print(f"{token_count:,} tokens:", receipt["status"], receipt.get("reason"))
    assert receipt.get("reason") != "outlier"
