"""`moefed run` in differential mode."""

import json
import subprocess
import sys
from pathlib import Path

from safetensors.torch import save_model

from moefed.testing import find_binary
from private_sites import ClinicModel

SCRIPT = """
import os, time
from unittest.mock import Mock
import moefed.torch
from moefed.torch.loop.private import release
from private_sites import ClinicModel, copy_metrics, create_patients, take_step

def skip_wait(_):
    time.sleep(2)
    clock.monotonic.return_value += 900

# Each wait for a release time takes 2 s instead of minutes.
release.time = clock = Mock(monotonic=Mock(return_value=0.0), sleep=skip_wait)
with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], ClinicModel) as site:
    take_step(site, create_patients(3))
    site.load_latest(1)
    for name in ("validation", "test"):
        site.evaluate_patients(dict.fromkeys(range(300), {name: 0.5}), copy_metrics, {name: (0, 1)})
"""


def test_run_waits_for_final_metrics_whose_release_follows_the_exit_timeout(tmp_path):
    save_model(ClinicModel(), model_path := tmp_path / "model.safetensors")
    command = [find_binary(), "run", "--json", f"--model={model_path}", f"--data-dir={tmp_path / 'run'}", "--sites=1"]
    command += ["--backbone=shared", "--rounds=1", "--privacy=differential", "--exit-timeout=100ms"]
    output = subprocess.check_output([*command, "--", sys.executable, "-c", SCRIPT], cwd=Path(__file__).parent)
    versions = json.loads(output)["metrics"]["versions"]
    assert {it["version"]: set(it["means"]) for it in versions} == {1: {"validation", "test"}}
