"""Runs each tuning mechanism on and off, and prints one line for each verified run.

    ablate.py BINARY SEED      every timed scenario, in about six minutes
    ablate.py BINARY memory    4,000 sites without the mechanisms

The variable MOEFED_WITHOUT_<NAME> turns a mechanism off. Variants run on disjoint cores, in an order by the seed.
It needs 32 cores and 120 GB of memory. All data is on tmpfs, because a shared disk varies more than these effects.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "slow-nodes"))
from ingest import MEASURED_RATES

NODE_MECHANISMS = "scheduler+allocator+limiter+congested+backlogged+relay"
SMALL_EXPERTS = "--workload meridale --expert-bytes 32000 --rounds 2"
OPTIONS = {
    "burst": "--workload deadline-burst --sites 100 --rounds 2 --round-duration 16s",
    "headroom": f"{SMALL_EXPERTS} --nodes 100 --experts 1024 --round-duration 6s",
    "memory": f"{SMALL_EXPERTS} --sites 4000 --no-training --close-early --round-duration 10m",
    "full-size": "--nodes 3 --encoding int8 --close-early",
    "links-meridale": "--workload meridale --sites 40 --rounds 2",
    "links-burst": "--workload deadline-burst --sites 40 --rounds 2",
}
TIMEOUT_SECONDS = {"burst": 70, "headroom": 50, "memory": 270, "full-size": 170}
LINKS_TIMEOUT_SECONDS = 85


def write_full_size_workload(path: Path) -> None:
    """At 46 Mbps, int8 takes about as long as 3.5 bits a parameter take at 20 Mbps."""
    submission = {"site": 0, "train_seconds": 0, "tokens": {str(expert): 1000 for expert in range(40)}}
    workload = {
        "format": 1,
        "name": "full-size",
        "seed": 1,
        "model": {"expert_count": 40, "expert_bytes": 40_000_000, "gate_bytes": 250_000},
        "round_seconds": 900,
        "sites": [{"uplink_mbps": 46, "downlink_mbps": 800, "rtt_ms": 30}],
        "rounds": [{"submissions": [submission]}],
    }
    path.write_text(json.dumps(workload))


def build_command(scenario: str, seed: int, directory: Path) -> str:
    binary, options = sys.argv[1], f"{OPTIONS[scenario]} --seed {seed}"
    if scenario.startswith("links"):
        # A tenth of the sites, on a tenth of the rates that 12 separate machines had.
        rates = ",".join(str(round(rate * 0.8)) for rate in MEASURED_RATES[:12])
        command = f"unshare --map-root-user --net --mount {sys.executable} {sys.path[0]}/run.py {binary} --nodes 12"
        return f"{command} --slow none --node-mbps [{rates}] --directory {directory} -- {options}"
    if scenario == "full-size":
        write_full_size_workload(directory / "workload.json")
        options += f" --workload {directory}/workload.json"
    return f"{binary} simulate --json --data-dir {directory}/cluster {options}"


def format_report(scenario: str, output: str) -> str:
    if scenario.startswith("links"):
        words = output.splitlines()[-1].replace(",", "").split()
        return f"{words[1]}s {words[5][:5]} {words[6]}b"
    report = json.loads(output)
    line = f"{report['overhead_seconds']['p99']:.2f}s {report['on_time_fraction'] or 0:.3f}"
    line += f" {report['node_peak_rss_bytes'] / 1e6:.0f}MB {report['server_cpu_seconds']:.0f}cpu"
    if scenario == "full-size":
        line += "".join(f" {phase['max']:.2f}" for phase in report["overhead_breakdown_seconds"].values())
        line += f" {report['upload_bits_per_parameter']:.1f}b"
    return line


def run_variant(scenario: str, variant: str, cores: range, seed: int) -> None:
    names = NODE_MECHANISMS if variant == "all" else variant
    environment = os.environ | {f"MOEFED_WITHOUT_{name.upper()}": "1" for name in names.split("+")}
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
        command = f"taskset --cpu-list {cores[0]}-{cores[-1]} {build_command(scenario, seed, Path(directory))}"
        output_path, log_path = Path(directory, "output"), Path(directory, "log")
        with output_path.open("w") as output, log_path.open("w") as log:
            process = subprocess.Popen(command.split(), stdout=output, stderr=log, env=environment, process_group=0)
        try:
            process.wait(TIMEOUT_SECONDS.get(scenario, LINKS_TIMEOUT_SECONDS))
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
        if process.wait() == 0:
            result = format_report(scenario, output_path.read_text())
        else:
            result = f"exit {process.returncode}: {log_path.read_text()[-70:]!r}"
    sys.stdout.write(f"{scenario} -{variant} {result} ({time.monotonic() - started_at:.0f})\n")
    sys.stdout.flush()


def run_scenarios(scenarios: list[str], variants: list[str], cores: range, partition_count: int, seed: int) -> None:
    offset, core_count = seed % len(variants), len(cores) // partition_count
    variants = variants[offset:] + variants[:offset]

    def run_partition(index: int) -> None:
        for scenario in scenarios:
            for variant in variants[index::partition_count]:
                run_variant(scenario, variant, cores[index * core_count :][:core_count], seed)

    with ThreadPoolExecutor(partition_count) as executor:
        list(executor.map(run_partition, range(partition_count)))


def main() -> None:
    if sys.argv[2] == "memory":
        run_variant("memory", "all", range(32), 1)
        return
    seed = int(sys.argv[2])
    with ThreadPoolExecutor() as executor:
        full_size = executor.submit(run_scenarios, ["full-size"], ["none", "early"], range(12), 2, seed)
        variants = ["none", "congested", "backlogged", "all"]
        run_scenarios(["links-meridale", "links-burst"], variants, range(12, 32), 4, seed)
        full_size.result()
    variants = ["none", "scheduler", "allocator", "limiter", "limiter+allocator", "all"]
    run_scenarios(["burst"], variants, range(32), 2, seed)
    run_scenarios(["headroom"], ["none", "relay", "scheduler", "all"], range(32), 1, seed)


if __name__ == "__main__":
    main()
