"""Fails nodes at the upload peak of round 2, on six nodes in three zones with rate-limited links, for two rounds.

The defaults are an eighth of 400 sites, 256 experts of 2 MB and links of 1.5 Gbit/s, so bytes take as long as there. It
uses the network of run.py:

    unshare --map-root-user --net --mount python experiments/slow-nodes/two_failures.py target/release/moefed 0 1
"""

import argparse
import itertools
import json
import tempfile
import threading
import time
from pathlib import Path

from ingest import Sample, read_events, read_sample
from run import create_network, limit_link, print_report, run_command, start_workload

NODE_COUNT, ZONE_COUNT = 6, 3
SAMPLE_INTERVAL_SECONDS = 0.5
ENCODING_OPTIONS = "--encoding quantized --weights-format quantized"


def build_workload(arguments: argparse.Namespace) -> str:
    options = f"--sites {arguments.sites} --experts {arguments.experts} --expert-bytes 2000000 --seed {arguments.seed}"
    options += f" --round-duration {arguments.round_seconds}s {ENCODING_OPTIONS}"
    workload = json.loads(
        run_command(f"{arguments.binary} simulate --print-workload --workload deadline-burst {options}")
    )
    fault = {
        "after_acks": round(arguments.acknowledged_fraction * arguments.sites),
        "action": arguments.action,
        "duration_seconds": 2 * arguments.round_seconds,
    }
    workload["rounds"][1]["faults"] = [{**fault, "target": f"node:{index}"} for index in arguments.victims]
    return json.dumps(workload)


def sample_links(samples: list[Sample]) -> None:
    while True:
        samples.append(read_sample(NODE_COUNT))
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def print_timeline(arguments: argparse.Namespace, directory: Path, samples: list[Sample]) -> None:
    [fault] = read_events(directory / f"node-{arguments.victims[0]}.jsonl", "fault")
    print("seconds after the failure; percent of each node's link, inbound and outbound")
    for first, last in itertools.pairwise(sample for sample in samples if -2 < sample.time - fault["time"] < 11):
        starts, ends = (sample.inbound_bytes + sample.outbound_bytes for sample in (first, last))
        scale = 8e-4 / arguments.link_mbps / (last.time - first.time)
        percentages = (f"{(end - start) * scale:4.0f}" for start, end in zip(starts, ends, strict=True))
        print(f"{last.time - fault['time']:5.1f}", *percentages)


def measure_rounds(arguments: argparse.Namespace, directory: Path) -> None:
    node_options = [f'zone = "zone-{index % ZONE_COUNT}"' for index in range(NODE_COUNT)]
    # The default repair rate, 200 MB/s, is about the rate of the unscaled links.
    resources = f"repair_bytes_per_second = {arguments.link_mbps * 140_000}"
    workload = build_workload(arguments)
    with start_workload(arguments.binary, directory, workload, node_options, resources, ENCODING_OPTIONS) as run_rounds:
        for index in range(NODE_COUNT):
            limit_link(index, arguments.link_mbps, arguments.link_mbps)
        samples: list[Sample] = []
        threading.Thread(target=sample_links, args=(samples,), daemon=True).start()
        run_rounds(False)
        received_bytes = sum(samples[-1].inbound_bytes) - sum(samples[0].inbound_bytes)
    if arguments.victims and arguments.timeline:
        print_timeline(arguments, directory, samples)
    print_report(directory / "report.json")
    report = json.loads((directory / "report.json").read_text())
    merged_bytes = sum(record["merged_bytes"] for record in report["rounds"])
    disk_bytes = max(record["node_disk_bytes"] or 0 for record in report["rounds"])
    print(
        f"nodes received {received_bytes / merged_bytes:.2f}x the merged bytes, and used "
        f"{report['server_cpu_seconds']:.0f} s of CPU and at most {disk_bytes / 1e6:.0f} MB of disk"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("victims", type=int, nargs="*", help="the nodes that fail")
    parser.add_argument("--action", choices=["kill", "pause"], default="pause")
    parser.add_argument("--acknowledged-fraction", type=float, default=0.25, help="of the sites, when the nodes fail")
    parser.add_argument("--sites", type=int, default=50)
    parser.add_argument("--experts", type=int, default=32)
    parser.add_argument("--link-mbps", type=int, default=190)
    parser.add_argument("--round-seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeline", action="store_true", help="print the links' utilization around the failure")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the logs")
    arguments = parser.parse_args()
    create_network(NODE_COUNT)
    if arguments.directory:
        arguments.directory.mkdir()
        return measure_rounds(arguments, arguments.directory)
    with tempfile.TemporaryDirectory() as directory:
        measure_rounds(arguments, Path(directory))


if __name__ == "__main__":
    main()
