"""Trains one round of a `consortium` site with one row for each synthetic patient, and reads the published deltas."""

from collections.abc import Sequence

import torch
from harness import copy_state, read_version, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch

PATIENT_COUNT = 1024
PLANTED_PATIENT = 77


def publish_round(
    model: nn.Module, inputs: Sequence[Tensor], labels: Tensor, batch_size: int = 32
) -> dict[str, Tensor] | None:
    """Return version 1 minus version 0, or None if the client raised an error before the upload."""
    initial, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.02)
    patient_ids = range(len(labels))
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    for rows in training_round.iterate_batches(patient_ids, patient_ids, batch_size=batch_size):
                        take_step(optimizer, cross_entropy(model(*(it[rows] for it in inputs)), labels[rows]))
                    receipt = training_round.submit()
                    print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused before the upload: {error}")
            return None
        return {name: it - initial[name] for name, it in read_version(cluster, cluster.close_round()).items()}
