"""A moefed cluster of separate processes on loopback, with command-line and HTTP clients.

MOEFED_BINARY names the binary. MOEFED_PORT_RANGE (default 21000-21999) limits the listening ports.
The scripts need numpy, safetensors and blake3. Exit statuses: 0 no violation, 1 violation, 2 harness error.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import zlib
from pathlib import Path

import numpy as np
from blake3 import blake3
from safetensors.numpy import save_file

EXPERT_COUNT, WIDTH = 8, 64


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(0.05)
    return result


def enter_mount_namespace():
    """Restarts the script in a private mount namespace, so that its tmpfs mounts end with it."""
    if "MOEFED_PRIVATE_MOUNTS" not in os.environ:
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        os.execvpe(
            "unshare", ["unshare", *options, sys.executable, *sys.argv], os.environ | {"MOEFED_PRIVATE_MOUNTS": "1"}
        )


def raise_priority():
    """Schedules this thread and its later children before the concurrent cases. It has no effect without root."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -15)


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


def allocate_ports(port_count):
    first_port, last_port = map(int, os.environ.get("MOEFED_PORT_RANGE", "21000-21999").split("-"))
    ports = []
    for port in random.sample(range(first_port, last_port + 1), last_port + 1 - first_port):
        with socket.socket() as listener:
            try:
                listener.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == port_count:
            return ports
    raise OSError(f"MOEFED_PORT_RANGE has fewer than {port_count} free ports")


def create_tensors(experts, scale, row_count=WIDTH):
    generator = np.random.default_rng()
    shapes = {"gate.weight": (EXPERT_COUNT, WIDTH)} | {
        f"experts.{expert}.weight": (row_count, WIDTH) for expert in experts
    }
    return {name: generator.standard_normal(shape, "f4") * np.float32(scale) for name, shape in shapes.items()}


def compute_submission_id(manifest):
    hasher = blake3(derive_key_context="moefed manifest 1")
    for text in (manifest["cluster_id"].encode(), manifest["site"].encode()):
        hasher.update(struct.pack("<Q", len(text)) + text)
    hasher.update(struct.pack("<QQ", manifest["base_version"], len(manifest["tokens"])))
    for expert in sorted(manifest["tokens"], key=int):
        hasher.update(struct.pack("<II", int(expert), manifest["tokens"][expert]))
    hasher.update(struct.pack("<Q", len(manifest["chunks"])))
    for chunk in manifest["chunks"]:
        hasher.update(struct.pack("<I32sI", chunk["stripe"], bytes.fromhex(chunk["hash"]), chunk["length"]))
    return hasher.update(struct.pack("<Q", manifest["nonce"])).hexdigest()


class Cluster:
    def __init__(
        self,
        node_count=3,
        sites=("north", "south"),
        resources=None,
        row_count=WIDTH,
        disk_megabytes=None,
        init_options=(),
        is_on_tmpfs=False,
        **settings,
    ):
        self.binary = str(Path(os.environ["MOEFED_BINARY"]).absolute())
        self.node_names, self.sites = [f"node-{index}" for index in range(node_count)], sites
        self.resources, self.settings, self.init_options = resources or {}, settings, init_options
        self.row_count, self.disk_megabytes, self.mount_points = row_count, disk_megabytes, []
        self.is_on_tmpfs = is_on_tmpfs
        self.environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        self.processes, self.ports, self.free_ports, self.thread_state = {}, {}, allocate_ports(24), threading.local()

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory(prefix="moefed-")
        self.directory = Path(self.temporary_directory.name)
        try:
            if self.is_on_tmpfs:
                self.mount_tmpfs(self.directory, "50%")
            (self.directory / "sites.csv").write_text("\n".join(["site", *self.sites, ""]))
            self.provision_nodes()
            admin = tomllib.loads((self.directory / "admin.toml").read_text())
            self.tokens = {
                site: tomllib.loads((self.directory / f"sites/{site}.toml").read_text())["token"] for site in self.sites
            }
            self.tokens.update(operator=admin["operator_token"], auditor=admin["auditor_token"])
            self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
            for name in self.node_names:
                self.start_node(name)
            save_file(create_tensors(range(EXPERT_COUNT), 1, self.row_count), self.directory / "model.safetensors")
            self.cluster_id = self.run_checked("cluster", "init", "--model", "model.safetensors", *self.init_options)[
                "cluster_id"
            ]
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_node(name)
        for mount_point in reversed(self.mount_points):
            subprocess.run(["umount", mount_point], check=True)
        self.temporary_directory.cleanup()

    def provision_nodes(self):
        text = 'format = 1\nsites_file = "sites.csv"\n'
        for table, values in (("settings", self.settings), ("resources", self.resources)):
            text += f"[{table}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
        for name in self.node_names:
            if name not in self.ports:
                self.ports[name] = self.free_ports.pop(), self.free_ports.pop()
            api_port, peer_port = self.ports[name]
            text += (
                f'[[nodes]]\nname = "{name}"\napi_address = "127.0.0.1:{api_port}"\npeer_address ='
                f' "127.0.0.1:{peer_port}"\n'
            )
        (self.directory / "cluster.toml").write_text(text)
        self.run_checked("cluster", "provision", "--description", "cluster.toml", "--privacy", "public")

    def get_data_directory(self, name):
        return self.directory / "nodes" / name / "data"

    def mount_tmpfs(self, mount_point, size):
        assert "MOEFED_PRIVATE_MOUNTS" in os.environ, f"the tmpfs at {mount_point} requires enter_mount_namespace"
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount_point], check=True)
        self.mount_points.append(mount_point)

    def start_node(self, name):
        data_directory = self.get_data_directory(name)
        if self.disk_megabytes and data_directory not in self.mount_points:
            data_directory.mkdir()
            self.mount_tmpfs(data_directory, f"{self.disk_megabytes}m")
        with (self.directory / f"{name}.log").open("a") as log:
            command = [self.binary, "node", "--config", self.directory / "nodes" / name / "node.toml"]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def kill_node(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def pause_nodes(self, names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume_nodes(self, names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def run_command(self, *arguments, timeout_seconds=60):
        """Returns the exit status and the JSON output."""
        result = subprocess.run(
            [self.binary, "--json", *map(str, arguments)],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        return result.returncode, json.loads(result.stdout) if result.stdout.strip() else {"stderr": result.stderr}

    def run_checked(self, *arguments):
        exit_status, output = self.run_command(*arguments)
        if exit_status:
            raise RuntimeError(f"moefed {arguments} exited with status {exit_status}: {output}")
        return output

    def send_request(self, node_name, method, path, account="operator", body=None, timeout_seconds=10):
        """Returns the HTTP status and the body. Each thread keeps one connection for each node."""
        connections = self.thread_state.__dict__
        connection = connections.pop(node_name, None) or http.client.HTTPSConnection(
            "127.0.0.1", self.ports[node_name][0], context=self.tls_context, timeout=timeout_seconds
        )
        headers = {"Authorization": f"Bearer {self.tokens[account]}", "moefed-feature-level": "3"}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"message": repr(error)}
        connections[node_name] = connection
        return response.status, json.loads(data) if "json" in response.getheader("content-type", "") else data

    def get_json(self, path, account="operator"):
        def request_once():
            status, body = self.send_request(random.choice(list(self.processes)), "GET", path, account)
            return [body] if status == 200 else None

        return wait_until(request_once, 30, f"GET {path}")[0]

    def wait_until_ready(self):
        def is_ready():
            status = self.get_json("/v1/status")
            return status["ledger_leader"] and all(node["ready"] for node in status["nodes"])

        wait_until(is_ready, 60, "every node to be ready")

    def wait_for_version(self, version):
        wait_until(lambda: self.get_json("/v1/round")["version"] >= version, 60, f"version {version}")

    def get_leader(self):
        return wait_until(lambda: self.get_json("/v1/status")["ledger_leader"], 30, "a ledger leader")

    def get_deadline(self):
        """Returns the open round's deadline on the clock of time.monotonic."""
        return time.monotonic() + self.get_json("/v1/round")["remaining_ms"] / 1000

    def sync_site(self, site):
        return self.run_checked("site", "sync", "--config", f"sites/{site}.toml", "--output", f"{site}.safetensors")[
            "version"
        ]

    def submit_deltas(self, site, base_version, scale=0.01, options=(), deltas=None, experts=(0,)):
        """Runs `moefed site submit`, and returns its JSON output."""
        save_file(
            deltas or create_tensors(experts, scale, self.row_count), self.directory / f"{site}-deltas.safetensors"
        )
        (self.directory / f"{site}-tokens.json").write_text(json.dumps(dict.fromkeys(experts, 100)))
        return self.run_command(
            "site",
            "submit",
            "--config",
            f"sites/{site}.toml",
            "--base-version",
            base_version,
            "--deltas",
            f"{site}-deltas.safetensors",
            "--tokens",
            f"{site}-tokens.json",
            *options,
        )[1]

    def build_submission(self, site, base_version, scale=0.01, experts=(0,), stripes_per_expert=1):
        """Returns the id, the manifest and the chunks by stripe of an HTTP submission. The gate has one stripe."""
        tensors = create_tensors(experts, scale, self.row_count)
        stripes = {0: tensors["gate.weight"]}
        for expert in experts:
            stripes.update(
                enumerate(
                    np.split(tensors[f"experts.{expert}.weight"], stripes_per_expert), 1 + expert * stripes_per_expert
                )
            )
        chunks = {
            stripe: struct.pack("<BBII", 1, 0, values.size, zlib.crc32(values.tobytes())) + values.tobytes()
            for stripe, values in stripes.items()
        }
        manifest = {
            "cluster_id": self.cluster_id,
            "site": site,
            "base_version": base_version,
            "tokens": {str(expert): 100 for expert in experts},
            "chunks": [
                {"stripe": stripe, "hash": blake3(data).hexdigest(), "length": len(data)}
                for stripe, data in chunks.items()
            ],
            "nonce": random.getrandbits(52),
        }
        return compute_submission_id(manifest), manifest, chunks


def run_case(find_violation):
    """Calls `find_violation(is_control)`, which returns a description of the violation or None, and exits."""
    try:
        violation = find_violation("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"VIOLATION: {violation}" if violation else "No violation.")
    sys.exit(1 if violation else 0)
