"""A real Prometheus with the configuration in deploy/."""

import contextlib
import re
import shutil
import subprocess
import tomllib

import httpx

from system.harness import PROJECT_DIRECTORY, Cluster, allocate_ports, create_directory, wait_until


def test_prometheus_scrapes_nodes_with_public_certificate():
    """Regression: deploy/prometheus.yml scrapes no node whose `[api_certificate]` names only the host of
    `public_address`.


    """

    class PublicCluster(Cluster):
        def provision_nodes(self, *options):
            files = {"certificate_file": "moefed-ca.pem", "key_file": "api.key", "ca": "moefed-ca.pem"}
            section = "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
            self.description = (
                f'public_address = "localhost:{self.get_node("n0").api_port}"\n[api_certificate]\n{section}'
            )
            return super().provision_nodes(*options)

    def list_scraped_targets():
        with contextlib.suppress(httpx.HTTPError):
            targets = httpx.get(f"http://127.0.0.1:{port}/api/v1/targets").raise_for_status().json()["data"]
            return [target for target in targets["activeTargets"] if target["health"] != "unknown"]
        return []

    directory, deploy_directory = create_directory(), PROJECT_DIRECTORY / "deploy"
    host_names = "DNS:localhost"
    command = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout api.key -out moefed-ca.pem"
        f" -addext basicConstraints=CA:FALSE -addext subjectAltName={host_names}"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    cluster = PublicCluster()
    (directory / "moefed-token").write_text(
        tomllib.loads((cluster.directory / "admin.toml").read_text())["auditor_token"]
    )
    config = (deploy_directory / "prometheus.yml").read_text().replace("/etc/prometheus", str(directory))
    config = re.sub(r"(?:( +)- node-.*\n)+", rf"\1- 127.0.0.1:{cluster.get_node('n1').api_port}\n", config)
    (directory / "prometheus.yml").write_text(config.replace("moefed.meridale.example", "localhost"))
    shutil.copy(deploy_directory / "alerts.yml", directory)
    [port] = allocate_ports(1)
    arguments = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    arguments.append(f"--web.listen-address=127.0.0.1:{port}")
    subprocess.Popen(arguments, cwd=directory, stderr=subprocess.DEVNULL)
    [target] = wait_until(list_scraped_targets, 60)
    assert target["health"] == "up", f"the running node is {target['health']}: {target['lastError']}"


def test_total_outage_raises_critical_alert():
    """Regression: if every node is down, MoefedNoQuorum does not become pending, nor does any other critical alert."""

    def query_labels(expression):
        with contextlib.suppress(httpx.HTTPError):
            response = httpx.get(f"http://127.0.0.1:{port}/api/v1/query", params={"query": expression})
            return [series["metric"] for series in response.raise_for_status().json()["data"]["result"]]
        return []

    directory, deploy_directory = create_directory(), PROJECT_DIRECTORY / "deploy"
    cluster = Cluster()
    (directory / "moefed-token").write_text(
        tomllib.loads((cluster.directory / "admin.toml").read_text())["auditor_token"]
    )
    shutil.copy(cluster.directory / "ca.pem", directory / "moefed-ca.pem")
    shutil.copy(deploy_directory / "alerts.yml", directory)
    config = (deploy_directory / "prometheus.yml").read_text().replace("/etc/prometheus", str(directory))
    targets = "".join(rf"\1- 127.0.0.1:{node.api_port}\n" for node in cluster.nodes)
    config = re.sub(r" +server_name: .*\n", "", re.sub(r"(?:( +)- node-.*\n)+", targets, config))
    (directory / "prometheus.yml").write_text("global: {evaluation_interval: 1s}\n" + config.replace("15s", "5s"))
    [port] = allocate_ports(1)
    arguments = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    arguments.append(f"--web.listen-address=127.0.0.1:{port}")
    subprocess.Popen(arguments, cwd=directory, stderr=subprocess.DEVNULL)
    wait_until(lambda: len(query_labels("moefed_ledger_has_quorum == 1")) == 3, 60)
    stopped_names = cluster.node_names
    cluster.stop_nodes(*stopped_names)
    wait_until(lambda: len(query_labels('ALERTS{alertname="MoefedNodeDown"}')) >= len(stopped_names))
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: query_labels('ALERTS{alertname="MoefedNoQuorum"}'), 15)
    names = sorted({labels["alertname"] for labels in query_labels("ALERTS")})
    assert "MoefedNoQuorum" in names, f"the pending alerts without a quorum are {names}"
