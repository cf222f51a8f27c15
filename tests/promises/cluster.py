"""A cluster provisioned as docs/operator-guide.md describes, with its CLI and its HTTP API.

Each run has its own loopback address, so no concurrent run can take the port of a killed node.
"""

import contextlib
import dataclasses
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from collections import Counter
from pathlib import Path

from safetensors.numpy import save_file

from .network import RelayNetwork

INITIAL_NODE_COUNT = 5
DEFAULT_CAPACITY = 100
MAX_STALENESS = 1
# Only a defect exceeds this timeout: recovery takes seconds, also on a loaded machine.
PROGRESS_TIMEOUT_SECONDS = 240
RETRYABLE_STATUSES = {None, 429, 503}
KILL_POLL_SECONDS = 0.005
BOOT_RECORD_DIRECTORY = Path(f"/dev/shm/moefed-{os.geteuid()}")


class ProgressError(Exception):
    """The cluster did not reach an expected state although no fault was active."""


def wait_until(get_result, description, interval_seconds=0.2):
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise ProgressError(f"timeout after {PROGRESS_TIMEOUT_SECONDS} s waiting for {description}")
        time.sleep(interval_seconds)
    return result


class Cluster:
    def __init__(self, binary, directory, history, site_count, layout, has_api_relays=False):
        """With `has_api_relays`, the CLI reaches the nodes through relays, which count its bytes."""
        self.layout, self.has_api_relays = layout, has_api_relays
        self.binary, self.directory, self.history = binary, directory, history
        self.site_names = [f"site-{index:02}" for index in range(site_count)]
        self.host = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        self.free_ports = (port for port in range(5000, 10000) if self.is_port_free(port))
        self.ports = {}
        self.processes = {}
        self.network = RelayNetwork()
        self.settings, self.retained_rounds = "", None
        self.capacities, self.zones = {}, {}
        self.tokens = {}

    def is_port_free(self, port):
        try:
            socket.create_server((self.host, port)).close()
        except OSError:
            return False
        return True

    def create_cluster(self, seed, retained_rounds, replace_node_after, refuses_outliers=False):
        """Create the cluster with paused rounds. One voter starts late, and one loses its disk right afterwards."""
        self.history.record_event("layout", layout=dataclasses.asdict(self.layout))
        self.retained_rounds = retained_rounds
        self.settings = (
            f'round_duration = "2s"\nreplace_node_after = "{replace_node_after}"\n'
            f"max_staleness = {MAX_STALENESS}\nretained_rounds = {retained_rounds}\n"
        )
        if not refuses_outliers:
            # The sites send counts and deltas at the limits of the merge rule, which must reach the sums.
            self.settings += "outlier_count_factor = 0\noutlier_rms_factor = 0\n"
        (self.directory / "sites.csv").write_text("\n".join(["site", *self.site_names]))
        names = self.provision_nodes(len(self.zones) or INITIAL_NODE_COUNT)
        late_node, lost_node, *other_nodes = random.Random(f"{seed}/creation").sample(names, len(names))
        for name in [lost_node, *other_nodes]:
            self.start_node(name)
        admin = tomllib.loads((self.directory / "admin.toml").read_text())
        self.tokens = {"operator": admin["operator_token"], "auditor": admin["auditor_token"], "anonymous": None}
        for name in self.site_names:
            self.tokens[name] = tomllib.loads((self.directory / f"sites/{name}.toml").read_text())["token"]
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        save_file(self.layout.create_initial_weights(), self.directory / "model.safetensors")
        init = ["cluster", "init", "--model", "model.safetensors", "--stripe-bytes", self.layout.stripe_bytes]
        self.history.record_event("init_without_voter", node=late_node, **self.run_command(*init, timeout_seconds=1))
        self.start_node(late_node)
        self.require_command(*init)
        self.kill_nodes([lost_node])
        self.require_command("round", "pause")
        self.wipe_data_directory(lost_node)
        self.start_node(lost_node)
        self.wait_until_ready()

    def provision_nodes(self, node_count):
        names = [f"node-{len(self.ports) + offset}" for offset in range(node_count)]
        for name in names:
            ports = self.ports[name] = {role: next(self.free_ports) for role in ("api", "relay", "peer")}
            self.network.send_update(relay=[name, self.host, ports["relay"], ports["peer"]])
            ports["public"] = next(self.free_ports) if self.has_api_relays else ports["api"]
            if self.has_api_relays:
                self.network.send_update(relay=[f"{name}/api", self.host, ports["public"], ports["api"]])
        self.write_description()
        return names

    def forget_removed_nodes(self, member_names):
        self.ports = {name: self.ports[name] for name in member_names}
        self.write_description()

    def write_description(self, resources=""):
        description = f'format = 1\nsites_file = "sites.csv"\n[settings]\n{self.settings}{resources}'
        for name, ports in self.ports.items():
            description += (
                f'[[nodes]]\nname = "{name}"\n'
                f'api_address = "{self.host}:{ports["public"]}"\napi_listen_address = "{self.host}:{ports["api"]}"\n'
                f'peer_address = "{self.host}:{ports["relay"]}"\npeer_listen_address = "{self.host}:{ports["peer"]}"\n'
            )
            if name in self.zones:
                description += f'zone = "{self.zones[name]}"\n'
            if name in self.capacities:
                description += f"capacity = {self.capacities[name]}\n"
        (self.directory / "cluster.toml").write_text(description)
        self.require_command("cluster", "provision", "--description", "cluster.toml", "--privacy", "consortium")

    def restart_with_buffer_memory(self, names, buffer_memory_bytes):
        """Restart nodes with this `buffer_memory_bytes`. Their next start restores the default."""
        self.write_description(f"[resources]\nbuffer_memory_bytes = {buffer_memory_bytes}\n")
        self.kill_nodes(names)
        for name in names:
            self.start_node(name)
        for name in names:
            self.require_response(name, "anonymous", "GET", "/healthz")
        self.write_description()

    def get_data_directory(self, name):
        return self.directory / "nodes" / name / "data"

    def wipe_data_directory(self, name):
        shutil.rmtree(self.get_data_directory(name))
        self.get_data_directory(name).mkdir()

    def remove_boot_record(self, name):
        """Remove what a reboot of this stopped node's machine would."""
        for path in BOOT_RECORD_DIRECTORY.glob(f"ledger-*-{self.host}:{self.ports[name]['relay']}"):
            path.unlink()

    def get_running_nodes(self):
        return sorted(self.processes.copy())

    def start_node(self, name):
        with (self.directory / f"{name}.log").open("a") as log:
            command = [self.binary, "node", "--config", f"nodes/{name}/node.toml"]
            self.processes[name] = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)

    def kill_nodes(self, names):
        processes = {name: self.processes.pop(name) for name in names}
        for process in processes.values():
            process.kill()
        for name, process in processes.items():
            self.history.record_event("node_exit", node=name, exit_status=process.wait())

    def terminate_nodes(self, names):
        """Send SIGTERM. A node that has not exited after the progress timeout is killed."""
        processes, start = {name: self.processes.pop(name) for name in names}, time.monotonic()
        for process in processes.values():
            process.terminate()
        for name, process in processes.items():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(PROGRESS_TIMEOUT_SECONDS)
            process.kill()
            self.history.record_event("node_termination", node=name, start=start, exit_status=process.wait())

    def pause_node(self, name):
        process = self.processes[name]
        process.send_signal(signal.SIGSTOP)
        if process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_node(self, name):
        self.processes[name].send_signal(signal.SIGCONT)
        if (exit_status := self.processes[name].returncode) is not None:
            raise ProgressError(f"{name} ended with status {exit_status} while it was paused")

    def set_blocked_links(self, links):
        """Block the pairs of (connecting node, accepting node). No node may start or stop while any is blocked."""
        process_ids = {name: process.pid for name, process in self.processes.items()}
        self.network.send_update(blocked_links=links, process_ids=process_ids)

    @contextlib.contextmanager
    def limit_peer_rate(self, name, bytes_per_second):
        """Limit the total rate of a node's peer connections. That node may not stop, and no link may be blocked."""
        self.network.send_update(rate_limit=[name, bytes_per_second], process_ids={name: self.processes[name].pid})
        yield
        self.network.send_update(rate_limit=None, process_ids={})

    def get_api_bytes(self):
        """Return the bytes that the CLI has sent to each node so far. It requires `has_api_relays`."""
        received_bytes = self.network.send_update()
        return Counter({name: received_bytes[f"{name}/api"] for name in self.ports})

    def stop_cluster(self):
        self.kill_nodes(self.get_running_nodes())
        self.network.stop_relays()
        for name in self.ports:
            self.remove_boot_record(name)

    def run_command(self, *arguments, timeout_seconds=20, should_kill=None):
        """Run the CLI, and kill it once `should_kill(elapsed_seconds)` is true.

        `exit_status` is then "killed". It is "hung" if the command ignores its timeout.
        """
        arguments = [*map(str, arguments), "--json", "--timeout", f"{timeout_seconds}s"]
        result = {"arguments": arguments, "start": time.monotonic(), "output": None}
        environment = {name: value for name, value in os.environ.items() if not name.startswith("MOEFED_")}
        with subprocess.Popen(
            [self.binary, *arguments],
            cwd=self.directory,
            env=environment | {"NO_PROXY": self.host},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            while "exit_status" not in result:
                try:
                    stdout, stderr = process.communicate(timeout=KILL_POLL_SECONDS if should_kill else 1)
                    result |= {"exit_status": process.returncode, "output": json.loads(stdout or "null")}
                    if process.returncode:
                        result["stderr"] = stderr[-1000:]
                except subprocess.TimeoutExpired:
                    elapsed_seconds = time.monotonic() - result["start"]
                    if elapsed_seconds > timeout_seconds + PROGRESS_TIMEOUT_SECONDS:
                        result["exit_status"] = "hung"
                    elif should_kill and should_kill(elapsed_seconds):
                        result["exit_status"] = "killed"
            process.kill()
        return result | {"end": time.monotonic()}

    def require_command(self, *arguments):
        result = self.run_command(*arguments, timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
        self.history.record_event("command", **result)
        if result["exit_status"] != 0:
            raise ProgressError(f"command failed: {result}")
        return result["output"]

    def send_request(self, node, account, method, path, body=None, timeout_seconds=3, is_binary=False):
        """Send one request. `status` is None if no response arrived.

        `output` is the parsed JSON. Any other body is returned with `is_binary`, and is otherwise None.
        """
        result = {"node": node, "account": account, "request": f"{method} {path}", "start": time.monotonic()}
        headers = {"Authorization": f"Bearer {self.tokens[account]}"} if self.tokens[account] else {}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        port = self.ports[node]["api"]
        connection = http.client.HTTPSConnection(self.host, port, timeout=timeout_seconds, context=self.tls_context)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            output = json.loads(content) if is_json else content if is_binary else None
            result |= {"status": response.status, "output": output}
            result["slow_nodes"] = response.getheader("moefed-slow-nodes")
        except (OSError, http.client.HTTPException):
            result |= {"status": None, "output": None}
        finally:
            connection.close()
        return result | {"end": time.monotonic()}

    def require_response(self, node, account, method, path, body=None, is_binary=False):
        def get_final_response():
            response = self.send_request(node, account, method, path, body, timeout_seconds=30, is_binary=is_binary)
            return None if response["status"] in RETRYABLE_STATUSES else response

        return wait_until(get_final_response, f"{method} {path} on {node}")

    def get_status(self):
        """Return the output of `moefed status`, or None if it fails or shows no leader."""
        result = self.run_command("status", timeout_seconds=5)
        return result["output"] if result["exit_status"] == 0 and result["output"]["ledger_leader"] else None

    def wait_for_next_version(self):
        """Return as soon as a node reports the publication of another version."""
        node = self.get_running_nodes()[0]
        version = self.require_response(node, "operator", "GET", "/v1/round")["output"]["version"]
        path = f"/v1/round?min_version={version + 1}&wait_ms=10000"
        wait_until(
            lambda: self.require_response(node, "operator", "GET", path)["output"]["version"] > version,
            f"version {version + 1}",
        )

    def wait_until_ready(self):
        """Wait until exactly the running nodes are members and all are ready, and return that status."""
        last_status = None

        def get_ready_status():
            nonlocal last_status
            last_status = self.get_status()
            readiness = {node["name"]: node["ready"] for node in last_status["nodes"]} if last_status else None
            return last_status if readiness == dict.fromkeys(self.processes, True) else None

        try:
            return wait_until(get_ready_status, "every node to be ready")
        except ProgressError:
            self.history.record_event("stalled_status", **self.run_command("status"))
            raise
