"""Times every phase of the README's program at the real size, through a local cluster and on throttled links.

The model is a Mixtral with random weights: by default 256 experts of 10M parameters, of which synthetic patients use
40. Between the rounds another site changes every expert. The script also runs with release 0.3.1. At the full size it
needs 90 GB of disk in --directory, or 55 GB with --alone, and 45 GB of memory without a GPU.

Differences from production: the first download is not throttled; the wait for the release time is skipped, and the
time that it reserves is counted instead; the cluster's upload schedule is ignored, because it would follow from rounds
that are closed early; and epsilon is 1e8, so that a few patients select their experts.
"""

import argparse
import dataclasses
import importlib
import importlib.util
import itertools
import json
import multiprocessing
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial, wraps
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import psutil
import torch

import moefed.torch
from moefed._arguments import InputArgument, convert_delta
from moefed.rounds import RoundInfo
from moefed.testing import LocalCluster

HAS_WORKER = importlib.util.find_spec("moefed.torch.loop.private.worker") is not None
ROUND_SECONDS = 900
MERGED_NOISE = 1.6 * 0.007 * 2**7
"""The norm of the noise in a large expert's default step."""
TIMED_FUNCTIONS = {
    "load": "private.worker.Worker.load_weights" if HAS_WORKER else "working_copy.WorkingCopy.load_groups",
    "passes": "private.passes.PatientPasses." + ("_send_patients" if HAS_WORKER else "_sum_patients"),
    "sums": "private.passes.PatientPasses.compute_noisy_sums",
    "deltas": "private.update.UpdateRule.compute_deltas",
    "comparison": "private.model_state.ModelState.detect_untracked_writes",
}
CALLS = defaultdict[str, list[tuple[float, float]]](list)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    sizes = {"layers": 8, "layer-experts": 32, "used-experts": 5, "width": 1024, "hidden-width": 3328}
    counts = {"vocabulary": 32000, "patients": 6, "tokens": 64, "rounds": 2}
    for name, default in (sizes | counts).items():
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    parser.add_argument("--uplink-mbps", type=float, default=20)
    parser.add_argument("--downlink-mbps", type=float, default=100)
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    parser.add_argument("--alone", action="store_true", help="omit the other site")
    parser.add_argument("--directory", help="for temporary files")
    return parser.parse_args()


def create_model(options: argparse.Namespace) -> Any:
    """The site loads every weight."""
    import transformers
    from transformers.initialization import no_init_weights

    sizes: Any = {"hidden_size": options.width, "intermediate_size": options.hidden_width, "use_cache": False}
    sizes |= {"num_hidden_layers": options.layers, "num_local_experts": options.layer_experts}
    config = transformers.MixtralConfig(
        vocab_size=options.vocabulary, num_attention_heads=8, num_key_value_heads=8, **sizes
    )
    with torch.device(options.device), no_init_weights():
        factory: Any = transformers.AutoModelForCausalLM
        return factory.from_config(config, dtype=getattr(torch, options.dtype)).train()


def compute_loss(model: Any, tokens: torch.Tensor) -> Any:
    return model(tokens := tokens.to(model.device), labels=tokens).loss


def save_model(options: argparse.Namespace, path: Path) -> None:
    """Every embedding has a large first element, for which the routers prefer the used experts."""

    def initialize_parameter(seed: int, name: str, values: torch.Tensor) -> None:
        values.normal_(0, 1 if "embed" in name else 0.02, generator=torch.Generator().manual_seed(seed))
        if "norm" in name:
            values.fill_(1)
        elif "embed" in name:
            values[:, 0] = 8
        elif name.endswith("gate.weight"):
            values[:, 0] = 0
            values[:: options.layer_experts // options.used_experts, 0][: options.used_experts] = 2

    model = create_model(argparse.Namespace(**vars(options) | {"device": "cpu", "dtype": "float32"}))
    with ThreadPoolExecutor() as pool:
        list(pool.map(initialize_parameter, itertools.count(), *zip(*model.state_dict().items(), strict=True)))
    model.save_pretrained(path, max_shard_size="2GB")


def download_model(kit: Path) -> None:
    with moefed.Site(kit, weights_format="quantized") as site:
        site.sync()
    (site.state_directory / "link-history").unlink(missing_ok=True)


def change_all_experts(kit: Path, version: int) -> None:
    """Submit a step of noise for every expert, which stands for all other sites."""
    with moefed.Site(kit, weights_format="quantized") as site:
        site._sync_experts([], version)
        layout, native_site, generator = site.layout, site._native_site, np.random.default_rng(version)
        deviation = MERGED_NOISE / max(2**14, layout.experts[0].word_count) ** 0.5
        parts = [part for group in (layout.gate, *layout.experts) for part in group.parts]
        noise = deviation * generator.standard_normal(max(it.word_count for it in parts) + len(parts), np.float32)
        tensors = [convert_delta(it.name, noise[i:][: it.word_count].reshape(it.shape)) for i, it in enumerate(parts)]
        step = InputArgument(version, tensors, dict.fromkeys(range(len(layout.experts)), 1000), "quantized", None)
        native_site.witness_charges()
        terms = {"kind": "step", "base_version": version, "campaign_id": (0, 0), "budget_share": 0.5, "period_ms": 0}
        charge: Any = native_site.plan_charge(json.dumps(terms), [])
        submission = native_site.prepare_private_step(step, charge, 1.0, deviation)
        native_site.release_charges()
        receipt = native_site.start_upload(submission).wait(None)
        assert json.loads(receipt or "")["status"] == "accepted", receipt


class MemoryMonitor:
    """Samples the anonymous and shared memory of the script and its workers. Shared pages count in each process."""

    def __init__(self) -> None:
        self.peak_bytes = dict.fromkeys(("script", "worker", "total"), 0)
        threading.Thread(target=self._sample_memory, daemon=True).start()

    def _sample_memory(self) -> None:
        script = psutil.Process()
        while True:
            time.sleep(0.1)
            with suppress(psutil.Error, OSError, IndexError):
                workers = [it for it in script.children(recursive=True) if "forkserver" in it.cmdline()[-1]]
                sizes = {"script": self._read_bytes(script), "worker": sum(map(self._read_bytes, workers))}
                for name, size in (sizes | {"total": sum(sizes.values())}).items():
                    self.peak_bytes[name] = max(self.peak_bytes[name], size)

    def _read_bytes(self, process: psutil.Process) -> int:
        lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
        return 1024 * sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem")))


class TimedPatients(dict[int, torch.Tensor]):
    def __getitem__(self, identifier: int) -> torch.Tensor:
        CALLS["read"].append((now := time.monotonic(), now))
        return super().__getitem__(identifier)


def replace_method(path: str, wrap: Callable[[Any], Any]) -> None:
    module_name, class_name, name = f"moefed.torch.loop.{path}".rsplit(".", 2)
    owner = getattr(importlib.import_module(module_name), class_name)
    setattr(owner, name, wrap(getattr(owner, name)))


def create_timer(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(function)
    def call_function(*arguments: Any, **keywords: Any) -> Any:
        started_at, result = time.monotonic(), function(*arguments, **keywords)
        CALLS[name].append((started_at, time.monotonic()))
        return result

    return call_function


def skip_release_wait(owner: Any) -> None:
    if (release_at := owner._schedule.release_at if HAS_WORKER else owner._release_at) is not None:
        CALLS["release"].append((release_at, release_at))


def measure_round(cluster: LocalCluster, site: Any, rounds: Any, patients: Any, callback: Any) -> dict[str, Any]:
    """A campaign's first round has several passes. Only the last counts as training."""
    CALLS.clear()
    opened_at, training_round = time.monotonic(), next(rounds)
    yielded_at = time.monotonic()
    deadline = yielded_at + site.client.get_round().remaining_seconds
    training_round.train_patients(patients, callback)
    trained_at, receipt = time.monotonic(), training_round.submit()
    submitted_at = time.monotonic()
    assert receipt.status == "accepted", receipt
    read_times = [started_at for started_at, _ in CALLS["read"][-len(patients) :]]
    passes_ended_at = CALLS["passes"][-1][1] if HAS_WORKER else CALLS["comparison"][-1][0]
    loads = [(start, end) for start, end in CALLS["load"] if start < read_times[0]]
    early_load_seconds = sum(end - start for start, end in loads if end < yielded_at)
    late_load_seconds = sum(end - start for start, end in loads) - early_load_seconds
    phases = {
        "download": yielded_at - opened_at - early_load_seconds,
        "load": early_load_seconds + late_load_seconds,
        "before_passes": read_times[0] - yielded_at - late_load_seconds,
        "sums_and_noise": CALLS["sums"][-1][1] - passes_ended_at,
        "deltas": CALLS["deltas"][-1][1] - CALLS["sums"][-1][1],
        "encoding_and_files": trained_at - CALLS["deltas"][-1][1],
        "upload": submitted_at - trained_at,
        "unused_reservation": max(0, deadline - CALLS["release"][-1][0] - (submitted_at - trained_at)),
    }
    return {
        "experts": len(receipt.selection.tokens),
        "uploaded_mb": training_round.upload.encoded_bytes / 1e6,
        "seconds": phases,
        "host_seconds": sum(list(phases.values())[1:6]),
        "patients_per_second": len(patients) / (passes_ended_at - read_times[0]),
        "median_patient_ms": 1e3 * statistics.median(np.diff(read_times[HAS_WORKER:]).tolist()),
    }


def run_site(options: argparse.Namespace, cluster: LocalCluster, pool: ProcessPoolExecutor) -> None:
    for name, path in TIMED_FUNCTIONS.items():
        replace_method(path, partial(create_timer, name))
    owner = "charges.RoundCharges" if HAS_WORKER else "round.PrivateRound"
    replace_method(f"private.{owner}._wait_for_release", lambda _: skip_release_wait)
    parse_round: Any = RoundInfo.from_json
    no_schedule = {"finish_before_deadline_seconds": 0, "max_upload_bytes": None}
    patch.object(RoundInfo, "from_json", lambda text: dataclasses.replace(parse_round(text), **no_schedule)).start()
    monitor, generator = MemoryMonitor(), torch.Generator().manual_seed(0)
    tokens = torch.randint(options.vocabulary, (options.patients, 1, options.tokens), generator=generator)
    model: Any = partial(create_model, options) if HAS_WORKER else create_model(options)
    callback = compute_loss if HAS_WORKER else partial(compute_loss, model)
    links = {"max_uplink_mbps": options.uplink_mbps, "max_downlink_mbps": options.downlink_mbps}
    with moefed.torch.Site(cluster.get_site_config(0), model, **links) as site:
        rounds, publication_seconds = site.iterate_rounds(), 0.0
        for index in range(options.rounds):
            result = measure_round(cluster, site, rounds, TimedPatients(enumerate(tokens)), callback)
            result["seconds"]["publication"] = publication_seconds
            result["outside_training_seconds"] = sum(result["seconds"].values())
            result["peak_gb"] = {name: size / 1e9 for name, size in monitor.peak_bytes.items()}
            rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))
            print(f"round {index + 1}: {json.dumps(rounded)}", flush=True)
            if index + 1 < options.rounds:
                if not options.alone:
                    pool.submit(change_all_experts, cluster.get_site_config(1), index).result()
                closed_at, _ = time.monotonic(), cluster.close_round()
                publication_seconds = time.monotonic() - closed_at


def main() -> None:
    options = parse_options()
    # A short step keeps the synthetic routing.
    settings = [
        "--preset=mixtral",
        "--backbone=frozen",
        "--privacy=differential",
        '--training-config={"max_rate": 0.01}',
    ]
    settings += ["--retained-rounds=1", "--version-history=0s", "--reservation-mode=manual"][: 2 + HAS_WORKER]
    settings += ["--outlier-count-factor=off", "--outlier-rms-factor=off", f"--round-duration={ROUND_SECONDS}s"]
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool,
    ):
        with tempfile.TemporaryDirectory(dir=directory) as model_path:
            pool.submit(save_model, options, Path(model_path)).result()
            cluster = LocalCluster(Path(directory, "cluster"), model_path, options=settings)
        with cluster:
            with cluster.get_site_config(0).open("a") as kit:
                kit.write("epsilon = 1e8\n")
            pool.submit(download_model, cluster.get_site_config(0)).result()
            run_site(options, cluster, pool)


if __name__ == "__main__":
    main()
