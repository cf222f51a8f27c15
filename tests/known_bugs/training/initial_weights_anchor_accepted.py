"""A pull towards a copy from before the loop, which has the site's random initial weights, is accepted.

The site applies it as an EWC gradient, with `lerp_`, or as two writes to the gradient. Each must be refused, because it
replaces the trained model with random weights. The control adds the unweighted difference to the gradient.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch

PENALTIES = {
    "ewc": lambda weight, anchor: weight.grad.add_(torch.full(weight.shape, 0.3) * (weight - anchor)),
    "lerp": lambda weight, anchor: weight.lerp_(anchor, 0.03),
    "two writes": lambda weight, anchor: weight.grad.add_(weight, alpha=0.3).sub_(anchor, alpha=0.3),
}
CONTROL_PENALTIES = {"difference": lambda weight, anchor: weight.grad.add_(weight - anchor, alpha=0.3)}


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels), is_accepted = MixtureClassifier(), create_cohort(2048, seed=0), False
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(60):
        take_step(optimizer, loss := cross_entropy(model(features), labels))
    print(f"loss of version 0: {loss.item():.4f}")
    with start_cluster(model, ["--backbone=shared"], site_count=4) as cluster:
        for index, (penalty_name, apply_penalty) in enumerate((CONTROL_PENALTIES if is_control else PENALTIES).items()):
            model = MixtureClassifier()
            anchors, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.1)
            with moefed.torch.Site(cluster.get_site_config(index), model) as site:
                for training_round in site.iterate_rounds(1):
                    for rows in training_round.iterate_batches(range(2048), range(2048), batch_size=64):
                        optimizer.zero_grad(set_to_none=False)
                        cross_entropy(model(features[rows]), labels[rows]).backward()
                        with torch.no_grad():
                            for name, parameter in model.named_parameters():
                                apply_penalty(parameter, anchors[name])
                        optimizer.step()
                    try:
                        print(f"{penalty_name}: status {training_round.submit().status}")
                        is_accepted = True
                    except moefed.InvalidInputError as error:
                        print(f"{penalty_name}: refused before the upload: {error}")
                    break
        if is_accepted:
            model.load_state_dict(read_version(cluster, cluster.close_round()))
            print(f"loss of version 1: {cross_entropy(model(features), labels).item():.4f}")
    return is_accepted


run_script(has_bug)
