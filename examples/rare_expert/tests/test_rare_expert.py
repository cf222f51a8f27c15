import json
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]


def test_defaults_learn_the_rare_classes_that_a_study_without_reservations_misses(tmp_path):
    def run_module(name, *arguments):
        command = [sys.executable, "-m", f"examples.rare_expert.{name}", *map(str, arguments)]
        return subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE, text=True).stdout

    results_path, plot_path = tmp_path / "results.jsonl", tmp_path / "plot.png"
    options = "--scenario=classes", "--sites=12", "--rounds=7", "--routers=softmax"
    run_module("run", "--output", results_path, *options, "--methods", "default", "none")
    runs = map(json.loads, results_path.read_text().splitlines())
    accuracies = {run["method"]: run["rare"][-1] for run in runs}
    assert accuracies["none"] < 0.6 < 0.8 < accuracies["default"]
    assert "| classes | 12 | Defaults |" in run_module("report", results_path, plot_path)
    assert plot_path.read_bytes().startswith(b"\x89PNG")
