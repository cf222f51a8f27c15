"""Training steps in which few records must not count as many. No cluster is needed."""

import copy
from functools import reduce

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from moefed.usage import Branch, RoundUsage, count_records
from observed_models import ROW_COUNT, Network, create_features, read_record_counts, take_step, train_steps
from plain_model import WIDTH, PlainModel

ROWS = torch.arange(ROW_COUNT)


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


def add_to_first_row(features, encode):
    return features.index_add(0, ROWS[:1], encode(features[:1]))


def list_common_words(counter, name, axis=0, kind=None):
    items = (it for it in counter.read_usage().find_rare_words(9).items() if kind in (None, it[0].kind))
    is_rare = np.all([is_rare for vocabulary, is_rare in items if (name, axis) in vocabulary.axes], 0)
    return np.flatnonzero(~is_rare).tolist()


@pytest.mark.parametrize(
    "run_layers", [lambda layers, it: reduce(lambda x, layer: layer(x), layers, it), lambda layers, it: layers[:1](it)]
)
def test_layer_of_a_sequential_that_is_not_called_counts_its_own_records(observe_model, run_layers):
    model = Network(lambda model, it: model.route(add_to_first_row(it, lambda rows: run_layers(model.stem, rows))))
    model.stem = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh())
    assert train_steps(model, observe_model(model, 99), create_features) == {0: 21, 1: 1, "stem.0": 1}


def test_module_in_a_numbered_block_counts_its_own_records(observe_model):
    block = Network(lambda block, it: block.route(add_to_first_row(it, block.stem)), stem=nn.Linear(WIDTH, WIDTH))
    model = nn.Sequential(block, copy.deepcopy(block))
    assert train_steps(model, observe_model(model, 99), create_features).items() >= {"0.stem": 1, "1.stem": 1}.items()


@pytest.mark.parametrize("placeholder", [0.0, -2.0])
@pytest.mark.parametrize("image_step", [0, 2])
def test_placeholders_of_missing_images_are_no_records(observe_model, placeholder, image_step):
    model = Network(lambda model, it, images: model.route(it + model.projection(model.stem(images).flatten(1))))
    model.stem, model.projection = nn.Conv2d(1, WIDTH, 4), nn.Linear(WIDTH, WIDTH)
    images = torch.full((4, ROW_COUNT, 1, 4, 4), placeholder)
    images[image_step, 3].normal_()
    batches = iter(images)
    counts = train_steps(model, observe_model(model, 4), lambda: (torch.randn(ROW_COUNT, WIDTH), next(batches)), 4)
    assert counts == {0: 4, 1: 1, "stem": 1, "projection": 1}


def test_rank_with_only_placeholders_adds_no_records_to_a_rank_with_data(observe_model):
    usage = RoundUsage()
    for rank in range(2):
        model = Network(lambda model, it, images: model.route(it + model.stem(images)), stem=nn.Linear(WIDTH, WIDTH))
        arguments = torch.randn(ROW_COUNT, WIDTH), torch.randn(ROW_COUNT, WIDTH) * (ROWS[:, None] < rank)
        train_steps(model, counter := observe_model(model, 99), arguments.__iter__, 1)
        usage += counter.read_usage()
    [branch] = {subject for subject, _ in usage.usages if isinstance(subject, Branch)}
    assert count_records(usage.get_record_sets(branch)) == 1


def test_input_that_recurs_with_other_identifiers_counts_once(observe_model):
    counter, [features] = observe_model(model := Network(Network.route), 99), create_features()
    for epoch in range(ROW_COUNT):
        counter.add_records(ROWS.roll(epoch))
        model(features).sum().backward()
        take_step(model)
    assert read_record_counts(counter)[1] == 1


@pytest.mark.parametrize(
    "clear_gradient",
    [lambda it: it.grad.zero_(), lambda it: it.grad.data.zero_(), lambda it: setattr(it, "grad", 0 * it.grad)],
)
def test_step_with_zeroed_gradients_counts_nothing(observe_model, clear_gradient):
    counter = observe_model(model := Network(Network.route), 99)
    counter.add_records(ROWS)
    model(*create_features()).sum().backward()
    for parameter in model.parameters():
        clear_gradient(parameter)
    take_step(model)
    assert counter.read_counts() == {}


@pytest.mark.parametrize("later_step_count", [0, 1])
def test_rollback_restores_the_counts_of_its_checkpoint(observe_model, later_step_count):
    counter = observe_model(model := Network(Network.route), 99)
    train_steps(model, counter, create_features, 2)
    state = copy.deepcopy(model.state_dict())
    assert train_steps(model, counter, create_features, 10) == {0: 70, 1: 1}
    model.load_state_dict(state)
    assert train_steps(model, counter, create_features, later_step_count) == {0: 14, 1: 1}
    assert counter.read_counts()[1] == ROW_COUNT * (2 + later_step_count)


def test_recomputed_batch_keeps_its_own_records(observe_model):
    counter = observe_model(model := Network(Network.route, moe=PlainModel(16)), 99)
    for step in range(1, 4):
        losses = []
        for ids, choices in (((ROWS + 100 * step) * (ROWS > 0), (ROWS == 0).long()), (ROWS + 10 * step, 0 * ROWS)):
            counter.add_records(ids)
            features = torch.randn(ROW_COUNT, WIDTH, requires_grad=True)
            losses.append(checkpoint(model.moe, features, choices, use_reentrant=True).sum())
        sum(losses).backward()
        take_step(model)
    assert read_record_counts(counter) == {0: 45, 1: 1}


@pytest.mark.parametrize("variant", ["differentiable", "compiled", "transformers interface"])
def test_linear_layer_that_reads_word_counts_has_rare_words(observe_model, variant):
    model = Network(lambda model, it: model.route(model.stem(it)), stem=nn.Linear(40, WIDTH))
    if variant == "transformers interface":
        model.get_output_embeddings = lambda: None
    word_counts = torch.eye(40)[[7] + [1] * (ROW_COUNT - 1)].requires_grad_(variant != "transformers interface")
    counter = observe_model(model, 9)
    run_model = torch.compile(model, fullgraph=True, backend="eager") if variant == "compiled" else model
    train_steps(model, counter, lambda: [word_counts], 3, run_model)
    assert list_common_words(counter, "stem.weight", axis=1) == [1]


@pytest.mark.parametrize("name", ["heads.0.weight", "heads.1.weight", "bias"])
def test_every_output_layer_has_rare_words(observe_model, name):
    def compute_loss(model, words):
        hidden = model.route(model.embedding(words))
        outputs = model.heads[0](hidden).mT, model.heads[1](hidden.mT), (model.heads[2](hidden) + model.bias).mT
        return sum(nn.functional.cross_entropy(output, words) for output in outputs)

    heads = nn.ModuleList([nn.Linear(WIDTH, 48), nn.Conv1d(WIDTH, 48, 1), nn.Linear(WIDTH, 48)])
    model = Network(compute_loss, embedding=nn.Embedding(48, WIDTH), heads=heads)
    model.bias = nn.Parameter(torch.zeros(48))
    train_steps(model, counter := observe_model(model, 9), lambda: [torch.tensor([[1, 47]] + [[1, 2]] * 7)])
    assert list_common_words(counter, name) == [1, 2]


@pytest.mark.parametrize(
    ("trial_count", "selected_trials"), [(16, [11]), (16, [3, 15]), (16, range(16)), (80, [77]), (72, range(72))]
)
def test_weights_of_selected_trials_have_the_counts_of_those_trials(observe_model, trial_count, selected_trials):
    counter = observe_model(model := Network(Network.route), 9999)
    base, states = copy.deepcopy(model.state_dict()), []
    for trial in range(trial_count):
        model.load_state_dict(base)
        for step in range(2):
            counter.add_records(ROWS + 100 * trial + 10 * step)
            model(*create_features()).square().sum().backward()
            take_step(model)
        states.append(copy.deepcopy(model.state_dict()))
    model.load_state_dict({name: torch.stack([states[it][name] for it in selected_trials]).mean(0) for name in base})
    step_count = 2 * len(selected_trials)
    assert read_record_counts(counter) == {0: (ROW_COUNT - 1) * step_count, 1: step_count}
    assert counter.read_counts()[1] == ROW_COUNT * step_count


def test_clamped_parameter_with_its_own_optimizer_is_no_rollback(observe_model):
    model = Network(lambda model, it: model.route(it) * model.scale)
    model.scale = nn.Parameter(torch.ones(1))
    counter = observe_model(model)
    for _ in range(3):
        model(*create_features()).square().mean().backward()
        torch.optim.SGD([model.scale], lr=0.01).step()
        take_step(model.moe)
        model.scale.data.clamp_(min=1)
    assert counter.read_counts().get(1) == 3 * ROW_COUNT


def test_each_positive_output_of_a_multi_label_head_is_a_label(observe_model):
    def compute_loss(model, words):
        logits = model.head(model.route(model.embedding(words)))
        return nn.functional.binary_cross_entropy_with_logits(logits / 100, labels)

    labels = torch.zeros(ROW_COUNT, 50)
    labels[:, 1:21] = labels[0, 40] = 1
    model = Network(compute_loss, embedding=nn.Embedding(48, WIDTH), head=nn.Linear(WIDTH, 50))
    train_steps(model, counter := observe_model(model, 9), lambda: [1 + ROWS])
    assert list_common_words(counter, "head.weight", kind="output") == list(range(1, 21))


@pytest.mark.parametrize("is_compiled", [False, True])
def test_learned_query_of_a_batch_with_one_row_is_no_data(observe_model, is_compiled):
    def pool_tokens(model, features):
        tokens = model.moe(features, torch.zeros(features.shape[:2], dtype=torch.long))
        return model.pool(model.query.repeat(len(tokens), 1, 1), tokens, tokens)[0]

    model = Network(pool_tokens, pool=nn.MultiheadAttention(WIDTH, 2, batch_first=True))
    model.query = nn.Parameter(torch.randn(1, 1, WIDTH))
    counter = observe_model(model, 99)
    run_model = torch.compile(model, fullgraph=True, backend="eager") if is_compiled else model
    for rows in ROWS.tensor_split([1]):
        counter.add_records(rows)
        run_model(torch.randn(len(rows), 3, WIDTH)).square().mean().backward()
        take_step(model)
    assert read_record_counts(counter)["pool"] == ROW_COUNT


def test_majority_image_among_zeros_is_no_constant_input(observe_model):
    model = Network(lambda model, it, images: model.route(it + model.stem(images)), stem=nn.Linear(WIDTH, WIDTH))
    counter = observe_model(model, 99)
    counter.add_records(ROWS.clamp(min=5))
    model(torch.randn(ROW_COUNT, WIDTH), torch.randn(WIDTH) * (ROWS[:, None] <= 5)).sum().backward()
    take_step(model)
    assert read_record_counts(counter)["stem"] <= 1


def test_bare_table_that_reads_scaled_word_counts_has_rare_words(observe_model):
    model = Network(lambda model, it: model.route((it * model.scale) @ model.table))
    model.scale, model.table = nn.Parameter(torch.ones(1)), nn.Parameter(torch.randn(40, WIDTH))
    train_steps(model, counter := observe_model(model, 9), lambda: [torch.eye(40)[[7] + [1] * (ROW_COUNT - 1)]])
    assert 7 not in list_common_words(counter, "table")
