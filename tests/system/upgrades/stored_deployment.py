"""A deployment directory with three nodes, run by the binary of any release.

The ledger stores the nodes' addresses, so the ports are fixed. The caller provides a network namespace of its own.
"""

import json
import os
import shutil
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request
from functools import partial
from pathlib import Path

from system import harness

NODE_NAMES = ["node-0", "node-1", "node-2"]
API_ADDRESSES = [f"127.0.0.1:{7440 + index}" for index in range(len(NODE_NAMES))]
PEER_ADDRESSES = [f"127.0.0.1:{7450 + index}" for index in range(len(NODE_NAMES))]
# Detects a hang. It is no assertion on speed.
TIMEOUT_SECONDS = 120
wait_until = partial(harness.wait_until, timeout=TIMEOUT_SECONDS, interval=0.05)


class StoredDeployment:
    """Every path in a command is relative to `directory`, so that no stored file names a path of this machine."""

    def __init__(self, directory, binary):
        self.directory, self.binary, self.nodes = Path(directory), binary, []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_nodes()

    def start_process(self, command, **options):
        environment = os.environ | {"no_proxy": "*", "NO_PROXY": "*"} | options.pop("env", {})
        return subprocess.Popen(command, cwd=self.directory, env=environment, **options)

    def start_command(self, arguments):
        return self.start_process([self.binary, *arguments.split(), "--json"], stdout=subprocess.PIPE)

    def try_command(self, arguments):
        """Returns the exit status and the JSON result."""
        process = self.start_command(f"{arguments} --timeout {TIMEOUT_SECONDS}s")
        output = process.communicate()[0]
        return process.returncode, json.loads(output)

    def run_command(self, arguments, expected_status=0):
        status, result = self.try_command(arguments)
        assert status == expected_status, f"`moefed {arguments}` exited with {status}: {result}"
        return result

    def run_site_command(self, site, arguments, expected_status=0):
        return self.run_command(f"site {arguments} --config sites/{site}.toml", expected_status)

    def start_nodes(self):
        for name in NODE_NAMES:
            with (self.directory / f"{name}.log").open("a") as log:
                command = [self.binary, "node", "--config", f"nodes/{name}/node.toml"]
                self.nodes.append(self.start_process(command, stderr=log))

    def wait_until_ready(self):
        wait_until(lambda: all(node["ready"] for node in self.run_command("status")["nodes"]))

    def stop_nodes(self):
        for node in self.nodes:
            node.kill()
            node.wait()
        self.nodes = []

    def start_empty_nodes(self):
        self.stop_nodes()
        for name in NODE_NAMES:
            shutil.rmtree(self.directory / f"nodes/{name}/data")
        self.start_nodes()

    def read_token(self, config_path):
        config = tomllib.loads((self.directory / config_path).read_text())
        return config.get("token") or config["operator_token"]

    def send_request(self, token, path, body=None, node_index=0):
        """Returns the HTTP status and the JSON response. With `body`, the method is POST."""
        request = urllib.request.Request(
            f"https://{API_ADDRESSES[node_index]}/v1/{path}",
            data=body and body.encode(),
            headers={"authorization": f"Bearer {token}"},
        )
        # The recorded authority expires, and Python, unlike moefed, checks the validity of a trust anchor.
        handler = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)
        try:
            response = opener.open(request, timeout=TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def export_version(self, version):
        self.run_command(f"model export --version {version} --output export.safetensors")
        path = self.directory / "export.safetensors"
        tensors = read_tensors(path)
        path.unlink()
        return tensors


def read_tensors(path):
    """Returns the bytes of each tensor of a safetensors file, in hexadecimal."""
    contents = Path(path).read_bytes()
    data_offset = 8 + int.from_bytes(contents[:8], "little")
    header, data = json.loads(contents[8:data_offset]), contents[data_offset:]
    return {name: data[slice(*entry["data_offsets"])].hex() for name, entry in header.items() if name != "__metadata__"}
