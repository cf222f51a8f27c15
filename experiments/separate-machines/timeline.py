"""Prints where the time of a run of run.py went, as Markdown, for each round that does not close early.

python experiments/separate-machines/timeline.py results/RUN
"""

import gzip
import json
import math
import sys
from bisect import bisect
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean


def get_percentiles(values, fractions=(0.5, 0.9, 1)):
    values = sorted(values)
    return [values[math.ceil(fraction * len(values)) - 1] for fraction in fractions]


def print_row(*cells):
    print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_header(*cells):
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def measure_usage(samples, start_time, end_time):
    """Returns the percentages of core time in computation, disk waits and idleness, and MB/s in, out and written."""
    times = [sample["time"] for sample in samples]
    last_index = min(max(1, bisect(times, end_time)), len(times) - 1)
    first, last = samples[min(max(0, bisect(times, start_time) - 1), last_index - 1)], samples[last_index]
    change = {key: last[key] - first[key] for key in first}
    ticks = [change[key] for key in ("busy_ticks", "io_wait_ticks", "idle_ticks")]
    rates = [change[key] / change["time"] / 1e6 for key in ("received_bytes", "sent_bytes", "written_bytes")]
    return [100 * count / sum(ticks) for count in ticks] + rates


def describe_site(host, events, link, round_start, due_time):
    sync, decision = events["synced"], events["decided"]
    upload_seconds = decision["begin_seconds"] + decision["upload_seconds"] + decision["commit_seconds"]
    return {
        "host": host,
        "sync_end": sync["finished_at"] - round_start,
        "sync_link": 8e-6 * sync["downloaded_bytes"] / link["downlink_mbps"],
        "encode": decision["encode_seconds"],
        "release": decision["decided_at"] - upload_seconds - due_time,
        "upload": upload_seconds,
        "upload_link": 8e-6 * events["prepared"]["encoded_bytes"] / link["uplink_mbps"],
        "acknowledgement": decision["decided_at"] - due_time,
    }


def print_round(entry, sites, durations, machines, round_start, due_time):
    site_seconds, publication = entry["site_seconds"], entry["close_to_publish_seconds"]
    print(f"\n### Round {entry['round']}: {entry['accepted']} accepted, {entry['late_count']} punctual sites late\n")
    print("Site time:", ", ".join(f"{name} {seconds:.1f} s" for name, seconds in site_seconds.items()), end=". ")
    print(f"Longest link time {entry['link_floor_seconds']:.1f} s, p99 overhead {entry['p99_overhead_seconds']:.1f} s.")
    if "downloaded_bytes" in entry:
        print(f"{entry['downloaded_bytes'] / 1e9:.1f} GB down; {entry['whole_version_count']} whole versions.")
    print(f"{entry['merged_bytes'] / 1e9:.1f} GB merged.")
    print_header("Seconds", "Half", "90%", "Last")
    for key in list(sites[0])[1:]:
        print_row(key, *get_percentiles(site[key] for site in sites))
    print_row("publication", publication, publication, publication)
    print_header("Request", "Count", "Median, ms", "p99, ms")
    for name, counts in durations.items():
        print_row(name, counts.total(), *get_percentiles(counts.elements(), (0.5, 0.99)))
    sync_end = round_start + get_percentiles(site["sync_end"] for site in sites)[1]
    upload_start = due_time + min(site["release"] for site in sites)
    upload_end = due_time + get_percentiles(site["acknowledgement"] for site in sites)[1]
    phases = {"Sync": (round_start, sync_end), "Training": (sync_end, upload_start)}
    phases |= {"Upload": (upload_start, upload_end), "Publication": (due_time, due_time + publication)}
    print_header(
        "Mean (most) up to the 90%", "Busy %", "Disk wait %", "Idle %", "In, MB/s", "Out, MB/s", "Written, MB/s"
    )
    for phase, interval in phases.items():
        for role, samples in machines.items():
            columns = zip(*(measure_usage(it, *interval) for it in samples), strict=True)
            print_row(f"{phase}, {role}", *(f"{mean(column):.0f} ({max(column):.0f})" for column in columns))
    for name, link_name in (("sync_end", "sync_link"), ("upload", "upload_link")):
        print_header(f"Last by {name}", "Seconds", "Its link time")
        for site in sorted(sites, key=lambda site: -site[name])[:5]:
            print_row(site["host"], site[name], site[link_name])


def print_run(directory):
    report = json.loads((directory / "report.json").read_text())
    site_events, durations, publications = defaultdict(dict), defaultdict(lambda: defaultdict(Counter)), {}
    for path in directory.glob("*.jsonl"):
        for event in (json.loads(line)["event"] for line in path.read_text().splitlines()):
            if "started" in event:
                workload, start_time = event["started"]["workload"], event["started"]["time"]
            elif "published" in event:
                publications[event["published"]["record"]["round"]] = event["published"]
            elif "site" in event:
                key, fields = event["site"]
                site_events[key["round"]].setdefault((key["site"], path.stem), {}).update(fields)
                for name, counts in fields.get("requested", {}).items():
                    durations[key["round"]][name].update({int(duration): count for duration, count in counts.items()})
    machines = json.loads(gzip.decompress((directory / "samples.json.gz").read_bytes()))
    print(f"## {directory.name}: {len(report['violations'])} violations\n")
    for role, samples in machines.items():
        memory, disk = (
            max(it[key] for rows in samples for it in rows) for key in ("used_memory_bytes", "used_disk_bytes")
        )
        print(
            f"{len(samples)} {role} of {samples[0][0]['core_count']} cores: at most {memory / 1e9:.1f} GB of memory",
            end=" ",
        )
        print(f"and {disk / 1e9:.1f} GB of disk.")
    for entry, plan in zip(report["rounds"], workload["rounds"], strict=False):
        number = entry["round"]
        round_start = publications[number - 1]["observed_at"] if number > 1 else start_time
        due_time = publications[number]["record"]["due_at_ms"] / 1000
        sites = [
            describe_site(host, events, workload["sites"][site], round_start, due_time)
            for (site, host), events in site_events[number].items()
        ]
        if not plan.get("close_early"):
            print_round(entry, sites, durations[number], machines, round_start, due_time)


if __name__ == "__main__":
    print_run(Path(sys.argv[1]))
