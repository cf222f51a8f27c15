"""How sites share a node's limited connections."""

import contextlib
import http.client
import resource
import socket
import time

import h2.connection
import h2.events

from system.harness.direct_cluster import DirectCluster


def read_status(connection):
    try:
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0


def test_status_reports_requests_dropped_at_connection_limit():
    """Regression: At the connection limit, a node closes connections with requests in progress, and neither status nor
    log says so.

    Eight sites have 30 long polls each over HTTP/1.1, as behind deploy/nginx.conf, and n0 has a limit of 192
    connections.
    """
    cluster = DirectCluster(node_launcher=["prlimit", "--nofile=256"])
    connections = []
    for site in cluster.sites * (30):
        connection = http.client.HTTPSConnection(
            "127.0.0.1", cluster.nodes[0].api_port, context=cluster.tls_context, timeout=30
        )
        headers = {"Authorization": f"Bearer {cluster.tokens[site]}"}
        connection.request("GET", "/v1/round?min_version=1&wait_ms=20000", headers=headers)
        connections.append(connection)
    time.sleep(1)
    problems = str(cluster.get_json_once("/v1/status", node=1)["problems"])
    is_reported = "connections" in problems
    is_logged = "connection limit" in cluster.nodes[0].read_log()
    closed_count = [read_status(connection) for connection in connections].count(0)
    print(f"closed_count = {closed_count}, is_reported = {is_reported}, is_logged = {is_logged}")
    assert closed_count <= 0 or is_reported


CONNECTION_COUNT = 780


def test_idle_connections_of_one_site_block_no_other_site():
    """Regression: one site's idle connections must not get the other sites refused.

    The nodes have a limit of 1,024 open files, and so of 768 connections. One site leaks a connection with each
    request, below its rate limit.
    """
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    cluster = DirectCluster(site_count=2)
    with contextlib.ExitStack() as connections:
        for _ in range(CONNECTION_COUNT):
            connection = http.client.HTTPSConnection(
                "127.0.0.1", cluster.nodes[1].api_port, context=cluster.tls_context, timeout=5
            )
            connections.callback(connection.close)
            with contextlib.suppress(OSError):
                connection.request("GET", "/v1/round", headers={"Authorization": f"Bearer {cluster.tokens['s0']}"})
                connection.getresponse().read()
            time.sleep(0.01)
        status, result = cluster.request_once("GET", "/v1/round", "s1", node=1)
        print("the other site's request:", status, result.get("message", ""))
        assert status == 200


class ProxyConnection:
    def __init__(self, cluster):
        self.cluster, self.protocol = cluster, h2.connection.H2Connection()
        stream = socket.create_connection(("127.0.0.1", cluster.nodes[0].api_port), timeout=30)
        self.stream = cluster.tls_context.wrap_socket(stream, server_hostname="127.0.0.1")
        self.protocol.initiate_connection()

    def send_request(self, site, path):
        headers = {":method": "GET", ":scheme": "https", ":authority": "127.0.0.1", ":path": path}
        headers["authorization"] = f"Bearer {self.cluster.tokens[site]}"
        self.protocol.send_headers(self.protocol.get_next_available_stream_id(), list(headers.items()), end_stream=True)
        self.stream.sendall(self.protocol.data_to_send())

    def count_unanswered_requests(self):
        try:
            while self.protocol.open_outbound_streams and (data := self.stream.recv(65536)):
                for event in self.protocol.receive_data(data):
                    if isinstance(event, h2.events.DataReceived):
                        self.protocol.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                self.stream.sendall(self.protocol.data_to_send())
        except TimeoutError:
            raise
        except OSError:
            pass
        return self.protocol.open_outbound_streams


def test_one_site_evicts_no_connection_of_shared_proxy():
    """Regression: Behind a proxy that multiplexes sites over HTTP/2, twelve requests of one site abort other sites'
    requests.

    Twelve connections carry 2,400 long polls of 100 sites. s0 then sends one request on each connection, and is charged
    with all of them.
    """
    connection_count, poll_count = 12, 200
    cluster = DirectCluster(site_count=101)
    cluster.tls_context.set_alpn_protocols(["h2"])
    connections = [ProxyConnection(cluster) for _ in range(connection_count)]
    for index, connection in enumerate(connections):
        for poll_index in range(poll_count):
            connection.send_request(f"s{1 + (8 * index + poll_index) % 100}", "/v1/round?min_version=1&wait_ms=8000")
    time.sleep(2)
    for connection in connections:
        connection.send_request("s0", "/v1/round")
    unanswered_count = sum(connection.count_unanswered_requests() for connection in connections)
    print(f"unanswered_count = {unanswered_count}, expected 0")
    assert unanswered_count <= 0
