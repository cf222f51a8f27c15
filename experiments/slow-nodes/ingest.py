"""Measures ingest on nodes with rate-limited links, and prints how busy each link was during the uploads.

All sites are unthrottled, sync before the links are limited, and start their uploads at the same moment. It uses the
network of run.py:

    unshare --map-root-user --net --mount python experiments/slow-nodes/ingest.py target/release/moefed --nodes 12
"""

import argparse
import json
import os
import statistics
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from run import create_network, get_status, limit_link, run_command, start_workload

ROUND_SECONDS = 300
MIN_SITE_COUNT = 6
# The time allowed for limiting the links.
SETUP_SECONDS = 2
SAMPLE_INTERVAL_SECONDS = 0.1
PHASES = ("encode", "begin", "upload", "commit")
# The MB/s that each of 48 virtual machines received while all of them sent. A smaller cluster has the first ones.
MEASURED_RATES = [
    *(245, 201, 127, 230, 199, 207, 330, 185, 279, 195, 218, 195, 407, 177, 272, 186, 165, 207, 147, 158, 263, 131),
    *(369, 193, 183, 128, 258, 168, 319, 173, 344, 157, 113, 156, 157, 115, 164, 136, 172, 250, 152, 132, 245, 219),
    *(255, 269, 96, 157),
]


@dataclass
class Sample:
    time: float
    inbound_bytes: list[int]
    outbound_bytes: list[int]
    idle_core_seconds: float


def read_sample(node_count: int) -> Sample:
    """A node's inbound bytes are those that its bridge port transmits."""
    devices = dict(line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counters = {name.strip(): fields.split() for name, fields in devices.items()}
    ports = [counters[f"port{index}"] for index in range(node_count)]
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    idle_seconds = sum(int(fields[4]) for fields in lines if fields[0] in cores) / os.sysconf("SC_CLK_TCK")
    return Sample(time.time(), [int(port[8]) for port in ports], [int(port[0]) for port in ports], idle_seconds)


def choose_link_rates(arguments: argparse.Namespace) -> list[int]:
    """Returns Mbit/s."""
    if arguments.links == "equal":
        return [arguments.median_mbps] * arguments.nodes
    rates = MEASURED_RATES[: arguments.nodes]
    return [round(rate * arguments.median_mbps / statistics.median(MEASURED_RATES)) for rate in rates]


def build_workload(arguments: argparse.Namespace) -> str:
    options = f"--sites {max(arguments.nodes, MIN_SITE_COUNT)} --rounds 1 --seed {arguments.seed}"
    options += f" --workload meridale --expert-bytes {arguments.expert_bytes} --unthrottled --no-training"
    workload = json.loads(run_command(f"{arguments.binary} simulate --print-workload {options}"))
    workload["round_seconds"] = ROUND_SECONDS
    for submission in workload["rounds"][0]["submissions"]:
        submission.pop("train_seconds", None)
        submission["finish_before_close_seconds"] = ROUND_SECONDS - arguments.sync_seconds - SETUP_SECONDS
    return json.dumps(workload)


def read_events(path: Path, kind: str) -> list[Any]:
    events = (json.loads(line)["event"] for line in path.read_text().splitlines())
    return [event[kind] for event in events if kind in event]


def print_round(
    arguments: argparse.Namespace, record: Any, events: list[Any], samples: list[Sample], link_mbps: list[int]
) -> None:
    def list_records(kind: str) -> list[Any]:
        return [event[kind] for event in events if kind in event]

    encoded_bytes = sum(it["encoded_bytes"] for it in list_records("prepared"))
    sent_bytes = sum(it["sent_bytes"] for it in list_records("transferred"))
    decisions = list_records("decided")
    durations = [sum(decision[f"{phase}_seconds"] for phase in PHASES) for decision in decisions]
    times = {it["submission_id"]: it["committed_at_ms"] / 1000 for it in record["contributions"]}
    commit_times = [times[decision["receipt"]["submission_id"]] for decision in decisions]
    started_at = statistics.median(end - duration for end, duration in zip(commit_times, durations, strict=True))
    duration = max(commit_times) - started_at
    late_sync_count = sum(it["finished_at"] > started_at for it in list_records("synced"))
    samples = [sample for sample in samples if started_at <= sample.time <= started_at + duration]

    def get_utilization(first: Sample, last: Sample, direction: str) -> list[int]:
        counters = zip(getattr(first, direction), getattr(last, direction), link_mbps, strict=True)
        return [round((end - start) * 8e-4 / mbps / (last.time - first.time)) for start, end, mbps in counters]

    def get_idle_cores(first: Sample, last: Sample) -> float:
        return (last.idle_core_seconds - first.idle_core_seconds) / (last.time - first.time)

    rate = encoded_bytes / duration / 1e6
    inbound_bytes = [
        end - start for start, end in zip(samples[0].inbound_bytes, samples[-1].inbound_bytes, strict=True)
    ]
    longest_phases = " ".join(f"{it} {max(decision[f'{it}_seconds'] for decision in decisions):.1f}" for it in PHASES)
    print(
        f"{rate:.2f} MB/s, {rate * 3 * 8 / sum(link_mbps):.0%} of a third of all links, {duration:.1f} s "
        f"({longest_phases}); sites sent {sent_bytes / encoded_bytes:.2f}x, "
        f"nodes received {sum(inbound_bytes) / encoded_bytes:.2f}x, "
        f"the busiest {max(inbound_bytes) * arguments.nodes / 3 / encoded_bytes:.2f}x an equal share, "
        f"{get_idle_cores(samples[0], samples[-1]):.1f} idle cores, {late_sync_count} late syncs"
    )
    if arguments.timeline:
        print("  Mbit/s", *(f"{mbps:3}" for mbps in link_mbps))
        for direction in ("inbound_bytes", "outbound_bytes"):
            print(f"  {direction}, percent of the link, with the idle cores last")
            for first, last in zip(samples[::10], samples[10::10], strict=False):
                percentages = (f"{percent:3}" for percent in get_utilization(first, last, direction))
                print(f"  {last.time - started_at:4.0f} s", *percentages, f"| {get_idle_cores(first, last):.1f}")


def wait_until_placement_settles(binary: Path, directory: Path) -> None:
    """Returns once three consecutive statuses, half a second apart, have reported no move or other problem."""
    settled_count = 0
    while settled_count < 3:
        time.sleep(0.5)
        settled_count = 0 if get_status(binary, directory)["problems"] else settled_count + 1


def measure_ingest(arguments: argparse.Namespace, directory: Path) -> None:
    link_mbps = choose_link_rates(arguments)
    node_options = [f"capacity = {it * 100 // arguments.median_mbps}" if arguments.weighted else "" for it in link_mbps]
    samples: list[Sample] = []

    def limit_and_sample_links() -> None:
        time.sleep(arguments.sync_seconds)
        for index, mbps in enumerate(link_mbps):
            limit_link(index, mbps, mbps)
        while True:
            samples.append(read_sample(arguments.nodes))
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    # The default repair rate, 200 MB/s, is about the median of MEASURED_RATES.
    resources = f"repair_bytes_per_second = {arguments.median_mbps * 125_000}"
    with start_workload(arguments.binary, directory, build_workload(arguments), node_options, resources) as run_rounds:
        wait_until_placement_settles(arguments.binary, directory)
        threading.Thread(target=limit_and_sample_links, daemon=True).start()
        run_rounds(True)
        status = get_status(arguments.binary, directory)
    events = [event for _, event in read_events(directory / "sites.jsonl", "site")]
    [publication] = read_events(directory / "observer.jsonl", "published")
    print_round(arguments, publication["record"], events, samples, link_mbps)
    report = json.loads((directory / "report.json").read_text())
    repaired_count = sum(node["shard"]["repaired_blob_count"] for node in status["nodes"] if node["shard"])
    print(
        f"busiest node over the mean {report['node_load_max_over_mean']:.2f}, {repaired_count} blobs repaired, "
        f"{len(report['violations'])} violations"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, choices=range(3, len(MEASURED_RATES) + 1), metavar="COUNT", default=12)
    parser.add_argument("--links", choices=["equal", "measured"], default="equal")
    parser.add_argument("--median-mbps", type=int, default=24)
    parser.add_argument("--weighted", action="store_true", help="give each node its link rate as its capacity")
    parser.add_argument("--sync-seconds", type=float, default=5, help="the time allowed for the first sync")
    parser.add_argument("--expert-bytes", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeline", action="store_true", help="print each link's utilization for each second")
    parser.add_argument("--directory", type=Path)
    arguments = parser.parse_args()
    create_network(arguments.nodes)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        measure_ingest(arguments, Path(directory))


if __name__ == "__main__":
    main()
