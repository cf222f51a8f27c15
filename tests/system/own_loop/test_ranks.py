"""Two ranks are one site."""

import time

import pytest
import torch
from torch import nn

import moefed.torch
from system.harness.models import MixtureClassifier
from system.harness.processes import run_ranks
from system.own_loop.study import ALL_ROWS, Cohort, Study

# The other rank's error must not depend on the exit of the first rank's workers.
MAX_ERROR_SECONDS = 20


def create_normalized_model():
    torch.manual_seed(0)
    model = MixtureClassifier(expert_count=2)
    model.encoder = nn.Sequential(nn.BatchNorm1d(16), model.encoder)
    return model


def train_normalized_rank(rank, config_path, patient_count):
    model, cohort = nn.parallel.DistributedDataParallel(create_normalized_model()), Cohort(patient_count)
    with moefed.torch.Site(config_path, model, shared=ALL_ROWS) as site:
        training_round, rows = next(site.iterate_rounds()), range(patient_count)
        cohort.train_model(model, batches=training_round.iterate_batches(rows, rows, batch_size=20))
        return str(training_round.submit().status)


@pytest.mark.parametrize(("patient_count", "is_published"), [(80, False), (160, True)])
def test_running_statistics_count_only_the_records_of_the_first_rank(patient_count, is_published):
    study = Study(create_normalized_model())
    assert run_ranks(train_normalized_rank, study.cluster.get_site_config(0), patient_count) == ["accepted"] * 2
    assert study.publish_deltas()["encoder.0.running_mean"].any() == is_published


def raise_memory_error(*_):
    raise MemoryError("the state_dict hook could not allocate its copy")


def leave_first_rank(rank, config_path, fails_in_call, marker_path):
    """Returns whether the second rank got its error while the first rank's forked workers were alive."""
    loader = torch.utils.data.DataLoader(
        range(64), num_workers=1, persistent_workers=True, multiprocessing_context="fork"
    )
    try:
        with moefed.torch.Site(config_path, model := MixtureClassifier(), shared=ALL_ROWS, timeout_seconds=10) as site:
            next(iter(loader))
            if fails_in_call and rank == 0:
                model.register_state_dict_pre_hook(raise_memory_error)
            training_round = next(site.iterate_rounds())
            assert not fails_in_call, "iterate_rounds did not call the state_dict hook"
            if rank == 1:
                training_round.has_time_left()
    except (MemoryError, moefed.MoefedError):
        if rank == 1:
            marker_path.touch()
    deadline = time.monotonic() + MAX_ERROR_SECONDS
    while not marker_path.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    return marker_path.exists()


@pytest.mark.parametrize("fails_in_call", [False, True])
def test_rank_that_leaves_ends_the_call_of_the_other(fails_in_call, tmp_path):
    config_path = Study(MixtureClassifier()).cluster.get_site_config(0)
    assert run_ranks(leave_first_rank, config_path, fails_in_call, tmp_path / "error") == [True, True]
