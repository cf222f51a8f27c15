"""UB16: a validation of a deep copy writes to a global of the model's code, which then affects every patient.

The control validates the model itself, whose write to that global is hidden. The patients are synthetic.
"""

import copy
from types import SimpleNamespace

import torch
from harness import parse_control_flag
from stateful_model import check_patient_effect

import moefed.torch

is_control = parse_control_flag(__doc__)
SCALER = SimpleNamespace()


def reset_scaler():
    SCALER.peak = torch.tensor(4.0)


def validate_and_train(config_path, model, patients, compute_loss):
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            with torch.no_grad():
                (model if is_control else copy.deepcopy(model))(torch.cat(list(patients.values())))
            training_round.train_patients(patients, compute_loss)
            training_round.submit()
        site.load_latest(1)


check_patient_effect(reset_scaler, lambda _: SCALER, take_step=validate_and_train)
