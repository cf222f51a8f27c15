"""Token counts with a plain module."""

import copy

import pytest
import torch
from torch.utils.checkpoint import checkpoint

import moefed
import moefed.torch
from plain_model import create_batch, create_plain_model, run_training_step

CHOICES = [0, 0, 0, 2, 5, 5]
EXPECTED_COUNTS = {0: 3, 2: 1, 5: 2}


@pytest.fixture
def training_round(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        yield next(site.iterate_rounds())


def test_evaluation_passes_are_not_counted(model, training_round):
    with torch.no_grad():
        model(*create_batch([1]))
    with torch.inference_mode():
        model(*create_batch([2]))
    model(*create_batch([3]))
    run_training_step(model, CHOICES)
    assert training_round.get_token_counts() == EXPECTED_COUNTS


def test_padding_that_is_masked_from_the_loss_is_not_counted(model, training_round):
    model(*create_batch([*CHOICES, 0, 4]))[: len(CHOICES)].sum().backward()
    assert training_round.get_token_counts() == EXPECTED_COUNTS


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_checkpointed_pass_is_counted_once(model, training_round, use_reentrant):
    tokens, choices = create_batch(CHOICES)
    checkpoint(model, tokens.requires_grad_(), choices, use_reentrant=use_reentrant).sum().backward()
    assert training_round.get_token_counts() == EXPECTED_COUNTS


def test_two_backward_passes_through_one_forward_pass_count_once(model, training_round):
    output = model(*create_batch(CHOICES))
    output.sum().backward(retain_graph=True)
    output.square().sum().backward()
    assert training_round.get_token_counts() == EXPECTED_COUNTS


def test_sequences_count_each_token_when_the_output_is_scaled_in_place(model, training_round):
    model.experts[1](torch.randn(2, 5, 8)).mul_(2).sum().backward()
    assert training_round.get_token_counts() == {1: 10}


def test_copy_of_the_model_is_not_observed(model, training_round):
    run_training_step(copy.deepcopy(model), CHOICES)
    assert training_round.get_token_counts() == {}


def test_explicit_load_permits_a_penalty_on_all_parameters(model, training_round):
    training_round.load_experts()
    torch.testing.assert_close(model.state_dict(), create_plain_model(seed=0).state_dict(), rtol=0, atol=0)
    sum(parameter.square().sum() for parameter in model.parameters()).backward()
    assert training_round.get_token_counts() == {}


def test_manual_routing_counts_real_tokens(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site:
        training_round = next(site.iterate_rounds())
        site.record_routing(torch.tensor([[0, 2], [0, 5], [1, 1]]), is_training=True, mask=torch.tensor([1, 1, 0]))
        site.record_routing(torch.tensor([3]), is_training=False)
        run_training_step(model, CHOICES)
        assert training_round.get_token_counts() == {0: 2, 2: 1, 5: 1}


def test_model_that_differs_from_the_layout_is_refused(cluster):
    larger_model, tied_model, container_model = (create_plain_model(seed=0) for _ in range(3))
    larger_model.head = torch.nn.Linear(2, 2)
    tied_model.experts[1][0].weight = tied_model.experts[0][0].weight
    container_model.experts[3] = torch.nn.ModuleList(container_model.experts[3])
    for model, expected_text in (
        (create_plain_model(seed=0, hidden_width=5), r"experts\.0\.0\.bias has shape \[16\]"),
        (torch.nn.Sequential(create_plain_model(seed=0)), "the model has no tensor"),
        (create_plain_model(seed=0).to("meta"), "meta device"),
        (larger_model, r"head\.weight is missing from the cluster's layout"),
        (tied_model, "are tied"),
        (container_model, 'routing="manual"'),
    ):
        with pytest.raises(moefed.ModelMismatchError, match=expected_text):
            moefed.torch.Site(cluster.get_site_config(0), model)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_experts_that_do_not_train_are_not_submitted(model, training_round, is_frozen):
    def train_modules(*modules):
        model.requires_grad_(not is_frozen)
        optimizer = torch.optim.SGD(torch.nn.ModuleList(modules).requires_grad_().parameters(), lr=0.01)
        model(*create_batch(CHOICES)).sum().backward()
        optimizer.step()

    train_modules(model.gate)
    with pytest.raises(moefed.InvalidInputError, match="not frozen"):
        training_round.submit()
    model.zero_grad()
    train_modules(model.gate, model.experts[2])
    assert training_round.submit().selection.tokens == {2: 1}
