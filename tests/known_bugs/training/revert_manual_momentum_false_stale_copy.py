"""T10b: after a revert, a site that applies momentum manually is refused as an outdated copy, on every restart.

The momentum starts at zero in each round. The control makes the same updates with `torch.optim.SGD`.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def take_manual_step(model, velocities, loss) -> None:
    model.zero_grad()
    loss.backward()
    with torch.no_grad():
        for parameter, velocity in zip(model.parameters(), velocities, strict=True):
            parameter.sub_(velocity.mul_(0.9).add_(parameter.grad), alpha=0.05)


def train_round(config_path, is_control: bool, seed: int) -> str:
    """Start the site's script, and return the status of one round."""
    torch.manual_seed(100 + seed)
    model, (features, labels) = MixtureClassifier(), create_cohort(512, seed)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    velocities = [torch.zeros_like(it) for it in model.parameters()]
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            for rows in training_round.iterate_batches(range(512), range(512), batch_size=128):
                loss = cross_entropy(model(features[rows]), labels[rows])
                if is_control:
                    take_step(optimizer, loss)
                else:
                    take_manual_step(model, velocities, loss)
            try:
                return str(training_round.submit().status)
            except moefed.InvalidInputError as error:
                return f"InvalidInputError: {str(error)[:70]}"
    raise AssertionError("iterate_rounds yielded no round")


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared"], site_count=3) as cluster:
        for _ in range(6):
            statuses = [train_round(cluster.get_site_config(index), is_control, index) for index in range(3)]
            assert statuses == ["accepted"] * 3, statuses
            cluster.close_round()
        cluster.run_command("model", "revert", "--version", 0)
        is_refused = False
        for index in range(3):
            for attempt in range(3):
                status = train_round(cluster.get_site_config(index), is_control, index)
                print(f"after the revert, site {index}, attempt {attempt}: {status}")
                if status == "accepted":
                    break
                is_refused = True
    return is_refused


run_script(has_bug)
