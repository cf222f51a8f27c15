"""The PyTorch sites of record_release.py, for the Python package of release 0.3.0 or 0.3.1."""

import sys
from functools import partial

from site_model import Model, compute_loss, create_patients, train_own_round

import moefed.torch


def train_clinic(model):
    """Charges 300 patients for two private steps."""
    with moefed.torch.Site("sites/clinic.toml", model) as site:
        for _, training_round in zip(range(2), site.iterate_rounds(), strict=False):
            training_round.train_patients(create_patients(range(300)), partial(compute_loss, model))
            receipt = training_round.submit()
            assert receipt.status == "accepted", receipt


def train_ward(model):
    """Leaves the progress of 40 patients, which is below the floors, in the state directory."""
    with moefed.torch.Site("sites/ward.toml", model) as site:
        receipt = train_own_round(site, model, range(40))
        assert receipt.status == "withheld", receipt


if __name__ == "__main__":
    {"clinic": train_clinic, "ward": train_ward}[sys.argv[1]](Model())
