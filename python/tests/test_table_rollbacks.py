"""A table that is assigned earlier values has the word counts of the steps that remain in its delta."""

import copy

import peft
import pytest
import torch
from torch import nn

from plain_model import WIDTH
from test_tensor_floors import ROWS, Classifier, run_round, train_rows

__all__ = ["run_round"]


def test_adapter_that_alone_returns_to_an_earlier_step_has_that_steps_words(run_round):
    def train(training_round):
        peft.inject_adapter_in_model(peft.LoraConfig(r=2, target_modules=["stem"]), model)
        for module in (model.gate, model.experts):
            module.requires_grad_(True)
        train_rows(training_round, model, ROWS[:128], word_counts)
        state = copy.deepcopy(model.stem.state_dict())
        for rows in (ROWS[128:], *[ROWS[:120]] * 4):
            train_rows(training_round, model, rows, word_counts)
        model.stem.load_state_dict(state)

    word_counts = nn.functional.one_hot((ROWS >= 120).long(), 48).float()
    model = Classifier(lambda model, it: model.stem(it) + torch.randn(len(it), WIDTH), stem=nn.Linear(48, WIDTH))
    word_counts *= 1 + torch.rand(len(ROWS), 1)
    assert run_round(model, train)[1]["stem.weight"].any(0)[:2].tolist() == [True, False]


def test_output_layer_that_trains_again_from_the_base_has_only_its_later_words(run_round):
    def train(training_round):
        state = copy.deepcopy(model.head.state_dict())
        train_rows(training_round, model, ROWS, words, words)
        model.head.load_state_dict(state)
        train_rows(training_round, model, ROWS[:184], words, words)

    words = torch.where(ROWS < 176, ROWS % 2, 2)
    model = Classifier(stem=nn.Embedding(500, WIDTH), head=nn.Linear(WIDTH, 500))
    _, deltas = run_round(model, train)
    assert deltas["head.weight"][:3].any(1).tolist() == (deltas["head.bias"][:3] != 0).tolist() == [True, True, False]
    assert deltas["stem.weight"][:3].any(1).all()


@pytest.mark.parametrize("path", ["", "stem"])
def test_return_to_the_base_discards_the_words_of_the_first_batch(run_round, path):
    def train(training_round):
        state = copy.deepcopy(model.get_submodule(path).state_dict())
        train_rows(training_round, model, ROWS, words)
        model.get_submodule(path).load_state_dict(state)
        train_rows(training_round, model, ROWS[32:].flip(0), words)

    words = (ROWS < 64).long()
    model = Classifier(lambda model, it: model.stem(it) + torch.randn(len(it), WIDTH), stem=nn.Embedding(2, WIDTH))
    assert run_round(model, train)[1]["stem.weight"].any(1).tolist() == [True, False]


@pytest.mark.parametrize("path", ["gate", "experts", "experts.0"])
def test_router_that_trains_again_from_the_base_has_only_its_later_words(run_round, path):
    def train(training_round):
        state = copy.deepcopy(model.get_submodule(path).state_dict())
        train_rows(training_round, model, ROWS, word_counts)
        model.get_submodule(path).load_state_dict(state)
        train_rows(training_round, model, ROWS[:184], word_counts)

    word_counts, model = nn.functional.one_hot((ROWS >= 180).long() + (ROWS >= 244), WIDTH).float(), Classifier()
    word_counts *= 1 + torch.rand(len(ROWS), 1)
    word_counts[:, 3:] = torch.randn(len(ROWS), WIDTH - 3)
    _, deltas = run_round(model, train)
    for name in ("gate.weight", "experts.0.0.weight", "experts.1.0.weight"):
        assert deltas[name].any(0)[:2].tolist() == [True, not name.startswith(path)]
