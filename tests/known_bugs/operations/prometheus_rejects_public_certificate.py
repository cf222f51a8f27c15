"""XC13: deploy/prometheus.yml scrapes no node whose `[api_certificate]` names only the host of `public_address`.

With --control the certificate names the nodes' host too. It needs `openssl` and `prometheus`.
"""

import atexit
import contextlib
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import httpx
from harness import IS_CONTROL, Cluster, create_directory, find_free_ports, report_result, wait_until


class PublicCluster(Cluster):
    def provision_nodes(self, *options):
        files = {"certificate_file": "moefed-ca.pem", "key_file": "api.key", "ca": "moefed-ca.pem"}
        section = "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
        self.description = f'public_address = "localhost:{self.ports["n0"][0]}"\n[api_certificate]\n{section}'
        return super().provision_nodes(*options)


def list_scraped_targets():
    with contextlib.suppress(httpx.HTTPError):
        targets = httpx.get(f"http://127.0.0.1:{port}/api/v1/targets").raise_for_status().json()["data"]
        return [target for target in targets["activeTargets"] if target["health"] != "unknown"]
    return []


os.environ["NO_PROXY"] = os.environ["no_proxy"] = "127.0.0.1,localhost"
directory, deploy_directory = create_directory(), Path(__file__).resolve().parents[3] / "deploy"
host_names = "DNS:localhost,IP:127.0.0.1" if IS_CONTROL else "DNS:localhost"
command = (
    "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout api.key -out moefed-ca.pem"
    f" -addext basicConstraints=CA:FALSE -addext subjectAltName={host_names}"
)
subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
cluster = PublicCluster()
(directory / "moefed-token").write_text(tomllib.loads((cluster.directory / "admin.toml").read_text())["auditor_token"])
config = (deploy_directory / "prometheus.yml").read_text().replace("/etc/prometheus", str(directory))
config = re.sub(r"(?:( +)- node-.*\n)+", rf"\1- 127.0.0.1:{cluster.ports['n1'][0]}\n", config)
(directory / "prometheus.yml").write_text(config.replace("moefed.meridale.example", "localhost"))
shutil.copy(deploy_directory / "alerts.yml", directory)
[port] = find_free_ports(1)
arguments = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
arguments.append(f"--web.listen-address=127.0.0.1:{port}")
atexit.register(subprocess.Popen(arguments, cwd=directory, stderr=subprocess.DEVNULL).kill)
[target] = wait_until(list_scraped_targets, 60)
report_result(target["health"] != "up", f"the running node is {target['health']}: {target['lastError']}")
