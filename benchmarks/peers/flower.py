"""Runs a deployment of Flower's legacy gRPC API, which is its fastest: one stream and one process per site, no TLS."""

import os

from peers.harness import Harness


def run_deployment() -> None:
    os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")
    harness = Harness()
    harness.start_server("peers.flower_app", "server")
    for index in range(harness.workload.site_count):
        harness.start_module(f"site-{index}", "peers.flower_app", "site", index, harness.get_site_port(index))
    harness.finish_run()


if __name__ == "__main__":
    run_deployment()
