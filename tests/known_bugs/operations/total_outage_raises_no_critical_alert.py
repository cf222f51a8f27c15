"""TC7: if every node is down, MoefedNoQuorum does not become pending, nor does any other critical alert.

With --control one of the three nodes keeps running. It needs `prometheus`.
"""

import atexit
import contextlib
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import httpx
from harness import IS_CONTROL, Cluster, create_directory, find_free_ports, report_result, wait_until


def query_labels(expression):
    with contextlib.suppress(httpx.HTTPError):
        response = httpx.get(f"http://127.0.0.1:{port}/api/v1/query", params={"query": expression})
        return [series["metric"] for series in response.raise_for_status().json()["data"]["result"]]
    return []


directory, deploy_directory = create_directory(), Path(__file__).resolve().parents[3] / "deploy"
cluster = Cluster()
(directory / "moefed-token").write_text(tomllib.loads((cluster.directory / "admin.toml").read_text())["auditor_token"])
shutil.copy(cluster.directory / "ca.pem", directory / "moefed-ca.pem")
shutil.copy(deploy_directory / "alerts.yml", directory)
config = (deploy_directory / "prometheus.yml").read_text().replace("/etc/prometheus", str(directory))
targets = "".join(rf"\1- 127.0.0.1:{api_port}\n" for api_port, _ in cluster.ports.values())
config = re.sub(r" +server_name: .*\n", "", re.sub(r"(?:( +)- node-.*\n)+", targets, config))
(directory / "prometheus.yml").write_text("global: {evaluation_interval: 1s}\n" + config.replace("15s", "5s"))
[port] = find_free_ports(1)
arguments = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
arguments.append(f"--web.listen-address=127.0.0.1:{port}")
atexit.register(subprocess.Popen(arguments, cwd=directory, stderr=subprocess.DEVNULL).kill)
wait_until(lambda: len(query_labels("moefed_ledger_has_quorum == 1")) == 3, 60)
stopped_names = list(cluster.ports)[int(IS_CONTROL) :]
cluster.stop_nodes(*stopped_names)
wait_until(lambda: len(query_labels('ALERTS{alertname="MoefedNodeDown"}')) >= len(stopped_names))
with contextlib.suppress(TimeoutError):
    wait_until(lambda: query_labels('ALERTS{alertname="MoefedNoQuorum"}'), 15)
names = sorted({labels["alertname"] for labels in query_labels("ALERTS")})
report_result("MoefedNoQuorum" not in names, f"the pending alerts without a quorum are {names}")
