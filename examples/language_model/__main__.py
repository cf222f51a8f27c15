"""Train an upcycled SmolLM2 at four sites through a local cluster, and compare it with local and central training."""

import argparse
import json
import math
import multiprocessing
import os
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import asdict
from pathlib import Path

import torch
from transformers import AutoTokenizer, LlamaForCausalLM

from moefed.testing import find_binary

from .baselines import evaluate_checkpoint, train_baseline
from .corpora import TEXT_READERS, Corpus, build_corpus
from .model import PRETRAINED_NAME, upcycle_model
from .train_site import RoundReport

SiteReports = dict[str, list[RoundReport]]
Losses = dict[str, dict[str, float]]


def count_site_threads(site_count: int) -> int:
    return max(1, torch.get_num_threads() // site_count - 1)


def start_site_processes(site_count: int) -> Executor:
    thread_count = count_site_threads(site_count)
    return ProcessPoolExecutor(site_count, multiprocessing.get_context("spawn"), torch.set_num_threads, (thread_count,))


def run_federation(arguments: argparse.Namespace, directory: Path, corpora: Mapping[str, Corpus]) -> SiteReports:
    """Train the model in `directory`/initial, and write the last version to `directory`/federated."""
    for index, corpus in enumerate(corpora.values()):
        torch.save((corpus.training, arguments.rounds, arguments.max_steps, arguments.seed), directory / f"{index}.pt")
    options = [f"--model={directory}/initial", f"--data-dir={directory}/cluster", f"--output={directory}/federated"]
    options += ["--preset=fused", "--backbone=frozen", "--nodes=3", f"--sites={len(corpora)}"]
    options += [f"--round-duration={arguments.round_seconds}s", *["--public-data"] * arguments.public_data]
    command = [find_binary(), "run", *options, "--", sys.executable, "-m", "examples.language_model.train_site"]
    environment = os.environ | {"OMP_NUM_THREADS": str(count_site_threads(len(corpora)))}
    subprocess.run([*command, directory], env=environment, stdout=subprocess.DEVNULL, check=True)
    return {
        domain: [RoundReport(**fields) for fields in json.loads((directory / f"{index}.json").read_text())]
        for index, domain in enumerate(corpora)
    }


def compare_models(directory: Path, corpora: Mapping[str, Corpus], reports: SiteReports, seed: int) -> Losses:
    initial = directory / "initial"
    step_counts = {domain: [report.step_count for report in reports[domain]] for domain in corpora}
    with start_site_processes(len(corpora)) as processes:
        jobs = {"pretrained": processes.submit(evaluate_checkpoint, initial, corpora)}
        for domain, it in corpora.items():
            job = processes.submit(train_baseline, initial, it.training, step_counts[domain], corpora, seed)
            jobs[f"{domain} only"] = job
        jobs["federated"] = processes.submit(evaluate_checkpoint, directory / "federated", corpora)
        losses = {name: job.result() for name, job in jobs.items()}
    all_passages = torch.cat([corpus.training for corpus in corpora.values()])
    total_step_counts = [sum(counts) for counts in zip(*step_counts.values(), strict=True)]
    losses["centralized"] = train_baseline(initial, all_passages, total_step_counts, corpora, seed)
    return losses


def print_row(name: str, *cells: object) -> None:
    print(f"{name:<16}" + "".join(f"{cell!s:>11}" for cell in cells), flush=True)


def print_rounds(reports: SiteReports, round_seconds: float) -> None:
    statuses = ("accepted", "withheld", "deferred", "refused")
    print_row("site", *statuses, "steps", "min share", "mean share")
    for domain, rounds in reports.items():
        # The first download ends in the middle of a round.
        shares = [report.training_seconds / round_seconds for report in rounds[1:] or rounds]
        counts = [sum(report.status == status for report in rounds) for status in statuses]
        step_count = sum(report.step_count for report in rounds)
        print_row(domain, *counts, step_count, f"{min(shares):.0%}", f"{sum(shares) / len(shares):.0%}")


def print_losses(losses: Losses) -> None:
    print_row("held-out loss", *losses["federated"])
    for name, row in losses.items():
        print_row(name, *(f"{loss:.3f}" for loss in row.values()))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--pretrained", default=PRETRAINED_NAME, help="the name or directory of a dense Llama model")
    parser.add_argument("--rounds", type=int, default=10, help="rounds in which each site trains")
    parser.add_argument("--round-seconds", type=float, default=30, help="a thirtieth of 15 minutes, like the experts")
    parser.add_argument("--moe-layers", type=int, default=16, choices=range(1, 31), metavar="1..30", help="of 30")
    parser.add_argument("--experts-per-layer", type=int, default=16, help="each token is routed to two of them")
    parser.add_argument("--max-steps", type=int, default=math.inf, help="in each round")
    parser.add_argument("--held-out", type=int, default=48, help="passages of each domain")
    parser.add_argument("--public-data", action="store_true", help="turn the privacy floors off")
    parser.add_argument("--seed", type=int, default=0, help="of the routers and the order of batches")
    parser.add_argument("--report", type=argparse.FileType("w"), help="a JSON file for every round and loss")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    os.environ["HF_HUB_DISABLE_PROGRESS_BARS"] = "1"
    torch.manual_seed(arguments.seed)
    tokenizer = AutoTokenizer.from_pretrained(arguments.pretrained)
    corpora = {domain: build_corpus(domain, tokenizer, arguments.held_out) for domain in TEXT_READERS}
    with tempfile.TemporaryDirectory(prefix="moefed-language-model-") as directory_name:
        directory = Path(directory_name)
        dense = LlamaForCausalLM.from_pretrained(arguments.pretrained, dtype=torch.float32)
        upcycle_model(dense, arguments.moe_layers, arguments.experts_per_layer).save_pretrained(directory / "initial")
        reports = run_federation(arguments, directory, corpora)
        print_rounds(reports, arguments.round_seconds)
        losses = compare_models(directory, corpora, reports, arguments.seed)
    print_losses(losses)
    if arguments.report:
        json.dump({"rounds": reports, "losses": losses}, arguments.report, default=asdict)


if __name__ == "__main__":
    main()
