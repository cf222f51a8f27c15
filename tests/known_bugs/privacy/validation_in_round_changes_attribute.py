"""A validation within the round leaves a patient's data in a plain attribute, which then affects every patient.

The control validates a copy of the model.
"""

import copy
from types import SimpleNamespace

import torch
from harness import parse_control_flag
from stateful_model import check_patient_effect

import moefed.torch

is_control = parse_control_flag(__doc__)


def validate_and_train(config_path, model, patients, compute_loss):
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            with torch.no_grad():
                (copy.deepcopy(model) if is_control else model)(torch.cat(list(patients.values())))
            training_round.train_patients(patients, compute_loss)
            training_round.submit()
        site.load_latest(1)


check_patient_effect(lambda: SimpleNamespace(peak=torch.tensor(4.0)), lambda it: it, take_step=validate_and_train)
