"""Which inputs a published router sends to the experts that are reserved for a clinic. The data is synthetic."""

from contextlib import ExitStack, closing

import pytest
import torch
from safetensors.torch import load_model

from examples.rare_expert.dataset import CLINIC_COUNT, Samples, create_federation
from examples.rare_expert.model import create_model
from examples.rare_expert.run import LAYOUT_PATH
from examples.rare_expert.training import iterate_receipts

ROUND_COUNT, FIRST_RESERVED_EXPERT, ROUTER = 3, 30, "renormalized"
UNCENTERED = pytest.mark.xfail(raises=AssertionError, strict=True, reason="S18b: reserved rows follow the mean input")


def measure_reserved_share(model, samples):
    first_choices = model[0].gate(torch.from_numpy(samples.inputs)).argmax(1)
    return (first_choices >= FIRST_RESERVED_EXPERT).float().mean().item()


@pytest.mark.parametrize("input_mean", [0, pytest.param(1, marks=UNCENTERED)])
def test_hospital_inputs_are_not_routed_to_reserved_experts(start_cluster, tmp_path, input_mean):
    sites = create_federation("modality", CLINIC_COUNT + 1, seed=0).sites
    datasets = [Samples(it.inputs + input_mean, it.labels) for it in (sites[0], sites[-1])]
    torch.manual_seed(0)
    model = create_model(ROUTER)
    cluster = start_cluster(model, f"--layout={LAYOUT_PATH}", "--reserve=30,31=site-000", site_count=2)
    with ExitStack() as stack:
        loops = [
            stack.enter_context(closing(iterate_receipts(cluster.get_site_config(index), samples, ROUTER)))
            for index, samples in enumerate(datasets)
        ]
        for _ in range(ROUND_COUNT):
            if (statuses := [next(loop).status for loop in loops]) != ["accepted"] * 2:
                pytest.fail(f"the submissions are {statuses}, expected both accepted")
            cluster.close_round()
    cluster.export_model(ROUND_COUNT, tmp_path / "export.safetensors")
    load_model(model, tmp_path / "export.safetensors")
    clinic_share, hospital_share = (measure_reserved_share(model, samples) for samples in datasets)
    if clinic_share < 0.8:
        pytest.fail(f"the reserved experts get {clinic_share:.2f} of the clinic's inputs, expected at least 0.8")
    assert hospital_share < 0.25
