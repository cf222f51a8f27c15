"""Runs scenarios on separate machines. Start it on every machine, with the same arguments except --host.

python experiments/separate-machines/run.py --host a1 --observer o --nodes a1 a2 a3 --sites b1 b2 \
    --output-directory results --runs meridale:1:target/release/moefed

The observer writes each run's histories, link rates and report, for summarize.py and timeline.py.
"""

import argparse
import gzip
import json
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from exchange import LINK_TEST_SECONDS, Exchange
from sampler import sample_machine
from scenarios import SCENARIOS

REPAIR_TIMEOUT_SECONDS = 600


class Run:
    def __init__(self, options, exchange, specification, directory):
        name, self.seed, binary = specification.split(":")
        self.options, self.exchange, self.directory = options, exchange, Path(directory)
        self.scenario, self.binary = SCENARIOS[name], Path(binary).resolve()
        self.nodes = options.nodes[: self.scenario.max_node_count]
        self.name = f"{name}.{self.binary.name}.{self.seed}"
        self.output_directory = options.output_directory.resolve() / self.name
        self.output_directory.mkdir(parents=True)
        self.history_path = self.output_directory / f"{options.host}.jsonl"

    def provide_file(self, name, contents=b""):
        self.exchange.files[f"{self.name}/{name}"] = contents

    def wait_for_observer(self, name):
        return self.exchange.wait_for_file(self.options.observer, f"{self.name}/{name}")

    def run_command(self, arguments):
        return subprocess.check_output([self.binary, *arguments.split()], cwd=self.directory)

    @contextmanager
    def start_role(self, arguments):
        command = [self.binary, "simulate", *arguments.split(), "--deployment", ".", "--workload", "workload.json"]
        command += ["--history", self.history_path]
        with (
            sample_machine(self.directory) as samples,
            subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE) as process,
        ):
            try:
                yield process
            finally:
                process.terminate()
                process.wait()
                self.provide_file("samples", json.dumps(samples).encode())
                self.provide_file("history", self.history_path.read_bytes())

    def provision_cluster(self):
        scenario, port = self.scenario, self.options.port
        options = f"{scenario.workload_options} {scenario.site_options} --seed {self.seed}"
        workload = json.loads(self.run_command(f"simulate {options} --print-workload"))
        if scenario.edit_workload:
            scenario.edit_workload(workload)
        (self.directory / "workload.json").write_text(json.dumps(workload))
        site_names = [f"site-{index:03}" for index in range(len(workload["sites"]))]
        (self.directory / "sites.csv").write_text("\n".join(["site", *site_names]))
        lines = ["format = 1", 'sites_file = "sites.csv"']
        if scenario.has_public_address:
            lines.append(f'public_address = "{self.nodes[0]}:{port + 1}"')
        lines += ["[settings]", "retained_rounds = 1", *scenario.settings]
        for index, host in enumerate(self.nodes):
            lines += ["[[nodes]]", f'name = "node-{index}"']
            lines += [f'api_address = "{host}:{port + 1}"', f'peer_address = "{host}:{port + 2}"']
            if scenario.zone_count:
                lines.append(f'zone = "zone-{index * scenario.zone_count // len(self.nodes)}"')
        (self.directory / "cluster.toml").write_text("\n".join(lines))
        self.run_command("cluster provision --description cluster.toml")
        self.provide_file("deployment", subprocess.check_output(["tar", "cz", "."], cwd=self.directory))

    def measure_links(self, phase):
        """Every node receives from three others at once. Then every site machine receives from three nodes."""
        host, start_time = self.options.host, float(self.wait_for_observer(f"link-test-time-{phase}"))
        is_node = host in self.nodes
        index = self.nodes.index(host) if is_node else 3 * self.options.sites.index(host)
        sources = [self.nodes[(index + offset) % len(self.nodes)] for offset in (1, 2, 3)]
        duplex_rates = self.exchange.measure_link(sources if is_node else [], start_time)
        download_rates = self.exchange.measure_link([] if is_node else sources, start_time + LINK_TEST_SECONDS + 0.3)
        self.provide_file(f"links-{phase}", json.dumps({"duplex": duplex_rates, "download": download_rates}).encode())

    def collect_links(self, hosts, phase):
        self.provide_file(f"link-test-time-{phase}", str(time.time() + 0.7).encode())
        links = [json.loads(rates) for rates in self.exchange.wait_for_files(hosts, f"{self.name}/links-{phase}")]
        (self.output_directory / f"links-{phase}.json").write_text(json.dumps(links))

    @contextmanager
    def silence_ports_after_fault(self):
        """The kernel acknowledges packets for a paused node. Dropping its replies makes it look like a lost machine."""
        rule = ["sport", f"{self.options.port + 1}-{self.options.port + 2}", "blackhole"]
        has_ended = threading.Event()

        def watch_history():
            while self.scenario.loses_machine and not has_ended.wait(0.02):
                if self.history_path.exists() and b'"fault"' in self.history_path.read_bytes():
                    subprocess.check_call(["ip", "rule", "add", *rule])
                    has_ended.wait()
                    subprocess.check_call(["ip", "rule", "delete", *rule])

        with ThreadPoolExecutor(1) as executor:
            watcher = executor.submit(watch_history)
            try:
                yield
            finally:
                has_ended.set()
            watcher.result()

    def record_repair(self):
        """Records the status until no stripe is on the lost node and every other node has all its data."""
        deadline, samples = time.monotonic() + REPAIR_TIMEOUT_SECONDS, []
        while time.monotonic() < deadline and not (samples and samples[-1]["is_repaired"]):
            command = [self.binary, "status", "--json"]
            nodes = json.loads(subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE).stdout)["nodes"]
            is_repaired = all(node["ready"] or node["stripe_count"] == 0 for node in nodes)
            samples.append({"time": time.time(), "is_repaired": is_repaired, "nodes": nodes})
            (self.output_directory / "repair.json").write_text(json.dumps(samples))
            time.sleep(2)

    def run_observer(self):
        hosts = self.nodes + self.options.sites
        self.provision_cluster()
        self.exchange.wait_for_files(hosts, f"{self.name}/installed")
        self.collect_links(hosts, "before")
        self.run_command("simulate create --deployment . --workload workload.json")
        self.provide_file("created")
        self.exchange.wait_for_files(self.options.sites, f"{self.name}/ready")
        with self.start_role("observe --close-early" if self.scenario.closes_early else "observe") as process:
            if process.wait() == 0 and self.scenario.records_repair:
                self.record_repair()
        self.provide_file("finished")
        for host, history in zip(hosts, self.exchange.wait_for_files(hosts, f"{self.name}/history"), strict=True):
            (self.output_directory / f"{host}.jsonl").write_bytes(history)
        for host, log in zip(self.nodes, self.exchange.wait_for_files(self.nodes, f"{self.name}/log"), strict=True):
            (self.output_directory / f"{host}.log").write_bytes(log)
        samples = [json.loads(text) for text in self.exchange.wait_for_files(hosts, f"{self.name}/samples")]
        machines = {"nodes": samples[: len(self.nodes)], "site machines": samples[len(self.nodes) :]}
        (self.output_directory / "samples.json.gz").write_bytes(gzip.compress(json.dumps(machines).encode()))
        self.collect_links(hosts, "after")

    def check_run(self):
        """Divides the recomputation among the site machines, and returns the exit status of the check."""
        directory, sites = self.output_directory, self.options.sites
        histories = [path.name for path in directory.glob("*.jsonl")]
        self.provide_file("histories", subprocess.check_output(["tar", "cz", *histories], cwd=directory))
        share_paths = [self.directory / f"{host}.bin" for host in sites]
        for path, share in zip(share_paths, self.exchange.wait_for_files(sites, f"{self.name}/share"), strict=True):
            path.write_bytes(share)
        command = [self.binary, "simulate", "check", *histories, "--report", "report.json"]
        return subprocess.call([*command, "--recomputation", *share_paths], cwd=directory)

    def extract_archive(self, name):
        subprocess.run(["tar", "xz"], input=self.wait_for_observer(name), cwd=self.directory, check=True)

    def run_node_or_sites(self):
        host, sites = self.options.host, self.options.sites
        self.extract_archive("deployment")
        self.provide_file("installed")
        self.measure_links("before")
        if host in self.nodes:
            with self.start_role(f"node --name node-{self.nodes.index(host)}"), self.silence_ports_after_fault():
                self.wait_for_observer("finished")
            self.provide_file("log", b"".join(path.read_bytes() for path in self.directory.glob("nodes/*/*.log")))
            self.measure_links("after")
        else:
            self.wait_for_observer("created")
            share = f"{sites.index(host)}/{len(sites)}"
            with self.start_role(f"sites --share {share} {self.scenario.site_options}") as process:
                self.provide_file("ready", process.stdout.readline())
                self.wait_for_observer("finished")
            self.measure_links("after")
            self.extract_archive("histories")
            histories = " ".join(path.name for path in self.directory.glob("*.jsonl"))
            self.run_command(f"simulate recompute {histories} --share {share} --output share.bin")
            self.provide_file("share", (self.directory / "share.bin").read_bytes())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine's name among the other arguments")
    parser.add_argument("--observer", required=True)
    parser.add_argument("--nodes", nargs="+", required=True)
    parser.add_argument("--sites", nargs="+", required=True, help="the machines that share the sites")
    parser.add_argument("--runs", nargs="+", required=True, metavar="SCENARIO:SEED:BINARY")
    parser.add_argument("--port", type=int, default=7442, help="the first of three ports")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--data-directory", default="/var/tmp")
    parser.add_argument("--site-data-directory", default="/dev/shm")
    options = parser.parse_args()
    exchange, exit_statuses = Exchange(options.port), []
    parent_directory = options.site_data_directory if options.host in options.sites else options.data_directory
    for specification in options.runs:
        with tempfile.TemporaryDirectory(dir=parent_directory, prefix=f"moefed-{options.port}-") as directory:
            run = Run(options, exchange, specification, directory)
            if options.host == options.observer:
                run.run_observer()
                exit_statuses.append(run.check_run())
            elif options.host in run.nodes + options.sites:
                run.run_node_or_sites()
    exchange.files["collected"] = b""
    exchange.wait_for_file(options.observer, "collected")
    # The observer's server must outlive the other machines' last request.
    time.sleep(1)
    raise SystemExit(max(exit_statuses, default=0))


if __name__ == "__main__":
    main()
