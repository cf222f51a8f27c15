"""A site that opens a new `Site` for each round, as a scheduled job does, takes private steps without momentum.

The kit's epsilon makes the noise negligible, and the rate is so low that the gradient is constant. Step n must then
have (5 - 4 * 0.8^n) / 1.8 times the norm of the first. The control takes all steps in one process.
"""

import subprocess
import sys

import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    export_tensors,
    parse_control_flag,
    set_epsilon,
    start_cluster,
)

import moefed.torch

STEP_COUNT = 4


def train_site(config_path, round_count):
    model, patients = ClinicModel(), create_patients(30)
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(round_count):
            training_round.train_patients(patients, model.compute_loss)
            receipt = training_round.submit()
        site.load_latest(receipt.round)


def measure_step_norm(cluster, version):
    before, after = (export_tensors(cluster, it) for it in (version - 1, version))
    return torch.cat([(after[name] - before[name]).flatten() for name in before]).norm().item()


if sys.argv[1:2] == ["--site"]:
    sys.exit(train_site(sys.argv[2], int(sys.argv[3])))
is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
with start_cluster(ClinicModel(), '--training-config={"max_rate": 0.001}') as cluster:
    config_path = set_epsilon(cluster, 1e8)
    for round_count in [STEP_COUNT] if is_control else [STEP_COUNT - 1, 1]:
        subprocess.run([sys.executable, __file__, "--site", config_path, str(round_count)], check=True, timeout=120)
    ratio = measure_step_norm(cluster, STEP_COUNT) / measure_step_norm(cluster, 1)
expected_ratio = (5 - 4 * 0.8**STEP_COUNT) / 1.8
summary = f"step {STEP_COUNT} has {ratio:.2f} times the norm of step 1, expected {expected_ratio:.2f}"
print(summary)
exit_with_violations([summary] if abs(ratio - expected_ratio) > 0.1 else [])
