"""UB15: a buffer that is registered as None keeps a validation's data if two of its passes assign it.

The buffer is a running maximum of the synthetic patients' inputs. The control validates in one batch instead of two.
"""

import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    measure_gradient_sum,
    parse_control_flag,
)

import moefed.torch


class LazyScalingModel(ClinicModel):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__()
        self.register_buffer("peak", None, persistent=False)

    def forward(self, tokens):
        peak = tokens.abs().max()
        self.peak = peak if self.peak is None else torch.maximum(self.peak, peak)
        return super().forward(tokens * 4 / self.peak)

    def compute_loss(self, tokens):
        return (self(tokens) - tokens[:, :4]).square().mean()


def measure_cohort(patients, batch_count):
    model = LazyScalingModel()

    def validate_and_train(_, config_path):
        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(1):
                with torch.no_grad():
                    for batch in torch.cat(list(patients.values())).chunk(batch_count):
                        model(batch)
                training_round.train_patients(patients, model.compute_loss)
                training_round.submit()
            site.load_latest(1)

    return measure_gradient_sum(model, len(patients), validate_and_train)


batch_count = 1 if parse_control_flag(__doc__) else 2
cohort = create_patients(200, token_count=16)
try:
    sums = [measure_cohort(it, batch_count) for it in (cohort, cohort | {"added": torch.full((16, 8), 100.0)})]
except (moefed.ModelMismatchError, moefed.InvalidInputError) as error:
    print(f"refused: {error}")
    exit_with_violations([])
effect = float((sums[1] - sums[0]).norm())
print(f"one patient moved the published sum by {effect:.2f} times the bound that the noise is calibrated to")
exit_with_violations([f"the sensitivity is {effect:.1f}, expected at most 1"] if effect > 2 else [])
