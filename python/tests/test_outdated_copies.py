"""The check for outdated copies judges where a change came from, not where it leads."""

import copy
from contextlib import contextmanager, nullcontext

import pytest
import torch
from torch.nn.utils import parameters_to_vector
from torch.utils.checkpoint import checkpoint

import moefed
import moefed.torch
import training_techniques as techniques
from moefed.torch.model.anchors import AnchorObserver
from training_techniques import create_batches, create_model, run_steps

BATCHES = [(rows, targets, (16, 16, 16, 16)) for rows, targets, _ in create_batches(0, 0)]
"""They leave no expert idle."""


class SubclassedSGD(torch.optim.SGD):
    pass


def train_with_subclass(model):
    run_steps(model, SubclassedSGD(model.parameters(), lr=0.1, momentum=0.5), BATCHES)


@pytest.fixture
def run_round(start_cluster):
    """Version 1 is version 0 minus what `train` changes."""

    @contextmanager
    def run_round(model, train=train_with_subclass):
        cluster = start_cluster(trained := create_model(0).bfloat16().float(), "--backbone=shared")
        train(trained)
        with moefed.Site(cluster.get_site_config(1)) as site:
            weights, state = site.sync().read_weights(range(4)), trained.state_dict()
            site.submit(0, {it: weights[it] - state[it].cpu().numpy() for it in weights}, dict.fromkeys(range(4), 1))
        cluster.close_round()
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            yield
            assert training_round.submit().status == "accepted"
        assert not torch.overrides.has_torch_function((torch.zeros(1),))

    return run_round


def train_with_manual_momentum(model):
    velocities = {parameter: torch.zeros_like(parameter) for parameter in model.parameters()}
    for batch in BATCHES:
        model.zero_grad()
        model(*batch).backward()
        for parameter in (it for it in model.parameters() if it.grad is not None):
            parameter.data.sub_(velocities[parameter].mul_(0.9).add_(parameter.grad), alpha=0.05)


TRAINERS = {
    "manual_momentum": train_with_manual_momentum,
    "subclass": train_with_subclass,
    "manual_sgd": lambda model: techniques.build_manual_sgd(model)(BATCHES),
    "master_weights": lambda model: techniques.build_master_weights(model)(BATCHES),
    "lookahead": lambda model: techniques.build_lookahead(model)(BATCHES),
}


@pytest.mark.parametrize("name", TRAINERS)
def test_training_that_opposes_the_last_merge_is_sent(run_round, name):
    with run_round(model := create_model(0).bfloat16().float(), TRAINERS[name]):
        TRAINERS[name](model)


@pytest.mark.xfail(raises=moefed.MoefedError, reason="T4b: the sign test takes this delta for an anchor's")
def test_model_and_optimizer_that_trained_before_the_site_opened_are_no_copy(run_round):
    model = create_model(0)
    optimizer = SubclassedSGD(model.parameters(), lr=0.1, momentum=0.5)
    run_steps(model, optimizer, BATCHES[:1])
    for parameter in (it for it in model.parameters() if it.grad is not None):
        parameter.data.copy_(-100 * parameter.grad)
    baseline = copy.deepcopy(model)
    with run_round(model):
        run_steps(model, optimizer, BATCHES)
    del baseline  # It was alive throughout the round.


def test_cast_that_rounds_idle_experts_to_an_earlier_version_is_sent(run_round):
    def perturb_weights(model):
        for parameter in model.parameters():
            parameter.data *= 1 + 1e-4 * torch.randn_like(parameter)

    with run_round(model := create_model(0).bfloat16().float(), perturb_weights):
        techniques.build_adamw(model.bfloat16())(create_batches(0, 0))


def test_change_of_the_memory_format_is_no_write(run_round):
    with run_round(model := create_model(1)):
        model.stem.weight.data = model.stem.weight.data.T.contiguous().T
        techniques.build_adamw(model)(BATCHES)


def compute_distance(model, anchor):
    if isinstance(anchor, torch.Tensor):
        return torch.dist(parameters_to_vector(model.parameters()), anchor)
    pairs = zip(model.parameters(), anchor.parameters(), strict=True)
    return sum((weight - anchored.detach().to(weight)).square().sum() for weight, anchored in pairs)


@pytest.mark.parametrize(
    ("use", "is_refused"),
    [(use, True) for use in ("loss", "flat_loss", "gradient")]
    + [(use, False) for use in ("refreshed", "zero_weight", "logged", "teacher", "compiled_teacher", "personal")],
)
def test_outdated_copy_is_refused_only_as_an_anchor(run_round, use, is_refused):
    model = create_model(0).bfloat16().float()
    anchor = parameters_to_vector(model.parameters()).detach() if use == "flat_loss" else copy.deepcopy(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    compute_loss = torch.compile(model, fullgraph=True, backend="aot_eager") if use == "compiled_teacher" else model
    expectation = (
        pytest.raises(moefed.InvalidInputError, match="difference from a copy") if is_refused else nullcontext()
    )
    with expectation, run_round(model), torch.device(techniques.DEVICE):
        if use == "refreshed":
            anchor.load_state_dict(model.state_dict())
        for index, batch in enumerate(BATCHES):
            optimizer.zero_grad()
            loss, distance = compute_loss(*batch), compute_distance(model, anchor)
            if use in ("loss", "flat_loss", "refreshed", "zero_weight") and index > 0:
                loss = loss + (use != "zero_weight") * 1e-3 * distance
            elif use == "personal":
                compute_distance(anchor, model).backward()
            elif use.endswith("teacher"):
                loss = loss + (checkpoint(anchor, *batch, use_reentrant=False).detach() - loss).square()
            loss.backward()
            if use == "gradient":
                for weight, anchored in zip(model.parameters(), anchor.parameters(), strict=True):
                    weight.grad += 1e-3 * (weight.data - anchored.data)
            optimizer.step()


def test_anchor_that_is_first_used_after_a_warmup_is_refused(run_round):
    anchor = copy.deepcopy(model := create_model(0).bfloat16().float())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with pytest.raises(moefed.InvalidInputError, match="difference from a copy"), run_round(model):
        for step in range(20):
            optimizer.zero_grad()
            loss = model(*BATCHES[step % len(BATCHES)])
            (loss + 1e-3 * compute_distance(model, anchor) if step == 19 else loss).backward()
            optimizer.step()


def test_penalty_gradient_that_no_step_applies_is_no_anchor(run_round):
    personal_model = copy.deepcopy(model := create_model(0).bfloat16().float())
    with run_round(model):
        train_with_subclass(model)
        compute_distance(model, personal_model).backward()


def test_loop_without_a_copy_is_not_observed(run_round):
    with run_round(model := create_model(77)):  # Another test's uncollected model of the same seed would be a copy.
        train_with_subclass(model)
        modes = torch.overrides._get_current_function_mode_stack()
        assert not any(isinstance(mode, AnchorObserver) for mode in modes)


def test_difference_between_two_versions_is_no_anchor(run_round):
    previous = copy.deepcopy((model := create_model(0).bfloat16().float()).state_dict())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with run_round(model):
        current = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        model(*BATCHES[0]).backward()
        for name, parameter in model.named_parameters():
            parameter.grad.add_(previous[name] - current[name], alpha=0.5)
        optimizer.step()


def test_anchor_of_random_initial_weights_is_refused_without_an_observed_difference(run_round):
    anchor = copy.deepcopy(model := create_model(1)).bfloat16()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with pytest.raises(moefed.InvalidInputError, match="moved back"), run_round(model):
        model(*BATCHES[0]).backward()
        for weight, anchored in zip(model.parameters(), anchor.parameters(), strict=True):
            weight.grad.add_(weight.data, alpha=0.3).sub_(anchored.data, alpha=0.3)
        optimizer.step()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="S10c: compiled functions are not observed")
def test_anchor_in_compiled_code_is_refused(run_round):
    anchor = copy.deepcopy(model := create_model(0).bfloat16().float())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    compute_penalty = torch.compile(compute_distance, fullgraph=True, backend="aot_eager")
    with pytest.raises(moefed.InvalidInputError, match="difference from a copy"), run_round(model):
        for batch in BATCHES:
            optimizer.zero_grad()
            (model(*batch) + 1e-3 * compute_penalty(model, anchor)).backward()
            optimizer.step()
