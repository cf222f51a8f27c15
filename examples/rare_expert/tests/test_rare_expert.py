import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from examples.rare_expert.dataset import Samples, create_federation
from examples.rare_expert.model import compute_gradients, compute_softmax, create_model, run_forward

REPOSITORY = Path(__file__).parents[3]


@pytest.mark.parametrize("router", ["renormalized", "softmax"])
@pytest.mark.parametrize("cohort_experts", [None, np.array([30, 31])])
def test_gradient_matches_finite_differences(router, cohort_experts):
    samples = create_federation("modality", 4, seed=0).sites[3]
    batch = Samples(samples.inputs[:8].astype(np.float64), samples.labels[:8])
    model = {name: weights.astype(np.float64) for name, weights in create_model(0).items()}

    def compute_loss(candidate):
        forward = run_forward(candidate, batch.inputs, router, cohort_experts)
        loss = -np.log(compute_softmax(forward.outputs)[np.arange(8), batch.labels]).mean()
        if cohort_experts is not None:
            loss -= np.log(compute_softmax(forward.router_logits)[:, cohort_experts]).mean()
        return loss

    for name, gradient in compute_gradients(model, batch, router, np.arange(32), cohort_experts).items():
        step = 1e-7 * np.random.default_rng(1).standard_normal(gradient.shape)
        forward_loss, backward_loss = (compute_loss(model | {name: model[name] + sign * step}) for sign in (1, -1))
        assert (forward_loss - backward_loss) / 2 == pytest.approx(np.sum(gradient * step), rel=1e-4), name


def test_reserved_experts_learn_the_rare_modality_where_dense_averaging_does_not(tmp_path):
    def run_module(name, *arguments):
        command = [sys.executable, "-m", f"examples.rare_expert.{name}", *map(str, arguments)]
        return subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE, text=True).stdout

    results_path, plot_path = tmp_path / "results.jsonl", tmp_path / "plot.png"
    run_module("run", "--output", results_path, "--sites=12", "--rounds=5", "--routers=softmax")
    runs = map(json.loads, results_path.read_text().splitlines())
    accuracies = {run["method"]: run["rare"][-1] for run in runs}
    assert accuracies["dense"] < 0.4 < 0.8 < min(accuracies["reserved"], accuracies["floors-reserved"])
    assert accuracies["floors"] != accuracies["default"]
    assert accuracies["dense"] < accuracies["cap"] != accuracies["default"]
    assert "| modality | 12 | Reserved experts |" in run_module("report", results_path, plot_path)
    assert plot_path.read_bytes().startswith(b"\x89PNG")
