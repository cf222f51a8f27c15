"""Trains a task of tasks.py through a local cluster, and prints the accuracy of its exports as JSON.

Usage: python -m experiments.automatic_reservations.run FEATURE_DIRECTORY TASK SEED --loop private

The kits are in consortium mode, in which a private step has the same noise and charge but is sent at once. The private
loop's passes are batched as in experiments/private_training; all else is the product's code.
"""

import argparse
import json
import logging
import tempfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import torch
from safetensors.torch import load_model, save_model
from sklearn.linear_model import LogisticRegression
from torch.nn.functional import cross_entropy

import moefed.torch
from experiments.private_training.batched_passes import replace_passes
from experiments.private_training.run import Patients, compute_loss
from experiments.private_training.tasks import Classifier
from moefed.testing import LocalCluster

from .tasks import CLINIC_COUNT, create_task

compute_losses = partial(cross_entropy, reduction="none")
POLICY = moefed.torch.UploadPolicy(encoding="lossless", assumed_uplink_mbps=100)


def iterate_private_receipts(stack, kit, create_model, inputs, labels):
    patients = Patients(inputs, labels)
    for training_round in stack.enter_context(moefed.torch.Site(kit, create_model, POLICY)).iterate_rounds():
        training_round.train_patients(patients, partial(compute_loss, compute_losses=compute_losses))
        yield training_round.submit()


def iterate_own_receipts(stack, kit, create_model, inputs, labels):
    model, rows = create_model(), range(len(labels))
    optimizer = torch.optim.Adam(model.parameters(), 0.01 if inputs.shape[1] < 100 else 0.003, fused=True)
    for training_round in stack.enter_context(moefed.torch.Site(kit, model, POLICY)).iterate_rounds():
        for batch in training_round.iterate_batches(rows, record_ids=rows, batch_size=256, min_step_count=16):
            optimizer.zero_grad()
            cross_entropy(model(inputs[batch]), labels[batch]).backward()
            optimizer.step()
        yield training_round.submit()


@torch.no_grad()
def measure_accuracy(model, path, test):
    load_model(model, path)
    return round(100 * float((model(torch.tensor(test[0])).argmax(1).numpy() == test[1]).mean()), 1)


def train_federation(task, arguments):
    create_model = partial(Classifier, task.sites[0][0].shape[1], task.hidden_width, int(task.class_count))
    iterate_receipts = iterate_own_receipts if arguments.loop == "own" else iterate_private_receipts
    options = [f"--reservation-mode={arguments.mode}", "--retained-rounds=1", "--version-history=0s"]
    options.append(f"--training-config={json.dumps({'budget_share': arguments.budget_share})}")
    with ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "model.safetensors")
        save_model(model := create_model(), path)
        keywords = {"site_count": len(task.sites), "round_duration": "10h", "options": options}
        cluster = stack.enter_context(LocalCluster(path.parent / "cluster", path, **keywords))
        loops = [
            iterate_receipts(stack, cluster.get_site_config(index), create_model, *map(torch.tensor, site))
            for index, site in enumerate(task.sites)
        ]
        reserved_rounds, refused_count = {}, 0
        for _ in range(arguments.rounds or (8 if arguments.loop == "own" else 40)):
            refused_count += sum(next(loop).status == "refused" for loop in loops)
            version = cluster.close_round()
            for reservation in cluster.run_command("settings", "show")["automatic_reservations"]:
                reserved_rounds = dict.fromkeys(reservation["sites"], version + 1) | reserved_rounds
        exports = cluster.run_command("model", "export", f"--output={path}")["models"]
        paths = {site: export["output"] for export in exports for site in export["sites"]}
        clinic_paths = [paths.get(f"site-{index:03}", path) for index in range(CLINIC_COUNT * len(task.rare_tests))]
        return {
            "common": measure_accuracy(model, path, task.common_test),
            "rare": [
                measure_accuracy(model, clinic_path, task.rare_tests[index // CLINIC_COUNT])
                for index, clinic_path in enumerate(clinic_paths)
            ],
            "clinics_common": [measure_accuracy(model, export["output"], task.common_test) for export in exports[1:]],
            "groups": [[f"{site[5:]}@{reserved_rounds[site]}" for site in export["sites"]] for export in exports[1:]],
            "refused": refused_count,
            "advice": [text for text in cluster.run_command("status")["advice"] if "outweigh" in text],
        }


def measure_clinics_alone(task):
    """Return the accuracy of each clinic's own logistic regression, without privacy."""
    clinics = enumerate(task.sites[: CLINIC_COUNT * len(task.rare_tests)])
    models = ((LogisticRegression(max_iter=1000).fit(*site), index // CLINIC_COUNT) for index, site in clinics)
    return [round(100 * model.score(*task.rare_tests[index]), 1) for model, index in models]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("task")
    parser.add_argument("seed", type=int)
    parser.add_argument("--loop", choices=["private", "own"], default="private")
    parser.add_argument("--mode", choices=["automatic", "manual"], default="automatic", help="manual reserves nothing")
    parser.add_argument("--budget-share", type=float, default=0.5)
    parser.add_argument("--sites", type=int, default=13)
    parser.add_argument("--ordinary-clinics", type=int, default=2)
    parser.add_argument("--max-site-size", type=int, default=3000)
    parser.add_argument("--rounds", type=int, help="by default 40 for the private loop, and 8 for the own loop")
    arguments = parser.parse_args()
    logging.getLogger("moefed").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    torch.manual_seed(arguments.seed)
    replace_passes(compute_losses, compares_sums=False)
    sizes = arguments.ordinary_clinics, arguments.max_site_size
    task = create_task(arguments.directory, arguments.task, arguments.sites, arguments.seed, *sizes)
    options = {name: value for name, value in vars(arguments).items() if name != "directory"}
    print(json.dumps(options | train_federation(task, arguments) | {"alone": measure_clinics_alone(task)}))


if __name__ == "__main__":
    main()
