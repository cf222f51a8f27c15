"""PB7: an optimizer that is created once and loads its saved state in each round keeps it through a revert.

After the revert of a harmful round 2, the site's training must equal that of round 1. The control loads no state.
"""

import copy

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    torch.manual_seed(0)
    model, (features, labels), deltas = MixtureClassifier(), create_cohort(512, 1), []
    optimizer = torch.optim.Adam(model.parameters(), 0.001)
    state = optimizer.state_dict()
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round, loss_scale in zip(site.iterate_rounds(3), (1, -1000, 1), strict=True):
            if not is_control:
                optimizer.load_state_dict(state)
            for _ in range(8):
                training_round.add_records(range(512))
                take_step(optimizer, loss_scale * torch.nn.functional.cross_entropy(model(features), labels))
            assert training_round.submit().is_acknowledged
            state, version = copy.deepcopy(optimizer.state_dict()), cluster.close_round()
            before, after = read_version(cluster, version - 1), read_version(cluster, version)
            deltas.append(torch.cat([(after[name] - before[name]).flatten() for name in before]))
            if loss_scale < 0:
                cluster.run_command("model", "revert", "--version", 0)
    cosine = torch.cosine_similarity(deltas[0], deltas[2], 0).item()
    print(f"the deltas of round 1 and of the round after the revert have the cosine {cosine:.2f}, expected 1")
    return cosine < 0.99


if __name__ == "__main__":
    run_script(has_bug)
