"""The endpoints that an orchestrator's probes use."""

import http.client
import ssl

from system.harness import Cluster, wait_until


def passes_probe(cluster, node, path):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", node.api_port, context=context, timeout=10)
    try:
        connection.request("GET", path)
        return connection.getresponse().status == 200
    except OSError:
        return False


def test_node_that_lacks_chunks_serves_sites_but_has_not_caught_up():
    cluster = Cluster(resources={"repair_bytes_per_second": 8})
    wait_until(lambda: all(passes_probe(cluster, node, "/readyz/caught-up") for node in cluster.nodes), 60)
    for site in range(3):
        cluster.sync_and_submit(site, check=True)
    cluster.close_round()
    node = cluster.nodes[2]
    node.kill_process()
    node.wipe_disk()
    node.start_process()
    wait_until(lambda: passes_probe(cluster, node, "/readyz"), 60)
    assert passes_probe(cluster, node, "/healthz") and not passes_probe(cluster, node, "/readyz/caught-up")
    assert not cluster.get_status()["nodes"][2]["ready"]
    cluster.resources = {}
    cluster.provision_nodes()
    node.kill_process()
    node.start_process()
    wait_until(lambda: passes_probe(cluster, node, "/readyz/caught-up"), 60)
