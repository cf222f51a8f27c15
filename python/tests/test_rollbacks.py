"""Rollbacks with passes that are counted before their step, and in later phases of a round. No cluster is needed."""

import copy
from functools import partial

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from moefed.torch._compat import is_in_backward
from observed_models import CHOICES, ROW_COUNT, Network, create_features, read_record_counts, take_step
from plain_model import WIDTH
from test_record_evidence import ROWS, list_common_words

OM1B = pytest.mark.xfail(strict=True, raises=AssertionError, reason="OM1b: a manual pass counts without its gradient")
OM2B = pytest.mark.xfail(strict=True, raises=AssertionError, reason="OM2, OM2b: the outer step is taken for a rollback")


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


def train_batches(model, counter, batch_indexes, is_manual=False):
    """Each batch has one record of expert 1, with `ROW_COUNT` tokens. Return a checkpoint."""
    for index in batch_indexes:
        counter.add_records(ROWS + ROW_COUNT * index)
        if is_manual:
            counter.record_routing(CHOICES[:, None, None].expand(-1, ROW_COUNT, 1), True, None)
        model(*create_features()).square().mean().backward()
        take_step(model)
    return copy.deepcopy(model.state_dict())


def read_expert_counts(counter):
    """Return the batches in the tokens of expert 1, and its records."""
    return counter.read_counts().get(1, 0) / ROW_COUNT, read_record_counts(counter).get(1, 0)


@pytest.mark.parametrize("kept_count", [0, 2])
def test_manual_routing_has_the_counts_of_the_steps_that_a_rollback_keeps(observe_model, kept_count):
    counter = observe_model(model := Network(Network.route), 99, is_manual=True)
    state = train_batches(model, counter, range(kept_count), is_manual=True)
    train_batches(model, counter, range(10, 20), is_manual=True)
    model.load_state_dict(state)
    train_batches(model, counter, range(20, 23), is_manual=True)
    assert read_expert_counts(counter) == (kept_count + 3, kept_count + 3)


@pytest.mark.parametrize("selected_trials", [[0], [1], [0, 2]])
def test_manual_routing_has_the_counts_of_the_selected_trials(observe_model, selected_trials):
    counter = observe_model(model := Network(Network.route), 99, is_manual=True)
    base, states = copy.deepcopy(model.state_dict()), []
    for trial in range(3):
        model.load_state_dict(base)
        states.append(train_batches(model, counter, range(10 * trial, 10 * trial + 4), is_manual=True))
    model.load_state_dict({name: torch.stack([states[it][name] for it in selected_trials]).mean(0) for name in base})
    assert read_expert_counts(counter) == (4 * len(selected_trials), 4 * len(selected_trials))


def observe_manual_model(observe_model, call_layer=lambda layer, tokens: layer(tokens)):
    """Return a model that calls `record_routing` under `no_grad`, its counter, and a function that returns a loss."""

    def route_tokens(tokens):
        with torch.no_grad():
            counter.record_routing(CHOICES[:, None, None].expand(-1, ROW_COUNT, 1), not is_recomputing(), None)
        return model.route(tokens)

    def is_recomputing():
        return not torch.compiler.is_compiling() and is_in_backward()

    def compute_loss(batch_index, run_model=None):
        counter.add_records(ROWS + ROW_COUNT * batch_index)
        return (run_model or model)(*create_features()).square().mean()

    model = Network(lambda model, it: call_layer(route_tokens, it + model.offset))
    model.offset = nn.Parameter(torch.zeros(WIDTH))
    return model, (counter := observe_model(model, 99, is_manual=True)), compute_loss


def test_manual_routing_has_the_records_of_gradients_that_are_applied_to_restored_weights(observe_model):
    model, counter, compute_loss = observe_manual_model(observe_model)
    for index in range(5):
        state = copy.deepcopy(model.state_dict())
        compute_loss(10 + index).backward()
        take_step(model)
        compute_loss(index).backward()
        model.load_state_dict(state)
        take_step(model)
    assert read_expert_counts(counter) == (5, 5)


@pytest.mark.parametrize("has_gradients", [False, pytest.param(True, marks=OM1B)])
def test_manual_routing_has_no_records_of_a_pass_that_a_rollback_discards(observe_model, has_gradients):
    model, counter, compute_loss = observe_manual_model(observe_model)
    base = copy.deepcopy(model.state_dict())
    train_batches(model, counter, range(4))
    with torch.set_grad_enabled(has_gradients):
        compute_loss(4)
    model.load_state_dict(base)
    train_batches(model, counter, [5])
    assert read_record_counts(counter)[1] == 1


@pytest.mark.parametrize("mode", ["eager", "checkpointed", "compiled"])
def test_manual_routing_under_no_grad_in_a_training_pass_detects_a_rollback(observe_model, mode):
    options = [partial(checkpoint, use_reentrant=True)] if mode == "checkpointed" else []
    model, counter, compute_loss = observe_manual_model(observe_model, *options)
    torch.compiler.reset()
    run_model = torch.compile(model, backend="aot_eager") if mode == "compiled" else model
    base = copy.deepcopy(model.state_dict())
    for batch_indexes in (range(4), range(4, 6)):
        model.load_state_dict(base)
        for index in batch_indexes:
            compute_loss(index, run_model).backward()
            take_step(model)
    assert read_expert_counts(counter) == (2, 2)


@OM2B
@pytest.mark.parametrize("has_gradients", [False, True])
def test_manual_routing_keeps_the_inner_steps_after_a_pass_before_an_outer_step(observe_model, has_gradients):
    model, counter, compute_loss = observe_manual_model(observe_model)
    base = copy.deepcopy(model.state_dict())
    train_batches(model, counter, range(4))
    with torch.set_grad_enabled(has_gradients):
        compute_loss(0)
    for name, parameter in model.named_parameters():
        parameter.grad = base[name] - parameter.detach()
    model.load_state_dict(base)
    torch.optim.SGD(model.parameters(), lr=0.7).step()
    assert read_expert_counts(counter) == (5, 4)


@pytest.mark.parametrize("path", ["", "embedding"])
def test_selected_trial_has_no_words_of_the_next_trial(observe_model, path):
    model = Network(lambda model, it: model.route(model.embedding(it)), embedding=nn.Embedding(3, WIDTH))
    counter, module, states = observe_model(model, 9), model.get_submodule(path), []
    base = copy.deepcopy(module.state_dict())
    for trial, words in enumerate([(0, 0, 1), (1, 2)]):
        module.load_state_dict(base)
        for step, word in enumerate(words):
            counter.add_records(ROWS + 100 * trial + 10 * step)
            model(torch.full((ROW_COUNT,), word)).square().mean().backward()
            take_step(model)
        states.append(copy.deepcopy(module.state_dict()))
    module.load_state_dict(states[0])
    assert list_common_words(counter, "embedding.weight") == [0]


def begin_second_phase(observe_model, is_stem_frozen=True, step_count=3):
    """Train a stem alone, and then make the experts trainable."""
    model = Network(lambda model, it: model.route(model.stem(it)), stem=nn.Linear(WIDTH, WIDTH))
    counter = observe_model(model, 999)
    model.moe.requires_grad_(False)
    states = [train_batches(model, counter, [index]) for index in range(90, 90 + step_count)]
    model.requires_grad_(True).stem.requires_grad_(not is_stem_frozen)
    return model, counter, states


@pytest.mark.parametrize("is_stem_frozen", [False, True])
@pytest.mark.parametrize(("state_index", "kept_count"), [(0, 0), (2, 0), (3, 2)])
def test_rollback_in_a_second_phase_restores_its_counts(observe_model, is_stem_frozen, state_index, kept_count):
    model, counter, states = begin_second_phase(observe_model, is_stem_frozen)
    states.append(train_batches(model, counter, range(2)))
    train_batches(model, counter, range(10, 20))
    assert read_expert_counts(counter) == (12, 12)
    model.load_state_dict(states[state_index])
    train_batches(model, counter, [20])
    assert read_expert_counts(counter) == (kept_count + 1, kept_count + 1)


@pytest.mark.parametrize("is_stem_frozen", [False, True])
@pytest.mark.parametrize("kept_count", [1, 4, 8])
def test_early_step_of_a_second_phase_has_its_records_after_a_long_first(observe_model, is_stem_frozen, kept_count):
    model, counter, _ = begin_second_phase(observe_model, is_stem_frozen, step_count=110)
    state = train_batches(model, counter, range(kept_count))
    train_batches(model, counter, range(10, 20))
    model.load_state_dict(state)
    assert read_expert_counts(counter) == (kept_count, kept_count)


def test_average_of_trials_in_a_second_phase_has_their_counts(observe_model):
    model, counter, (*_, base) = begin_second_phase(observe_model)
    states = []
    for trial in range(3):
        model.load_state_dict(base)
        states.append(train_batches(model, counter, range(10 * trial, 10 * trial + 2)))
    model.load_state_dict({name: torch.stack([it[name] for it in states]).mean(0) for name in base})
    assert read_expert_counts(counter) == (6, 6)


@pytest.mark.parametrize("first_step_count", [2, 1])
def test_first_phases_parameters_that_alone_return_to_a_step_have_its_counts(observe_model, first_step_count):
    model = Network(lambda model, it: model.stem(model.route(it)), stem=nn.Linear(WIDTH, WIDTH).requires_grad_(False))
    counter = observe_model(model, 999)
    train_batches(model, counter, range(first_step_count))
    model.requires_grad_(True)
    state = train_batches(model, counter, range(first_step_count, 2))
    train_batches(model, counter, range(10, 20))
    model.load_state_dict({name: it for name, it in state.items() if name.startswith("moe")}, strict=False)
    assert read_expert_counts(counter) == (2, 2)


def test_clamped_parameter_of_a_second_phase_is_no_rollback(observe_model):
    model = Network(lambda model, it: model.route(it) * model.scale)
    model.scale = nn.Parameter(torch.ones(1), requires_grad=False)
    counter = observe_model(model, 999)
    for index in range(100):
        train_batches(model, counter, [index])
        model.scale.requires_grad_(True).data.clamp_(min=1)
    assert read_expert_counts(counter) == (100, 100)
