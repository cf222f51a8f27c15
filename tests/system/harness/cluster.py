"""A provisioned cluster of node processes, which an operator and sites use through the command line."""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from safetensors.numpy import load_file, save_file

import moefed
from system.harness.commands import BINARY, create_directory, run_command
from system.harness.expectations import wait_until
from system.harness.node import Node
from system.harness.tensors import create_constant_tensors


def format_table(name, values):
    return f"[{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()) if values else ""


class Cluster:
    """Nodes `n0`, `n1`... and sites `s0`, `s1`... A `site` parameter is a site's index or name."""

    command_timeout_seconds = 170

    def __init__(
        self,
        model=None,
        *,
        site_count=3,
        node_count=3,
        settings=None,
        resources=None,
        description="",
        init_options=(),
        privacy="public",
        binary=BINARY,
        disk_mib=0,
        file_system="tmpfs",
        zones=None,
        node_launcher=(),
        first_group_id=None,
        directory=None,
    ):
        """Provisions and starts the nodes, and runs `cluster init` with `init_options`.

        `model` is a dictionary of arrays or a checkpoint's path, by default `create_constant_tensors(0)`. `settings`
        and `resources` are tables of cluster.toml, and `description` is further text for it. `disk_mib` is the size of
        each node's own `file_system`, or a list of sizes. `node_launcher` is a prefix of each node's command line.
        With `first_group_id`, each node runs under that id plus its index, by which a packet filter recognizes it.
        """
        self.directory, self.binary, self.node_launcher = directory or create_directory(), binary, node_launcher
        self.settings, self.resources, self.description = settings or {}, resources or {}, description
        self.first_group_id = first_group_id
        disk_sizes = disk_mib if isinstance(disk_mib, list) else [disk_mib] * node_count
        self.nodes = [
            Node(self, index, disk_sizes[index], zones and zones[index], file_system=file_system)
            for index in range(node_count)
        ]
        """The nodes of cluster.toml."""
        self.all_nodes = list(self.nodes)
        """Also has the nodes that a test has removed from `nodes`."""
        self.sites = [f"s{index}" for index in range(site_count)]
        (self.directory / "sites.csv").write_text("\n".join(["site", *self.sites, ""]))
        self.provision_nodes(*["--privacy", privacy] * bool(privacy))
        self.start_nodes()
        if not isinstance(model, Path):
            save_file(model or create_constant_tensors(0.0), self.directory / "model.safetensors")
            model = "model.safetensors"
        self.cluster_id = self.request_json("cluster", "init", "--model", model, *init_options)["cluster_id"]

    # Commands

    def run_command(self, *arguments, **options):
        """Runs `moefed` in the operator's directory. It has the options and the result of `commands.run_command`."""
        defaults = {"directory": self.directory, "binary": self.binary, "timeout": self.command_timeout_seconds}
        result = run_command(*arguments, **defaults | options)
        print(f"$ moefed {' '.join(map(str, arguments))}  [exit {result.returncode}]\n{result.text[-2000:]}")
        return result

    def request_json(self, *arguments, **options):
        """Returns the JSON output of a command that must succeed."""
        return self.run_command("--json", *arguments, check=True, **options).json

    def run_json_command(self, *arguments, **options):
        """Returns the exit status, which is None after the timeout, and the JSON output or {"text": the output}."""
        try:
            result = self.run_command("--json", *arguments, **options)
        except subprocess.TimeoutExpired as error:
            return None, {"text": (error.stderr or b"").decode()[-600:]}
        try:
            return result.returncode, json.loads(result.stdout)
        except ValueError:
            return result.returncode, {"text": result.text[-1000:]}

    def start_command(self, *arguments, binary=None, environment=None):
        return subprocess.Popen(
            [binary or self.binary, *map(str, arguments)],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | (environment or {}),
        )

    # Nodes

    def provision_nodes(self, *options):
        text = f'format = 1\nsites_file = "sites.csv"\n{self.description}\n'
        text += format_table("settings", self.settings) + format_table("resources", self.resources)
        for node in self.nodes:
            text += (
                f'[[nodes]]\nname = "{node.name}"\napi_address = "127.0.0.1:{node.api_port}"\n'
                f'peer_address = "127.0.0.1:{node.peer_port}"\ndata_directory = "{node.data_directory}"\n'
            )
            text += f'zone = "{node.zone}"\n' if node.zone else ""
            text += f"capacity = {node.capacity}\n" if node.capacity else ""
        (self.directory / "cluster.toml").write_text(text)
        return self.run_command("cluster", "provision", "--description", "cluster.toml", *options, check=True)

    def create_node(self, **options):
        """Provisions another node with the options of `Node`, without starting it."""
        node = Node(self, len(self.all_nodes), **options)
        self.all_nodes.append(node)
        self.nodes = [*self.nodes, node]
        self.provision_nodes()
        return node

    @property
    def node_names(self):
        return [node.name for node in self.nodes]

    def get_node(self, name):
        return {node.name: node for node in self.all_nodes + self.nodes}[name]

    def select_nodes(self, names):
        return [self.get_node(name) for name in names] or self.nodes

    def start_nodes(self, *names, binary=None):
        """Starts the named nodes, or all."""
        for node in self.select_nodes(names):
            node.start_process(binary)

    def stop_nodes(self, *names):
        """Kills the named nodes, or all, at the same time."""
        for node in self.select_nodes(names):
            if node.process:
                node.process.kill()
        for node in self.select_nodes(names):
            node.kill_process()

    def remove_boot_records(self, *nodes):
        """Removes what a reboot of the machines of these stopped nodes would."""
        for node in nodes:
            for path in Path(f"/dev/shm/moefed-{os.geteuid()}").glob(f"ledger-{self.cluster_id}-*:{node.peer_port}"):
                path.unlink()

    def wipe_nodes(self):
        """Restarts all nodes without data, as a restore or a next study requires."""
        self.stop_nodes()
        for node in self.nodes:
            node.wipe_disk()
        self.start_nodes()

    def list_exited_nodes(self):
        return [node.name for node in self.all_nodes if node.process and not node.is_running()]

    # The operator

    def get_status(self, **options):
        return self.run_command("status", "--json", "--timeout", "5s", **options).json or {}

    def get_leader(self):
        name = self.get_status().get("ledger_leader")
        return next((node for node in self.all_nodes if node.name == name), None)

    def is_ready(self):
        status = self.get_status()
        return bool(status.get("ledger_leader")) and all(node["ready"] for node in status["nodes"])

    def wait_until_ready(self):
        wait_until(self.is_ready, 60)

    def close_round(self):
        return self.request_json("round", "close")["version"]

    def export_model(self, version, *options):
        path = self.directory / "export.safetensors"
        self.run_command("model", "export", "--version", version, "--output", path, *options, check=True)
        return load_file(path)

    def upgrade_nodes(self):
        """Follows docs/upgrading.md from the previous release to BINARY, and waits for a higher feature level."""
        previous_level, self.binary = self.get_status()["feature_level"], BINARY
        for node in self.nodes:
            self.wait_until_ready()
            node.kill_process()
            node.start_process()
            time.sleep(1)
        self.wait_until_ready()
        wait_until(lambda: self.get_status().get("feature_level", 0) > previous_level)

    def start_next_study(self, backup="backups/first-study"):
        """Follows docs/study.md, and returns the next study's first version."""
        for arguments in [("study", "finish"), ("backup", "create", backup), ("backup", "verify", backup)]:
            self.run_command(*arguments, check=True)
        self.wipe_nodes()
        return self.request_json("study", "start", "--after", backup, "--model", "model.safetensors")["version"]

    # Sites

    def get_site_name(self, site):
        return site if isinstance(site, str) else f"s{site}"

    def get_kit(self, site):
        return self.directory / "sites" / f"{self.get_site_name(site)}.toml"

    def get_state_directory(self, site):
        return self.get_kit(site).with_suffix(".state")

    def set_kit_address(self, site, port):
        """Makes `site` connect only to `port`."""
        text = re.sub(r"addresses = \[[^]]*\]", f'addresses = ["127.0.0.1:{port}"]', self.get_kit(site).read_text())
        self.get_kit(site).write_text(text.replace("connect_to_nodes = true", "connect_to_nodes = false"))

    def sync_site(self, site, *arguments, kit=None, **options):
        """Runs `moefed site sync`, which writes SITE.safetensors."""
        files = ("--config", kit or self.get_kit(site), "--output", f"{self.get_site_name(site)}.safetensors")
        return self.run_command("site", "sync", "--json", *files, *arguments, **options)

    def build_submit_arguments(self, site, base_version, deltas, tokens, name="input", kit=None):
        """Writes the input files, and returns the arguments of `moefed site submit`."""
        prefix = self.directory / f"{self.get_site_name(site)}-{name}"
        save_file(deltas, f"{prefix}.safetensors")
        Path(f"{prefix}.json").write_text(json.dumps(tokens))
        files = ["--deltas", f"{prefix}.safetensors", "--tokens", f"{prefix}.json"]
        return [
            "site",
            "submit",
            "--json",
            "--config",
            kit or self.get_kit(site),
            "--base-version",
            base_version,
            *files,
        ]

    def submit_files(self, site, base_version, deltas, tokens, *arguments, **options):
        """Runs `moefed site submit`."""
        return self.run_command(*self.build_submit_arguments(site, base_version, deltas, tokens), *arguments, **options)

    def sync_and_submit(self, site, delta=0.125, *, record_count=None, **options):
        """Adds `delta` to the default model. Returns the result of a failed `site sync`, or of `site submit`."""
        result, arguments = self.sync_site(site, "--timeout", "10s", **options), ["--timeout", "10s"]
        if result.returncode:
            return result
        if record_count is not None:
            records_path = self.directory / f"{self.get_site_name(site)}-records.json"
            records_path.write_text(json.dumps(dict.fromkeys(range(4), record_count)))
            arguments += ["--records", records_path]
        deltas, tokens = create_constant_tensors(delta), dict.fromkeys(range(4), 100)
        return self.submit_files(site, result.json["version"], deltas, tokens, *arguments, **options)

    def open_sites(self, count, **options):
        return [moefed.Site(self.get_kit(index), **{"timeout_seconds": 20} | options) for index in range(count)]

    def run_round(self, sites, loss=None, delta=0.125):
        """Each of `open_sites` reports `loss` for the latest version and submits `delta`. Returns the new version."""
        for site in sites:
            version = site.sync().version
            if loss is not None:
                site.report_metrics({"loss": loss}, version=version, record_count=100)
            site.submit(version, create_constant_tensors(delta), tokens=dict.fromkeys(range(4), 100))
        return self.close_round()
