"""UB17: `model.to(device)` after a validation shows the private passes what it wrote to a torchmetrics state.

The model scales its input by a running `MaxMetric`. The control omits `model.to`. The patients are synthetic.
"""

import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    measure_gradient_sum,
    parse_control_flag,
)
from torchmetrics import MaxMetric

import moefed.torch


class MetricScalingModel(ClinicModel):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__()
        self.peak = MaxMetric()

    def forward(self, tokens):
        self.peak.update(tokens.abs().max())
        return super().forward(tokens * 4 / self.peak.compute())

    def compute_loss(self, tokens):
        return (self(tokens) - tokens[:, :4]).square().mean()


def measure_cohort(patients, moves_model):
    model = MetricScalingModel()

    def validate_and_train(_, config_path):
        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(1):
                with torch.no_grad():
                    model(torch.cat(list(patients.values())))
                if moves_model:
                    model.to("cpu")
                training_round.train_patients(patients, model.compute_loss)
                training_round.submit()
            site.load_latest(1)

    return measure_gradient_sum(model, len(patients), validate_and_train)


is_control = parse_control_flag(__doc__)
cohort = create_patients(200, token_count=16)
try:
    sums = [measure_cohort(it, not is_control) for it in (cohort, cohort | {"added": torch.full((16, 8), 100.0)})]
except (moefed.ModelMismatchError, moefed.InvalidInputError) as error:
    print(f"refused: {error}")
    exit_with_violations([])
effect = float((sums[1] - sums[0]).norm())
print(f"one patient moved the published sum by {effect:.2f} times the bound that the noise is calibrated to")
exit_with_violations([f"the sensitivity is {effect:.1f}, expected at most 1"] if effect > 2 else [])
