"""Trains the synthetic federation through a local moefed cluster, and appends each run's accuracies to a file.

Every site has its own client, credentials and state directory. They share this process.
"""

import argparse
import json
import logging
import resource
import tempfile
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass
from itertools import product
from pathlib import Path
from typing import get_args

import torch
from safetensors.torch import load_model, save_model

import moefed
from moefed.testing import LocalCluster

from .dataset import CLINIC_COUNT, CLINIC_SAMPLE_COUNT, Scenario, create_federation
from .model import EXPERT_COUNT, Router, create_model, measure_accuracy
from .training import iterate_receipts

LAYOUT_PATH = Path(__file__).with_name("layout.toml")
NO_AUTOMATIC_RESERVATIONS = "--reservation-mode=manual"
METHODS: dict[str, list[str]] = {
    "default": [],
    "none": [NO_AUTOMATIC_RESERVATIONS],
    "public": ["--privacy=public"],
    # A clinic routes each sample to two experts, so this cap gives every site the weight of a clinic.
    "cap": [f"--site-token-cap={2 * CLINIC_SAMPLE_COUNT}", NO_AUTOMATIC_RESERVATIONS],
    "reserved": [],
}
"""The cluster's options."""


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    site_count: int
    round_count: int
    method: str
    router: Router
    seed: int


def train_federation(run: Run) -> dict[str, list[float]]:
    """Return each version's accuracy: of the clinics' export on the rare task, and of the hospitals' on theirs."""
    federation = create_federation(run.scenario, run.site_count, run.seed)
    accuracies: dict[str, list[float]] = {"rare": [], "common": []}
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        torch.manual_seed(run.seed)
        model, model_path = create_model(run.router), directory / "model.safetensors"
        save_model(model, str(model_path))
        options = [f"--layout={LAYOUT_PATH}", *METHODS[run.method]]
        cluster = LocalCluster(directory / "cluster", model_path, site_count=run.site_count, options=options)
        stack.enter_context(cluster)
        if run.method == "reserved":
            clinics = ",".join(cluster.get_site_config(index).stem for index in range(CLINIC_COUNT))
            cluster.run_command("experts", "reserve", f"{EXPERT_COUNT - 2},{EXPERT_COUNT - 1}", f"--sites={clinics}")
        loops = [
            stack.enter_context(closing(iterate_receipts(cluster.get_site_config(index), samples, run.router)))
            for index, samples in enumerate(federation.sites)
        ]
        for _ in range(run.round_count):
            for receipt in map(next, loops):
                if receipt.status not in (moefed.Status.ACCEPTED, moefed.Status.WITHHELD):
                    raise RuntimeError(f"the submission of {receipt.site} was {receipt.status}. {receipt.next_step}")
            cluster.close_round()
            exports = cluster.run_command("model", "export", f"--output={directory}/export.safetensors")["models"]
            clinic_export = next((export for export in exports if "site-000" in export["sites"]), exports[0])
            for task, export, test in (
                ("rare", clinic_export, federation.rare_test),
                ("common", exports[0], federation.common_test),
            ):
                load_model(model, export["output"])
                accuracies[task].append(measure_accuracy(model, test))
    return accuracies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a JSON Lines file to append to")
    parser.add_argument("--scenario", choices=get_args(Scenario), default="modality")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=list(METHODS))
    parser.add_argument("--routers", nargs="+", choices=get_args(Router), default=get_args(Router))
    parser.add_argument("--seeds", nargs="+", type=int, default=[100])
    arguments = parser.parse_args()
    if arguments.sites <= CLINIC_COUNT or arguments.rounds < 1:
        parser.error(f"--sites must exceed the {CLINIC_COUNT} clinics, and --rounds must be positive")
    logging.getLogger("moefed").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    # Each site keeps connections to every node.
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    for method, router, seed in product(arguments.methods, arguments.routers, arguments.seeds):
        run = Run(arguments.scenario, arguments.sites, arguments.rounds, method, router, seed)
        accuracies = train_federation(run)
        print(f"{run}: rare {accuracies['rare'][-1]:.1%}, common {accuracies['common'][-1]:.1%}", flush=True)
        rounded = {task: [round(value, 4) for value in values] for task, values in accuracies.items()}
        with arguments.output.open("a") as output_file:
            print(json.dumps({"format": 1} | asdict(run) | rounded), file=output_file)


if __name__ == "__main__":
    main()
