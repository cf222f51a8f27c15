"""A validation cannot reach the private passes through copies, device moves, outside experts or other ranks."""

import copy
from contextlib import closing
from types import SimpleNamespace

import pytest
import torch
import torchmetrics

import moefed.torch
from moefed.torch.loop.private.outside_passes import OutsidePasses
from private_sites import ClinicModel, create_patients
from test_distributed import run_ranks
from test_outside_passes import RECORDS

OPTIONS = "--backbone=shared", "--privacy=differential"


@pytest.mark.parametrize(
    "is_copied_first",
    [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="UB16b"))],
)
def test_write_of_a_validated_copy_to_shared_state_is_hidden(is_copied_first):
    class CountingModel(torch.nn.Module):
        shared = SimpleNamespace(call_count=0, temperature=1)

        def forward(self):
            self.shared.call_count += 1

    model = CountingModel()
    model.table, early_copy = torch.zeros(2**19), copy.deepcopy(model)
    with closing(OutsidePasses(model)) as outside_passes:
        for temperature in 2, 3:
            (early_copy if is_copied_first else copy.deepcopy(model))()
            model.shared.temperature = model.table[0] = temperature
            with outside_passes.hide_changes(None):
                assert model.shared.call_count == 0
                assert model.shared.temperature == model.table[0] == temperature
    assert model.shared.call_count == 2


class MetricModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.peak, self.total, self.values = (
            torchmetrics.MaxMetric(),
            torchmetrics.SumMetric(),
            torchmetrics.CatMetric(),
        )
        self.register_buffer("call_count", torch.zeros((), dtype=torch.float64))

    def forward(self, value):
        self.call_count += 1
        for metric in self.children():
            metric.update(value)
        return [it.compute().tolist() for it in self.children()], self.call_count.item()


@pytest.mark.parametrize("copies_tensors", [False, True])
def test_validation_stays_hidden_after_the_model_is_moved(copies_tensors):
    with closing(OutsidePasses(model := MetricModel())) as outside_passes:
        for _ in range(2):
            model(100.0)
            for _ in range(2):
                # A move to another device copies each tensor.
                model._apply(torch.clone) if copies_tensors else model.to("cpu")
            with outside_passes.hide_changes(None):
                assert copy.deepcopy(model)(1.0) == ([1, 1, 1], 1)
        model.to("cpu").peak.max_value = torch.tensor(7.0)
        model.to("cpu")
        with outside_passes.hide_changes(None):
            assert model.peak.max_value == 7
    assert model(1.0) == ([7, 201, [100, 100, 1]], 3)


def create_normalizing_model():
    model = ClinicModel()
    for expert in model.experts:
        expert.append(torch.nn.BatchNorm1d(4))
    return model.eval()


def update_statistics(model):
    model.experts[3][3].train()(RECORDS[:, :4])
    model.eval()


def check_refusal(training_round, message):
    with pytest.raises(moefed.ModelMismatchError, match=message):
        training_round.train_patients({0: "a patient was read"}, pytest.fail)


def test_changed_buffer_of_an_expert_outside_the_working_set_is_refused(start_cluster, monkeypatch):
    monkeypatch.setattr("moefed.torch.loop.session.select_outside_experts", lambda *_: {3})
    cluster = start_cluster(model := create_normalizing_model(), *OPTIONS, has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        loaded_state = copy.deepcopy(model.state_dict())
        update_statistics(model)
        check_refusal(training_round, "experts.3.3.running_mean differs")
        model.load_state_dict(loaded_state)
        training_round.train_patients(create_patients(3), model.compute_loss)
        assert training_round.working_set == {0, 1, 2}


def validate_on_second_rank(job):
    with moefed.torch.Site(job.kits[0], model := create_normalizing_model()) as site:
        training_round = next(site.iterate_rounds())
        loaded_state = copy.deepcopy(model.state_dict())
        if job.rank == 1:
            update_statistics(model)
        check_refusal(training_round, "experts.3.3.running_mean of rank 1 differs")
        model.load_state_dict(loaded_state)
        training_round.train_patients(create_patients(3), model.compute_loss)


def test_changed_buffer_of_another_rank_is_refused(start_cluster):
    run_ranks(2, validate_on_second_rank, start_cluster(create_normalizing_model(), *OPTIONS, has_floors=True))
