"""VC7: after a warm-up pass, the private passes use an integer buffer's initial value instead of the published one.

Version 0 has a table of 200,000 code groups, which the site's new model initializes with zeros. The control omits the
warm-up pass between the opening of the `Site` and its first round. The patients are synthetic.
"""

import torch
from harness import (
    WIDTH,
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    set_epsilon,
    start_cluster,
)

import moefed.torch

PUBLISHED_GROUP = 3


class GroupedModel(ClinicModel):
    def __init__(self, initial_group=0):
        super().__init__()
        self.register_buffer("code_groups", torch.full((200_000,), initial_group))

    def forward(self, tokens):
        return super().forward(tokens) + self.code_groups[:4]


is_control, model, patients = parse_control_flag(__doc__), GroupedModel(), create_patients(100)
with (
    start_cluster(GroupedModel(PUBLISHED_GROUP), round_duration="6s") as cluster,
    moefed.torch.Site(set_epsilon(cluster, 1e8), model) as site,
):
    if not is_control:
        with torch.no_grad():
            model(torch.zeros(1, WIDTH))
    for training_round in site.iterate_rounds(1):
        training_round.load_experts()
        means = training_round.evaluate_patients(
            patients, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 20)}
        )
expected_loss = model.compute_loss(torch.cat(list(patients.values()))).item()
print(message := f"the reported loss is {means['loss']:.3f}, and that of version 0 is {expected_loss:.3f}")
exit_with_violations([message] if abs(means["loss"] - expected_loss) > 0.1 else [])
