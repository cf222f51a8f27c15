"""YB7: a step that is resumed after a kill is missing from the momentum of the later steps.

The noise is negligible and the gradient constant, so step n must have (5 - 4 * 0.8^n) / 1.8 times the norm of the
first. In the control, the process is killed after `submit` instead of before its release time.
"""

import signal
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

STEP_COUNT = 2


def train_site(config_path, kill_point):
    model, patients = ClinicModel(), create_patients(30)
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds():
            training_round.train_patients(patients, model.compute_loss)
            if kill_point == "before_submit":
                signal.raise_signal(signal.SIGKILL)
            receipt = training_round.submit()
            if kill_point == "after_submit":
                signal.raise_signal(signal.SIGKILL)
            if receipt.round >= STEP_COUNT:
                break
        site.load_latest(receipt.round)


def measure_step_norm(cluster, version):
    before, after = (export_tensors(cluster, it) for it in (version - 1, version))
    return torch.cat([(after[name] - before[name]).flatten() for name in before]).norm().item()


if sys.argv[1:2] == ["--site"]:
    sys.exit(train_site(sys.argv[2], sys.argv[3]))
is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
with start_cluster(ClinicModel(), '--training-config={"max_rate": 0.001}') as cluster:
    config_path = set_epsilon(cluster, 1e8)
    command = [sys.executable, __file__, "--site", config_path]
    subprocess.run([*command, "after_submit" if is_control else "before_submit"], check=False, timeout=120)
    subprocess.run([*command, "none"], check=True, timeout=120)
    ratio = measure_step_norm(cluster, STEP_COUNT) / measure_step_norm(cluster, 1)
expected_ratio = (5 - 4 * 0.8**STEP_COUNT) / 1.8
summary = f"step {STEP_COUNT} has {ratio:.2f} times the norm of step 1, expected {expected_ratio:.2f}"
print(summary)
exit_with_violations([summary] if abs(ratio - expected_ratio) > 0.1 else [])
