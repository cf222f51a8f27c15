"""Counts with flat master weights, penalties and averages in half precision."""

import copy

import pytest
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector

import moefed.torch
from observed_models import ROW_COUNT, FusedModel, Network, create_features
from plain_model import WIDTH, create_plain_model
from test_floors import publish_deltas
from test_tensor_floors import FEATURES, ROWS, Classifier
from test_token_counter import run_backward


@pytest.mark.parametrize("create_model", [FusedModel, lambda: create_plain_model(seed=0)])
@pytest.mark.parametrize("is_summed", [False, True])
@pytest.mark.parametrize("stride", [1, -1])
def test_flat_master_weights_count_a_cleared_gradient_only_if_it_was_summed(
    observe_model, create_model, is_summed, stride
):
    torch.manual_seed(0)
    counter, padding = observe_model(model := create_model()), torch.zeros(3)
    parameters = list(model.parameters())[::stride]
    master = parameters_to_vector([*parameters, padding]).detach()
    optimizer = torch.optim.SGD([master], lr=0.001)
    for _ in range(2):
        master.grad = torch.zeros_like(master)
        for choices, is_copied in (([0, 1], is_summed), ([0, 5], True)):
            model.zero_grad()
            run_backward(model, choices)
            master.grad += is_copied * parameters_to_vector([*(it.grad for it in parameters), padding]) / 3
        optimizer.step()
        slices = master[: -len(padding)].split([it.numel() for it in parameters])
        for parameter, values in zip(parameters, slices, strict=True):
            parameter.data.copy_(values.view_as(parameter))
    assert counter.read_counts() == {0: 2, 5: 2} | ({0: 4, 1: 2} if is_summed else {})


@pytest.mark.parametrize("l2_factor", [0, 0.02])
def test_head_with_only_an_l1_penalty_is_sent_as_zeros(start_cluster, l2_factor):
    torch.manual_seed(0)
    heads = {name: nn.Linear(WIDTH, 3) for name in ("trained", "penalized")}
    cluster = start_cluster(model := Classifier(**heads), "--backbone=shared")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round, optimizer = next(site.iterate_rounds()), torch.optim.Adam(model.parameters())
        for rows in ROWS.split(32):
            training_round.add_records(rows)
            optimizer.zero_grad()
            loss = (model(FEATURES[rows], rows) + model.trained(FEATURES[rows])).square().mean()
            loss += l2_factor * sum(it.square().sum() for it in model.parameters() if it.ndim > 1)
            (loss + 0.01 * sum(it.abs().sum() for it in model.parameters())).backward()
            optimizer.step()
        training_round.submit()
    changed_names = {name for name, delta in publish_deltas(cluster).items() if delta.any()}
    assert {it for it in changed_names if it.split(".")[0] in heads} == {"trained.weight", "trained.bias"}


@pytest.mark.parametrize("selected_trials", [[3], [1, 3], [0, 1, 2, 3]])
def test_average_in_bfloat16_has_the_counts_of_its_trials(observe_model, selected_trials):
    torch.manual_seed(0)
    counter = observe_model(model := Network(Network.route).bfloat16())
    base, states = copy.deepcopy(model.state_dict()), []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.003)
    for _ in range(4):
        model.load_state_dict(base)
        optimizer.zero_grad()
        model(create_features()[0].bfloat16()).square().sum().backward()
        optimizer.step()
        states.append(copy.deepcopy(model.state_dict()))
    states = [base, *(states[it] for it in selected_trials)]
    model.load_state_dict({name: torch.stack([it[name] for it in states]).mean(0) for name in base})
    assert counter.read_counts()[1] == ROW_COUNT * len(selected_trials)
