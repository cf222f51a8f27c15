"""TB9: with reserved experts and a LoRA adapter on the router, `evaluate_patients` scores another routing.

As in docs/private-training.md, the loop never calls `model.eval()`. The control adapts only the experts.
"""

import copy

import peft
import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, set_epsilon, start_cluster

import moefed.torch

target_modules = r"experts\.\d\.[02]" + ("" if parse_control_flag(__doc__) else "|gate")
base_model = ClinicModel()
with torch.no_grad():
    base_model.gate.weight.copy_(torch.tensor([0.2, 0.1, -0.1, -0.2])[:, None])
    for expert, output in zip(base_model.experts, (-1, -1, 1, 1), strict=True):
        expert[2].weight.zero_()
        expert[2].bias.fill_(output)
held_out = {identifier: tokens.abs() for identifier, tokens in create_patients(50).items()}
expected = copy.deepcopy(base_model).compute_loss(torch.cat(list(held_out.values()))).item()
with start_cluster(base_model, "--reserve=2,3=site-000") as cluster:
    model = peft.get_peft_model(base_model, peft.LoraConfig(r=2, target_modules=target_modules))
    with moefed.torch.Site(set_epsilon(cluster, 1e8), model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.load_experts()
            training_round.evaluate_patients(held_out, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)})
        reported = site.client.list_metrics()[0].values["loss"]
print(summary := f"version 0 has a loss of {expected:.2f}, and the cluster has received {reported:.2f}")
exit_with_violations([summary] if abs(reported - expected) > 0.5 else [])
