"""One step of the private loop, and its effect on the published model."""

import torch

import moefed.torch
from system.harness.local_cluster import read_version, set_epsilon, start_private_cluster


def measure_gradient_sum(model, patient_count, take_step):
    """Return the experts' sum of normalized gradients, as read from the published version 1.

    `take_step(cluster, config_path)` takes one step. The kit's epsilon makes the noise negligible, and the rate is 1.
    One patient may move the result by a norm of at most 1.
    """
    options = "--backbone=shared", '--training-config={"max_rate": 1}'
    with start_private_cluster(model, *options, round_duration="8s") as cluster:
        take_step(cluster, set_epsilon(cluster, 1e8))
        before, after = (read_version(cluster, version) for version in (0, 1))
    change = torch.cat([(after[name] - before[name]).flatten() for name in sorted(before) if "experts" in name])
    first_step_momentum_factor = 1.8
    return change * patient_count / first_step_momentum_factor


def take_first_step(config_path, model, patients, compute_loss):
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(patients, compute_loss)
            training_round.submit()
        site.load_latest(1)
