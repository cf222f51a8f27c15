"""OPS-29, PY-07: in `moefed run --rounds N`, a site that is deferred twice never leaves `iterate_rounds`.

docs/local-study.md says that `iterate_rounds` ends after N rounds, with the last version loaded. The slow site's second
deferred submission counts in round N + 1, which the run never publishes, and its loop waits for that version. The run
kills it after `--exit-timeout` and exits with 0. In the control, the slow site is deferred only in the last round.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import harness
import torch
from safetensors.torch import save_file

import moefed.torch
from moefed.testing import find_binary

ROUND_COUNT = 2


def train_site(is_control: bool) -> None:
    site_index = int(os.environ["MOEFED_SITE_INDEX"])
    model, (features, labels) = harness.MixtureClassifier(), harness.create_cohort(512, seed=site_index)
    optimizer = torch.optim.AdamW(model.parameters())
    with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], model) as site:
        for training_round in site.iterate_rounds():
            for rows in training_round.iterate_batches(range(512), range(512), batch_size=128):
                harness.take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            # An empty round does not close, so site 0 submits only once site 1 has created this file.
            marker_path = Path(f"ready-{training_round.base_version}")
            if site_index == 0:
                while not marker_path.exists():
                    time.sleep(0.05)
            elif not (is_control and training_round.base_version == 0):
                # The slow site's training outlasts the round.
                marker_path.touch()
                while site.client.get_round().version <= training_round.base_version:
                    time.sleep(0.2)
            print(f"base {training_round.base_version}: {training_round.submit().status}")
            marker_path.touch()
        site.report_metrics({"loss": 1.0}, version=site.load_latest(), record_count=100)


def has_bug(is_control: bool) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        save_file(harness.MixtureClassifier().state_dict(), Path(directory, "model.safetensors"))
        command = [find_binary(), "run", "--model=model.safetensors", "--backbone=shared", "--sites=2", "--public-data"]
        command += [f"--rounds={ROUND_COUNT}", "--round-duration=10s", "--exit-timeout=20s", "--json", "--"]
        command += [sys.executable, Path(__file__).resolve(), "--site", *["--control"] * is_control]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    print(result.stderr)
    assert result.returncode == 0
    assert result.stderr.count(": deferred") == (1 if is_control else 2)
    site_count = json.loads(result.stdout)["metrics"]["versions"][0]["means"]["loss"]["site_count"]
    print(f"{site_count} sites reported version {ROUND_COUNT}, expected 2")
    return site_count < 2


if "--site" in sys.argv:
    train_site("--control" in sys.argv)
else:
    harness.run_script(has_bug)
