"""Only `torch.optim` changes the weights, unless the round has created another writer."""

import copy
from functools import partial

import pytest
import torch
from torch.nn.utils import parameters_to_vector
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

import moefed
from system.harness import expect_failure
from system.harness.models import MixtureClassifier, copy_state, take_step
from system.own_loop.study import (
    PUBLIC,
    Cohort,
    Study,
    add_expert_adapters,
    assert_same_weights,
    count_tokens,
    flatten_tensors,
    select_trainable,
    submit_round,
)


class SiteOptimizer(torch.optim.SGD):
    def step(self):
        super().step()


class NormalizedMomentum(torch.optim.Optimizer):
    """Creates its state in its constructor, as Muon's reference code does."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["momentum"] = torch.zeros_like(parameter)

    @torch.no_grad()
    def step(self):
        for parameter, state in self.state.items():
            momentum = state["momentum"].lerp_(parameter.grad, 0.1)
            parameter.sub_(momentum / (momentum.norm() + 1e-8), alpha=0.01)


def use_optimizer(create_optimizer, model, cohort, training_round, create_writer):
    cohort.train_model(model, training_round, optimizer=create_writer(lambda: create_optimizer(model.parameters())))


def apply_manual_momentum(model, cohort, training_round, create_writer):
    velocities = create_writer(lambda: {parameter: torch.zeros_like(parameter) for parameter in model.parameters()})
    for rows in cohort.batches:
        model.zero_grad()
        cohort.compute_loss(model, rows, training_round).backward()
        for parameter, velocity in velocities.items():
            parameter.data.sub_(velocity.mul_(0.9).add_(parameter.grad), alpha=0.05)


def train_master_weights(group_parameters, model, cohort, training_round, create_writer, step_interval=1):
    """Each group of trainable parameters has one flat copy. Only every `step_interval`-th gradient is applied."""
    groups = group_parameters([parameter for parameter in model.parameters() if parameter.requires_grad])
    masters = create_writer(lambda: [parameters_to_vector(group).detach().clone() for group in groups])
    optimizer = torch.optim.SGD(masters, lr=0.05)
    for step, rows in enumerate(cohort.batches, start=1):
        model.zero_grad()
        cohort.compute_loss(model, rows, training_round).backward()
        if step % step_interval:
            continue
        for master, group in zip(masters, groups, strict=True):
            master.grad = parameters_to_vector(parameter.grad for parameter in group)
        optimizer.step()
        for master, group in zip(masters, groups, strict=True):
            for parameter, values in zip(group, master.split([member.numel() for member in group]), strict=True):
                parameter.data.copy_(values.view_as(parameter))


MASTER_LAYOUTS = {
    "separate": lambda parameters: [[parameter] for parameter in parameters],
    "flat": lambda parameters: [parameters],
    "reordered": lambda parameters: [sorted(parameters, key=lambda parameter: -parameter.ndim)],
}


def write_after_each_step(write_parameter, model, cohort, training_round, create_writer):
    base, optimizer = create_writer(lambda: copy_state(model)), torch.optim.SGD(model.parameters(), lr=0.05)
    for rows in cohort.batches:
        take_step(optimizer, cohort.compute_loss(model, rows, training_round))
        for name, parameter in model.named_parameters():
            write_parameter(name, parameter.data, base[name])


def average_folds(fold_count, model, cohort, training_round, create_writer):
    base, states = create_writer(lambda: copy_state(model)), []
    for fold in torch.arange(cohort.row_count).chunk(fold_count):
        model.load_state_dict(base)
        cohort.train_model(model, training_round, fold.split(32))
        states.append(copy_state(model))
    model.load_state_dict({name: torch.stack([state[name] for state in states]).mean(0) for name in base})


def restore_head(model, cohort, training_round, create_writer):
    head_state = create_writer(lambda: copy_state(model.head))
    cohort.train_model(model, training_round)
    model.head.load_state_dict(head_state)


def restore_first_phase(model, cohort, training_round, create_writer):
    head_state = create_writer(lambda: copy_state(model.head))
    for prefixes in [["head"], ["gate", "experts"]]:
        select_trainable(model, *prefixes)
        cohort.train_model(model, training_round)
    model.head.load_state_dict(head_state)


WRITERS = {
    "optimizer_subclass": partial(use_optimizer, partial(SiteOptimizer, lr=0.05)),
    "custom_optimizer": partial(use_optimizer, NormalizedMomentum),
    "manual_momentum": apply_manual_momentum,
    **{f"{name}_master_weights": partial(train_master_weights, layout) for name, layout in MASTER_LAYOUTS.items()},
    "clamp_of_one_small_tensor": partial(
        write_after_each_step, lambda name, values, base: name == "norm.weight" and values.clamp_(max=0.99)
    ),
    "interpolation_to_anchor": partial(write_after_each_step, lambda name, values, base: values.lerp_(base, 0.03)),
    "average_of_4_folds": partial(average_folds, 4),
    "average_of_128_folds": partial(average_folds, 128),
    "restored_head": restore_head,
    "restored_first_phase": restore_first_phase,
}


def submit_writer_round(study, model, cohort, train_model, is_declared):
    with study.open_round(model) as training_round:
        create_writer = training_round.create_writer if is_declared else lambda factory: factory()
        train_model(model, cohort, training_round, create_writer)
        return training_round.submit()


def check_writer(study, model, cohort, train_model):
    with study.expect_write_refusal():
        submit_writer_round(study, model, cohort, train_model, is_declared=False)
    return submit_writer_round(study, model, cohort, train_model, is_declared=True)


@pytest.mark.parametrize("case", WRITERS)
def test_writer_is_refused_until_the_round_creates_it(case):
    model, cohort = MixtureClassifier(), Cohort()
    # An average has the records of its last fold, and one of 8 patients is below the floors.
    study = Study(model, PUBLIC) if case == "average_of_128_folds" else Study(model)
    receipt = check_writer(study, model, cohort, WRITERS[case])
    assert count_tokens(receipt) == 2 * cohort.row_count
    assert_same_weights(study.publish_version(), model.state_dict())


def test_average_in_half_precision_has_the_tokens_of_every_fold():
    model, cohort = MixtureClassifier().bfloat16(), Cohort()
    cohort.features = cohort.features.bfloat16()
    receipt = check_writer(Study(model), model, cohort, partial(average_folds, 4))
    assert count_tokens(receipt) == 2 * cohort.row_count


@pytest.mark.parametrize("layout", MASTER_LAYOUTS)
def test_gradients_that_master_weights_discard_are_not_counted(layout):
    model, cohort = MixtureClassifier(), Cohort()
    train_model = partial(train_master_weights, MASTER_LAYOUTS[layout], step_interval=2)
    receipt = check_writer(Study(model), model, cohort, train_model)
    with expect_failure("S17"):
        assert count_tokens(receipt) == cohort.row_count


@pytest.mark.parametrize("case", ["optimizer_subclass", "custom_optimizer", "manual_momentum"])
def test_writer_repeats_its_first_round_after_a_revert(case):
    model, cohort, deltas = MixtureClassifier(), Cohort(), []
    study = Study(model)
    with study.open_site(model) as site:
        for index, training_round in enumerate(site.iterate_rounds(4)):
            WRITERS[case](model, cohort, training_round, training_round.create_writer)
            assert training_round.submit().is_acknowledged
            deltas.append(study.publish_deltas())
            if index == 2:
                study.cluster.run_command("model", "revert", "--version", 0)
    assert_same_weights(deltas[3], deltas[0])


def test_writer_is_permitted_for_one_round_only():
    model, cohort = MixtureClassifier(), Cohort()
    study = Study(model, PUBLIC)
    with study.open_site(model) as site:
        rounds = site.iterate_rounds()
        optimizer = (training_round := next(rounds)).create_writer(lambda: NormalizedMomentum(model.parameters()))
        cohort.train_model(model, optimizer=optimizer)
        training_round.submit()
        study.cluster.close_round()
        with study.expect_write_refusal():
            training_round = next(rounds)
            cohort.train_model(model, optimizer=optimizer)
            training_round.submit()


def test_writer_does_not_excuse_an_earlier_write():
    model = MixtureClassifier()
    study = Study(model, PUBLIC)
    with study.expect_write_refusal(), study.open_round(model) as training_round:
        model.load_state_dict(MixtureClassifier().state_dict())
        training_round.create_writer(lambda: None)


def test_master_weights_of_an_adapter_are_refused_until_each_round_creates_them():
    study, cohort = Study(base_model := MixtureClassifier(), backbone="frozen"), Cohort()
    model, train_model = add_expert_adapters(base_model), partial(train_master_weights, MASTER_LAYOUTS["separate"])
    with study.expect_write_refusal():
        submit_writer_round(study, copy.deepcopy(model), cohort, train_model, is_declared=False)
    submit_writer_round(study, model, cohort, train_model, is_declared=True)
    assert_same_weights(study.publish_version(), model.merge_and_unload().state_dict())


def test_adapter_checkpoint_of_an_earlier_round_is_refused():
    study, cohort = Study(model := MixtureClassifier(), backbone="frozen"), Cohort()
    model = add_expert_adapters(model)
    with study.open_site(model) as site:
        rounds = site.iterate_rounds()
        cohort.train_model(model, training_round := next(rounds))
        factors = {name: tensor for name, tensor in copy_state(model).items() if "lora_" in name}
        training_round.submit()
        study.cluster.close_round()
        with study.expect_write_refusal():
            cohort.train_model(model, training_round := next(rounds))
            model.load_state_dict(factors, strict=False)
            training_round.submit()


@pytest.mark.parametrize("loads_experts_first", [False, True])
def test_pissa_adapter_sends_only_its_training(loads_experts_first):
    """PiSSA moves the weights' principal components into the adapter, and `load_experts` would add them again."""

    def train_round():
        with study.open_round(model, working_set=[0, 1]) as training_round:
            if loads_experts_first:
                training_round.load_experts()
            training_round.create_writer(lambda: add_expert_adapters(model, init_lora_weights="pissa"))
            training_round.load_experts()
            Cohort().train_model(model, training_round, optimizer=torch.optim.SGD(model.parameters(), lr=0.001))
            training_round.submit()

    study = Study(model := MixtureClassifier(), backbone="frozen")
    initial_norm = flatten_tensors(model.experts.state_dict()).norm()
    if loads_experts_first:
        train_round()
        assert 0 < flatten_tensors(study.publish_deltas()).norm() < 0.01 * initial_norm
    else:
        with study.expect_refusal(moefed.InvalidInputError, "load_experts"):
            train_round()


def train_with_proximal_term(model, cohort, training_round, anchor=None):
    anchor, optimizer = anchor or copy_state(model), torch.optim.SGD(model.parameters(), lr=0.05)
    for rows in cohort.batches:
        penalty = sum((weight - anchor[name]).square().sum() for name, weight in model.named_parameters())
        take_step(optimizer, cohort.compute_loss(model, rows, training_round) + penalty)


def test_outdated_anchor_is_refused():
    study, model, cohort = Study(MixtureClassifier()), MixtureClassifier(), Cohort()
    initial_weights, is_refused = copy_state(model), False
    try:
        with study.open_round(model) as training_round:
            train_with_proximal_term(model, cohort, training_round, initial_weights)
            training_round.submit()
    except moefed.InvalidInputError:
        is_refused = True
    with expect_failure("S10c"):
        assert is_refused


def register_global_hook(optimizer, hook):
    return register_optimizer_step_pre_hook(hook)


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize(
    "register_hook", [Optimizer.register_step_pre_hook, Optimizer.register_step_post_hook, register_global_hook]
)
def test_outdated_copy_that_an_optimizer_hook_writes_is_refused(register_hook, is_compiled):
    """The hook writes in the round's only step."""
    study, model, cohort = Study(MixtureClassifier()), MixtureClassifier(), Cohort(batch_size=1024)
    cohort.train_model(model)
    outdated_weights, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.05)
    if is_compiled:
        optimizer.step = torch.compile(optimizer.step, backend="eager")

    def restore_weights(*arguments):
        model.load_state_dict(outdated_weights)

    with (
        study.expect_write_refusal(),
        study.open_round(model) as training_round,
        register_hook(optimizer, restore_weights),
    ):
        cohort.train_model(model, training_round, optimizer=optimizer)
        training_round.submit()


@pytest.mark.parametrize("is_keyword", [False, True])
def test_outdated_copy_that_a_closure_writes_is_refused(is_keyword):
    """Lightning runs `training_step` in a closure."""
    study, model, cohort = Study(MixtureClassifier()), MixtureClassifier(), Cohort(batch_size=1024)
    cohort.train_model(model)
    outdated_weights, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.05)

    def compute_gradients():
        model.load_state_dict(outdated_weights)
        cohort.compute_loss(model, cohort.batches[0], training_round).backward()

    with study.expect_write_refusal(), study.open_round(model) as training_round:
        optimizer.step(closure=compute_gradients) if is_keyword else optimizer.step(compute_gradients)
        training_round.submit()


def train_with_gradient_hooks(model, cohort, training_round):
    def clip_gradients(*arguments):
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)

    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    optimizer.register_step_pre_hook(clip_gradients)
    optimizer.register_step_post_hook(lambda *arguments: optimizer.zero_grad())
    cohort.train_model(model, training_round, optimizer=optimizer)


def train_with_global_momentum(model, cohort, training_round):
    """FedCM adds the last merge's direction to each gradient."""
    current, optimizer = copy_state(model), torch.optim.SGD(model.parameters(), lr=0.05)
    previous, model.previous_state = getattr(model, "previous_state", current), current
    for rows in cohort.batches:
        optimizer.zero_grad()
        cohort.compute_loss(model, rows, training_round).backward()
        for name, parameter in model.named_parameters():
            parameter.grad.add_(previous[name] - current[name], alpha=0.5)
        optimizer.step()


def train_with_personal_model(is_interleaved, model, cohort, training_round):
    """Ditto trains a personal model towards the shared one."""

    def train_personal_model(rows):
        pairs = zip(personal_model.parameters(), model.parameters(), strict=True)
        penalty = sum((own - (shared.detach() if is_interleaved else shared)).square().sum() for own, shared in pairs)
        take_step(personal_optimizer, cohort.compute_loss(personal_model, rows) + 0.1 * penalty)

    personal_model = MixtureClassifier()
    personal_optimizer = torch.optim.SGD(personal_model.parameters(), lr=0.1)
    for batches in [[rows] for rows in cohort.batches] if is_interleaved else [cohort.batches]:
        cohort.train_model(model, training_round, batches)
        for rows in batches:
            train_personal_model(rows)
    model.zero_grad()


def train_with_evaluation_copy(model, cohort, training_round):
    cohort.train_model(model, training_round)
    MixtureClassifier().load_state_dict(model.state_dict())


def train_with_two_optimizers(model, cohort, training_round):
    body = [parameter for name, parameter in model.named_parameters() if not name.startswith("head.")]
    optimizers = [torch.optim.SGD(parameters, lr=0.1) for parameters in [model.head.parameters(), body]]
    for rows in cohort.batches:
        for optimizer in optimizers:
            take_step(optimizer, cohort.compute_loss(model, rows, training_round))


def train_with_inherited_step(model, cohort, training_round):
    optimizer = type("InheritingOptimizer", (torch.optim.SGD,), {})(model.parameters(), lr=0.05)
    cohort.train_model(model, training_round, optimizer=optimizer)


OPTIMIZER_PROGRAMS = {
    "inherited_step": train_with_inherited_step,
    "gradient_hooks": train_with_gradient_hooks,
    "proximal_term": train_with_proximal_term,
    "global_momentum": train_with_global_momentum,
    "interleaved_personal_model": partial(train_with_personal_model, True),
    "later_personal_model": partial(train_with_personal_model, False),
    "evaluation_copy": train_with_evaluation_copy,
    "two_optimizers": train_with_two_optimizers,
}


@pytest.mark.parametrize("case", OPTIMIZER_PROGRAMS)
def test_program_of_standard_optimizers_needs_no_writer(case):
    """The site's model was trained before the site was opened."""
    study, model, cohort = Study(plain_model := MixtureClassifier()), MixtureClassifier(), Cohort()
    cohort.train_model(model)
    with study.open_site(model) as site:
        for training_round in site.iterate_rounds(2):
            OPTIMIZER_PROGRAMS[case](model, cohort, training_round)
            OPTIMIZER_PROGRAMS[case](plain_model, cohort, None)
            assert not torch.overrides.has_torch_function((cohort.features,))
            assert count_tokens(training_round.submit()) == 2 * cohort.row_count
            assert_same_weights(published := study.publish_version(), plain_model.state_dict())
            plain_model.load_state_dict(published)


@pytest.mark.parametrize("conversion", [{"dtype": torch.bfloat16}, {"memory_format": torch.channels_last}], ids=str)
def test_conversion_inside_a_later_round_is_no_write(conversion):
    def create_model():
        model = MixtureClassifier()
        model.encoder = torch.nn.Sequential(
            torch.nn.Unflatten(1, (4, 2, 2)), torch.nn.Conv2d(4, 32, 2), torch.nn.Flatten()
        )
        return model

    study, cohort = Study(create_model(), site_count=2), Cohort()
    submit_round(study, create_model(), cohort)
    base, model = study.publish_version(), create_model()
    with study.open_round(model, site_index=1) as training_round:
        converted = copy_state(model.to(**conversion))
        cohort.features = cohort.features.to(model.head.weight.dtype)
        cohort.train_model(model, training_round)
        assert training_round.submit().is_acknowledged
    deltas = {name: tensor.float() - converted[name].float() for name, tensor in model.state_dict().items()}
    assert_same_weights(study.publish_version(), {name: base[name] + deltas[name] for name in base})
