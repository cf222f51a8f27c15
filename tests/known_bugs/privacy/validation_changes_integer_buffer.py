"""UB14: a validation writes to an integer buffer unnoticed, and one patient then affects every other's gradient.

The model counts each expert's tokens in a persistent int64 buffer, and biases its router against the loaded experts.
The control's buffer is float32, for which the step is refused. The patients are synthetic.
"""

import torch
from harness import (
    EXPERT_COUNT,
    WIDTH,
    ClinicModel,
    create_patients,
    exit_with_violations,
    measure_gradient_sum,
    parse_control_flag,
)
from torch import nn

import moefed.torch


class BalancedGate(nn.Linear):
    def __init__(self, dtype):
        super().__init__(WIDTH, EXPERT_COUNT, bias=False)
        self.register_buffer("token_counts", torch.ones(EXPERT_COUNT, dtype=dtype))

    def forward(self, tokens):
        scores = super().forward(tokens) - 4 * self.token_counts / self.token_counts.sum()
        self.token_counts += scores.topk(2).indices.flatten().bincount(minlength=EXPERT_COUNT)
        return scores


def measure_cohort(patients, dtype):
    torch.manual_seed(0)
    model = ClinicModel()
    model.gate = BalancedGate(dtype)

    def validate_and_train(_, config_path):
        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(1):
                with torch.no_grad():
                    model(torch.cat(list(patients.values())))
                training_round.train_patients(patients, model.compute_loss)
                training_round.submit()
            site.load_latest(1)

    return measure_gradient_sum(model, len(patients), validate_and_train)


dtype = torch.float32 if parse_control_flag(__doc__) else torch.int64
cohort = create_patients(200)
try:
    sums = [measure_cohort(it, dtype) for it in (cohort, cohort | {"added": torch.ones(400, WIDTH)})]
except (moefed.ModelMismatchError, moefed.InvalidInputError) as error:
    print(f"refused: {error}")
    exit_with_violations([])
effect = float((sums[1] - sums[0]).norm())
print(f"one patient moved the published sum by {effect:.2f} times the bound that the noise is calibrated to")
exit_with_violations([f"the sensitivity is {effect:.1f}, expected at most 1"] if effect > 2 else [])
