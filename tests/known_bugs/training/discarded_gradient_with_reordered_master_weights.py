"""S17c: with flat master weights that have the matrices before the biases, discarded gradients are counted.

The loop discards every second batch's gradient. The control flattens in the order of `model.parameters()`.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster
from torch.nn.functional import cross_entropy
from torch.nn.utils import parameters_to_vector

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(1024, seed=0)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            parameters = sorted(model.parameters(), key=lambda it: 0 if is_control else -it.ndim)
            master = parameters_to_vector(parameters).detach()
            optimizer = torch.optim.SGD([master], lr=0.05)
            for step, rows in enumerate(training_round.iterate_batches(range(1024), range(1024), batch_size=64)):
                model.zero_grad()
                cross_entropy(model(features[rows]), labels[rows]).backward()
                if step % 2 == 0:
                    continue
                master.grad = parameters_to_vector(it.grad for it in parameters)
                optimizer.step()
                slices = master.split([it.numel() for it in parameters])
                for parameter, values in zip(parameters, slices, strict=True):
                    parameter.data.copy_(values.view_as(parameter))
            sent_tokens = sum(training_round.submit().selection.tokens.values())
    print(f"sent {sent_tokens} tokens, applied 1024")
    return sent_tokens != 1024


run_script(has_bug)
