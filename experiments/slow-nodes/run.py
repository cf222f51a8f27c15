"""Runs one workload on nodes whose network links differ in speed, and prints the overhead of each round.

Each node has its own network namespace, and its link is limited in both directions by a token bucket. Sites are
unlimited apart from their own simulated links. It needs `ip` and `tc`, and runs inside a private namespace:

    unshare --map-root-user --net --mount python experiments/slow-nodes/run.py target/release/moefed \
        --slow follower --slow-mbps 160 -- --workload deadline-burst --sites 60
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def create_network(node_count: int) -> None:
    run_command("mount -t tmpfs tmpfs /run")
    run_command("ip link set lo up")
    run_command("ip link add name bridge0 up type bridge")
    run_command("ip address add 10.9.0.1/24 dev bridge0")
    for index in range(node_count):
        run_command(f"ip netns add node-{index}")
        run_command(f"ip link add name port{index} up type veth peer name eth0 netns node-{index}")
        run_command(f"ip link set port{index} master bridge0")
        run_command(f"ip -netns node-{index} address add 10.9.0.{10 + index}/24 dev eth0")
        run_command(f"ip -netns node-{index} link set eth0 up")


def limit_link(index: int, inbound_mbps: int | None, outbound_mbps: int | None) -> None:
    for prefix, device, mbps in [("", f"port{index}", inbound_mbps), (f"-netns node-{index}", "eth0", outbound_mbps)]:
        if mbps:
            run_command(f"tc {prefix} qdisc replace dev {device} root tbf rate {mbps}mbit burst 256k latency 100ms")


def provision_cluster(binary: Path, directory: Path, node_options: list[str], resources: str, site_count: int) -> None:
    """`node_options` has further lines of the description for each node, and `resources` those of that table."""
    (directory / "sites.csv").write_text("name\n" + "".join(f"site-{index:03}\n" for index in range(site_count)))
    description = f'format = 1\nsites_file = "sites.csv"\nsite_state_directory = "{directory}/state"\n'
    description += f"[settings]\nretained_rounds = 1\n[resources]\n{resources}\n"
    for index, options in enumerate(node_options):
        host = f"10.9.0.{10 + index}"
        description += f'[[nodes]]\nname = "node-{index}"\ndata_directory = "{directory}/data-{index}"\n'
        description += f'api_address = "{host}:7443"\npeer_address = "{host}:7444"\n{options}\n'
    (directory / "cluster.toml").write_text(description)
    run_command(f"{binary} cluster provision --description {directory}/cluster.toml")


def get_status(binary: Path, directory: Path) -> Any:
    return json.loads(run_command(f"{binary} status --config {directory}/admin.toml --json"))


def select_slow_nodes(arguments: argparse.Namespace, directory: Path) -> list[int]:
    leader = int(get_status(arguments.binary, directory)["ledger_leader"].removeprefix("node-"))
    nodes = {"none": [], "leader": [leader], "follower": [leader + 1], "two": [leader + 1, leader + 4]}
    return [index % arguments.nodes for index in nodes[arguments.slow]]


@contextmanager
def start_workload(
    binary: Path, directory: Path, workload: str, node_options: list[str], resources: str = "", options: str = ""
) -> Iterator[Callable[[bool], None]]:
    """Starts the nodes and the sites, and yields a function of `closes_early` that runs the rounds.

    Every role gets `options`. On exit it stops the nodes and checks the histories, which writes `report.json`.
    """
    (directory / "workload.json").write_text(workload)
    provision_cluster(binary, directory, node_options, resources, len(json.loads(workload)["sites"]))

    def format_role(role: str, history: str | None) -> str:
        command = f"{binary} simulate {role} --deployment {directory} --workload {directory}/workload.json {options}"
        return f"{command} --history {directory}/{history}.jsonl" if history else command

    def run_rounds(closes_early: bool) -> None:
        run_command(format_role("observe", "observer") + (" --close-early" if closes_early else ""))
        sites.wait()
        time.sleep(1)

    with ExitStack() as stack:
        for index in range(len(node_options)):
            command = f"ip netns exec node-{index} {format_role('node', f'node-{index}')} --name node-{index}"
            stack.callback(stack.enter_context(subprocess.Popen(command.split(), stdout=subprocess.DEVNULL)).terminate)
        run_command(format_role("create", None))
        sites = stack.enter_context(subprocess.Popen(format_role("sites", "sites").split(), stdout=subprocess.PIPE))
        stack.callback(sites.terminate)
        assert sites.stdout and sites.stdout.readline() == b"ready\n"
        yield run_rounds
    histories = " ".join(str(path) for path in directory.glob("*.jsonl"))
    run_command(f"{binary} simulate check {histories} --report {directory}/report.json")


def run_workload(arguments: argparse.Namespace, directory: Path) -> None:
    workload = run_command(f"{arguments.binary} simulate --print-workload {' '.join(arguments.workload_options)}")
    encodings = "--encoding quantized --weights-format quantized" if arguments.quantized else ""
    node_options = [f'zone = "zone-{index % 3}"' if arguments.zones else "" for index in range(arguments.nodes)]
    with start_workload(
        arguments.binary, directory, workload, node_options, arguments.resources, encodings
    ) as run_rounds:
        for index, mbps in enumerate(arguments.node_mbps):
            limit_link(index, mbps, mbps)
        for index in select_slow_nodes(arguments, directory):
            limit_link(index, None if arguments.outbound_only else arguments.slow_mbps, arguments.slow_mbps)
        run_rounds(arguments.close_early)


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    for index, record in enumerate(report["rounds"], 1):
        phases = " ".join(f"{name} {it['p99']:.2f}" for name, it in record["overhead_breakdown_seconds"].items())
        print(f"round {index}: wall {record['wall_seconds']:.1f} p99 {record['p99_overhead_seconds']:.2f} ({phases})")
    print(
        f"p99 {report['overhead_seconds']['p99']:.2f} s, on time {report['on_time_fraction']}, "
        f"{report['upload_bits_per_parameter']:.2f} bits a parameter, {len(report['violations'])} violations, "
        f"{report.get('repeated_upload_fraction', 0):.2%} of the uploads repeated"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--node-mbps", type=json.loads, default=[], help="a JSON list of each node's link rate")
    parser.add_argument("--slow", choices=["none", "leader", "follower", "two"], default="follower")
    parser.add_argument("--slow-mbps", type=int, default=160)
    parser.add_argument("--outbound-only", action="store_true")
    parser.add_argument("--quantized", action="store_true")
    parser.add_argument("--zones", action="store_true", help="put the nodes in three zones")
    parser.add_argument("--resources", default="", help="lines of the nodes' resources table")
    parser.add_argument("--close-early", action="store_true")
    parser.add_argument("--directory", type=Path)
    parser.add_argument("workload_options", nargs="+")
    arguments = parser.parse_args()
    create_network(arguments.nodes)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        run_workload(arguments, Path(directory))
        print_report(Path(directory) / "report.json")


if __name__ == "__main__":
    main()
