"""Times one submission of synthetic deltas through the CLI, the NumPy API and the PyTorch loop, alternately.

Each trial is a new process and a new site that has synced the base version. The CLI's time is that of its process;
Python's is that of the submit call, with the deltas or the trained model already in memory. Extra memory is the growth
of peak RSS during that time. Every submission has the same deltas, which the last step verifies in the merged model.

    MOEFED_BINARY=target/release/moefed python benchmarks/python_submit.py --directory /var/tmp
"""

import argparse
import json
import multiprocessing
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from safetensors.numpy import load_file, save_file

import moefed
import moefed.torch
from moefed.testing import LocalCluster, find_binary

WIDTH = 1000


@dataclass(frozen=True)
class Trial:
    directory: Path
    site_config: Path
    expert_count: int
    row_count: int
    uplink_mbps: float | None


@dataclass(frozen=True)
class Measurement:
    seconds: float
    cpu_seconds: float
    extra_bytes: int


def write_inputs(directory: Path, expert_count: int, row_count: int) -> None:
    generator = np.random.default_rng(0)
    shapes = {f"experts.{index}.weight": (row_count, WIDTH) for index in range(expert_count)}
    shapes["gate.weight"] = (expert_count, WIDTH)
    base = {name: 0.02 * generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}
    save_file(base, directory / "model.safetensors")
    deltas = {name: (it + 0.0004 * generator.standard_normal(it.shape, np.float32)) - it for name, it in base.items()}
    save_file(deltas, directory / "deltas.safetensors")
    (directory / "tokens.json").write_text(json.dumps(dict.fromkeys(range(expert_count), 1)))


def read_peak_rss(process_id: int | str = "self") -> int:
    """Return zero for a process that has exited."""
    match = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process_id}/status").read_text())
    return 1024 * int(match[1]) if match else 0


def measure_call(submit: Callable[[], moefed.Receipt]) -> Measurement:
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak RSS to the current RSS.
    initial_bytes, initial_cpu_seconds, started_at = read_peak_rss(), time.process_time(), time.monotonic()
    assert submit().status == moefed.Status.ACCEPTED
    return Measurement(
        time.monotonic() - started_at, time.process_time() - initial_cpu_seconds, read_peak_rss() - initial_bytes
    )


def measure_cli(trial: Trial) -> Measurement:
    with moefed.Site(trial.site_config) as site:
        site.sync()
    command = [find_binary(), "site", "submit", f"--config={trial.site_config}", "--base-version=0", "--json"]
    command += [f"--deltas={trial.directory}/deltas.safetensors", f"--tokens={trial.directory}/tokens.json"]
    command += [f"--uplink-mbps={trial.uplink_mbps}"] if trial.uplink_mbps else []
    started_at, peak_bytes = time.monotonic(), 0
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        while process.poll() is None:
            peak_bytes = max(peak_bytes, read_peak_rss(process.pid))
            time.sleep(0.005)
        seconds = time.monotonic() - started_at
        assert json.loads(process.communicate()[0])["status"] == "accepted"
    return Measurement(seconds, sum(os.times()[2:4]), peak_bytes)


def measure_numpy(trial: Trial) -> Measurement:
    with moefed.Site(trial.site_config, max_uplink_mbps=trial.uplink_mbps) as site:
        site.sync()
        deltas = load_file(trial.directory / "deltas.safetensors")
        return measure_call(lambda: site.submit(0, deltas, dict.fromkeys(range(trial.expert_count), 1)))


def measure_torch(trial: Trial) -> Measurement:
    model = torch.nn.Module()
    model.gate = torch.nn.Linear(WIDTH, trial.expert_count, bias=False)
    experts = (torch.nn.Linear(WIDTH, trial.row_count, bias=False) for _ in range(trial.expert_count))
    model.experts = torch.nn.ModuleList(experts)
    policy = moefed.torch.UploadPolicy(encoding="lossless")
    with moefed.torch.Site(
        trial.site_config, model, policy, routing="manual", weights_format="f32", max_uplink_mbps=trial.uplink_mbps
    ) as site:
        training_round = next(site.iterate_rounds())
        site.record_routing(torch.arange(trial.expert_count), is_training=True)
        training_round.create_writer(lambda: add_deltas(model, trial.directory / "deltas.safetensors"))
        return measure_call(training_round.submit)


def add_deltas(model: torch.nn.Module, path: Path) -> None:
    for name, delta in load_file(path).items():
        model.get_parameter(name).data.add_(torch.from_numpy(delta))


def verify_merge(cluster: LocalCluster, directory: Path) -> None:
    cluster.export_model(cluster.close_round(), directory / "merged.safetensors")
    base, deltas, merged = (load_file(directory / f"{name}.safetensors") for name in ("model", "deltas", "merged"))
    assert all(np.allclose(merged[name], base[name] + deltas[name], rtol=0, atol=2e-8) for name in base)


def run_trials(arguments: argparse.Namespace, directory: Path) -> dict[str, list[Measurement]]:
    methods = {"cli": measure_cli, "numpy": measure_numpy, "torch": measure_torch}
    names = list(methods)
    # The first submission also pays for the nodes' allocation of their sums, so it is a warm-up.
    # Each repeat then rotates the order.
    order = ["cli", *(names[(repeat + index) % 3] for repeat in range(arguments.repeats) for index in range(3))]
    results: dict[str, list[Measurement]] = {name: [] for name in names}
    row_count = arguments.expert_bytes // (4 * WIDTH)
    write_inputs(directory, arguments.experts, row_count)
    model_path = directory / "model.safetensors"
    with (
        LocalCluster(
            directory / "cluster", model_path, site_count=len(order), round_duration="1day", options=["--public-data"]
        ) as cluster,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor,
    ):
        for site, name in enumerate(order):
            config = cluster.get_site_config(site)
            trial = Trial(directory, config, arguments.experts, row_count, arguments.uplink_mbps)
            measurement = executor.submit(methods[name], trial).result()
            print(name if site else "warm-up", measurement, flush=True)
            if site:
                results[name].append(measurement)
            shutil.rmtree(config.parent / tomllib.loads(config.read_text())["state_directory"])
        verify_merge(cluster, directory)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--experts", type=int, default=40)
    parser.add_argument("--expert-bytes", type=int, default=40_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--uplink-mbps", type=float, help="default: unthrottled")
    parser.add_argument("--directory", type=Path, help="needs 50 GB at the default sizes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        results = run_trials(arguments, Path(directory))
    cli_seconds = statistics.median(measurement.seconds for measurement in results["cli"])
    for name, measurements in results.items():
        seconds = [measurement.seconds for measurement in measurements]
        cpu_seconds = statistics.median(measurement.cpu_seconds for measurement in measurements)
        extra_bytes = max(measurement.extra_bytes for measurement in measurements)
        print(
            f"{name:5}  median {statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})  "
            f"{statistics.median(seconds) / cli_seconds:.3f} of the CLI's  client CPU {cpu_seconds:.2f} s  "
            f"extra memory {extra_bytes / 1e6:.0f} MB "
            f"({extra_bytes / (arguments.experts * arguments.expert_bytes):.2f} copies)"
        )


if __name__ == "__main__":
    main()
