"""Runs a local cluster under faults and checks its promises. The exit status is 1 after a violation."""

import argparse
import math
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .checks import find_violations
from .history import load_events, select_events
from .large import list_kill_stages
from .run import CLUSTER_NAMES, record_histories

MIN_SITE_COUNT = 4
PRINTED_EVIDENCE_COUNT = 3


def measure_next_publication(events, start):
    reads = select_events(events, "read", status=200)
    version = max((read["output"]["version"] for read in reads if read["start"] < start), default=0)
    return min((read["end"] for read in reads if read["output"]["version"] > version), default=math.inf) - start


def print_summary(history_name, events):
    outputs = [event["output"] or {} for event in select_events(events, "submit")]
    verdicts = Counter(output["reason"] or output["status"] for output in outputs if "status" in output)
    rounds = {event["output"]["round"] for event in select_events(events, "record", status=200)}
    print(f"{history_name}: {len(rounds)} versions; events: {dict(Counter(event['kind'] for event in events))}")
    print(f"verdicts: {dict(verdicts)}")
    if failures := select_events(events, "failure"):
        delays = sorted(measure_next_publication(events, failure["start"]) for failure in failures)
        print(f"seconds from each failure to the next version: {' '.join(f'{delay:.1f}' for delay in delays)}")
    if stages := Counter(list_kill_stages(events)):
        print(f"first kills of large submissions: {dict(stages)}")
    if failovers := [f"{it['mode']} {it['end'] - it['start']:.1f} s" for it in select_events(events, "failover")]:
        print(f"first ledger write after the leader's links were blocked: {', '.join(failovers)}")


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    parser.add_argument("--binary", default=os.environ.get("MOEFED_BINARY", "moefed"), help="default: $MOEFED_BINARY")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the sites' behaviour")
    parser.add_argument("--duration", type=float, default=120, help="seconds of faults; each kind runs at least once")
    parser.add_argument("--sites", type=int, default=16, help=f"at least {MIN_SITE_COUNT}")
    parser.add_argument(
        "--clusters",
        nargs="+",
        choices=[*CLUSTER_NAMES, "studies"],
        default=CLUSTER_NAMES,
        help="default: the first four",
    )
    parser.add_argument("--history", type=Path, help="check this history.jsonl instead of running a cluster")
    arguments = parser.parse_args()
    directory = None
    if arguments.history:
        histories = {arguments.history: load_events(arguments.history)}
    else:
        if not (binary := shutil.which(arguments.binary)):
            parser.error(f"--binary {arguments.binary} is not an executable")
        if arguments.sites < MIN_SITE_COUNT:
            parser.error(f"--sites is {arguments.sites}, expected at least {MIN_SITE_COUNT}")
        directory = Path(tempfile.mkdtemp(prefix=f"moefed-promises-{arguments.seed}-"))
        print(f"seed {arguments.seed}: running in {directory}, which is kept after a violation", flush=True)
        # Nodes restart from a copy, so that a rebuild cannot replace the binary during the run.
        binary = shutil.copy(binary, directory / "moefed")
        histories = record_histories(
            binary, directory, arguments.seed, arguments.sites, arguments.duration, arguments.clusters
        )
    violations = {}
    for history_name, events in histories.items():
        print_summary(history_name, events)
        violations |= {f"{name} in {history_name}": evidence for name, evidence in find_violations(events).items()}
    for name, evidence in violations.items():
        print(f"VIOLATION {name} ({len(evidence)} cases)", *evidence[:PRINTED_EVIDENCE_COUNT], sep="\n  ")
    if not violations:
        print("no violation")
        if directory:
            shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
