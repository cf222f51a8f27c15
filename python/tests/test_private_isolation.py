"""One patient must affect neither another patient's result, nor whether the site takes part in a round."""

import functools
import itertools
import logging
import os
import random
import sys
import threading
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.jit._script import script

import moefed
import moefed.torch
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, create_patients, remove_noise, take_step


@pytest.fixture
def model():
    torch.manual_seed(0)
    return ClinicModel()


@pytest.fixture
def cluster(start_cluster, model):
    return start_cluster(model, "--backbone=shared")


def evaluate_mean(kit, create_model, compute_value, patients=None):
    """`compute_value(model, records)` returns a value from 0 to 2."""
    with moefed.torch.Site(kit, create_model) as site:
        compute_metrics = partial(name_value, compute_value=compute_value)
        means = next(site.iterate_rounds()).evaluate_patients(
            patients or create_patients(50), compute_metrics, {"value": (0, 2)}
        )
    return means["value"]


def name_value(model, records, compute_value):
    return {"value": compute_value(model, records)}


def draw_numbers():
    return random.random(), np.random.rand(), torch.rand(1).item()


def log_random_numbers(model, loader_numbers):
    logging.getLogger("moefed").warning("numbers %s %s", loader_numbers, draw_numbers())
    return model.compute_loss(torch.ones(1, WIDTH))


class RandomPatients(dict):
    def __getitem__(self, identifier):
        return draw_numbers()


def test_patient_does_not_shift_the_global_random_numbers_of_the_next(cluster, monkeypatch, caplog):
    monkeypatch.setattr("moefed.torch.loop.private.passes.os", SimpleNamespace(urandom=bytes))
    last_draws, script_state = [], torch.get_rng_state()
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        for identifiers in ["kept"], ["added", "kept"]:
            take_step(site, RandomPatients.fromkeys(identifiers), log_random_numbers)
            draws = [message for message in caplog.messages if message.startswith("numbers")]
            last_draws.append(draws[-1])
            cluster.close_round()
    assert last_draws[0] == last_draws[1] != draws[-2]
    assert torch.get_rng_state().equal(script_state)


def create_adapted_model(record):
    import peft

    model = ClinicModel(width=256)
    adapted_model = peft.get_peft_model(model, peft.LoraConfig(r=1, target_modules=r"experts\.\d\.0"))
    for expert in model.experts:
        expert[0].lora_A["default"].weight.data.copy_(record)
    return adapted_model


def test_adapter_that_was_initialized_from_a_record_does_not_publish_it(start_cluster):
    cluster, record = start_cluster(ClinicModel(width=256), "--backbone=shared"), torch.randn(1, 256)
    with moefed.torch.Site(cluster.get_site_config(0), partial(create_adapted_model, record)) as site:
        name = f"experts.{min(take_step(site, {0: record}).selection.tokens)}.0.weight"
    delta = export_tensors(cluster, cluster.close_round())[name] - export_tensors(cluster, 0)[name]
    assert 0 < torch.cosine_similarity(delta, record).abs().max() < 0.5


def compute_stem_loss(model, records):
    return model.stem(records).square().mean()


def test_site_takes_part_despite_unused_experts_and_a_failing_patient(cluster, caplog):
    patients = {"malformed": torch.ones(2, WIDTH + 1), "unpicklable": threading.Lock()} | create_patients(5)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        assert take_step(site, patients, compute_stem_loss).status == "accepted"
    assert "2 patients add nothing" in caplog.text and "no patient's loss has a gradient" in caplog.text


def create_partly_frozen_model(frozen_count):
    (model := ClinicModel()).experts[:frozen_count].requires_grad_(False)
    return model


def test_noisy_census_chooses_only_trainable_experts(cluster):
    with moefed.torch.Site(remove_noise(cluster), partial(create_partly_frozen_model, 3)) as site:
        for campaign in range(5):
            # Every campaign has a new census, in which each expert's count is only noise.
            cluster.run_command("settings", "set", "--training-config", f'{{"campaign": {campaign + 1}}}')
            assert set(take_step(site, create_patients(3), compute_stem_loss).selection.tokens) == {3}
            cluster.close_round()
    with (
        moefed.torch.Site(cluster.get_site_config(0), partial(create_partly_frozen_model, 4)) as site,
        pytest.raises(moefed.InvalidInputError, match="no parameter that requires a gradient"),
    ):
        take_step(site, create_patients(3))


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


def count_first_draw(generator):
    """Return 1 for the first number of a generator with the seed 0."""
    if isinstance(generator, torch.Generator):
        return 2 - int(torch.rand(1, generator=generator) == torch.rand(1, generator=torch.Generator().manual_seed(0)))
    return 2 - (generator.random() in (random.Random(0).random(), np.random.default_rng(0).random()))


def count_entries(container):
    """transformers' flag for installed hooks stays, but no other entry whose name is like it."""
    container[f"hook {len(container)}"] = True
    return len(container)


def add_hook(module):
    module.register_forward_hook(lambda _, inputs, output: output + 1)
    return module(0)


def accumulate_gradient(parameter):
    with torch.enable_grad():
        parameter.backward()
    return float(parameter.grad)


def freeze_parameter(parameter):
    was_trainable = parameter.requires_grad
    parameter.requires_grad_(False)
    return 2 - was_trainable


def attach_graph(total):
    had_graph = total.grad_fn is not None
    with torch.enable_grad():
        total.add_(torch.ones((), requires_grad=True))
    return 1 + had_graph


def increment_imported_global():
    import private_sites

    private_sites.call_count = getattr(private_sites, "call_count", 0) + 1
    return private_sites.call_count


def create_full_cache():
    (compute_length := functools.lru_cache(maxsize=1)(lambda count: len(range(count))))(1)
    return compute_length


class Counter(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.count = 0

    def forward(self):
        self.count += 1
        return self.count


def toggle_gradients(_):
    was_enabled = torch.is_grad_enabled()
    torch.set_grad_enabled(True)
    return 1 + was_enabled


def call_function(function):
    return function()


REACHABLE_STATES = {
    "slots": (SlottedHelper, increment_attribute),
    "nested_helper": (lambda: [SimpleNamespace(a=SlottedHelper())], lambda state: increment_attribute(state[0].a)),
    "new_attribute": (lambda: [[create_class()()]], lambda state: increment_attribute(state[0][0])),
    "module_in_a_list": (lambda: [create_module()], lambda state: increment_attribute(state[0])),
    "hook": (lambda: [create_module()], lambda state: state[0](0)),
    "new_hook": (torch.nn.Identity, add_hook),
    "closure": (create_closure, call_function),
    "global": (lambda: increment_global, call_function),
    "imported_global": (lambda: increment_imported_global, call_function),
    "class_attribute": (lambda: create_class()(), lambda state: increment_attribute(type(state))),
    "partial": (lambda: partial(increment_item, bytearray(1)), call_function),
    "thread_local": (create_thread_local, increment_attribute),
    "dictionary": (dict, count_entries),
    "list": (list, lambda state: state.append(0) or len(state)),
    "set": (set, lambda state: state.add(len(state)) or len(state)),
    "tensor_in_a_tuple": (lambda: (torch.zeros(1),), lambda state: increment_item(state[0])),
    "large_tensor_data": (lambda: torch.zeros(2**20), lambda state: increment_item(state.data)),
    "large_array": (lambda: np.zeros(2**20), increment_item),
    "long_list": (lambda: [0] * 1000, increment_item),
    "torch_generator": (lambda: torch.Generator().manual_seed(0), count_first_draw),
    "numpy_generator": (lambda: np.random.default_rng(0), count_first_draw),
    "python_generator": (lambda: random.Random(0), count_first_draw),
    "gradient": (lambda: torch.zeros((), requires_grad=True), accumulate_gradient),
    "requires_grad": (lambda: torch.zeros((), requires_grad=True), freeze_parameter),
    "graph": (lambda: torch.zeros(()), attach_graph),
    "full_cache": (create_full_cache, lambda state: state(1) * state(2) / 2),
    "gradient_mode": (tuple, toggle_gradients),
    "script_module": (lambda: script(Counter()), call_function),
}
"""A function that creates state, and one that changes it and returns 1 only for the first call."""


def create_stateful_model():
    model = ClinicModel()
    model.states = {kind: create_state() for kind, (create_state, _) in REACHABLE_STATES.items()}
    return model


def change_states(model, records):
    return {kind: change(model.states[kind]) for kind, (_, change) in REACHABLE_STATES.items()}


def test_all_state_that_the_model_can_reach_is_restored(cluster):
    bounds = dict.fromkeys(REACHABLE_STATES, (0, 2))
    with moefed.torch.Site(remove_noise(cluster), create_stateful_model) as site:
        means = next(site.iterate_rounds()).evaluate_patients(create_patients(50), change_states, bounds)
    assert means == pytest.approx(dict.fromkeys(bounds, 1), abs=0.01)


LOSS_MODULE = create_module()


def increment_loss_state(model, records):
    return increment_attribute(LOSS_MODULE) * increment_global()


def test_passes_see_neither_each_other_nor_what_the_script_wrote(cluster, monkeypatch):
    """The script's own validation may write to a loss module or a global, before and after the Site opens."""
    monkeypatch.setattr(sys.modules[__name__], "global_count", 5)
    increment_loss_state(None, None)
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        increment_loss_state(None, None)
        compute_metrics = partial(name_value, compute_value=increment_loss_state)
        means = training_round.evaluate_patients(create_patients(50), compute_metrics, {"value": (0, 2)})
    assert means["value"] == pytest.approx(1, abs=0.01)


def increment_records(model, records):
    return increment_item(records)


def test_pass_cannot_change_records_that_patients_share(cluster):
    patients = dict.fromkeys(range(50), shared_records := torch.zeros(2**16))
    assert evaluate_mean(remove_noise(cluster), ClinicModel, increment_records, patients) == pytest.approx(1, abs=0.01)
    assert not shared_records.any()


def change_stem(model, records, original, uses_data):
    return float(((model.stem.weight.data if uses_data else model.stem.weight).add_(1) - original).mean())


@pytest.mark.parametrize("uses_data", [False, True])
def test_parameter_that_a_pass_changes_is_restored(cluster, model, uses_data):
    compute_value = partial(change_stem, original=model.stem.weight.detach(), uses_data=uses_data)
    assert evaluate_mean(remove_noise(cluster), ClinicModel, compute_value) == pytest.approx(1, abs=0.01)


def change_large_stem(model, records, original, uses_data):
    """Only the fourth patient writes. A tracked write must be undone before the next pass, which would exit."""
    weight = model.stem.weight.data if uses_data else model.stem.weight
    if records == 3:
        weight[-1, -1] += 1
    elif not (uses_data or weight.equal(original)):
        os._exit(1)
    return float(records == 3 or weight.equal(original))


@pytest.mark.parametrize("uses_data", [False, True])
def test_write_to_a_parameter_without_a_copy_affects_no_other_patient(start_cluster, caplog, uses_data):
    cluster = start_cluster(model := ClinicModel(width=256), "--backbone=shared")
    compute_value = partial(change_large_stem, original=model.stem.weight.detach(), uses_data=uses_data)
    patients = dict(enumerate(range(50)))
    mean = evaluate_mean(remove_noise(cluster), partial(ClinicModel, 256), compute_value, patients)
    assert mean == pytest.approx(1, abs=0.01)
    assert caplog.text.count("keeps a copy of the model") == 1 and "add nothing" not in caplog.text


def create_casting_model():
    model = ClinicModel()
    model.gate.register_forward_pre_hook(lambda module, inputs: (inputs[0].to(module.double().weight),))
    model.gate.register_forward_hook(lambda module, inputs, output: output.float())
    return model


def test_parameter_that_a_pass_casts_is_trained(cluster, caplog):
    with moefed.torch.Site(cluster.get_site_config(0), create_casting_model) as site:
        assert take_step(site, create_patients(3)).status == "accepted"
    assert "add nothing" not in caplog.text


def create_model_with_iterator():
    (model := ClinicModel()).steps = itertools.count()
    return model


def test_iterator_is_refused_before_any_patient_is_read(cluster):
    with (
        moefed.torch.Site(cluster.get_site_config(0), create_model_with_iterator) as site,
        pytest.raises(moefed.ModelMismatchError, match="iterator of type count"),
    ):
        take_step(site, {})


def shift_stem(model, records):
    model.stem.weight.data += 1
    return 0 * model.compute_loss(records)


def test_step_publishes_no_change_that_a_pass_made_to_a_parameter(cluster):
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        assert take_step(site, create_patients(50), shift_stem).status == "accepted"
    before, after = (export_tensors(cluster, version)["stem.weight"] for version in (0, cluster.close_round()))
    assert (after - before).abs().max() < 0.1
