"""Keeps the ports of a stopped cluster from the clusters of parallel tests, so that it can start again."""

import socket
import tomllib
from contextlib import ExitStack, contextmanager, suppress
from unittest.mock import patch

from moefed.testing import LocalCluster


def list_node_ports(cluster_directory):
    configs = [tomllib.loads(path.read_text()) for path in cluster_directory.glob("nodes/*/node.toml")]
    keys = ("api_listen_address", "peer_listen_address")
    return [int(config[key].rpartition(":")[2]) for config in configs for key in keys]


@contextmanager
def reserve_ports_of_stopped_clusters():
    """From `LocalCluster.stop` until the next start, bind the UDP ports by which moefed reserves its TCP ports."""
    start, stop = LocalCluster.__init__, LocalCluster.stop

    def release_and_start(cluster, *arguments, **keywords):
        reservations.close()
        start(cluster, *arguments, **keywords)

    def stop_and_reserve(cluster):
        stop(cluster)
        for port in list_node_ports(cluster.directory):
            with suppress(OSError):  # An earlier stop, or a cluster that runs in this directory, holds the port.
                reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))

    with ExitStack() as reservations, patch.multiple(LocalCluster, __init__=release_and_start, stop=stop_and_reserve):
        yield
