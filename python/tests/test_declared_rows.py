"""How the rows of `add_records` are followed to the experts, and what is refused. No cluster is needed."""

import copy
import inspect
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.utils.checkpoint import checkpoint

import moefed
from moefed.torch import ModelDescription
from observed_models import (
    CHOICES,
    ROW_COUNT,
    FusedModel,
    Network,
    count_records,
    create_features,
    create_layout,
    read_record_counts,
    take_step,
    train_steps,
)
from plain_model import WIDTH, PlainModel

ROWS = torch.arange(ROW_COUNT)


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


@pytest.mark.parametrize("use", ["forward", "zero term", "penalty"])
def test_expert_that_forward_trains_without_a_call_is_refused(observe_model, use):
    def compute(model, features):
        expert = model.moe.experts[5]
        terms = {"forward": expert.forward(features), "zero term": 0 * expert[0].weight.sum(), "penalty": 0}
        return model.route(features) + terms[use]

    counter = observe_model(model := Network(compute, moe=PlainModel(4)))
    loss = model(torch.randn(ROW_COUNT, WIDTH)).sum() + (use == "penalty") * model.moe.experts[5][0].weight.norm()
    if use == "forward":
        with pytest.raises(moefed.ModelMismatchError, match=r"'moe\.experts\.5' without calling"):
            loss.backward()
    else:
        loss.backward()
        assert counter.read_counts() == {0: 7, 1: 1}


def test_tokens_that_are_no_multiple_of_the_rows_are_refused(observe_model):
    model = Network(lambda model, features: model.route(features[:5, 0]))
    with pytest.raises(moefed.InvalidInputError, match="8 identifiers, which do not match a layer's 5 tokens"):
        train_steps(model, observe_model(model, 99), create_features)


def test_order_of_a_square_batch_is_declared_or_taken_from_an_earlier_batch(observe_model):
    def train_model(description, position_counts):
        model = Network(lambda model, rows: model.moe(rows.transpose(0, 1), CHOICES.expand(rows.shape[1], -1)))
        model.batch_first, lengths = False, iter(position_counts)
        counter = observe_model(model, 99, description)
        counts = train_steps(model, counter, lambda: [torch.randn(ROW_COUNT, next(lengths), WIDTH)])
        return counts, str(counter.get_description())

    with pytest.raises(moefed.InvalidInputError, match=r"token_orders=\{'moe.experts': ORDER\}"):
        train_model(None, [8, 8, 8])
    counts, text = train_model(None, [3, 8, 8])
    assert counts == {0: 21, 1: 1} and train_model(eval(text), [8, 8, 8]) == (counts, text)


@pytest.mark.parametrize("create_layer", [FusedModel, lambda: PlainModel(4)])
@pytest.mark.parametrize(("positions", "expected_count"), [([0], 0), ([0, 1], 4)])
def test_positions_count_unless_the_whole_layer_has_one_trained_token_in_each_row(
    observe_model, create_layer, positions, expected_count
):
    """Each expert receives one token of each row."""
    counter = observe_model(model := create_layer(), 99)
    counter.add_records(range(4))
    model(torch.randn(4, 3, WIDTH), torch.arange(3).expand(4, 3))[:, positions].sum().backward()
    assert count_records(counter) == dict.fromkeys(positions, (4, expected_count))


@pytest.mark.parametrize(
    "select_rows",
    [
        lambda tokens, rows: tokens[rows],
        lambda tokens, rows: tokens[None, rows].reshape(-1, WIDTH),
        lambda tokens, rows: tokens.index_select(0, rows),
        lambda tokens, rows: tokens.gather(0, rows[:, None].expand(-1, WIDTH)),
    ],
)
def test_equal_rows_credit_only_the_labelled_records(observe_model, select_rows):
    class EqualRowModel(PlainModel):
        def forward(self, codes):
            scores = self.gate(tokens := self.stem(codes))
            return self.experts[0](select_rows(tokens, ROWS.flip(0))).flip(0) * scores[:, :1]

    model = EqualRowModel(16)
    model.stem = nn.Embedding(1, WIDTH)
    counts = train_steps(model, observe_model(model, 99), lambda: [0 * ROWS], run_model=lambda codes: model(codes)[:3])
    assert counts[0] == 7


@pytest.mark.parametrize("kind", ["real", "padding", "additive", "transposed"])
def test_mask_counts_only_if_the_gradient_agrees(observe_model, kind):
    class MaskedModel(FusedModel):
        def forward(self, input_ids, attention_mask):
            choices = input_ids.T if kind == "transposed" else input_ids
            output = super().forward(torch.randn(*choices.shape, WIDTH), choices)
            return output.transpose(0, 1) if kind == "transposed" else output

    counter, is_real = observe_model(model := MaskedModel()), torch.tensor([[1, 1, 1, 1], [1, 0, 0, 0]]).bool()
    mask = {"padding": ~is_real, "additive": -1e9 * ~is_real}.get(kind, is_real.long())
    model(torch.tensor([[0, 0, 1, 2], [3, 4, 4, 4]]), mask)[is_real].sum().backward()
    assert counter.read_counts() == {0: 2, 1: 1, 2: 1, 3: 1}


def test_mixed_rows_count_no_more_than_the_fewest_patients_that_explain_them(observe_model):
    counter = observe_model(model := Network(Network.route), 99)
    for step in range(10):
        ids = torch.tensor([0, *range(1 + 7 * step, 8 + 7 * step)])
        counter.add_records(*[ids, ids.flip(0)][:: 1 if step % 2 else -1])
        model(*create_features()).sum().backward()
        take_step(model)
    assert read_record_counts(counter) == {0: 31, 1: 1}
    with pytest.raises(moefed.InvalidInputError, match=r"shapes \[\[2\], \[1\]\]"):
        counter.add_records([1, 2], [3])


def test_second_view_of_a_micro_batch_is_not_taken_for_the_next_one(observe_model):
    counter = observe_model(model := FusedModel(), 99)
    counter.add_records(range(4))
    for _ in range(4):
        model(torch.randn(2, WIDTH), torch.tensor([0, 1])).sum().backward()
    with pytest.raises(moefed.InvalidInputError, match="4 identifiers, but the model received 6 rows"):
        take_step(model)


def test_further_step_has_the_records_of_a_held_batch_only_with_its_inputs(observe_model):
    counter, [features] = observe_model(model := Network(Network.route), 99), create_features()
    with counter.hold_records(lambda: counter.add_records(ROWS)):
        for _ in range(3):
            model(features.clone()).sum().backward()
            take_step(model)
        assert read_record_counts(counter) == {0: 7, 1: 1}
        model(features.flip(0)).sum().backward()
        with pytest.raises(moefed.InvalidInputError, match="add_records"):
            take_step(model)


@pytest.mark.parametrize(
    "clear", [lambda tensor: tensor.grad.data.zero_(), lambda tensor: setattr(tensor, "grad", 0 * tensor.grad)]
)
def test_step_with_zeroed_gradients_counts_nothing(observe_model, clear):
    counter = observe_model(model := Network(Network.route), 99)
    counter.add_records(ROWS)
    model(*create_features()).sum().backward()
    for parameter in model.parameters():
        clear(parameter)
    take_step(model)
    assert counter.read_counts() == {}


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


@pytest.mark.parametrize("path", ["moe", "moe.experts", "stem"])
def test_checkpoint_wrapper_does_not_change_the_counts(observe_model, path):
    model = Network(lambda model, rows: model.route(model.stem(rows)), stem=nn.Linear(WIDTH, WIDTH))
    layout = create_layout(model)
    model.set_submodule(path, checkpoint_wrapper(model.get_submodule(path)))
    counter = observe_model(model, 99, layout=layout, shared={"stem": "all_rows"})
    assert train_steps(model, counter, create_features) == {0: 21, 1: 1, "stem": 22}


@pytest.mark.parametrize(
    ("keywords", "expected_text"),
    [
        ({"batch_axis": 2}, "expected 0 or 1"),
        ({"batch_input": "images"}, "'images', but the model's inputs are"),
        ({"output_layers": "gate"}, "expected a list"),
        ({"position_tables": ["encoder"]}, "matches no module"),
        ({"dispatch": {"experts": "topk"}}, "expected one of"),
        ({"dispatch": {"experts": "sorted_tokens"}}, "input_linear"),
        ({"expert_indexes": {"experts": "choices"}}, r"\['tokens', 'indexes', 'weights'\]"),
        ({"token_orders": {"experts": "traced"}}, "expected one of"),
    ],
)
def test_invalid_description_is_refused(observe_model, keywords, expected_text):
    with pytest.raises(moefed.InvalidInputError, match=expected_text):
        counter = observe_model(model := FusedModel(), 99, ModelDescription(**keywords))
        train_steps(model, counter, lambda: (torch.randn(ROW_COUNT, WIDTH), CHOICES))


def test_models_that_train_in_several_threads_do_not_affect_each_other(observe_model):
    pairs = [(model := Network(Network.route), observe_model(model, 999)) for _ in range(4)]
    with ThreadPoolExecutor(len(pairs)) as executor:
        counts = list(executor.map(lambda pair: train_steps(*pair, create_features, 30), pairs))
    assert counts == [{0: 210, 1: 1}] * len(pairs)


def test_data_parallel_is_refused_only_for_an_observed_model(observe_model):
    counter = observe_model(model := Network(Network.route))
    with pytest.raises(moefed.ModelMismatchError, match="torchrun"):
        model._replicate_for_data_parallel()
    assert copy.deepcopy(model)._replicate_for_data_parallel()._is_replica
    counter.remove_hooks()
    assert model._replicate_for_data_parallel()._is_replica


def test_closing_the_last_counter_restores_the_compiler_and_the_model(observe_model):
    def read_state():
        attributes = [{name: repr(value) for name, value in vars(module).items()} for module in model.modules()]
        return torch._dynamo.config.skip_nnmodule_hook_guards, attributes

    model = Network(Network.route)
    state, signature = read_state(), inspect.signature(model.forward)
    first, second = observe_model(model, 99), observe_model(copy.deepcopy(model))
    first.add_records(ROWS)
    model(*create_features()).sum().backward()
    assert first.read_counts() and inspect.signature(model.forward) == signature
    first.remove_hooks()
    assert not torch._dynamo.config.skip_nnmodule_hook_guards
    second.remove_hooks()
    assert read_state() == state
