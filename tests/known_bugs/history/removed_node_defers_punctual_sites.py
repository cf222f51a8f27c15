"""CORE-09: a removed node that still runs holds sites' requests, and the close does not wait for those sites.

The operator removes one of four nodes shortly before a deadline. Sites begin their submissions from 1.5 to 0.5 s before
that deadline, and need a few tens of milliseconds. Expected: all are accepted. `--control` drains the node instead.
The close does not wait for a site's own processor or disk, so the case runs at a high priority and on tmpfs.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, enter_mount_namespace, raise_priority, run_case, sleep_until

SITES, TRIAL_COUNT = [f"site-{index}" for index in range(21)], 4


def submit_before_deadline(cluster, site, deadline, lead_seconds):
    sleep_until(deadline - lead_seconds)
    started_at = time.monotonic()
    status = cluster.submit_deltas(site, 0)["status"]
    if status != "accepted":
        print(
            f"{site} began {deadline - started_at:.2f} s before the deadline, took"
            f" {time.monotonic() - started_at:.2f} s: {status}"
        )
    return status


def count_deferred_sites(is_control, removal_lead_seconds):
    with (
        Cluster(node_count=4, sites=["north", *SITES], is_on_tmpfs=True, round_duration="10s") as cluster,
        ThreadPoolExecutor(len(SITES)) as executor,
    ):
        list(executor.map(cluster.sync_site, SITES))
        assert cluster.submit_deltas("north", 0)["status"] == "accepted"
        deadline = cluster.get_deadline()
        submissions = [
            executor.submit(submit_before_deadline, cluster, site, deadline, 0.5 + index / 20)
            for index, site in enumerate(SITES)
        ]
        sleep_until(deadline - removal_lead_seconds)
        cluster.run_checked("cluster", "drain-node" if is_control else "remove-node", random.choice(cluster.node_names))
        deferred_count = sum(submission.result() != "accepted" for submission in submissions)
        cluster.wait_for_version(1)
        record = cluster.get_json("/v1/rounds/1")
        print(
            f"{deferred_count} of {len(SITES)} deferred; the round closed"
            f" {record['closed_at_ms'] - record['due_at_ms']} ms after its deadline"
        )
        return deferred_count


def find_violation(is_control):
    deferred_counts = [count_deferred_sites(is_control, 1.5 + trial * 0.75) for trial in range(TRIAL_COUNT)]
    if any(deferred_counts):
        return f"punctual sites were deferred: {deferred_counts} in the {TRIAL_COUNT} trials"


enter_mount_namespace()
raise_priority()
run_case(find_violation)
