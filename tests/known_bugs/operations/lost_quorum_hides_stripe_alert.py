"""XC5: MoefedStripesWithoutMajority does not fire if the two stopped replicas also end the ledger's quorum.

With --control the cluster has five nodes instead of three, so the quorum remains.
"""

import contextlib
import time

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready
from scraping import scrape_gauge


def get_blocked_stripe_count():
    return max(scrape_gauge(cluster, name, "moefed_stripes_without_majority") or 0 for name in cluster.processes)


cluster = Cluster(node_count=5 if IS_CONTROL else 3)
wait_until_ready(cluster)
cluster.stop_nodes(*cluster.get_status()["gate"][0]["replicas"][:2])
wait_until(lambda: "MoefedStripesWithoutMajority" in " ".join(cluster.get_status().get("problems", [])))
if not IS_CONTROL:
    wait_until(lambda: all(scrape_gauge(cluster, name, "moefed_ledger_is_leader") == 0 for name in cluster.processes))
# The former leader's view of the nodes expires meanwhile.
time.sleep(8)
with contextlib.suppress(TimeoutError):
    wait_until(get_blocked_stripe_count, 10)
stripe_count = get_blocked_stripe_count()
report_result(stripe_count == 0, f"the status names the runbook, and moefed_stripes_without_majority is {stripe_count}")
