"""A provisioned cluster of node processes on loopback ports.

MOEFED_BINARY names the binary, MOEFED_PREVIOUS_BINARY an earlier release, and MOEFED_TEST_PORTS a range such as
23000-23999.
"""

import atexit
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

BINARY = os.environ["MOEFED_BINARY"]
PREVIOUS_BINARY = os.environ.get("MOEFED_PREVIOUS_BINARY")
IS_CONTROL = "--control" in sys.argv
os.environ["NO_PROXY"] = os.environ["no_proxy"] = "127.0.0.1"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def exit_on_harness_error(*exception):
    """Exit status 1 is reserved for a reproduced bug."""
    traceback.print_exception(*exception)
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_harness_error


def create_directory():
    directory = Path(tempfile.mkdtemp(prefix="moefed-"))
    atexit.register(shutil.rmtree, directory, True)
    return directory


def find_free_ports(count):
    first_port, last_port = map(int, os.environ.get("MOEFED_TEST_PORTS", "23000-23999").split("-"))
    ports = []
    for port in random.sample(range(first_port, last_port + 1), last_port + 1 - first_port):
        with socket.socket() as listener:
            try:
                listener.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError(f"fewer than {count} ports are free in {first_port}-{last_port}")


def build_tensors(value, experts=range(4), expert_count=4, size=64):
    return {"gate.weight": np.full((expert_count, 2), value, "f4")} | {
        f"experts.{e}.w": np.full(size, value, "f4") for e in experts
    }


def run_command(*arguments, directory=None, binary=BINARY, check=False, timeout=120, environment=None):
    if environment is None:
        environment = {}
    result = subprocess.run(
        [binary, *map(str, arguments)],
        cwd=directory,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        env=os.environ | environment,
    )
    result.text = (result.stdout + result.stderr).strip()
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.text}")
    return result


def wait_until(predicate, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {timeout} s")
        time.sleep(0.1)
    return result


class Cluster:
    def __init__(
        self, model=None, site_count=3, node_count=3, description="", binary=BINARY, init_options=(), privacy="public"
    ):
        self.directory, self.binary, self.processes, self.description = create_directory(), binary, {}, description
        ports = find_free_ports(2 * node_count)
        self.ports = {f"n{index}": ports[2 * index : 2 * index + 2] for index in range(node_count)}
        (self.directory / "sites.csv").write_text("site\n" + "".join(f"s{index}\n" for index in range(site_count)))
        atexit.register(self.stop_nodes)
        self.provision_nodes(*(("--privacy", privacy) if privacy and binary == BINARY else ()))
        self.start_nodes()
        save_file(model or build_tensors(0.0), self.directory / "model.safetensors")
        self.run_command("cluster", "init", "--model", "model.safetensors", *init_options, check=True)

    def provision_nodes(self, *options):
        (self.directory / "cluster.toml").write_text(
            f'format = 1\nsites_file = "sites.csv"\n{self.description}\n'
            + "".join(
                f'[[nodes]]\nname = "{name}"\napi_address = "127.0.0.1:{api}"\npeer_address ='
                f' "127.0.0.1:{peer}"\ndata_directory = "{self.directory}/data/{name}"\n'
                for name, (api, peer) in self.ports.items()
            )
        )
        return self.run_command("cluster", "provision", "--description", "cluster.toml", *options, check=True)

    def run_command(self, *arguments, **options):
        return run_command(*arguments, **{"directory": self.directory, "binary": self.binary} | options)

    def print_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        print(f"$ moefed {' '.join(map(str, arguments))}  [exit {result.returncode}]\n{result.text}", flush=True)
        return result

    def request_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", check=True, **options).stdout)

    def get_status(self, **options):
        return json.loads(self.run_command("status", "--json", "--timeout", "5s", **options).stdout or "{}")

    def start_nodes(self, *names, binary=None):
        for name in names or self.ports:
            with (self.directory / f"{name}.log").open("a") as log:
                command = [binary or self.binary, "node", "--config", self.directory / "nodes" / name / "node.toml"]
                self.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log)

    def stop_nodes(self, *names):
        for name in names or list(self.processes):
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def list_exited_nodes(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def wipe_nodes(self):
        self.stop_nodes()
        shutil.rmtree(self.directory / "data")
        self.start_nodes()

    def get_kit(self, index):
        return self.directory / "sites" / f"s{index}.toml"

    def open_sites(self, count, **options):
        import moefed

        return [moefed.Site(self.get_kit(index), **{"timeout_seconds": 20} | options) for index in range(count)]

    def close_round(self):
        return self.request_json("round", "close")["version"]

    def run_round(self, sites, loss=None, delta=0.125):
        """Each site reports `loss` for the latest version and submits `delta`. Returns the published version."""
        for site in sites:
            version = site.sync().version
            if loss is not None:
                site.report_metrics({"loss": loss}, version=version, record_count=100)
            site.submit(version, build_tensors(delta), tokens=dict.fromkeys(range(4), 100))
        return self.close_round()

    def submit_delta(self, index, delta=0.125, *, record_count=None, **options):
        """Syncs and submits through the command line. Returns the result of the first command that fails, or of `site
        submit`.
        """
        common = ("--config", self.get_kit(index), "--json", "--timeout", "10s")
        result = self.run_command("site", "sync", "--output", f"s{index}-model.safetensors", *common, **options)
        if result.returncode:
            return result
        save_file(build_tensors(delta), self.directory / f"s{index}-deltas.safetensors")
        (self.directory / f"s{index}-tokens.json").write_text(json.dumps(dict.fromkeys(range(4), 100)))
        files = ("--deltas", f"s{index}-deltas.safetensors", "--tokens", f"s{index}-tokens.json")
        if record_count is not None:
            (self.directory / f"s{index}-records.json").write_text(json.dumps(dict.fromkeys(range(4), record_count)))
            files += ("--records", f"s{index}-records.json")
        return self.run_command(
            "site", "submit", "--base-version", json.loads(result.stdout)["version"], *files, *common, **options
        )

    def export_model(self, version):
        self.run_command("model", "export", "--version", version, "--output", "export.safetensors", check=True)
        return load_file(self.directory / "export.safetensors")


def report_result(is_bug, text):
    print(("BUG: " if is_bug else "OK: ") + text)
    sys.exit(int(bool(is_bug)))


def wait_until_ready(cluster):
    def is_ready():
        status = cluster.get_status()
        return status.get("ledger_leader") and all(node["ready"] for node in status["nodes"])

    wait_until(is_ready, 60)


def upgrade_cluster(cluster):
    """Follows steps 2 and 3 of docs/upgrading.md, and waits until the feature level has risen."""
    previous_level, cluster.binary = cluster.get_status().get("feature_level") or 1, BINARY
    for name in cluster.ports:
        wait_until_ready(cluster)
        cluster.stop_nodes(name)
        cluster.start_nodes(name)
        time.sleep(1)
    wait_until_ready(cluster)
    wait_until(lambda: (cluster.get_status().get("feature_level") or 1) > previous_level)


def start_next_study(cluster, backup="backups/first-study"):
    """Follows docs/study.md, and returns the next study's first version."""
    for arguments in [("study", "finish"), ("backup", "create", backup), ("backup", "verify", backup)]:
        cluster.run_command(*arguments, check=True)
    cluster.wipe_nodes()
    return cluster.request_json("study", "start", "--after", backup, "--model", "model.safetensors")["version"]


def has_sent_action(sent_directory):
    """Ignores the entry that a command writes before its first read, whose incarnation is unknown."""
    unknown_incarnation = 2**64 - 1
    for path in sent_directory.glob("*.json"):
        with contextlib.suppress(FileNotFoundError):
            if json.loads(path.read_text())["incarnation"] != unknown_incarnation:
                return True
    return False


def start_proxy(is_link_down):
    """Starts a CONNECT proxy to loopback ports, and returns the environment that selects it.

    It closes a connection instead of relaying bytes to the client while `is_link_down()` is true.
    """
    listener = socket.create_server(("127.0.0.1", find_free_ports(1)[0]))

    def relay_bytes(source, destination, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not (is_response and is_link_down()):
                destination.sendall(data)
        for stream in (source, destination):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def serve_connection(client):
        with client, contextlib.suppress(OSError, IndexError):
            port = int(client.recv(65536).split()[1].rsplit(b":", 1)[1])
            server = socket.create_connection(("127.0.0.1", port))
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=relay_bytes, args=(client, server, False), daemon=True).start()
            relay_bytes(server, client, True)

    def accept_connections():
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    return {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}
