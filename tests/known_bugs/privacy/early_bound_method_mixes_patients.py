"""A validation through `compute_loss = model.compute_loss`, bound before the `Site` is opened, is not hidden.

The method updates a running maximum before it calls the model. The control binds it after the `Site` is opened.
"""

import torch
from harness import ClinicModel, create_patients, exit_with_violations, measure_gradient_sum, parse_control_flag

import moefed.torch

is_control = parse_control_flag(__doc__)


class NormalizingModel(ClinicModel):
    peak = 4.0

    def compute_loss(self, tokens):
        self.peak = max(self.peak, float(tokens.abs().max()))
        return (self(tokens * 4 / self.peak) - tokens[:, :4]).square().mean()


def measure_step(patients):
    torch.manual_seed(0)
    model = NormalizingModel()
    compute_loss = model.compute_loss

    def validate_and_train(_, config_path):
        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(1):
                with torch.no_grad():
                    (model.compute_loss if is_control else compute_loss)(torch.cat(list(patients.values())))
                training_round.train_patients(patients, compute_loss)
            site.load_latest(1)

    return measure_gradient_sum(model, len(patients), validate_and_train)


cohort = create_patients(200, token_count=16)
effect = float((measure_step({"added": torch.full((16, 8), 100.0)} | cohort) - measure_step(cohort)).norm())
print(message := f"the sensitivity is {effect:.2f}, expected at most 1")
exit_with_violations([message] if effect > 2 else [])
