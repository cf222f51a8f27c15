"""Time a training step of a model with 40 MB experts with and without moefed, and count its GPU synchronizations.

Two copies of one model take turns on the same synthetic batches. One of them trains in a round with the default
privacy floors, so its steps include the counting hooks, `add_records` and `has_time_left`.
"""

import argparse
import copy
import itertools
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path

import torch
from safetensors.torch import save_model
from transformers import MixtralConfig, MixtralForCausalLM

import moefed.torch
from moefed.testing import LocalCluster

WIDTH = 1024
VOCABULARY_SIZE = 4096
SEQUENCE_LENGTH = 512
EXPERT_PARAMETER_COUNT = 10_223_616
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


class ModuleExperts(torch.nn.Module):
    """The default layout: one module for each expert, with top-2 routing."""

    def __init__(self, expert_count: int) -> None:
        super().__init__()
        hidden_size = EXPERT_PARAMETER_COUNT // (2 * WIDTH)
        self.embedding = torch.nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.gate = torch.nn.Linear(WIDTH, expert_count)
        self.experts = torch.nn.ModuleList(
            torch.nn.Sequential(
                torch.nn.Linear(WIDTH, hidden_size), torch.nn.GELU(), torch.nn.Linear(hidden_size, WIDTH)
            )
            for _ in range(expert_count)
        )

    def forward(self, token_ids: torch.Tensor) -> tuple[torch.Tensor]:
        tokens = self.embedding(token_ids).flatten(0, 1)
        weights, choices = self.gate(tokens).float().softmax(-1).topk(2)
        output = torch.zeros_like(tokens)
        for index, expert in enumerate(self.experts):
            rows, slots = torch.where(choices == index)
            output.index_add_(0, rows, expert(tokens[rows]) * weights[rows, slots, None])
        return (output,)


def create_model(kind: str, expert_count: int, directory: Path) -> torch.nn.Module:
    if kind == "default":
        model = ModuleExperts(expert_count)
        save_model(model, str(directory / "model.safetensors"))
        return model
    config = MixtralConfig(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=WIDTH,
        intermediate_size=EXPERT_PARAMETER_COUNT // (3 * WIDTH),
        num_hidden_layers=expert_count // 8,
        num_attention_heads=8,
        use_cache=False,
    )
    mixtral = MixtralForCausalLM._from_config(config)  # type: ignore[no-untyped-call]
    mixtral.save_pretrained(directory)
    assert isinstance(mixtral, torch.nn.Module)
    return mixtral


def create_step(model: torch.nn.Module, batch: torch.Tensor) -> Callable[[], None]:
    # With a learning rate of zero both copies keep the same routing.
    optimizer = torch.optim.AdamW([it for it in model.parameters() if it.requires_grad], lr=0.0, fused=True)

    def run_step() -> None:
        with torch.autocast(DEVICE, torch.bfloat16):
            loss = model(batch)[0].float().square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()

    return run_step


def measure_step_milliseconds(run_step: Callable[[], None], step_count: int) -> float:
    torch.get_device_module(DEVICE).synchronize()
    started_at = time.perf_counter()
    for _ in range(step_count):
        run_step()
    torch.get_device_module(DEVICE).synchronize()
    return 1000 * (time.perf_counter() - started_at) / step_count


def count_synchronizations(run_step: Callable[[], None], step_count: int) -> int:
    torch.cuda.set_sync_debug_mode("warn")
    with warnings.catch_warnings(record=True, action="always") as records:
        for _ in range(step_count):
            run_step()
    torch.cuda.set_sync_debug_mode("default")
    return sum("synchronizing" in str(record.message) for record in records)


def compare_steps(steps: dict[str, Callable[[], None]], step_count: int, repeat_count: int) -> None:
    runs = [[measure_step_milliseconds(step, step_count) for step in steps.values()] for _ in range(repeat_count + 1)]
    for (name, step), times in zip(steps.items(), zip(*runs[1:], strict=True), strict=True):
        print(f"  {name}: {statistics.median(times):.2f} ms ({min(times):.2f} to {max(times):.2f})")
        if DEVICE == "cuda":
            print(f"    {count_synchronizations(step, step_count) / step_count} synchronizations a step")
    ratios = [100 * (attached / plain - 1) for plain, attached in runs[1:]]
    print(f"  slowdown: {statistics.median(ratios):.1f}% ({min(ratios):.1f} to {max(ratios):.1f})", flush=True)


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    with torch.device(DEVICE):
        model = create_model(arguments.preset, arguments.experts, directory)
    plain_model = copy.deepcopy(model)
    options = [f"--preset={arguments.preset}", "--backbone=frozen", *["--public-data"] * arguments.public_data]
    record_ids = itertools.count()
    with (
        LocalCluster(directory / "cluster", directory, round_duration="24h", options=options) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for parameter, plain_parameter in zip(model.parameters(), plain_model.parameters(), strict=True):
            plain_parameter.requires_grad_(parameter.requires_grad)

        def compare_batch_size(batch_size: int) -> None:
            training_round = next(site.iterate_rounds())
            batch = torch.randint(VOCABULARY_SIZE, (batch_size, SEQUENCE_LENGTH), device=DEVICE)
            run_step = create_step(model, batch)

            def run_round_step() -> None:
                training_round.has_time_left()
                training_round.add_records(list(itertools.islice(record_ids, batch_size)))
                run_step()

            print(f"{arguments.preset}, {arguments.experts} experts, {batch.numel()} tokens a step")
            steps = {"plain": create_step(plain_model, batch), "moefed": run_round_step}
            measure_step_milliseconds(steps["plain"], 1)  # The first step loads the device's libraries.
            compare_steps(steps, arguments.steps, arguments.repeats)

        for batch_size in arguments.batch_sizes:
            compare_batch_size(batch_size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=["mixtral", "default"], default="mixtral")
    parser.add_argument("--experts", type=int, default=32, help="a multiple of 8")
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[8, 32, 128])
    parser.add_argument("--steps", type=int, default=20, help="in each timed run")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--public-data", action="store_true", help="turn the privacy floors off")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="moefed-training-step-") as directory:
        run_benchmark(arguments, Path(directory))


if __name__ == "__main__":
    main()
