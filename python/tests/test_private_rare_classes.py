"""The accuracy on a clinic's rare classes after private training with reserved experts."""

from contextlib import ExitStack

import pytest
import torch

import moefed.torch
from examples.rare_expert.dataset import CLINIC_COUNT, concatenate_samples, create_federation
from experiments.private_training.batched_passes import replace_passes
from experiments.private_training.run import RESERVED_EXPERTS, Classifier
from moefed.torch.loop.private.passes import PatientPasses
from seeded_noise import seed_noise  # noqa: F401

MODEL_SHAPE, STEP_COUNT, SEED = (64, 16, 10), 15, 101


@torch.no_grad()
def measure_accuracy(model, samples, experts):
    outputs = torch.cat([model(record, experts) for record in torch.tensor(samples.inputs)[:, None]])
    return (outputs.argmax(1).numpy() == samples.labels).mean()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S3b: the reserved rows are damped along the mean input")
def test_router_selects_the_reserved_experts_for_rare_classes(start_cluster, monkeypatch):
    # `replace_passes` assigns this attribute, and the fixture restores it.
    monkeypatch.setattr(PatientPasses, "_run_own_passes", PatientPasses._run_own_passes)
    replace_passes(is_by_router=True, compares_sums=False)
    federation = create_federation("classes", 40, SEED)
    # Sites 8 and 16 have the common classes of the clinics' modality.
    datasets = concatenate_samples(federation.sites[:CLINIC_COUNT]), federation.sites[8], federation.sites[16]
    torch.manual_seed(SEED)
    options = '--training-config={"budget_share": 1, "noise_step": 0.007}', "--reserve=30,31=site-000"
    cluster, loops = start_cluster(Classifier(*MODEL_SHAPE), *options, site_count=len(datasets)), []
    with ExitStack() as stack:
        for index, samples in enumerate(datasets):
            model = Classifier(*MODEL_SHAPE)
            site = stack.enter_context(moefed.torch.Site(cluster.get_site_config(index), model))
            model.dataset, model.is_clinic = (torch.tensor(samples.inputs), torch.tensor(samples.labels)), index == 0
            loops.append((site.iterate_rounds(), dict.fromkeys(range(len(samples.labels)))))
        for _ in range(STEP_COUNT):
            for rounds, patients in loops:
                training_round = next(rounds)
                training_round.train_patients(patients, pytest.fail)
                training_round.submit()
            cluster.close_round()
        site.load_latest(STEP_COUNT)
    if (accuracy := measure_accuracy(model, federation.rare_test, RESERVED_EXPERTS)) < 0.85:
        pytest.fail(f"the reserved experts have an accuracy of {accuracy:.2f}, expected at least 0.85")
    assert measure_accuracy(model, federation.rare_test, range(len(model.experts))) > 0.75
