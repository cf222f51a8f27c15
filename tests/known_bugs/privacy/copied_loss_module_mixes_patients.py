"""What a validation writes to a loss module is not hidden if that module is a deep copy of an observed one.

The control constructs a new loss module at the same point.
"""

import copy
from types import SimpleNamespace

import torch
from harness import parse_control_flag
from stateful_model import check_patient_effect

import moefed.torch

is_control = parse_control_flag(__doc__)


class ScaledLoss(torch.nn.Module):
    peak = 4.0

    def forward(self, outputs, targets):
        self.peak = max(self.peak, float(targets.abs().max()))
        return (outputs - targets * 4 / self.peak).square().mean()


def validate_and_train(config_path, model, patients, _):
    template, records = ScaledLoss(), torch.cat(list(patients.values()))
    with moefed.torch.Site(config_path, model) as site:
        criterion = ScaledLoss() if is_control else copy.deepcopy(template)
        for training_round in site.iterate_rounds(1):
            with torch.no_grad():
                criterion(model(records), records[:, :4])
            training_round.train_patients(patients, lambda tokens: criterion(model(tokens), tokens[:, :4]))
        site.load_latest(1)


check_patient_effect(lambda: SimpleNamespace(peak=torch.tensor(4.0)), lambda it: it, take_step=validate_and_train)
