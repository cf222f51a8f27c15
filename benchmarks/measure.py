"""Runs scenarios on moefed and its peers, alternating the systems, and appends one JSON line per run.

A run whose result fails verification raises an error and is not recorded. benchmarks/README.md defines the figures.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

from peers.workload import RUN_DIRECTORY_VARIABLE
from scenarios import MOEFED_OPTIONS, PEER_COMMANDS, SCENARIOS, Document, Scenario

RUN_TIMEOUT_SECONDS = 1200
# Two i64 limbs would take 16. The sums widen to that only if their deltas and counts require it, and these do not.
SUM_BYTES_PER_PARAMETER = 8
REPLICA_COUNT = 3

# By round and site.
SiteEvents = dict[int, dict[int, Document]]


def run_logged(command: list[str], directory: Path, environment: dict[str, str] | None = None) -> None:
    with (directory / "run.log").open("w") as log:
        completed = subprocess.run(command, stdout=log, stderr=log, env=environment, timeout=RUN_TIMEOUT_SECONDS)
    if completed.returncode:
        output = (directory / "run.log").read_text()[-1000:]
        raise RuntimeError(f"the run in {directory} exited with status {completed.returncode}:\n{output}")


def run_peer(peer: str, directory: Path) -> Document:
    namespaces = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
    script = 'ip link set lo up && ulimit -n "$(ulimit -Hn)" && exec "$@"'
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment |= dict.fromkeys([RUN_DIRECTORY_VARIABLE, "HOME", "TMPDIR"], str(directory))
    environment |= {"PYTHONPATH": str(Path(__file__).resolve().parent), "PYTHONUNBUFFERED": "1", "OMP_NUM_THREADS": "1"}
    command = [*namespaces, "sh", "-c", script, "sh", sys.executable, "-m", *PEER_COMMANDS[peer]]
    run_logged(command, directory, environment)
    result: Document = json.loads((directory / "result.json").read_text())
    return result


def compute_sum_bytes(workload: Document, node_count: int) -> float:
    """Returns the mean size of a node's running sums in the round that uses the most experts."""
    expert_count = max(
        len({expert for submission in plan["submissions"] for expert in submission["tokens"]})
        for plan in workload["rounds"]
    )
    model_bytes: int = expert_count * workload["model"]["expert_bytes"] + workload["model"]["gate_bytes"]
    return model_bytes / 4 * SUM_BYTES_PER_PARAMETER * REPLICA_COUNT / node_count


def load_site_events(history_path: Path) -> SiteEvents:
    events: SiteEvents = defaultdict(lambda: defaultdict(dict))
    for line in history_path.read_text().splitlines():
        if site_event := json.loads(line)["event"].get("site"):
            key, event = site_event
            events[key["round"]][key["site"]].update(event)
    return events


def compute_held_download_bits(events: SiteEvents, workload: Document) -> list[float]:
    """Returns the bits a parameter of each sync whose site had used all of its experts in the previous round."""
    bit_counts, model = [], workload["model"]
    for round_number, (previous_plan, plan) in enumerate(pairwise(workload["rounds"]), start=2):
        for previous, submission in zip(previous_plan["submissions"], plan["submissions"], strict=True):
            if submission["tokens"].keys() <= previous["tokens"].keys():
                f32_bytes = len(submission["tokens"]) * model["expert_bytes"] + model["gate_bytes"]
                sync = events[round_number][submission["site"]]["synced"]
                bit_counts.append(32 * sync["downloaded_bytes"] / f32_bytes)
    return bit_counts


def compute_generation_delays(events: SiteEvents) -> dict[int, float]:
    """Returns how much earlier each round's last receipt would have come if generating the deltas took no time.

    This holds only if the links, and no shared resource, limit the sites.
    """

    def compute_receipt_time(site_events: Document, includes_generation: bool) -> float:
        sync, decision = site_events["synced"], site_events["decided"]
        seconds: float = sum(decision[f"{phase}_seconds"] for phase in ("encode", "begin", "upload", "commit"))
        return float(sync["finished_at"] + includes_generation * sync["generation_seconds"] + seconds)

    return {
        round_number: max(compute_receipt_time(site, True) for site in sites.values())
        - max(compute_receipt_time(site, False) for site in sites.values())
        for round_number, sites in events.items()
    }


def run_moefed(binary: Path, system: str, scenario: Scenario, workload: Document, directory: Path) -> Document:
    command = [str(binary), "simulate", "--workload", str(directory / "workload.json"), *MOEFED_OPTIONS[system]]
    command += ["--nodes", str(scenario.node_count), "--data-dir", str(directory / "cluster")]
    command += ["--site-data-dir", "/dev/shm", "--report", str(directory / "report.json")]
    run_logged(command + ["--close-early"] * scenario.closes_early, directory)
    report = json.loads((directory / "report.json").read_text())
    rounds = report["rounds"][: scenario.round_count]
    result = {
        "cpu_seconds_per_gb": report["server_cpu_seconds_per_gb"],
        "peak_rss_mb": report["node_peak_rss_bytes"] / 1e6,
        "sums_mb": compute_sum_bytes(workload, scenario.node_count) / 1e6,
        "load_ratio": report["node_load_max_over_mean"],
    }
    if scenario.closes_early:
        if not scenario.is_throttled:
            return result | {"round_seconds": [entry["wall_seconds"] for entry in rounds]}
        events = load_site_events(directory / "cluster" / "history.jsonl")
        delays = compute_generation_delays(events)
        return result | {
            "round_seconds": [entry["wall_seconds"] - delays[entry["round"]] for entry in rounds],
            "floor_seconds": [entry["link_floor_seconds"] for entry in rounds],
            "excluded_seconds": [delays[entry["round"]] for entry in rounds],
            "upload_bits": report["upload_bits_per_parameter"],
            "download_bits": report["download_bits_per_parameter"],
            "held_download_bits": sorted(compute_held_download_bits(events, workload))[-1:],
        }
    return result | {
        "p99_seconds": report["overhead_seconds"]["p99"],
        "round_p99_seconds": [entry["p99_overhead_seconds"] for entry in rounds],
        "on_time_fraction": report["on_time_fraction"],
    }


def measure_run(scenario: Scenario, system: str, binary: Path, seed: int, work_directory: Path) -> Document:
    """Keeps the run's directory only if the run fails."""
    directory = Path(tempfile.mkdtemp(prefix=f"{system}-", dir=work_directory)).resolve()
    workload = scenario.create_workload(binary, seed)
    (directory / "workload.json").write_text(json.dumps(workload))
    if system in PEER_COMMANDS:
        result = run_peer(system, directory)
    else:
        result = run_moefed(binary, system, scenario, workload, directory)
    shutil.rmtree(directory)
    # The next run must not pay for this one's writeback and discards.
    os.sync()
    return {
        name: [round(item, 2) for item in value] if isinstance(value, list) else round(value, 3)
        for name, value in result.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="a release build of moefed")
    parser.add_argument("--baseline-binary", type=Path, help="another build, measured as the system 'baseline'")
    parser.add_argument("--work-directory", type=Path, required=True, help="on a real disk, with 45 GB free")
    parser.add_argument("--results", type=Path, required=True, help="the JSON Lines file to append to")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    systems = [*MOEFED_OPTIONS, *PEER_COMMANDS]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rounds", type=int, help="replaces the round count of scenarios without faults")
    parser.add_argument("--seed", type=int, default=2027, help="of the workloads")
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        for name in arguments.scenarios:
            scenario = SCENARIOS[name]
            if arguments.rounds and not scenario.has_faults:
                scenario = replace(scenario, round_count=arguments.rounds)
            binaries = dict.fromkeys(scenario.systems, arguments.binary)
            if "baseline" in binaries:
                binaries["baseline"] = arguments.baseline_binary
            for system in filter(binaries.get, arguments.systems):
                result = measure_run(scenario, system, binaries[system], arguments.seed, arguments.work_directory)
                line = json.dumps({"scenario": name, "system": system, **result}, separators=(",", ":"))
                print(line, flush=True)
                with arguments.results.open("a") as file:
                    print(line, file=file)


if __name__ == "__main__":
    main()
