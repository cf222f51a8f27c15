"""Each refusal is recorded and listed exactly once."""

import json
import time

import pytest

from system.harness import ApiCluster, compute_submission_id
from system.harness.constant_submissions import close_round, create_submission, get_json, submit_delta
from system.harness.small_submissions import (
    build_submission,
    start_small_cluster,
    submit_experts,
    sync_version,
    wait_for_leader,
)


@pytest.mark.parametrize("is_archived", [False, True], ids=["recent", "archived"])
def test_receipts_list_every_refusal(is_archived):
    """Regression: `moefed receipts` omits verdicts: 20 duplicates for one base, or one duplicate of
    an archived base.
    """
    cluster = ApiCluster(expert_count=2, expert_bytes=4096)
    assert cluster.submit_deltas("s1", [0, 1])["status"] == "accepted"
    for _ in range(6 * is_archived):
        cluster.publish_round([0, 1])
    submission_ids = []
    for _ in range(1 if is_archived else 20):
        manifest, chunks = cluster.create_submission("s1", 0, [0, 1])
        assert cluster.send_submission(manifest, chunks)["status"] == "refused"
        submission_ids.append(compute_submission_id(manifest))
    listing = json.dumps(cluster.request_json("receipts", "s1"))
    omitted_count = sum(submission_id not in listing for submission_id in submission_ids)
    assert not omitted_count, f"`moefed receipts s1` omits {omitted_count} of {len(submission_ids)} refusals"


@pytest.mark.parametrize("age_rounds", [5, 24])
def test_repeated_old_refusal_is_recorded_once(age_rounds):
    """Regression: the repetition of an old refusal counts as a new one, and can get 429 instead of its receipt.

    A site gets 20 refusals for an archived base in each of two rounds, which is within the limit. After `age_rounds` it
    repeats those begins. At 24, the refusals are older than the 16 archived histories that a begin searches.
    """
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024)

    def publish_rounds(round_count):
        for _ in range(round_count):
            close_round(cluster, submit_delta(cluster, "s0", cluster.get_version())["round"])

    def send_begin(manifest):
        """Stays below the limit of 20 submission requests a second."""
        time.sleep(0.06)
        return cluster.send_request(cluster.nodes[0], "POST", "/v1/submissions", "s1", manifest)[0]

    manifests = [create_submission(cluster, "s1", 0)[0] for _ in range(40)]
    publish_rounds(4)
    for batch in (manifests[:20], manifests[20:]):
        publish_rounds(1)
        for manifest in batch:
            assert cluster.send_submission(manifest, {}, 60)["reason"] == "stale_base"
    publish_rounds(age_rounds)
    limited_count = [send_begin(manifest) for manifest in manifests].count(429)
    refusals = get_json(cluster, f"/v1/rounds/{cluster.get_version() + 1}").get("refusals", {}).get("s1", [])
    assert not limited_count and not refusals, (
        f"{limited_count} repetitions got 429, and the open round lists {len(refusals)} as new"
    )


def publish_versions(cluster, version_count):
    for _ in range(version_count):
        assert submit_experts(cluster, "s0", sync_version(cluster, "s0"))["status"] == "accepted"
        cluster.request_json("round", "close")


def test_repeated_begin_is_listed_once():
    """Regression: `moefed receipts` lists one refusal once more for each later repetition of its begin.

    A submission for an archived base is refused as `stale_base`. Its begin is repeated four rounds later, as by an HTTP
    client that lost the reply. Expected: one receipt for one submission id.
    """
    cluster = start_small_cluster()
    submission_id, manifest, _ = build_submission(cluster, "s1", 0)
    for _ in range(3):
        publish_versions(cluster, 4)
        _, state = cluster.send_request(wait_for_leader(cluster), "POST", "/v1/submissions", "s1", manifest)
        assert state["receipt"]["reason"] == "stale_base", f"state is {state}, expected the reason stale_base"
    receipts = cluster.request_json("receipts", "s1")["receipts"]
    receipt_count = sum(receipt["submission_id"] == submission_id for receipt in receipts)
    assert receipt_count <= 1, (
        f"moefed receipts lists submission {submission_id[:12]} {receipt_count} times, expected once"
    )
