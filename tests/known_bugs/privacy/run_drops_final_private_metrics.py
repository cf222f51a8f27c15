"""OPS-29, OPS-25: a differential `moefed run` stops its sites before they send the last version's charged metrics.

`Site.evaluate_patients` waits for half a round, 7.5 minutes by default, and the default `--exit-timeout` is 5 minutes.
This script has the same ratio: 18 s and 6 s. The run exits with 0, and never considers the last version.
The control has an `--exit-timeout` of a whole round.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import harness
import torch
from safetensors.torch import save_file

import moefed.torch

BOUNDS = {"loss": (0, 2)}


def train_site():
    model, patients = harness.ClinicModel(), harness.create_patients(100)
    held_out = harness.create_patients(100, prefix="held-out")

    def compute_metrics(records):
        return {"loss": model.compute_loss(records)}

    with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], model) as site:
        for training_round in site.iterate_rounds():
            training_round.evaluate_patients(held_out, compute_metrics, BOUNDS)
            training_round.train_patients(patients, model.compute_loss)
            training_round.submit()
        site.load_latest()
        site.evaluate_patients(held_out, compute_metrics, BOUNDS)


def run_study(is_control):
    with tempfile.TemporaryDirectory() as directory:
        torch.manual_seed(0)
        save_file(harness.ClinicModel().state_dict(), Path(directory, "model.safetensors"))
        command = [os.environ["MOEFED_BINARY"], "run", "--json", "--model=model.safetensors", "--sites=1", "--rounds=1"]
        command += ["--privacy=differential", "--best-metric=min:loss", "--output=best.safetensors"]
        command += ["--round-duration=18s", f"--exit-timeout={18 if is_control else 6}s"]
        command += ["--", sys.executable, Path(__file__).resolve()]
        return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True)


if "MOEFED_SITE_CONFIG" in os.environ:
    train_site()
else:
    if (result := run_study(harness.parse_control_flag(__doc__))).returncode:
        sys.exit(2)
    versions = [evaluation["version"] for evaluation in json.loads(result.stdout)["metrics"]["versions"]]
    print(f"{'OK' if 1 in versions else 'FAULT'}: the best version was selected among {versions}, expected [0, 1]")
    sys.exit(int(1 not in versions))
