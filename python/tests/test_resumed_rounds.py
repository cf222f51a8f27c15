"""A run that restores a checkpoint of its own round continues that training."""

import copy
from contextlib import nullcontext

import pytest
import torch

import moefed.torch
from plain_model import EXPERT_COUNT, create_plain_model, export_tensors, run_training_step

ALL_EXPERTS = list(range(EXPERT_COUNT))


def publish_version(cluster):
    with moefed.torch.Site(cluster.get_site_config(1), model := create_plain_model(seed=2)) as site:
        training_round = next(site.iterate_rounds())
        training_round.load_experts()
        run_training_step(model, ALL_EXPERTS * 2 + [0, 1])
        training_round.submit()
    return cluster.close_round()


def expect_outdated_copy():
    return pytest.raises(moefed.InvalidInputError, match="moved back")


@pytest.mark.parametrize("restores_initial_weights", [False, True])
def test_retry_with_the_same_model_is_refused_only_for_an_outdated_copy(cluster, model, restores_initial_weights):
    checkpoint = copy.deepcopy(model.state_dict()) if restores_initial_weights else None
    for _ in range(3):
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            if checkpoint is not None:
                model.load_state_dict(checkpoint)
            run_training_step(model, ALL_EXPERTS)
            checkpoint = copy.deepcopy(model.state_dict())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model.load_state_dict(checkpoint)
        run_training_step(model, ALL_EXPERTS)
        with expect_outdated_copy() if restores_initial_weights else nullcontext():
            assert training_round.submit().selection.tokens == dict.fromkeys(ALL_EXPERTS, 4)


def test_checkpoint_that_the_model_held_is_outdated_in_the_next_round(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        next(site.iterate_rounds())
        run_training_step(model, ALL_EXPERTS)
    checkpoint = copy.deepcopy(model.state_dict())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(2):
            model.load_state_dict(checkpoint)
            run_training_step(model, ALL_EXPERTS)
            with expect_outdated_copy() if training_round.base_version else nullcontext():
                training_round.submit()
                publish_version(cluster)
