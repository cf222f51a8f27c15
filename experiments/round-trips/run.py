"""Runs quantized rounds with each option of options.patch, and prints one line for each verified run.

    run.py BINARY DIRECTORY SCENARIO VARIANT...

A variant is `none`, or names of options joined by `+`. A line has means from round 2, in ms: the round less its link
floor and delta generation; the medians of sync, encode, begin, upload and commit; close to publish; node CPU time.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import mean

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from measure import compute_generation_delays, load_site_events

SCENARIOS = {
    "throttled": "--sites 40 --rounds 3",
    "unthrottled": "--sites 100 --rounds 3 --unthrottled",
    "small": "--sites 1000 --rounds 2 --experts 1024 --expert-bytes 50000",
}
COMMON_OPTIONS = "--workload meridale --no-training --close-early --round-duration 10m --json --site-data-dir /dev/shm"


def measure_variant(binary: str, directory: Path, scenario: str, variant: str) -> str:
    options = f"{COMMON_OPTIONS} {SCENARIOS[scenario]} --encoding quantized --weights-format quantized"
    command = [binary, "simulate", "--data-dir", str(directory), "--timeout", "20s", *options.split()]
    environment = {"MOEFED_TRY": variant} | ({"MIMALLOC_PURGE_DELAY": "-1"} if "no-purge" in variant else {})
    completed = subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)
    if completed.returncode:
        return f"failed: {completed.stderr[-150:]} {completed.stdout[:250]}"
    report = json.loads(completed.stdout)
    rounds, delays = report["rounds"][1:], compute_generation_delays(load_site_events(directory / "history.jsonl"))
    excluded = {number: delay * (scenario == "throttled") for number, delay in delays.items()}
    seconds = [mean(entry["wall_seconds"] - entry["link_floor_seconds"] - excluded[entry["round"]] for entry in rounds)]
    for phase in ("sync", "encode", "begin", "upload", "commit", "close_to_publish"):
        seconds.append(mean(entry["overhead_breakdown_seconds"][phase]["p50"] for entry in rounds))
    line = " ".join(f"{1000 * value:.0f}" for value in seconds)
    return f"{line} {report['server_cpu_seconds']:.1f}s {report['upload_bits_per_parameter']:.2f}b"


if __name__ == "__main__":
    for name in sys.argv[4:]:
        with tempfile.TemporaryDirectory(dir="/dev/shm" if "tmpfs" in name else sys.argv[2]) as parent:
            print(name, measure_variant(sys.argv[1], Path(parent) / "cluster", sys.argv[3], name), flush=True)
