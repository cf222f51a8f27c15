"""Departed peers."""

from system.harness.small_submissions import (
    start_small_cluster,
    submit_experts,
)

SITES, ROUND_COUNT = ("s0", "s1", "s2"), 12


def run_round(cluster, sites, scale):
    """Returns the first site's verdict."""
    version = cluster.get_json("/v1/round")["version"]
    receipts = [submit_experts(cluster, site, version, scale) for site in sites]
    cluster.request_json("round", "close")
    return receipts[0]["reason"] or receipts[0]["status"]


def test_site_is_accepted_again_after_its_peers_left():
    """Regression: repeated outlier refusals lock out a site whose peers have stopped submitting.

    Three sites submit in round 1, and two of them then stop. The third raises its learning rate 50 times. Its
    references are the departed sites' figures, which never expire. Expected: it is acknowledged again within 12 rounds.
    """
    cluster = start_small_cluster(site_count=3)
    assert run_round(cluster, SITES, 0.0001) == "accepted"
    verdicts = [run_round(cluster, SITES[:1], 0.005) for _ in range(ROUND_COUNT)]
    print(verdicts)
    assert "accepted" in verdicts, f"the only submitting site was refused in {ROUND_COUNT} consecutive rounds"
