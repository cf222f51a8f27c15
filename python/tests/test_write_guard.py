"""Only `torch.optim` and declared writers change the weights, and the counts follow a rollback."""

import copy

import pytest
import torch
from torch.distributed.checkpoint.state_dict import get_state_dict

import moefed.torch
from observed_models import CHOICES, ROW_COUNT, Network, create_features, read_record_counts, take_step, train_steps
from plain_model import create_plain_model, run_training_step
from test_adapters import add_adapters

REFUSAL = r"training_round\.create_writer"


@pytest.fixture
def guard_model(observe_model):
    def guard(model, **options):
        counter = observe_model(model, 99, **options)
        counter.reset_counts()
        counter.guard_weights(True)
        return counter

    torch.manual_seed(0)
    return guard


def train_patients(model, counter, steps, is_manual=False):
    """Each step has new patients. Return the weights."""
    for step in steps:
        counter.add_records(range(ROW_COUNT * step, ROW_COUNT * (step + 1)))
        if is_manual:
            counter.record_routing(CHOICES, True, None)
        model(*create_features()).square().mean().backward()
        take_step(model)
    return copy.deepcopy(model.state_dict())


@pytest.mark.parametrize("is_manual", [False, True])
@pytest.mark.parametrize("kept_count", [0, 2])
def test_rollback_keeps_the_counts_of_its_steps_and_can_be_undone(guard_model, kept_count, is_manual):
    counter = guard_model(model := Network(Network.route), is_manual=is_manual)
    early_state = train_patients(model, counter, range(kept_count), is_manual)
    late_state = train_patients(model, counter, range(10, 20), is_manual)
    model.load_state_dict(early_state)
    train_patients(model, counter, range(20, 23), is_manual)
    assert read_record_counts(counter)[1] == kept_count + 3
    assert counter.read_counts()[1] == (kept_count + 3) * (1 if is_manual else ROW_COUNT)
    model.load_state_dict(late_state)
    assert read_record_counts(counter)[1] == kept_count + 10
    counter.check_weights()


@pytest.mark.parametrize(
    "write",
    [
        lambda model, state: model.moe.gate.load_state_dict({"weight": state["moe.gate.weight"]}, strict=False),
        lambda model, state: model.load_state_dict(Network(Network.route).state_dict(), assign=True),
        lambda model, state: model.moe.experts.weight.data.clamp_(-1, 1),
        lambda model, state: model.moe.experts.weight.data[3].mul_(1 + 1e-6),
    ],
)
@pytest.mark.parametrize("has_writer", [False, True])
def test_other_write_is_refused_until_it_is_undone_unless_the_round_has_a_writer(guard_model, write, has_writer):
    counter = guard_model(model := Network(Network.route))
    states = [train_patients(model, counter, [step]) for step in range(2)]
    if has_writer:
        assert counter.create_writer(lambda: "writer") == "writer"
    write(model, states[0])
    if not has_writer:
        for call in (
            lambda: train_patients(model, counter, [2]),
            counter.check_weights,
            lambda: counter.create_writer(list),
        ):
            with pytest.raises(moefed.InvalidInputError, match=REFUSAL):
                call()
        model.load_state_dict(states[1])
        model.zero_grad()
    train_patients(model, counter, [3])
    counter.check_weights()
    assert read_record_counts(counter)[1] == 3


@pytest.mark.parametrize("has_outer_optimizer", [False, True])
def test_combination_of_trials_has_the_tokens_of_all_of_them(guard_model, has_outer_optimizer):
    counter, trials = guard_model(model := Network(Network.route)), []
    base = copy.deepcopy(model.state_dict())
    for trial in range(3):
        trials.append(train_patients(model, counter, [2 * trial, 2 * trial + 1]))
        model.load_state_dict(base)
    average = {name: torch.stack([state[name] for state in trials]).mean(0) for name in base}
    if has_outer_optimizer:
        for name, parameter in model.named_parameters():
            parameter.grad = base[name] - average[name]
        counter.create_writer(list)
        take_step(model)
    else:
        counter.create_writer(lambda: model.load_state_dict(average))
    counter.check_weights()
    assert counter.read_counts()[1] == 6 * ROW_COUNT
    assert read_record_counts(counter)[1] == (6 if has_outer_optimizer else 0)


def test_closure_may_name_its_records(guard_model):
    def compute_loss():
        counter.add_records(range(ROW_COUNT))
        model.zero_grad()
        (loss := model(*features).square().mean()).backward()
        return loss

    counter, features = guard_model(model := Network(Network.route)), create_features()
    torch.optim.LBFGS(model.parameters(), max_iter=3).step(compute_loss)
    counter.check_weights()
    assert read_record_counts(counter) == {0: 7, 1: 1}


def test_conversions_and_optimizers_that_step_in_the_backward_pass_are_no_writes(guard_model):
    counter = guard_model(model := Network(Network.route))
    get_state_dict(model, torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9))
    model.bfloat16().float()
    assert not counter.has_changed_weights()
    for parameter in model.parameters():
        optimizer = torch.optim.SGD([parameter], lr=0.01)
        parameter.register_post_accumulate_grad_hook(lambda _, own=optimizer: (own.step(), own.zero_grad())[1])
    for step in range(3):
        counter.add_records(range(ROW_COUNT * step, ROW_COUNT * (step + 1)))
        model(*create_features()).square().mean().backward()
    counter.check_weights()
    assert counter.has_changed_weights() and read_record_counts(counter)[1] == 3


def test_adapter_may_be_added_in_the_round_but_not_written_or_merged(guard_model):
    counter = guard_model(model := Network(Network.route, moe=create_plain_model(0)))
    adapted = add_adapters(model, {"target_modules": r".*experts\.\d\.0"})
    train_steps(model, counter, lambda: [torch.randn(ROW_COUNT, 8)])
    state = copy.deepcopy(model.state_dict())
    for write in (
        lambda: next(iter(model.moe.experts[0][0].lora_B.values())).weight.data.mul_(2),
        adapted.merge_adapter,
    ):
        counter.check_weights()
        write()
        with pytest.raises(moefed.InvalidInputError, match=REFUSAL):
            counter.check_weights()
        model.load_state_dict(state)


def test_writer_is_an_object_that_the_round_creates(guard_model):
    counter = guard_model(model := Network(Network.route))
    for writer in (torch.optim.swa_utils.AveragedModel(model), [model]):
        with pytest.raises(moefed.InvalidInputError, match="expected a function"):
            counter.create_writer(writer)


def test_restarted_round_begins_at_its_base(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        next(site.iterate_rounds())
        run_training_step(model, [0, 1])
    checkpoint = copy.deepcopy(model.state_dict())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round, base = next(site.iterate_rounds()), copy.deepcopy(model.state_dict())
        model.load_state_dict(checkpoint)
        with pytest.raises(moefed.InvalidInputError, match="restore no checkpoint of an earlier round or process"):
            training_round.submit()
        model.load_state_dict(base)
        run_training_step(model, [1, 1])
        assert training_round.submit().selection.tokens == {1: 2}


def test_writer_lasts_for_one_round_and_nothing_is_guarded_after_a_submission(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0, 1]) as site:
        rounds = site.iterate_rounds()
        (training_round := next(rounds)).create_writer(lambda: model.gate.bias.data.add_(0.1))
        with pytest.raises(moefed.InvalidInputError, match="call load_experts before create_writer"):
            training_round.load_experts()
        run_training_step(model, [0, 1])
        assert training_round.submit().status == "accepted"
        cluster.close_round()
        training_round = next(rounds)
        base = copy.deepcopy(model.state_dict())
        model.gate.bias.data.add_(0.1)
        for call in (training_round.load_experts, lambda: run_training_step(model, [0])):
            with pytest.raises(moefed.InvalidInputError, match=REFUSAL):
                call()
        model.load_state_dict(base)
        run_training_step(model, [0])
        assert training_round.submit().status == "accepted"
        model.gate.bias.data.add_(0.1)
        run_training_step(model, [0])
