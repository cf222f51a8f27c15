"""Runs a deployment of Flower's legacy gRPC API, which is its fastest: one stream and one process per site, no TLS.

Usage: python -m peers.flower ENCODING
"""

import os
import sys

from peers.harness import Harness


def run_deployment(encoding_name: str) -> None:
    os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")
    harness = Harness()
    harness.start_server("peers.flower_app", encoding_name, "server")
    for index in range(harness.workload.site_count):
        port = harness.get_site_port(index)
        harness.start_module(f"site-{index}", "peers.flower_app", encoding_name, "site", index, port)
    harness.finish_run(encoding_name)


if __name__ == "__main__":
    run_deployment(sys.argv[1])
