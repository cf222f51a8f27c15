"""S10b: an outdated FedProx anchor whose penalty starts after 5 steps undoes another site's training, and is accepted.

The second site trains every expert with a penalty towards version 0. The control copies the anchor inside the round.
"""

import copy

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch

WARMUP_STEP_COUNT = 5


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    initial_model, (features, labels), losses = MixtureClassifier(), create_cohort(2048, seed=0), []
    with start_cluster(initial_model, ["--backbone=shared"], site_count=2) as cluster:
        for index, penalty_weight in enumerate((0.0, 1.0)):
            model = copy.deepcopy(initial_model)
            anchor, optimizer = copy.deepcopy(model), torch.optim.SGD(model.parameters(), lr=0.1)
            with moefed.torch.Site(cluster.get_site_config(index), model) as site:
                for training_round in site.iterate_rounds(1):
                    anchor = copy.deepcopy(model) if is_control else anchor
                    for step, rows in enumerate(
                        training_round.iterate_batches(range(2048), range(2048), batch_size=32)
                    ):
                        loss = cross_entropy(model(features[rows]), labels[rows])
                        if step >= WARMUP_STEP_COUNT:
                            for weight, anchored in zip(model.parameters(), anchor.parameters(), strict=True):
                                loss = loss + penalty_weight * (weight - anchored.detach()).square().sum()
                        take_step(optimizer, loss)
                    try:
                        print(f"site {index}: status {training_round.submit().status}")
                    except moefed.InvalidInputError as error:
                        print(f"refused before the upload: {error}")
                        return False
            model.load_state_dict(read_version(cluster, cluster.close_round()))
            losses.append(cross_entropy(model(features), labels).item())
    print(f"loss of version 1: {losses[0]:.4f}, of version 2: {losses[1]:.4f}")
    return losses[1] > 1.5 * losses[0]


run_script(has_bug)
