"""A lowered epsilon, a site's own `noise_step`, and a tie that the layout lacks."""

from contextlib import ExitStack

import pytest
import torch
from torch import nn

import moefed.torch
from system.harness.local_cluster import read_version, run_site_command, set_epsilon, start_local_cluster
from system.harness.models import PatientClassifier, create_labeled_patients


def run_steps(cluster, site, patients, step_count):
    for training_round in site.iterate_rounds(step_count):
        training_round.train_patients(patients, PatientClassifier.compute_loss)
        if not (receipt := training_round.submit()).is_acknowledged:
            with moefed.Site(cluster.get_site_config(1)) as other:
                parts = *other.layout.gate.parts, *other.layout.experts[0].parts
                deltas = {part.name: torch.zeros(part.shape).numpy() for part in parts}
                other.submit(training_round.base_version, deltas, {0: 100}, records={0: 100})
        cluster.close_round()
        yield receipt


def test_site_whose_epsilon_is_lowered_below_its_spending_publishes_no_pure_noise():
    patients = create_labeled_patients(300)
    with start_local_cluster(PatientClassifier(), "--backbone=shared", site_count=2) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), PatientClassifier) as site:
            assert next(run_steps(cluster, site, patients, 1)).is_acknowledged
        with moefed.torch.Site(set_epsilon(cluster, 1), PatientClassifier) as site:
            assert sum(receipt.is_acknowledged for receipt in run_steps(cluster, site, patients, 3)) <= 1


def test_running_site_keeps_to_a_lowered_epsilon():
    with (
        start_local_cluster(PatientClassifier(), "--backbone=shared", site_count=2) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), PatientClassifier) as site,
    ):
        next(receipts := run_steps(cluster, site, create_labeled_patients(50), 4))
        set_epsilon(cluster, epsilon := run_site_command(cluster, "log")["max_epsilon"] + 0.05)
        try:
            list(receipts)
        except moefed.InvalidInputError as error:
            assert "epsilon" in str(error)
        assert run_site_command(cluster, "log")["max_epsilon"] <= epsilon


def test_declared_noise_does_not_excuse_an_outlier():
    """The fifth site's `noise_step` is over 100 times the others'."""
    with start_local_cluster(PatientClassifier(), "--backbone=shared", site_count=5) as cluster, ExitStack() as stack:
        for index in range(5):
            site = stack.enter_context(moefed.torch.Site(cluster.get_site_config(index), PatientClassifier))
            training_round = next(site.iterate_rounds())
            training_round.training_config.update({"noise_step": 1} if index == 4 else {})
            training_round.train_patients(create_labeled_patients(150, index), PatientClassifier.compute_loss)
            training_round.submit()
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    assert (after["encoder.weight"] - before["encoder.weight"]).std() <= 0.05


def create_tied_model():
    model = PatientClassifier(class_count=512)
    model.encoder = nn.Embedding(512, 32)
    model.encoder.weight = model.head.weight
    return model


def test_tie_that_the_layout_lacks_is_refused():
    """Quantized uploads would give the two tensors different values."""
    with (
        start_local_cluster(create_tied_model(), "--backbone=shared") as cluster,
        pytest.raises(moefed.ModelMismatchError, match="tie"),
    ):
        moefed.torch.Site(cluster.get_site_config(0), create_tied_model)
