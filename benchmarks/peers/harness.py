"""Starts a peer's processes, samples its server, verifies its model and writes result.json.

It runs as process 1 of new PID and network namespaces (see measure.py). The ports can therefore be fixed, nothing can
reach another host, and the kernel ends every process of the run when this one exits.
"""

import contextlib
import json
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import psutil

from peers.encodings import ENCODINGS
from peers.workload import Link, get_run_directory, load_run_workload

SERVER_PORT = 18000
PROXY_BASE_PORT = 19000
SITES_PER_PROXY = 10
SAMPLE_INTERVAL_SECONDS = 0.05
SAMPLES_PER_PROCESS_SCAN = 20


class Sample(NamedTuple):
    time: float
    cpu_seconds: float
    rss_bytes: int


def is_port_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Harness:
    def __init__(self) -> None:
        self.directory = get_run_directory()
        self.workload = load_run_workload()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.samples: list[Sample] = []

    def start_module(self, name: str, module: str, *arguments: object) -> int:
        with (self.directory / f"{name}.log").open("w") as log:
            command = [sys.executable, "-m", module, *map(str, arguments)]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory)
        return self.processes[name].pid

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Raises RuntimeError if a process fails first. The caller of the harness applies the timeout."""
        while not predicate():
            for name, process in self.processes.items():
                if process.poll():
                    raise RuntimeError(f"{name} exited with status {process.returncode}; see {name}.log")
            time.sleep(0.25)

    def get_site_port(self, site_index: int) -> int:
        return SERVER_PORT if self.workload.links[site_index] == Link() else PROXY_BASE_PORT + site_index

    def start_server(self, module: str, *arguments: object) -> None:
        """Starts the server, its sampler and the proxies of the shaped links."""
        server = psutil.Process(self.start_module("server", module, *arguments))
        threading.Thread(target=self.sample_server, args=[server], daemon=True).start()
        self.wait_until(lambda: is_port_open(SERVER_PORT))
        site_indexes = [index for index, link in enumerate(self.workload.links) if link != Link()]
        for offset in range(0, len(site_indexes), SITES_PER_PROXY):
            self.start_module(f"proxy-{offset}", "peers.link_proxy", *site_indexes[offset : offset + SITES_PER_PROXY])
        self.wait_until(lambda: all(is_port_open(PROXY_BASE_PORT + index) for index in site_indexes))

    def sample_server(self, server: psutil.Process) -> None:
        cpu_seconds: dict[int, float] = {}
        while server.is_running():
            with contextlib.suppress(psutil.NoSuchProcess):
                processes = [server, *server.children(recursive=True)]
                for _ in range(SAMPLES_PER_PROCESS_SCAN):
                    cpu_seconds |= {process.pid: sum(process.cpu_times()[:2]) for process in processes}
                    rss_bytes = sum(process.memory_info().rss for process in processes)
                    self.samples.append(Sample(time.monotonic(), sum(cpu_seconds.values()), rss_bytes))
                    time.sleep(SAMPLE_INTERVAL_SECONDS)

    def finish_run(self, encoding_name: str = "f32") -> None:
        """Waits for the last round, verifies the model and writes the result."""
        workload, model_path = self.workload, self.directory / "model.npz"
        self.wait_until(model_path.exists)
        workload.verify_model(dict(np.load(model_path)), ENCODINGS[encoding_name])
        publications = [json.loads(line) for line in (self.directory / "publications.jsonl").read_text().splitlines()]
        submission_counts = [publication["submission_count"] for publication in publications[1:]]
        if submission_counts != [workload.site_count] * len(workload.round_numbers):
            raise ValueError(f"the rounds merged {submission_counts} submissions, expected {workload.site_count} each")
        times = [publication["time"] for publication in publications]
        samples = [sample for sample in self.samples if times[0] <= sample.time <= times[-1]]
        delta_bytes = sum(workload.count_submission_bytes(*key) for key in workload.token_counts)
        result = {
            "round_seconds": np.diff(times).tolist(),
            "cpu_seconds_per_gb": (samples[-1].cpu_seconds - samples[0].cpu_seconds) / (delta_bytes / 1e9),
            "peak_rss_mb": max(sample.rss_bytes for sample in samples) / 1e6,
        }
        (self.directory / "result.json").write_text(json.dumps(result))
