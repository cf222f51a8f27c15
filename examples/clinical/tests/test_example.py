"""Runs the example's one command at a small size."""

import subprocess
import sys
from pathlib import Path

from safetensors.torch import load_model

from examples.clinical.cases import read_cases
from examples.clinical.model import ClinicalModel
from examples.clinical.synthetic import write_synthetic_site
from examples.clinical.train_site import evaluate_model


def run_example(*arguments):
    command = [sys.executable, "-m", "examples.clinical", *map(str, arguments)]
    return subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=600)


def test_merged_model_learns_from_both_modalities(tmp_path):
    output_path = tmp_path / "model.safetensors"
    result = run_example("--sites=2", "--cases=320", "--rounds=4", "--steps=60", "--output", output_path)
    assert result.returncode == 0, result.stderr
    assert "synthetic" in result.stdout
    rows = [line.split() for line in result.stdout.splitlines() if line.strip()[:1].isdigit()]
    assert [row[0] for row in rows] == ["0", "1", "2", "3", "4"]
    assert float(rows[0][3]) < 0.5 < 0.8 < float(rows[-1][3]), result.stdout

    # At a site that took no part. One modality alone can reach at most 60% there.
    model = ClinicalModel()
    load_model(model, output_path)
    write_synthetic_site(tmp_path / "unseen", site_index=2, case_count=200)
    assert evaluate_model(model, read_cases(tmp_path / "unseen"))["accuracy"] > 0.8


def test_damaged_directory_ends_the_run_with_the_cause(tmp_path):
    directories = [tmp_path / "north", tmp_path / "south"]
    for index, directory in enumerate(directories):
        write_synthetic_site(directory, index, case_count=10)
    (tmp_path / "south/notes/synthetic-00003.txt").unlink()
    result = run_example(*directories)
    assert result.returncode == 1
    assert "south/notes: case 'synthetic-00003' needs one file" in result.stderr
    assert "Traceback" not in result.stderr
