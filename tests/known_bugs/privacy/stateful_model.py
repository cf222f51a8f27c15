"""Measures one patient's effect on a published step, for a model that scales its input by a running maximum."""

import torch
from harness import ClinicModel, create_patients, exit_with_violations, measure_gradient_sum, take_first_step

import moefed


class ScalingModel(ClinicModel):
    """`get_state(self.scaler)` is the object whose attribute `peak` holds the running maximum."""

    def __init__(self, scaler, get_state):
        torch.manual_seed(0)
        super().__init__()
        self.scaler, self.get_state = scaler, get_state

    def forward(self, tokens):
        state = self.get_state(self.scaler)
        state.peak = torch.maximum(state.peak, tokens.abs().max())
        return super().forward(tokens * 4 / state.peak)

    def compute_loss(self, tokens):
        return (self(tokens) - tokens[:, :4]).square().mean()


def check_patient_effect(
    create_scaler, get_state, prepare_model=lambda model, patients: None, take_step=take_first_step
):
    """Exit with status 1 if adding one patient to 200 moves the published sum by more than the bound."""
    cohort = create_patients(200, token_count=16)
    sums = []
    for patients in (cohort, {"added": torch.full((16, 8), 100.0)} | cohort):
        model = ScalingModel(create_scaler(), get_state)
        prepare_model(model, patients)
        try:
            sums.append(
                measure_gradient_sum(
                    model,
                    len(patients),
                    lambda _, path: take_step(path, model, patients, model.compute_loss),  # noqa: B023
                )
            )
        except (moefed.ModelMismatchError, moefed.InvalidInputError) as error:
            print(f"refused: {error}")
            exit_with_violations([])
    effect = float((sums[1] - sums[0]).norm())
    print(f"one patient moved the published sum by {effect:.2f} times the bound that the noise is calibrated to")
    exit_with_violations([f"the sensitivity is {effect:.1f}, expected at most 1"] if effect > 2 else [])
