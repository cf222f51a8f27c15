"""Prints the client's CPU cost of a site's sync and submission in each interface, and of export, audit and backup.

Usage: MOEFED_BINARY=PATH python benchmarks/transfer_cpu.py [EXPERT_BYTES...]

Rates are GB of the model's f32 weights per CPU-second, with hashing, files and TLS. The audit has six submissions.
"""

import json
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import torch
from safetensors.torch import save_file

import moefed
import moefed.torch
from moefed.testing import LocalCluster, find_binary

EXPERT_COUNTS = {50_000: 40, 1_000_000: 40, 40_000_000: 2}
"""By the bytes of an expert."""
ENCODINGS: dict[moefed.Encoding, moefed.WeightsFormat] = {"lossless": "f32", "quantized": "quantized"}
ROUND_COUNT = 5
WARMUP_ROUND_COUNT = 2
WIDTH = 100

Tensors = dict[str, torch.Tensor]


class Workload:
    """Each `iterate_*` method yields after every sync and every submission."""

    def __init__(self, expert_bytes: int, directory: Path) -> None:
        self.expert_bytes, self.directory = expert_bytes, directory
        self.tokens = dict.fromkeys(range(EXPERT_COUNTS[expert_bytes]), 1)
        self.deltas = self.generate_tensors(0.0004)
        save_file(self.generate_tensors(0.02), directory / "model.safetensors")
        save_file(self.deltas, directory / "deltas.safetensors")
        (directory / "tokens.json").write_text(json.dumps(self.tokens))

    def create_model(self) -> torch.nn.Module:
        experts = [torch.nn.Linear(WIDTH, self.expert_bytes // 4 // WIDTH, bias=False) for _ in self.tokens]
        gate = torch.nn.Linear(WIDTH, len(experts))
        return torch.nn.ModuleDict({"gate": gate, "experts": torch.nn.ModuleList(experts)})

    def generate_tensors(self, deviation: float) -> Tensors:
        return {name: deviation * torch.randn_like(it) for name, it in self.create_model().state_dict().items()}

    def iterate_cli(self, config: Path, encoding: moefed.Encoding) -> Iterator[object]:
        def run_command(*arguments: str) -> bytes:
            command = [find_binary(), "site", *arguments, f"--config={config}"]
            return subprocess.run(command, cwd=self.directory, capture_output=True, check=True).stdout

        for version in range(ROUND_COUNT):
            yield run_command("sync", "--output=copy.safetensors", f"--weights-format={ENCODINGS[encoding]}")
            files = "--deltas=deltas.safetensors", "--tokens=tokens.json"
            yield run_command("submit", *files, f"--base-version={version}", f"--encoding={encoding}")

    def iterate_numpy(self, config: Path, encoding: moefed.Encoding) -> Iterator[object]:
        deltas = {name: tensor.numpy() for name, tensor in self.deltas.items()}
        with moefed.Site(config, weights_format=ENCODINGS[encoding]) as site:
            for version in range(ROUND_COUNT):
                yield site.sync().read_weights(self.tokens)
                yield site.submit(version, deltas, self.tokens, encoding=encoding)

    def iterate_torch(self, config: Path, encoding: moefed.Encoding) -> Iterator[object]:
        model, policy = self.create_model(), moefed.torch.UploadPolicy(encoding=encoding, assumed_uplink_mbps=1000)
        with moefed.torch.Site(config, model, policy, routing="manual", weights_format=ENCODINGS[encoding]) as site:
            for training_round in site.iterate_rounds():
                yield training_round
                for name, tensor in training_round.create_writer(model.state_dict).items():
                    tensor += self.deltas[name]
                site.record_routing(torch.tensor(list(self.tokens)), is_training=True)
                receipt = training_round.submit()
                assert receipt.selection.tokens == self.tokens
                yield receipt


def get_cpu_seconds() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


@contextmanager
def record_cpu_seconds(samples: list[float]) -> Iterator[None]:
    started_at = get_cpu_seconds()
    yield
    samples.append(get_cpu_seconds() - started_at)


def measure_workload(workload: Workload) -> None:
    interfaces = {"CLI": workload.iterate_cli, "NumPy": workload.iterate_numpy, "PyTorch": workload.iterate_torch}
    cases = [(interface, encoding) for interface in interfaces for encoding in ENCODINGS]
    directory, gigabytes = workload.directory, workload.expert_bytes * len(workload.tokens) / 1e9
    operator_commands = {
        "model export": [f"--output={directory / 'export.safetensors'}"],
        "audit": [],
        "backup create": ["--full", str(directory / "backup")],
    }
    samples = defaultdict[str, list[float]](list)
    model_path = directory / "model.safetensors"
    with LocalCluster(directory / "cluster", model_path, site_count=len(cases), options=["--public-data"]) as cluster:
        sites = [interfaces[case[0]](cluster.get_site_config(index), case[1]) for index, case in enumerate(cases)]
        for _ in range(ROUND_COUNT):
            for (interface, encoding), site in zip(cases, sites, strict=True):
                for operation in ("sync", "submit"):
                    with record_cpu_seconds(samples[f"{interface} {operation} {encoding}"]):
                        next(site)
            cluster.close_round()
            for name, arguments in operator_commands.items():
                with record_cpu_seconds(samples[name]):
                    cluster.run_command(*name.split(), *arguments)
            shutil.rmtree(directory / "backup")
    for name, seconds in sorted(samples.items()):
        seconds = seconds[WARMUP_ROUND_COUNT:]
        median = statistics.median(seconds)
        summary = f"{gigabytes / median:.2f} GB/s, {median:.3f} s ({min(seconds):.3f} to {max(seconds):.3f})"
        print(f"{workload.expert_bytes:>10,} {name:<26} {summary}", flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    for size_bytes in [*map(int, sys.argv[1:])] or EXPERT_COUNTS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_workload(Workload(size_bytes, Path(temporary_directory)))
