"""One patient must affect neither another patient's result, nor whether the site takes part in a round."""

import itertools
import logging
import random
import threading
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import peft
import pytest
import torch
from torch.distributed import _functional_collectives
from torch.nn.parallel import DistributedDataParallel

import moefed
import moefed.torch
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, create_patients, remove_noise, take_step
from test_distributed import run_ranks


@pytest.fixture
def model():
    torch.manual_seed(0)
    return ClinicModel()


@pytest.fixture
def cluster(start_cluster, model):
    return start_cluster(model, "--backbone=shared")


def test_every_patient_gets_the_same_nested_state(cluster, model):
    model.history, model.load, model.statistics = [], np.zeros(1), {"sums": (torch.zeros(1),), "seen": set()}
    model.balancer, model._has_overflowed = SimpleNamespace(count=0), False
    model.generators, states = (torch.Generator(), np.random.default_rng(0), random.Random(0)), []

    def compute_loss(records):
        draws = torch.rand(1, generator=model.generators[0]), *(it.random() for it in model.generators[1:])
        states.append(repr((model.history, model.load, model.statistics, model.balancer, model._has_overflowed, draws)))
        model.history.append(1)
        model.load += 1
        model.statistics["sums"][0].add_(1)
        model.statistics["seen"].add(1)
        model.balancer.count, model._has_overflowed = 1, True
        return model.compute_loss(records)

    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        take_step(site, create_patients(3), compute_loss)
    assert states == states[:1] * 6


def test_patient_does_not_shift_the_global_random_numbers_of_the_next(cluster, model, monkeypatch):
    monkeypatch.setattr("moefed.torch.loop.private.isolation.os", SimpleNamespace(urandom=bytes))
    draws, last_draws = [], []

    def compute_loss(records):
        draws.append((random.random(), np.random.rand(), torch.rand(1).item()))
        return model.compute_loss(records)

    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for added in ({}, {"added": torch.ones(2, WIDTH)}):
            take_step(site, added | create_patients(1), compute_loss)
            last_draws.append(draws[-1])
            cluster.close_round()
    assert last_draws[0] == last_draws[1] != draws[-2]


def test_non_persistent_buffer_that_changed_between_rounds_is_refused(cluster, model):
    model.register_buffer("load", torch.zeros(4), persistent=False)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        model.load = model.load + 1
        with pytest.raises(moefed.ModelMismatchError, match="buffer load of ClinicModel changed"):
            take_step(site, create_patients(3), model.compute_loss)


def test_adapter_that_was_initialized_from_a_record_does_not_publish_it(start_cluster):
    cluster, record = start_cluster(model := ClinicModel(width=256), "--backbone=shared"), torch.randn(1, 256)
    adapted_model = peft.get_peft_model(model, peft.LoraConfig(r=1, target_modules=r"experts\.\d\.0"))
    for expert in model.experts:
        expert[0].lora_A["default"].weight.data.copy_(record)
    with moefed.torch.Site(cluster.get_site_config(0), adapted_model) as site:
        name = f"experts.{min(take_step(site, {0: record}, model.compute_loss).selection.tokens)}.0.weight"
    delta = export_tensors(cluster, cluster.close_round())[name] - export_tensors(cluster, 0)[name]
    assert 0 < torch.cosine_similarity(delta, record).abs().max() < 0.5


def test_site_takes_part_despite_zero_gradients_and_a_failing_patient(cluster, model, caplog):
    patients = {"malformed": torch.ones(2, WIDTH + 1)} | create_patients(5)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        receipt = take_step(site, patients, lambda records: (model(records) - 100).relu().mean())
    assert receipt.status == "accepted"
    assert "1 patients add nothing" in caplog.text and "no patient's loss has a gradient" in caplog.text


def test_noisy_census_chooses_only_trainable_experts(cluster, model):
    model.experts[:3].requires_grad_(False)
    with moefed.torch.Site(remove_noise(cluster), model) as site:
        for campaign in range(5):
            # Every campaign has a new census, in which each expert's count is only noise.
            cluster.run_command("settings", "set", "--training-config", f'{{"campaign": {campaign + 1}}}')
            receipt = take_step(site, create_patients(3), lambda records: model.stem(records).square().mean())
            assert set(receipt.selection.tokens) == {3}
            cluster.close_round()
        model.experts.requires_grad_(False)
        with pytest.raises(moefed.InvalidInputError, match="no parameter that requires a gradient"):
            take_step(site, create_patients(3), pytest.fail)


@dataclass(slots=True)
class SlottedHelper:
    count: int = 0


def increment_attribute(helper):
    helper.count = helper.count + 1
    return int(helper.count)


def increment_item(values):
    values[0] += 1
    return int(values[0])


def create_closure():
    count = 0

    def increment_count(*_):
        nonlocal count
        return (count := count + 1)

    return increment_count


global_count = 0


def increment_global():
    global global_count
    return (global_count := global_count + 1)


def create_global_counter():
    """Other tests of the same process leave `global_count` incremented."""
    global global_count
    global_count = 0
    return lambda: increment_global()


def create_module():
    (module := torch.nn.Identity()).register_buffer("count", torch.zeros(()))
    module.register_forward_hook(create_closure())
    return module


def create_class():
    class Helper:
        count = 0

    return Helper


def create_thread_local():
    (helper := threading.local()).count = 0
    return helper


REACHABLE_STATES = {
    "slots": (SlottedHelper, increment_attribute),
    "nested helper": (lambda: SimpleNamespace(a=SimpleNamespace(count=0)), lambda it: increment_attribute(it.a)),
    "new attribute": (lambda: [[SimpleNamespace(a=create_class()())]], lambda it: increment_attribute(it[0][0].a)),
    "module in a list": (lambda: [create_module()], lambda it: increment_attribute(it[0])),
    "hook": (lambda: [create_module()], lambda it: it[0](0)),
    "closure": (create_closure, lambda it: it()),
    "global": (create_global_counter, lambda it: it()),
    "class attribute": (lambda: create_class()(), lambda it: increment_attribute(type(it))),
    "partial": (lambda: partial(increment_item, bytearray(1)), lambda it: it()),
    "thread local": (lambda: SimpleNamespace(a=create_thread_local()), lambda it: increment_attribute(it.a)),
    "large tensor's data": (lambda: SlottedHelper(torch.zeros(2**20)), lambda it: increment_item(it.count.data)),
    "large array": (lambda: SlottedHelper(np.zeros(2**20)), lambda it: increment_item(it.count)),
}


def evaluate_count(cluster, model, increment_count):
    with moefed.torch.Site(remove_noise(cluster), model) as site:
        evaluate_patients = next(site.iterate_rounds()).evaluate_patients
        return evaluate_patients(create_patients(50), lambda _: {"n": increment_count()}, {"n": (0, 2)})["n"]


@pytest.mark.parametrize("kind", REACHABLE_STATES)
def test_all_state_that_the_model_can_reach_is_restored(cluster, model, kind):
    create_state, increment_state = REACHABLE_STATES[kind]
    model.helper = create_state()
    assert evaluate_count(cluster, model, lambda: increment_state(model.helper)) == pytest.approx(1, abs=0.01)


def test_module_that_only_the_callback_can_reach_is_restored(cluster, model):
    criterion = create_module()
    assert evaluate_count(cluster, model, lambda: increment_attribute(criterion)) == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("get_values", [lambda it: it, lambda it: it.data], ids=["parameter", "data"])
def test_parameter_that_a_pass_changes_is_restored_and_the_site_takes_part(cluster, model, get_values):
    original = model.stem.weight.detach().clone()

    def change_weights():
        return float((get_values(model.stem.weight).add_(1) - original).mean())

    assert evaluate_count(cluster, model, change_weights) == pytest.approx(1, abs=0.01)
    assert model.stem.weight.equal(original)


def test_parameter_that_a_pass_casts_is_trained(cluster, model):
    model.gate.register_forward_pre_hook(lambda module, inputs: (inputs[0].to(module.double().weight),))
    model.gate.register_forward_hook(lambda module, inputs, output: output.float())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        assert take_step(site, create_patients(3), model.compute_loss).status == "accepted"
    assert model.gate.weight.dtype == torch.float32


def test_iterator_is_refused_before_any_patient_is_read(cluster, model):
    model.logger, model.steps = logging.getLogger("model"), itertools.count()
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        with pytest.raises(moefed.ModelMismatchError, match="iterator of type count"):
            take_step(site, create_patients(3), pytest.fail)
        del model.steps
        assert take_step(site, create_patients(3), model.compute_loss).status == "accepted"


def train_with_collectives(job):
    model, patients = DistributedDataParallel(ClinicModel()), {job.rank: torch.ones(2, WIDTH)}
    group = torch.distributed.group.WORLD
    with moefed.torch.Site(job.kits[0], model) as site:
        for run_collective in (
            torch.distributed.all_reduce,
            lambda it: torch.distributed.all_gather([it.clone(), it.clone()], it),
            lambda it: _functional_collectives.all_reduce(it, "sum", group),
        ):

            def compute_loss(records, run_collective=run_collective):
                run_collective(records.clone())
                return model(records).mean()

            with pytest.raises(moefed.ModelMismatchError, match="collective operation"):
                take_step(site, patients, compute_loss)
    torch.distributed.all_reduce(total := torch.ones(()))
    assert total == 2


def test_collective_operation_in_a_pass_is_refused(cluster):
    run_ranks(2, train_with_collectives, cluster)


def train_with_static_graph(job):
    model = DistributedDataParallel(ClinicModel(), static_graph=True)
    with moefed.torch.Site(job.kits[0], model) as site:
        assert take_step(site, create_patients(8), lambda it: model(it).square().mean()).status == "accepted"


def test_wrapper_with_a_static_graph_trains(cluster):
    run_ranks(2, train_with_static_graph, cluster)


def test_step_publishes_no_change_that_a_pass_made_to_a_parameter(cluster, model):
    def compute_loss(records):
        model.stem.weight.data += 1
        return 0 * model.compute_loss(records)

    with moefed.torch.Site(remove_noise(cluster), model) as site:
        assert take_step(site, create_patients(50), compute_loss).status == "accepted"
    before, after = (export_tensors(cluster, version)["stem.weight"] for version in (0, cluster.close_round()))
    assert (after - before).abs().max() < 0.1


def test_buffer_does_not_keep_the_graph_of_an_earlier_patient(cluster, model):
    model.register_buffer("total", torch.zeros(()), persistent=False)
    graphs = []

    def compute_loss(records):
        graphs.append(model.total.grad_fn)
        return model.total.add_(model.compute_loss(records)).clone()

    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        take_step(site, create_patients(3), compute_loss)
    assert graphs == [None] * 6
