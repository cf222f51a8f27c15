"""Nodes that are isolated, partly connected or removed."""

import http.client
import shutil
import ssl
import subprocess
import time

import pytest
from blake3 import blake3

from system.harness import ApiCluster, block_ports, measure_wait
from system.harness.constant_submissions import TIMEOUT_SECONDS

FIRST_GROUP_ID, PROGRESS_TIMEOUT_SECONDS = 20000, 30


def block_links(links):
    rules = "".join(
        f"meta skgid {FIRST_GROUP_ID + source.index} tcp dport {destination.peer_port} drop\n"
        for link in links
        for source, destination in (link, link[::-1])
    )
    table = f"table inet faults {{\n chain output {{\n type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def list_voters(cluster):
    names = {node["name"] for node in cluster.get_status()["nodes"] if node["is_voter"]}
    return [node for node in cluster.nodes if node.name in names]


def test_rounds_continue_if_no_voter_reaches_every_stripe():
    """Regression: rounds stop if no voter has links to a majority of every stripe, although all majorities are
    connected.

    The five voters are fully connected, as are the three learners, and each voter keeps its link to one learner.
    """
    cluster = ApiCluster(first_group_id=FIRST_GROUP_ID, node_count=8, site_count=1, expert_count=40, expert_bytes=1024)
    assert measure_wait(lambda: len(list_voters(cluster)) == 5, TIMEOUT_SECONDS), cluster.get_status()
    assert cluster.sync_with_cli("s0", timeout=50)[0] == 0
    voters = list_voters(cluster)
    learners = [node for node in cluster.nodes if node not in voters]
    block_links(
        (voter, learner)
        for index, voter in enumerate(voters)
        for learner in learners
        if learner is not learners[index % len(learners)]
    )
    exit_status, output = cluster.submit_with_cli("s0", 0, timeout=PROGRESS_TIMEOUT_SECONDS)
    assert output.get("kind") != "bad_input", output
    assert exit_status == 0, f"`site submit` exited with {exit_status}: {output}"
    cluster.run_command("round", "close", "--timeout", f"{PROGRESS_TIMEOUT_SECONDS}s", check=True)


@pytest.mark.parametrize("loses_record", [False, True], ids=["empty_disk", "lost_record"])
def test_certificate_of_removed_node_is_refused(loses_record):
    """Regression: a peer port answers the certificate of a removed node.

    By default the answering node has an empty disk and its peers are down. With `loses_record`, every copy of the
    archive record of `remove-node` is damaged, and the nodes restart.
    """
    cluster = ApiCluster(node_count=4, expert_count=2, expert_bytes=4096)
    removed_node, node = cluster.nodes[3], cluster.nodes[1]
    key_directory = shutil.copytree(cluster.directory / "nodes/n3", cluster.directory / "removed-node")
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
    tls_context.load_cert_chain(key_directory / "peer.pem", key_directory / "peer.key")

    def ping_node():
        connection = http.client.HTTPSConnection("127.0.0.1", node.peer_port, context=tls_context, timeout=5)
        try:
            connection.request("POST", "/peer/node/ping", b"\xc0", {"moefed-incarnation": "none"})
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0

    assert ping_node() == 200
    cluster.request_json("cluster", "remove-node", "n3")
    assert measure_wait(lambda: len(cluster.get_status()["nodes"]) == 3 and ping_node() != 200, 30)
    removed_node.kill_process()
    cluster.nodes = cluster.nodes[:3]
    cluster.provision_nodes()
    if loses_record:
        # A snapshot follows 2,048 entries. Before it, a restart writes the record again from the log.
        for index in range(2400):
            assert cluster.execute_action("pause_rounds" if index % 2 == 0 else "resume_rounds")[0] == 200
        time.sleep(2)
    cluster.stop_nodes()
    if loses_record:
        paths = [
            path
            for path in cluster.directory.glob("data/n[012]/data/ledger/archive/*")
            if b"remove_node" in path.read_bytes()
        ]
        assert len(paths) == 3, paths
        for path in paths:
            path.write_bytes(path.read_bytes().replace(b"remove_node", b"remove_nodd"))
        cluster.start_nodes()
        assert measure_wait(cluster.is_ready, 60)
    else:
        node.wipe_disk()
        node.start_process()
    time.sleep(10)
    status = ping_node()
    assert status != 200, f"the peer port of {node.name} answers the certificate of n3 with {status}"


def test_isolated_node_serves_no_revoked_site():
    """Regression: a node that receives no ledger entries serves weights and the layout to a revoked site."""
    cluster = ApiCluster(expert_count=2, expert_bytes=4096)
    leader = cluster.get_leader()
    node = next(node for node in cluster.nodes if node is not leader)
    group, start, end = cluster.stripes[1]
    paths = ["/v1/model", f"/v1/weights/1/{blake3(cluster.initial_weights[group][start:end].tobytes()).hexdigest()}"]
    assert [cluster.send_request(node, "GET", path, "s1")[0] for path in paths] == [200, 200]
    block_ports([node.peer_port])
    time.sleep(2)
    cluster.request_json("account", "revoke", "s1")
    assert cluster.send_request(leader, "GET", paths[1], "s1")[0] == 401
    duration = measure_wait(
        lambda: all(cluster.send_request(node, "GET", path, "s1")[0] != 200 for path in paths), 65, 1
    )
    statuses = [cluster.send_request(node, "GET", path, "s1")[0] for path in paths]
    assert duration is not None, (
        f"{duration or 65:.0f} s after the revocation, {node.name} answers the layout and weights requests"
        f" with {statuses}"
    )
