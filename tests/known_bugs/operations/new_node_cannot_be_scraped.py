"""XC6: a node without a ledger refuses Prometheus's token, so it raises MoefedNodeDown, not MoefedNodeNotReady.

With --control the node is added to the cluster.
"""

import contextlib

from harness import IS_CONTROL, Cluster, find_free_ports, report_result, wait_until
from scraping import scrape_gauge

cluster = Cluster()
cluster.ports["n3"] = find_free_ports(2)
cluster.provision_nodes()
cluster.start_nodes("n3")
wait_until(lambda: "node started" in (cluster.directory / "n3.log").read_text())
if IS_CONTROL:
    cluster.run_command("cluster", "add-node", "n3", check=True)
with contextlib.suppress(TimeoutError):
    wait_until(lambda: scrape_gauge(cluster, "n3", "moefed_ready") is not None, 20)
value = scrape_gauge(cluster, "n3", "moefed_ready")
report_result(value is None, f"the running node's moefed_ready is {value}")
