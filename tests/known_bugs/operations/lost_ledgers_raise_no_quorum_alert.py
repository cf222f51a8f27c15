"""YC5: if every node starts without its ledger, neither MoefedNoQuorum nor MoefedNodeDown fires.

With --control the nodes keep their ledgers, and the quorum is absent because only one of them starts.
"""

import time

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready
from scraping import scrape_gauge


def is_alert_condition_met(name):
    """A failed scrape raises MoefedNodeDown, and a value of 0 raises MoefedNoQuorum."""
    try:
        return not scrape_gauge(cluster, name, "moefed_ledger_has_quorum")
    except TypeError:  # The scrape succeeded without that metric.
        return False


cluster = Cluster()
wait_until_ready(cluster)
cluster.stop_nodes()
if IS_CONTROL:
    cluster.start_nodes("n0")
else:
    cluster.wipe_nodes()
wait_until(cluster.get_status)
time.sleep(3)
conditions = [is_alert_condition_met(name) for name in cluster.processes]
report_result(not any(conditions), f"no quorum exists, and the nodes' scrapes meet an alert's condition: {conditions}")
