"""Runs synthetic workloads in several studies of one local cluster, and checks each study's history.

    python experiments/concurrent-studies/run.py --binary target/release/moefed alone beside alone beside

| Scenario | Studies |
|---|---|
| alone | `first` runs `meridale`, and the default study is idle |
| beside | `first` and `second` run `meridale` with different seeds, and `third` runs `hot-experts` |
| default | The default study runs `meridale`, and no other exists. Any release can run this |
| idle | Like `alone`, beside 30 further studies without sites |
| faults | Like `beside`, but `first` runs `failures`, whose faults hit the nodes of all studies |

All studies have the same site accounts and state directories. journal/studies.md has the results.
"""

import argparse
import json
import os
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

NODE_COUNT = 5
SCENARIOS = {
    "alone": {"first": "meridale"},
    "beside": {"first": "meridale", "second": "meridale", "third": "hot-experts"},
    "default": {"default": "meridale"},
    "idle": {"first": "meridale"},
    "faults": {"first": "failures", "second": "meridale", "third": "hot-experts"},
}


def write_description(directory: Path, site_count: int) -> None:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2 * NODE_COUNT)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    text = 'format = 1\nsites_file = "sites.csv"\n'
    for index in range(NODE_COUNT):
        text += f'[[nodes]]\nname = "node-{index}"\ndata_directory = "{directory}/data-{index}"\n'
        text += f'api_address = "{addresses[2 * index]}"\npeer_address = "{addresses[2 * index + 1]}"\n'
    (directory / "cluster.toml").write_text(text)
    (directory / "sites.csv").write_text("site\n" + "".join(f"site-{index:03}\n" for index in range(site_count)))


def run_scenario(scenario: str, options: argparse.Namespace, directory: Path, stack: ExitStack) -> dict:
    workloads = SCENARIOS[scenario]
    measured_study = next(iter(workloads))

    def start_command(study: str, *arguments: object) -> subprocess.Popen:
        command, environment = [options.binary, *map(str, arguments)], os.environ | {"MOEFED_STUDY": study}
        with (directory / "log").open("a") as log:
            process = subprocess.Popen(command, cwd=directory, env=environment, stdout=subprocess.PIPE, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.terminate)
        return process

    def wait_for_success(process: subprocess.Popen) -> bytes:
        output, _ = process.communicate()
        if process.returncode:
            raise RuntimeError(f"{process.args}: {output.decode()}\n{(directory / 'log').read_text()[-3000:]}")
        return output

    def start_role(study: str, role: str, *arguments: object) -> subprocess.Popen:
        seed = 1 + list(workloads).index(study) if study in workloads else 0
        shape = ["--sites", options.sites, "--experts", options.experts, "--expert-bytes", options.expert_bytes]
        workload = ["--workload", workloads.get(study, "meridale"), "--seed", seed, "--rounds", options.rounds, *shape]
        return start_command(
            study, "simulate", role, "--deployment", ".", *workload, "--round-duration", options.period, *arguments
        )

    write_description(directory, options.sites)
    wait_for_success(start_command("", "cluster", "provision", "--description", "cluster.toml", "--privacy", "public"))
    nodes = [
        start_role(
            measured_study, "node", "--name", f"node-{index}", "--history", f"{measured_study}-node-{index}.jsonl"
        )
        for index in range(NODE_COUNT)
    ]
    idle_studies = [f"idle-{index}" for index in range(30 * (scenario == "idle"))]
    for study in dict.fromkeys(["default", *idle_studies, *workloads]):
        wait_for_success(start_role(study, "create"))
    sites = [start_role(study, "sites", "--history", f"{study}-sites.jsonl") for study in workloads]
    for process in sites:
        process.stdout.readline()
    observers = [start_role(study, "observe", "--history", f"{study}-observer.jsonl") for study in workloads]
    for process in observers + sites:
        wait_for_success(process)
    for process in nodes:
        process.terminate()
        process.wait()

    results = {"scenario": scenario, "load_average": round(os.getloadavg()[0])}
    for study in workloads:
        histories = sorted(directory.glob(f"{study}-*.jsonl"))
        report = json.loads(start_command(study, "simulate", "check", "--json", *histories).communicate()[0])
        keys = ["violations", "faults_injected", "on_time_fraction", "overhead_seconds", "server_cpu_seconds"]
        results[study] = {key: report.get(key) for key in keys}
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", type=os.path.abspath, required=True)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--experts", type=int, default=64)
    parser.add_argument("--expert-bytes", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--period", default="8s")
    options = parser.parse_args()
    for scenario in options.scenarios:
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            print(json.dumps(run_scenario(scenario, options, Path(directory), stack)), flush=True)


if __name__ == "__main__":
    main()
