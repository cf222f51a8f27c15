"""SA2: a site that trains its personal model after the shared one, as in Ditto, is refused for an outdated anchor.

The penalty's gradient reaches the shared model's `.grad` after its last step, so it is never applied, and the shared
weights keep their bits. The control detaches the shared weights in the penalty.
"""

import copy

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, dataset = MixtureClassifier(), torch.utils.data.TensorDataset(*create_cohort(512, seed=0))
    personal_model = copy.deepcopy(model)
    optimizer, personal_optimizer = (torch.optim.SGD(it.parameters(), lr=0.1) for it in (model, personal_model))
    with (
        start_cluster(MixtureClassifier(), ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
                take_step(optimizer, cross_entropy(model(features), labels))
            trained_state = copy_state(model)
            for features, labels in torch.utils.data.DataLoader(dataset, batch_size=64):
                penalty = sum(
                    (own - (shared.detach() if is_control else shared)).square().sum()
                    for own, shared in zip(personal_model.parameters(), model.parameters(), strict=True)
                )
                take_step(personal_optimizer, cross_entropy(personal_model(features), labels) + 0.1 * penalty)
            optimizer.zero_grad()
            assert all(torch.equal(tensor, trained_state[name]) for name, tensor in model.state_dict().items())
            try:
                print("status", training_round.submit().status)
            except moefed.InvalidInputError as error:
                print(f"InvalidInputError: {error}")
                return True
    return False


run_script(has_bug)
