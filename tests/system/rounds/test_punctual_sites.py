"""Punctual sites of the command line are accepted despite restarts and removals of nodes."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import create_directory, run_shell, sleep_until, wait_until
from system.harness.small_submissions import (
    get_deadline,
    start_small_cluster,
    submit_experts,
    sync_version,
)

TRIAL_COUNT = 4
SITES = [f"s{index}" for index in range(1, 22)]


def run_trial(cluster):
    cluster.wait_until_ready()
    reverted_base = sync_version(cluster, "s1")
    cluster.request_json("model", "revert", "--version", 0)
    receipt = submit_experts(cluster, "s1", reverted_base)
    assert receipt["reason"] == "stale_base", f"receipt is {receipt}, expected the reason stale_base"
    version = sync_version(cluster, "s1")
    receipt = submit_experts(cluster, "s0", sync_version(cluster, "s0"))
    assert receipt["status"] == "accepted", f"receipt is {receipt}, expected the status accepted"
    deadline = get_deadline(cluster)
    sleep_until(deadline - 2.3)
    cluster.stop_nodes()
    sleep_until(deadline - 2)
    with ThreadPoolExecutor() as executor:
        submission = executor.submit(submit_experts, cluster, "s1", version)
        sleep_until(deadline + 0.5)
        cluster.start_nodes()
        receipt = submission.result()
    wait_until(lambda: cluster.get_version() >= version + 1, 60, 0.05)
    record = cluster.get_json(f"/v1/rounds/{version + 1}")
    print(
        f"base {version}: {receipt['status']} into round {receipt['round']}; "
        f"round {version + 1} closed {record['closed_at_ms'] - record['due_at_ms']} ms after its deadline"
    )
    return receipt["status"]


def test_close_waits_for_site_that_was_refused_earlier():
    """Regression: the close does not wait for a punctual site that received a refusal earlier in the round.

    The operator reverts the model while a site trains. The site is refused as `stale_base`, syncs, and submits again 2
    s before the deadline. All nodes are down from 2.3 s before the deadline until 0.5 s after it, which is far below
    `max_close_delay`. Expected: `accepted`.
    """
    cluster = start_small_cluster(settings={"round_duration": "6s", "max_close_delay": "30s"})
    statuses = [run_trial(cluster) for _ in range(TRIAL_COUNT)]
    assert set(statuses) == {"accepted"}, f"a punctual site received {statuses}, expected only accepted"


def submit_before_deadline(cluster, site, deadline, lead_seconds):
    sleep_until(deadline - lead_seconds)
    started_at = time.monotonic()
    status = submit_experts(cluster, site, 0)["status"]
    if status != "accepted":
        print(
            f"{site} began {deadline - started_at:.2f} s before the deadline, took"
            f" {time.monotonic() - started_at:.2f} s: {status}"
        )
    return status


def test_removal_of_node_defers_no_punctual_site():
    """Regression: a removed node that still runs holds sites' requests, and the close does not wait for those sites.

    The operator removes one of four nodes shortly before a deadline. Sites begin their submissions from 1.5 to 0.5 s
    before that deadline, and need a few tens of milliseconds. Expected: all are accepted. The close does not wait for a
    site's own processor or disk, so the case runs at a high priority and on tmpfs.
    """

    def count_deferred_sites(removal_lead_seconds):
        run_shell(f"mount -t tmpfs -o size=50% tmpfs {(directory := create_directory())}")
        cluster = start_small_cluster(
            node_count=4, site_count=22, directory=directory, settings={"round_duration": "10s"}
        )
        with ThreadPoolExecutor(len(SITES)) as executor:
            list(executor.map(lambda site: sync_version(cluster, site), SITES))
            assert submit_experts(cluster, "s0", 0)["status"] == "accepted"
            deadline = get_deadline(cluster)
            submissions = [
                executor.submit(submit_before_deadline, cluster, site, deadline, 0.5 + index / 20)
                for index, site in enumerate(SITES)
            ]
            sleep_until(deadline - removal_lead_seconds)
            cluster.request_json("cluster", "remove-node", random.choice(cluster.node_names))
            deferred_count = sum(submission.result() != "accepted" for submission in submissions)
            wait_until(lambda: cluster.get_version() >= 1, 60, 0.05)
            record = cluster.get_json("/v1/rounds/1")
            print(
                f"{deferred_count} of {len(SITES)} deferred; the round closed"
                f" {record['closed_at_ms'] - record['due_at_ms']} ms after its deadline"
            )
            cluster.stop_nodes()
            return deferred_count

    os.setpriority(os.PRIO_PROCESS, 0, -15)
    deferred_counts = [count_deferred_sites(1.5 + trial * 0.75) for trial in range(TRIAL_COUNT)]
    assert not any(deferred_counts), f"punctual sites were deferred: {deferred_counts} in the {TRIAL_COUNT} trials"
