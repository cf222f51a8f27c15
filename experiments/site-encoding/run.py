"""Compares two `moefed` binaries on full-size sites: 40 synthetic experts of 40 MB, with three nodes on tmpfs.

    run.py idle BEFORE AFTER DIRECTORY_ON_A_DISK       the uplink's idle time in the first seconds of `site submit`
    run.py sync BEFORE AFTER DIRECTORY_ON_A_DISK       the overhead of six simultaneous first syncs, with AFTER
    run.py simulate BEFORE AFTER DIRECTORY_ON_A_DISK   whole verified rounds, with deltas and bases evicted

It needs 20 GB of /dev/shm, 10 GB of disk and 20 GB of further memory. journal/site-encoding.md has the results.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

EXPERT_COUNT = 40
EXPERT_BYTES = 40_000_000
TOKENS = {str(expert): 1000 for expert in range(EXPERT_COUNT)}
REPEAT_COUNT = 3
IDLE_UPLINK_MBPS = 20
OBSERVED_SECONDS = 12
SIMULATED_UPLINK_MBPS = 40
SYNC_SITE_COUNT = 6
SYNC_DOWNLINK_MBPS = 100


def evict_files(paths: Iterable[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_files(paths: Iterable[Path]) -> None:
    subprocess.run(["cat", *paths], stdout=subprocess.DEVNULL, check=True)


def write_inputs(model_path: Path, deltas_path: Path) -> None:
    generator = np.random.default_rng(1)
    lengths = {f"experts.{expert}.weight": EXPERT_BYTES // 4 for expert in TOKENS} | {"gate.shared": 62_500}
    base = {name: generator.standard_normal(length, np.float32) * 0.02 for name, length in lengths.items()}
    save_file(base, model_path)
    updates = ((name, generator.standard_normal(length, np.float32) * 0.0004) for name, length in lengths.items())
    save_file({name: (base[name] + update) - base[name] for name, update in updates}, deltas_path)


def count_sent_bytes(sockets: str, pid: int) -> int:
    return sum(map(int, re.findall(rf"pid={pid},.*? bytes_sent:(\d+)", sockets)))


def read_peak_megabytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024 // 10**6


def measure_idle_seconds(binary: str, configs: list[Path], options: list[str]) -> str:
    started_at = time.monotonic()
    sites = [subprocess.Popen([binary, "site", "submit", "--config", config, *options]) for config in configs]
    time.sleep(OBSERVED_SECONDS)
    before_listing = time.monotonic()
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"], text=True)
    elapsed = (before_listing + time.monotonic()) / 2 - started_at
    idle_seconds = [elapsed - count_sent_bytes(sockets, site.pid) / (IDLE_UPLINK_MBPS * 125e3) for site in sites]
    peak_megabytes = max(read_peak_megabytes(site.pid) for site in sites)
    for site in sites:
        site.kill()
        site.wait()
    return f"idle {[round(seconds, 2) for seconds in idle_seconds]} s, peak memory {peak_megabytes} MB"


@contextmanager
def start_cluster(binary: str, model: Path, states: list[Path]) -> Iterator[list[Path]]:
    """Yield the configurations of sites with the state directories `states`. The nodes' data goes beside `model`."""
    directory = model.with_name("cluster")
    options = [f"--data-dir={directory}", f"--model={model}", f"--sites={len(states)}", "--round-duration=2h"]
    with subprocess.Popen([binary, "cluster", "start", "--nodes=3", *options], stdout=subprocess.PIPE) as cluster:
        try:
            assert cluster.stdout and cluster.stdout.readline().startswith(b"ready")
            configs = sorted((directory / "sites").glob("*.toml"))
            for config, state in zip(configs, states, strict=True):
                config.write_text(re.sub("state_directory = .*", f'state_directory = "{state}"', config.read_text()))
            yield configs
        finally:
            cluster.terminate()


def compare_idle_time(binaries: dict[str, str], memory_directory: Path, disk_directory: Path) -> None:
    model, deltas, tokens = memory_directory / "model", disk_directory / "deltas", disk_directory / "tokens"
    write_inputs(model, deltas)
    tokens.write_text(json.dumps(TOKENS))
    options = ["--base-version=0", f"--deltas={deltas}", f"--tokens={tokens}", f"--uplink-mbps={IDLE_UPLINK_MBPS}"]
    states = [directory / name for directory in (disk_directory, memory_directory) for name in ("first", "second")]
    with start_cluster(binaries["after"], model, states) as configs:
        for config in configs:
            subprocess.run([binaries["after"], "site", "sync", "--config", config, "--output", model], check=True)
        model.unlink()
        for site_count, prepare_files in ((1, read_files), (1, evict_files), (2, evict_files), (4, read_files)):
            files = [deltas, *(path for state in states[:site_count] for path in state.glob("cache-1/*"))]
            for name, binary in [*binaries.items()] * REPEAT_COUNT:
                prepare_files(files)
                result = measure_idle_seconds(binary, configs[:site_count], options)
                print(f"{site_count} sites, {prepare_files.__name__}, {name}: {result}", flush=True)
                for state in states[:site_count]:
                    shutil.rmtree(state / "submissions")
                    shutil.rmtree(state / "spool")


def measure_sync_overhead(binary: str, memory_directory: Path, disk_directory: Path) -> None:
    model, deltas = memory_directory / "model", memory_directory / "deltas"
    write_inputs(model, deltas)
    deltas.unlink()
    states = [disk_directory / str(index) for index in range(SYNC_SITE_COUNT)]
    with start_cluster(binary, model, states) as configs:
        command, started_at = [binary, "site", "sync", "--json", f"--downlink-mbps={SYNC_DOWNLINK_MBPS}"], time.time()
        sites = [
            subprocess.Popen([*command, f"--config={config}", f"--output={config}.output"], stdout=subprocess.PIPE)
            for config in configs
        ]
        for site, state in zip(sites, states, strict=True):
            link_seconds = json.loads(site.communicate()[0])["downloaded_bytes"] / (SYNC_DOWNLINK_MBPS * 125e3)
            # The sync ends with this file. The command then exports the weights.
            overhead_seconds = (state / "synced-version").stat().st_mtime - started_at - link_seconds
            print(f"link time {link_seconds:.2f} s, overhead {overhead_seconds:.2f} s")


def list_unlinked_deltas(simulator_pid: int, directory: Path) -> list[Path]:
    """Return the descriptors through which the simulator's sites hold their deltas."""
    children = [path.read_text().split() for path in Path(f"/proc/{simulator_pid}/task").glob("*/children")]
    descriptors = [path for pids in children for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()]
    targets = {path: os.path.realpath(path) for path in descriptors}
    return [path for path, target in targets.items() if target.startswith(str(directory)) and "(deleted)" in target]


def simulate_round(binary: str, memory_directory: Path, disk_directory: Path) -> str:
    sites = [{"uplink_mbps": SIMULATED_UPLINK_MBPS, "downlink_mbps": 200, "rtt_ms": 30}] * 2
    submissions = [{"site": index, "train_seconds": 20, "tokens": TOKENS} for index in range(len(sites))]
    model = {"expert_count": EXPERT_COUNT, "expert_bytes": EXPERT_BYTES, "gate_bytes": 250_000}
    workload = {"format": 1, "name": "largest-sites", "seed": 1, "model": model, "round_seconds": 900, "sites": sites}
    workload_path, run_directory = memory_directory / "workload.json", memory_directory / "run"
    workload_path.write_text(json.dumps(workload | {"rounds": [{"submissions": submissions}]}))
    options = [f"--workload={workload_path}", f"--data-dir={run_directory}", f"--site-data-dir={disk_directory}"]
    command = [binary, "simulate", "--json", "--nodes=3", "--close-early", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as simulator:
        history = run_directory / "history.jsonl"
        while not history.exists() or history.read_text().count('"synced"') < len(sites):
            assert simulator.poll() is None, "the simulator ended before its sites had trained"
            time.sleep(0.5)
        deltas = list_unlinked_deltas(simulator.pid, disk_directory)
        evict_files([*deltas, *disk_directory.rglob("cache-1/*")])
        report = json.loads(simulator.communicate()[0])
    assert len(deltas) == len(sites) and report["violations"] == []
    shutil.rmtree(run_directory)
    phases = report["overhead_breakdown_seconds"] | {"overhead": report["overhead_seconds"]}
    totals = {key: report[key] for key in ("uploaded_bytes", "server_cpu_seconds", "node_peak_rss_bytes")}
    return json.dumps({phase: round(seconds["max"], 2) for phase, seconds in phases.items()} | totals)


def main() -> None:
    mode, before, after, parent_directory = sys.argv[1:]
    binaries = {"before": before, "after": after}
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory,
        tempfile.TemporaryDirectory(dir=parent_directory) as disk_directory,
    ):
        directories = Path(memory_directory), Path(disk_directory).resolve()
        if mode == "idle":
            compare_idle_time(binaries, *directories)
        elif mode == "sync":
            measure_sync_overhead(after, *directories)
        else:
            for name, binary in [*binaries.items()] * REPEAT_COUNT:
                print(name, simulate_round(binary, *directories), flush=True)


if __name__ == "__main__":
    main()
