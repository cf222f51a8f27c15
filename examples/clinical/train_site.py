"""One site: makes one pass over its own directory in each round."""

import argparse
import os
import sys
from functools import partial
from pathlib import Path

import torch
from torch import Tensor

import moefed.torch

from .cases import CaseError
from .encoders import EncodedCases, encode_directory
from .model import (
    BATCH_SIZE,
    MIN_STEP_COUNT,
    ClinicalModel,
    compute_loss,
    create_optimizer,
    measure_accuracies,
    run_training_step,
)
from .tasks import TASKS


def train_site(site: moefed.torch.OwnSite, model: ClinicalModel, cases: EncodedCases) -> None:
    """Also report each version's accuracy on the site's own cases, because a clinic has too few to hold any out."""
    optimizer, case_counts = create_optimizer(model), cases.dataset.tensors[1].bincount().tolist()
    for training_round in site.iterate_rounds():
        training_round.load_experts()
        for task, accuracy in measure_accuracies(model, *cases.dataset.tensors).items():
            metrics = {f"training_accuracy/{TASKS[task].name}": accuracy}
            training_round.report_metrics(metrics, record_count=case_counts[task])
        for rows in training_round.iterate_batches(
            range(len(cases.names)), batch_size=BATCH_SIZE, min_step_count=MIN_STEP_COUNT
        ):
            batch = [tensor[rows] for tensor in cases.dataset.tensors]
            head_rows = {f"heads.{task}": batch[1] == task for task in range(len(TASKS))}
            training_round.add_records([cases.names[row] for row in rows], rows=head_rows)
            run_training_step(model, optimizer, batch)
        training_round.submit()


def create_model(tasks: set[int]) -> ClinicalModel:
    """The private step adds noise to every trainable tensor. A site's list of `tasks` is not secret."""
    model = ClinicalModel()
    for task, head in enumerate(model.heads):
        head.requires_grad_(task in tasks)
    return model


def compute_patient_loss(model: ClinicalModel, records: tuple[Tensor, Tensor, Tensor]) -> Tensor:
    return compute_loss(model, *records)


def train_site_privately(site: moefed.torch.PrivateSite, cases: EncodedCases) -> None:
    patients = {name: cases.dataset[index : index + 1] for index, name in enumerate(cases.names)}
    for training_round in site.iterate_rounds():
        training_round.train_patients(patients, compute_patient_loss)
        training_round.submit()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--config", type=Path, default=os.environ.get("MOEFED_SITE_CONFIG", "site.toml"), help="a kit")
    parser.add_argument("directories", type=Path, nargs="+", help="the cases; under `moefed run`, one for each site")
    parser.add_argument("--encoding", choices=["lossless", "raw"], default="lossless", help="of the uploaded deltas")
    parser.add_argument("--private-step", action="store_true", help="take the differentially private step")
    arguments = parser.parse_args()
    site_index = int(os.environ.get("MOEFED_SITE_INDEX", 0))
    torch.manual_seed(site_index)
    policy = moefed.torch.UploadPolicy(encoding=arguments.encoding)
    try:
        cases = encode_directory(arguments.directories[site_index])
        torch.set_num_threads(1)
        tasks = set(cases.dataset.tensors[1].tolist())
        if arguments.private_step:
            with moefed.torch.Site(arguments.config, partial(create_model, tasks), policy) as private_site:
                train_site_privately(private_site, cases)
        else:
            model, shared = create_model(tasks), {f"heads.{task}": "named_rows" for task in range(len(TASKS))}
            with moefed.torch.Site(arguments.config, model, policy, shared=shared) as site:
                train_site(site, model, cases)
    except (CaseError, moefed.MoefedError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
