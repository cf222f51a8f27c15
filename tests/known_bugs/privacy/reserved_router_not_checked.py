"""The private loop does not notice that it cannot route to the site's reserved experts, and publishes noise for them.

The model computes its logits from `gate.weight` without calling `gate`. docs/rare-experts.md promises that `submit`
then raises an error at a named site. Experts 2 and 3 are reserved, and the router never chooses them by itself. The
site must either be routed to them or get an error.
In the control, the model calls `gate`.
"""

import tempfile
from pathlib import Path

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

calls_gate = parse_control_flag(__doc__)
RESERVED_EXPERTS = (2, 3)
# Each used expert has a file here, because the isolation of patients would restore a set.
usage_directory = Path(tempfile.mkdtemp())


class FunctionalRouterModel(ClinicModel):
    def forward(self, tokens):
        logits = self.gate(tokens) if calls_gate else torch.nn.functional.linear(tokens, self.gate.weight.float())
        (scores, choices), outputs = logits.topk(2), torch.zeros(len(tokens), 4)
        for expert in choices.unique().tolist():
            (usage_directory / str(expert)).touch()
            rows, ranks = torch.where(choices == expert)
            outputs = outputs.index_add(
                0, rows, self.experts[expert](tokens[rows]) * scores.softmax(1)[rows, ranks, None]
            )
        return outputs


model, violations = FunctionalRouterModel(), []
with torch.no_grad():
    model.gate.weight.copy_(torch.tensor([0.2, 0.1, -0.1, -0.2])[:, None])
patients = {identifier: tokens.abs() for identifier, tokens in create_patients(150).items()}
with (
    start_cluster(model, "--reserve=2,3=site-000", round_duration="8s") as cluster,
    moefed.torch.Site(cluster.get_site_config(0), model) as site,
):
    try:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(patients, model.compute_loss)
            receipt = training_round.submit()
            used_experts = {int(path.name) for path in usage_directory.iterdir()}
            print(f"{receipt.status}: sent {receipt.selection.tokens}; the patients reached experts {used_experts}")
            if receipt.is_acknowledged and used_experts.isdisjoint(RESERVED_EXPERTS):
                violations.append("no token reached a reserved expert, yet their noise was accepted without an error")
    except moefed.MoefedError as error:
        print(f"refused: {error}")
exit_with_violations(violations)
