"""Reads a node's metrics as deploy/prometheus.yml does."""

import re
import ssl
import tomllib

import httpx


def scrape_gauge(cluster, node_name, metric_name):
    """Returns None if the node refuses the auditor's request."""
    token = tomllib.loads((cluster.directory / "admin.toml").read_text())["auditor_token"]
    response = httpx.get(
        f"https://127.0.0.1:{cluster.get_node(node_name).api_port}/metrics",
        headers={"Authorization": f"Bearer {token}"},
        verify=ssl.create_default_context(cafile=cluster.directory / "ca.pem"),
        timeout=10,
    )
    return float(re.search(rf"^{metric_name} (\S+)", response.text, re.MULTILINE)[1]) if response.is_success else None
