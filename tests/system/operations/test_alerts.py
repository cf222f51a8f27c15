"""The metrics on which deploy/alerts.yml raises its alerts."""

import contextlib
import re
import time
import tomllib

from system.harness import ApiCluster, Cluster, create_constant_tensors, run_shell, wait_until
from system.operations.scraping import scrape_gauge


def test_unwritable_replicas_raise_stripe_alert():
    """Regression: two replicas that cannot write block every submission, but the gauge of MoefedStripesWithoutMajority
    stays 0.
    """
    cluster = ApiCluster(expert_count=2)
    for node in cluster.nodes[1:]:
        store_directory = node.data_directory / "store"
        run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
    receipt = cluster.submit_deltas("s0", [0], timeout=12)
    cluster.run_command("status", timeout=30)
    cluster.tokens["auditor"] = tomllib.loads(next(cluster.directory.rglob("admin.toml")).read_text())["auditor_token"]
    gauge_values = []
    for node in cluster.nodes:
        status, body = cluster.send_request(node, "GET", "/metrics", "auditor")
        assert status == 200, body
        gauges = dict(re.findall(r"^moefed_(\w+) (\S+)$", body.decode(), re.MULTILINE))
        print({name: gauges[name] for name in ("ready", "ledger_disk_full", "disk_unreserved_bytes", "store_bytes")})
        gauge_values.append(float(gauges["stripes_without_majority"]))
    assert "error" not in receipt or any(gauge_values), (
        f"a submission gets {receipt.get('status', receipt)}, and moefed_stripes_without_majority is {gauge_values}"
    )


def test_damaged_archive_raises_corruption_alert():
    """Regression: archive records that fail their checksums on one node do not raise MoefedCorruptData."""

    def get_corrupt_count():
        return scrape_gauge(cluster, "n0", "moefed_corrupt_blobs_total")

    cluster = Cluster(model=create_constant_tensors(0.3))
    cluster.run_command("account", "add", "archived-name", check=True)
    cluster.wait_until_ready()
    pattern = b"archived-name"
    directory = cluster.directory / "data/n0/data" / ("ledger/archive")
    paths = wait_until(
        lambda: [path for path in directory.rglob("*") if path.is_file() and pattern in path.read_bytes()]
    )
    for path in paths:
        with path.open("r+b") as file:
            file.seek(path.read_bytes().index(pattern))
            file.write(bytes(len(pattern)))
    # A node verifies its archive at each start, and its weights continuously.
    cluster.stop_nodes("n0")
    cluster.start_nodes("n0")
    cluster.wait_until_ready()
    with contextlib.suppress(TimeoutError):
        wait_until(get_corrupt_count, 10)
    print((cluster.directory / "n0.log").read_text()[-1500:])
    assert get_corrupt_count(), f"moefed_corrupt_blobs_total is {get_corrupt_count()}"


def list_started_nodes(cluster):
    return [node.name for node in cluster.nodes if node.process]


def test_lost_ledgers_raise_quorum_alert():
    """Regression: if every node starts without its ledger, neither MoefedNoQuorum nor MoefedNodeDown fires."""

    def is_alert_condition_met(name):
        """A failed scrape raises MoefedNodeDown, and a value of 0 raises MoefedNoQuorum."""
        try:
            return not scrape_gauge(cluster, name, "moefed_ledger_has_quorum")
        except TypeError:  # The scrape succeeded without that metric.
            return False

    cluster = Cluster()
    cluster.wait_until_ready()
    cluster.stop_nodes()
    cluster.wipe_nodes()
    wait_until(cluster.get_status)
    time.sleep(3)
    conditions = [is_alert_condition_met(name) for name in list_started_nodes(cluster)]
    assert any(conditions), f"no quorum exists, and the nodes' scrapes meet an alert's condition: {conditions}"


def test_stripe_alert_fires_without_quorum():
    """Regression: MoefedStripesWithoutMajority does not fire if the two stopped replicas also end the ledger's
    quorum.
    """

    def get_blocked_stripe_count():
        return max(
            scrape_gauge(cluster, name, "moefed_stripes_without_majority") or 0 for name in list_started_nodes(cluster)
        )

    cluster = Cluster(node_count=3)
    cluster.wait_until_ready()
    cluster.stop_nodes(*cluster.get_status()["gate"][0]["replicas"][:2])
    wait_until(lambda: "MoefedStripesWithoutMajority" in " ".join(cluster.get_status().get("problems", [])))
    wait_until(
        lambda: all(scrape_gauge(cluster, name, "moefed_ledger_is_leader") == 0 for name in list_started_nodes(cluster))
    )
    # The former leader's view of the nodes expires meanwhile.
    time.sleep(8)
    with contextlib.suppress(TimeoutError):
        wait_until(get_blocked_stripe_count, 10)
    stripe_count = get_blocked_stripe_count()
    assert stripe_count != 0, f"the status names the runbook, and moefed_stripes_without_majority is {stripe_count}"


def test_node_without_ledger_can_be_scraped():
    """Regression: a node without a ledger refuses Prometheus's token, so it raises MoefedNodeDown, not
    MoefedNodeNotReady.
    """
    cluster = Cluster()
    cluster.create_node()
    cluster.start_nodes("n3")
    wait_until(lambda: "node started" in (cluster.directory / "n3.log").read_text())
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: scrape_gauge(cluster, "n3", "moefed_ready") is not None, 20)
    value = scrape_gauge(cluster, "n3", "moefed_ready")
    assert value is not None, f"the running node's moefed_ready is {value}"
