"""A site that supersedes its own submissions while it commits them."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import wait_until
from system.harness.small_submissions import (
    build_submission,
    start_small_cluster,
    submit_experts,
    sync_version,
    wait_for_leader,
)

ROUND_COUNT = 2
MAX_EXPECTED_DELAY_MS = 3000


def send_commit(cluster, node, submission_id, version, delay_seconds):
    time.sleep(delay_seconds)
    started_at = time.monotonic()
    status, _ = cluster.send_request(
        node, "POST", f"/v1/submissions/{submission_id}/commit?base_version={version}", "s1", b"", timeout=10
    )
    assert status != 429, "the site exceeded its rate limit"
    return time.monotonic() - started_at


def measure_close_delay(cluster, executor):
    version = sync_version(cluster, "s0")
    assert submit_experts(cluster, "s0", version)["status"] == "accepted"
    leader, submission_ids, commits = wait_for_leader(cluster), [], []
    while cluster.get_json("/v1/round")["open_round"] == version + 1:
        submission_id, manifest, _ = build_submission(cluster, "s1", version)
        submission_ids.append(submission_id)
        begin = executor.submit(cluster.send_request, leader, "POST", "/v1/submissions", "s1", manifest)
        if len(submission_ids) > 2:
            commits += [
                executor.submit(send_commit, cluster, node, submission_ids[-3], version, random.uniform(0, 0.001))
                for node in cluster.nodes * 2
            ]
        begin.result()
        time.sleep(0.5)
    wait_until(lambda: cluster.get_version() >= version + 1, 60, 0.05)
    record, durations = cluster.get_json(f"/v1/rounds/{version + 1}"), [commit.result() for commit in commits]
    delay_ms = record["closed_at_ms"] - record["due_at_ms"]
    print(
        f"round {version + 1} closed {delay_ms} ms after its deadline;"
        f" {sum(duration > 1.5 for duration in durations)} of {len(durations)} commits took over 1.5 s; schedule of"
        f" the other site: {cluster.get_json('/v1/round', 's0').get('schedule')}"
    )
    return delay_ms


def test_superseding_site_delays_no_close():
    """Regression: one site delays the close of a healthy cluster by superseding a submission while it commits it.

    The site stays below its rate limit, and no node has a fault. About twice a second it begins a new submission, which
    supersedes its oldest pending one, and sends that one's commit to each node at the same time. Expected: the round
    closes at its deadline.
    """
    cluster = start_small_cluster(settings={"round_duration": "20s"})
    with ThreadPoolExecutor(32) as executor:
        delays_ms = [measure_close_delay(cluster, executor) for _ in range(ROUND_COUNT)]
    assert max(delays_ms) <= MAX_EXPECTED_DELAY_MS, (
        f"the closes were delayed by {delays_ms} ms, expected at most {MAX_EXPECTED_DELAY_MS} ms"
    )
