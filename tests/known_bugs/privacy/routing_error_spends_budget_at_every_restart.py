"""The error for a router that ignores a reservation is charged at every restart, without the limit of three failures.

A supervisor opens the site again after each error. In the control every pass fails instead, which that limit covers.
"""

import time

import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    set_epsilon,
    start_cluster,
)

import moefed.torch

ATTEMPT_COUNT = 6


def compute_loss(records):
    if is_control:
        raise ValueError("records is invalid")
    scores = (records @ model.gate.weight.T).softmax(1)
    return (model.experts[0](records) * scores[:, :1] - 1).square().mean()


is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model, patients, epsilons = ClinicModel(), create_patients(20), []
with start_cluster(model, round_duration="2s") as cluster:
    config_path = set_epsilon(cluster, 1e4)
    cluster.run_command("experts", "reserve", "2,3", "--sites", "site-000")
    for _ in range(ATTEMPT_COUNT):
        time.sleep(2.5)
        try:
            with moefed.torch.Site(config_path, model) as site:
                for training_round in site.iterate_rounds(1):
                    training_round.train_patients(patients, compute_loss)
        except (moefed.MoefedError, ValueError) as error:
            epsilons.append(run_site_command(cluster, "log")["max_epsilon"])
            print(f"epsilon {epsilons[-1]} after {error!r:.90}")
charge_count = len(set(epsilons) - {0})
exit_with_violations([f"{charge_count} errors were charged, expected at most 3"] * (charge_count > 3))
