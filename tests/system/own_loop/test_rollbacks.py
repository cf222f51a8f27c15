"""If the whole model returns to an earlier step of the round, so do its tokens and records."""

from contextlib import contextmanager

import pytest
import torch

from system.harness.models import MixtureClassifier, copy_state, take_step
from system.own_loop.study import (
    PUBLIC,
    BranchClassifier,
    Cohort,
    Study,
    add_expert_adapters,
    assert_same_weights,
    count_tokens,
    record_routing_manually,
    select_trainable,
)
from system.own_loop.test_writers import WRITERS

ROUTINGS = ["hooks", "manual", "manual_without_gradients"]


@contextmanager
def open_routed_round(study, model, routing):
    with study.open_site(model, routing=routing.split("_")[0]) as site:
        if routing != "hooks":
            record_routing_manually(site, model, torch.enable_grad if routing == "manual" else torch.no_grad)
        yield next(site.iterate_rounds())


@pytest.mark.parametrize("routing", ROUTINGS)
@pytest.mark.parametrize("has_first_phase", [False, True])
def test_four_patients_after_a_rollback_are_withheld(routing, has_first_phase):
    model, cohort = MixtureClassifier(), Cohort()
    with open_routed_round(Study(model), model, routing) as training_round:
        if has_first_phase:
            select_trainable(model, "head")
            cohort.train_model(model, training_round)
            select_trainable(model, "gate", "experts")
        state = copy_state(model)
        cohort.train_model(model, training_round)
        model.load_state_dict(state)
        cohort.train_model(model, training_round, [torch.arange(4)])
        assert sum(training_round.get_token_counts().values()) == 8
        assert training_round.submit().status == "withheld"


@pytest.mark.parametrize("assign", [False, True])
def test_restored_step_of_four_patients_is_withheld(assign):
    model, cohort = MixtureClassifier(), Cohort()
    with Study(model).open_round(model) as training_round:
        cohort.train_model(model, training_round, [torch.arange(4)])
        state = copy_state(model)
        cohort.train_model(model, training_round)
        model.load_state_dict(state, assign=assign)
        assert training_round.submit().status == "withheld"


@pytest.mark.parametrize("routing", ["hooks", "manual"])
def test_restored_step_of_a_second_phase_has_its_counts(routing):
    study, cohort = Study(model := MixtureClassifier()), Cohort(3200, batch_size=128)
    with open_routed_round(study, model, routing) as training_round:
        select_trainable(model, "head")
        cohort.train_model(model, training_round, torch.arange(3200).split(16))
        select_trainable(model, "gate", "experts")
        cohort.train_model(model, training_round, cohort.batches[:8])
        state = copy_state(model)
        cohort.train_model(model, training_round, cohort.batches[8:])
        model.load_state_dict(state)
        assert count_tokens(training_round.submit()) == 2 * 1024
    assert_same_weights(study.publish_version(), state)


@pytest.mark.parametrize("routing", ["hooks", "manual"])
def test_accumulated_step_after_a_trial_has_its_counts(routing):
    study, cohort = Study(model := MixtureClassifier()), Cohort()
    with open_routed_round(study, model, routing) as training_round:
        base = copy_state(model)
        cohort.train_model(model, training_round, cohort.batches[:6])
        model.load_state_dict(base)
        model.zero_grad()
        for rows in cohort.batches:
            cohort.compute_loss(model, rows, training_round).backward()
        torch.optim.SGD(model.parameters(), lr=0.05).step()
        assert count_tokens(training_round.submit()) == 2 * cohort.row_count
    assert_same_weights(study.publish_version(), model.state_dict())


@pytest.mark.parametrize("routing", ["hooks", "manual"])
@pytest.mark.parametrize("inner_row_count", [32, 384])
def test_first_order_meta_learning_counts_its_outer_steps(routing, inner_row_count):
    study, cohort = Study(model := MixtureClassifier()), Cohort(4096, batch_size=512)
    with open_routed_round(study, model, routing) as training_round:
        for rows in cohort.batches:
            state = copy_state(model)
            cohort.train_model(model, training_round, rows[:inner_row_count].split(128))
            model.zero_grad()
            cohort.compute_loss(model, rows[384:], training_round).backward()
            model.load_state_dict(state)
            torch.optim.SGD(model.parameters(), lr=0.05).step()
        assert count_tokens(training_round.submit()) == 2 * 8 * 128
    assert_same_weights(study.publish_version(), model.state_dict())


@pytest.mark.parametrize("routing", ["hooks", "manual"])
def test_outer_optimizer_keeps_the_tokens_of_its_inner_steps(routing):
    """DiLoCo restores the base, and applies the difference as a gradient."""
    study, cohort = Study(model := MixtureClassifier(), PUBLIC), Cohort()
    with open_routed_round(study, model, routing) as training_round:
        base = training_round.create_writer(lambda: copy_state(model))
        cohort.train_model(model)
        with torch.no_grad():
            cohort.compute_loss(model, torch.arange(8))
        for name, parameter in model.named_parameters():
            parameter.grad = base[name] - parameter.detach()
        model.load_state_dict(base)
        torch.optim.SGD(model.parameters(), lr=0.7).step()
        assert 2048 <= count_tokens(training_round.submit()) <= 2048 + 16 * (routing == "manual")
    assert_same_weights(study.publish_version(), model.state_dict())


@pytest.mark.parametrize(("trial_count", "selected_index"), [(16, 14), (80, 78)])
def test_selected_trial_has_its_own_counts(trial_count, selected_index):
    study, cohort, states = Study(model := MixtureClassifier()), Cohort(512, batch_size=256), []
    with study.open_round(model) as training_round:
        base = copy_state(model)
        for trial in range(1, trial_count + 1):
            model.load_state_dict(base)
            cohort.train_model(model, training_round, optimizer=torch.optim.SGD(model.parameters(), 0.001 * trial))
            states.append(copy_state(model))
        model.load_state_dict(states[selected_index])
        assert count_tokens(training_round.submit()) == 2 * cohort.row_count
    assert_same_weights(study.publish_version(), states[selected_index])


def test_table_that_alone_returns_to_an_earlier_step_is_refused():
    """One patient has word 1 before the table's checkpoint, and 128 have it afterwards."""
    model, words = BranchClassifier(torch.nn.Embedding(8, 32)), torch.zeros(1024, dtype=torch.long)
    words[300], words[768:896] = 1, 1
    study, cohort = Study(model), Cohort(extra_inputs=[words], batch_size=256)
    with study.expect_write_refusal(), study.open_round(model) as training_round:
        for step, rows in enumerate(cohort.batches):
            model.branch.requires_grad_(step > 0)
            cohort.train_model(model, training_round, [rows])
            if step == 1:
                table_state = copy_state(model.branch)
        model.branch.load_state_dict(table_state)
        training_round.submit()


def test_same_adapter_training_is_accepted_again_after_a_revert():
    study, cohort, deltas = Study(model := MixtureClassifier(), backbone="frozen"), Cohort(), []
    with study.open_site(model) as site:
        for training_round in site.iterate_rounds(2):
            torch.manual_seed(0)
            adapted_model, states = add_expert_adapters(model), []
            optimizer = torch.optim.Adam(adapted_model.parameters(), lr=0.001)
            for rows in cohort.batches:
                take_step(optimizer, cohort.compute_loss(adapted_model, rows, training_round))
                states.append(copy_state(adapted_model))
            adapted_model.load_state_dict(states[11])
            assert count_tokens(training_round.submit()) == 2 * 12 * 64
            adapted_model.unload()
            deltas.append(study.publish_deltas())
            study.cluster.run_command("model", "revert", "--version", 0)
    assert_same_weights(*deltas)


@pytest.mark.parametrize(
    "case", ["custom_optimizer", "manual_momentum", "flat_master_weights", "interpolation_to_anchor"]
)
def test_four_patients_after_a_rollback_are_withheld_with_a_writer(case):
    model, small_cohort = MixtureClassifier(expert_count=2), Cohort(4)
    with Study(model).open_round(model) as training_round:
        base = copy_state(model)
        WRITERS[case](model, Cohort(), training_round, training_round.create_writer)
        model.load_state_dict(base)
        WRITERS[case](model, small_cohort, training_round, training_round.create_writer)
        assert training_round.submit().status == "withheld"


@pytest.mark.parametrize("has_writer", [False, True])
@pytest.mark.parametrize("gradient", ["zero", "penalty"])
def test_step_without_data_after_a_rollback_restores_no_records(has_writer, gradient):
    model, cohort = MixtureClassifier(), Cohort()
    with Study(model).open_round(model) as training_round:
        if has_writer:
            training_round.create_writer(lambda: None)
        cohort.train_model(model, training_round, [torch.arange(4)])
        state = copy_state(model)
        cohort.train_model(model, training_round)
        model.load_state_dict(state)
        model.zero_grad(set_to_none=False)
        if gradient == "penalty":
            sum(parameter.square().sum() for parameter in model.parameters()).backward()
        torch.optim.SGD(model.parameters(), lr=0.001, weight_decay=0.01).step()
        assert training_round.submit().status == "withheld"
