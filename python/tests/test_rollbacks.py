"""Rollbacks with passes that are counted before their step, and in later phases of a round. No cluster is needed."""

import copy

import pytest
import torch
from torch import nn

from observed_models import CHOICES, ROW_COUNT, Network, create_features, read_record_counts, take_step
from plain_model import WIDTH
from test_record_evidence import ROWS, list_common_words


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


def train_batches(model, counter, batch_indexes, is_manual=False):
    """Each batch has one record of expert 1, with `ROW_COUNT` tokens. Return a checkpoint."""
    for index in batch_indexes:
        counter.add_records(ROWS + ROW_COUNT * index)
        if is_manual:
            counter.record_routing(CHOICES[:, None, None].expand(-1, ROW_COUNT, 1), True, None)
        model(*create_features()).square().sum().backward()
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
    assert read_expert_counts(counter) == (kept_count + 3, kept_count + 2)


@pytest.mark.parametrize("selected_trials", [[0], [1], [0, 2]])
def test_manual_routing_has_the_counts_of_the_selected_trials(observe_model, selected_trials):
    counter = observe_model(model := Network(Network.route), 99, is_manual=True)
    base, states = copy.deepcopy(model.state_dict()), []
    for trial in range(3):
        model.load_state_dict(base)
        states.append(train_batches(model, counter, range(10 * trial, 10 * trial + 4), is_manual=True))
    model.load_state_dict({name: torch.stack([states[it][name] for it in selected_trials]).mean(0) for name in base})
    record_count = sum(3 if trial else 4 for trial in selected_trials)
    assert read_expert_counts(counter) == (4 * len(selected_trials), record_count)


@pytest.mark.parametrize("path", ["", "embedding"])
def test_selected_trial_has_no_words_of_the_next_trial(observe_model, path):
    model = Network(lambda model, it: model.route(model.embedding(it)), embedding=nn.Embedding(3, WIDTH))
    counter, module, states = observe_model(model, 9), model.get_submodule(path), []
    base = copy.deepcopy(module.state_dict())
    for trial, words in enumerate([(0, 0, 1), (1, 2)]):
        module.load_state_dict(base)
        for step, word in enumerate(words):
            counter.add_records(ROWS + 100 * trial + 10 * step)
            model(torch.full((ROW_COUNT,), word)).square().sum().backward()
            take_step(model)
        states.append(copy.deepcopy(module.state_dict()))
    module.load_state_dict(states[0])
    assert list_common_words(counter, "embedding.weight") == [0]
