"""The tokens and records that the hooks count, under many kinds of models and training code. No cluster is needed."""

import copy
import io
import pickle

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parametrize
from torch.utils.checkpoint import checkpoint

import moefed
from observed_models import FusedModel, count_records, take_step
from plain_model import EXPERT_COUNT, WIDTH, create_batch, create_plain_model

CHOICES = [0, 0, 0, 2, 5, 5]
EXPECTED_COUNTS = {0: 3, 2: 1, 5: 2}


class DenseModel(nn.Module):
    """Every expert runs on every token, so the graph has static shapes."""

    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))

    def forward(self, tokens, choices):
        weights = self.gate(tokens).softmax(-1) * nn.functional.one_hot(choices, EXPERT_COUNT)
        return sum(expert(tokens) * weights[..., index, None] for index, expert in enumerate(self.experts))


@pytest.fixture(params=["plain", "fused", "dense"])
def model(request):
    return {"plain": lambda: create_plain_model(seed=0), "fused": FusedModel, "dense": DenseModel}[request.param]()


def run_backward(model, choices=CHOICES, has_input_gradient=False):
    tokens, choices = create_batch(choices)
    model(tokens.requires_grad_(has_input_gradient), choices).square().sum().backward()


@pytest.mark.parametrize("set_to_none", [True, False])
def test_passes_whose_gradient_is_not_applied_are_not_counted(model, observe_model, set_to_none):
    counter, optimizer = observe_model(model), torch.optim.AdamW(model.parameters())
    for _ in range(2):
        run_backward(model, [0, 1, 3])
        optimizer.zero_grad(set_to_none)
        run_backward(model)
        tokens, choices = create_batch([0, 4])
        torch.autograd.grad(model(tokens.requires_grad_(), choices).sum(), tokens)
        nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        run_backward(model)
        optimizer.step()
    run_backward(model, [0, 1])
    assert counter.read_counts() == {0: 12, 2: 4, 5: 8}


@pytest.mark.parametrize("update", ["summed_gradient", "master_weights", "in_place", "data"])
def test_gradients_that_are_applied_indirectly_count_without_saliency_passes(model, observe_model, update):
    counter, parameters = observe_model(model), list(model.parameters())
    for _ in range(2):
        run_backward(model, [0, 1], has_input_gradient=True)
        model.zero_grad()
        losses = (model(*create_batch(CHOICES)).sum() for _ in range(2))
        first, second = (torch.autograd.grad(loss, parameters) for loss in losses)
        for parameter, gradient in zip(parameters, map(torch.add, first, second), strict=True):
            target = parameter if update == "summed_gradient" else parameter.detach().clone()
            target.grad = gradient
            torch.optim.SGD([target], lr=0.01).step()
            if update != "summed_gradient":
                (parameter.detach() if update == "in_place" else parameter.data).copy_(target)
    assert counter.read_counts() == {0: 12, 2: 4, 5: 8}


def test_step_with_a_closure_is_counted(model, observe_model):
    counter = observe_model(model)
    torch.optim.SGD(model.parameters(), lr=0).step(lambda: run_backward(model))
    run_backward(model)
    assert counter.read_counts() == EXPECTED_COUNTS


def test_identifiers_added_before_a_step_serve_its_closure_after_accumulated_batches(model, observe_model):
    counter = observe_model(model, limit=9)
    counter.add_records(["a", "b"])
    run_backward(model, [0, 0])
    counter.add_records(["c", "d"])
    torch.optim.SGD(model.parameters(), lr=0.1).step(lambda: run_backward(model, [0, 1]))
    assert count_records(counter) == {0: (3, 0), 1: (1, 0)}


@pytest.mark.parametrize("is_fused", [False, True])
def test_step_that_a_gradient_scaler_skips_is_not_counted(model, observe_model, is_fused):
    counter, scaler = observe_model(model), torch.amp.GradScaler("cpu")
    optimizer = torch.optim.AdamW(model.parameters(), fused=is_fused)
    for loss_factor in (torch.inf, 1):
        optimizer.zero_grad()
        scaler.scale(loss_factor * model(*create_batch(CHOICES)).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
    assert counter.read_counts() == EXPECTED_COUNTS


@pytest.mark.parametrize(("clears_gradients", "pass_count"), [(True, 2), (False, 4)])
def test_pass_that_only_perturbs_the_weights_is_not_counted(model, observe_model, clears_gradients, pass_count):
    counter = observe_model(model)
    for _ in range(2):
        for sign in (1, -1):
            run_backward(model)
            for parameter in model.parameters():
                parameter.detach().add_(sign * 0.01)
            if clears_gradients and sign == 1:
                model.zero_grad()
        take_step(model)
    assert counter.read_counts() == {expert: pass_count * count for expert, count in EXPECTED_COUNTS.items()}


def test_one_backward_pass_per_row_counts_each_row_once(model, observe_model):
    counter = observe_model(model)
    output = model(*create_batch(CHOICES))
    for row in (*output, output):
        row.sum().backward(retain_graph=True)
    take_step(model)
    assert counter.read_counts() == EXPECTED_COUNTS


class LowRankAdapter(nn.Module):
    def __init__(self):
        super().__init__()
        self.offset = nn.Parameter(torch.zeros(()))

    def forward(self, weight):
        return weight + self.offset


def test_frozen_experts_count_only_once_an_adapter_trains_them(model, observe_model):
    counter = observe_model(model)
    model.experts.requires_grad_(False)
    run_backward(model, has_input_gradient=True)
    take_step(model)
    assert counter.read_counts() == {}
    for module in list(model.experts.modules()):
        if hasattr(module, "weight"):
            parametrize.register_parametrization(module, "weight", LowRankAdapter())
    for trained_model in (model, copy.deepcopy(model)):
        run_backward(trained_model)
        take_step(trained_model)
    assert counter.read_counts() == EXPECTED_COUNTS


def test_placeholders_and_dropped_tokens_are_not_counted(observe_model):
    counter = observe_model(model := FusedModel())
    indexes, weights = torch.tensor([[0, 6], [-1, 2], [0, 3]]), torch.tensor([[1.0, 1], [1, 1], [0, 1]])
    model.experts(torch.ones(3, WIDTH), indexes, weights).sum().backward()
    assert counter.read_counts() == {0: 1, 2: 1, 3: 1}


@pytest.mark.parametrize(
    ("expert", "shape", "expected_count"),
    [
        (nn.Linear(8, 8), (1, 1, 7, 8), 7),
        (nn.Linear(8, 8), (2, 3, 3, 8), 18),
        (nn.Conv1d(3, 4, 2), (2, 3, 9), 2),
        (nn.Conv2d(3, 4, 2), (2, 3, 5, 5), 2),
    ],
)
def test_a_token_is_a_feature_vector_or_an_image(observe_model, expert, shape, expected_count):
    model = create_plain_model(seed=0)
    model.experts[1] = expert
    counter = observe_model(model)
    expert(torch.randn(shape)).sum().backward()
    assert counter.read_counts() == {1: expected_count}


def test_copied_and_saved_models_have_no_hooks(model, observe_model):
    counter, file = observe_model(model, limit=9), io.BytesIO()
    counter.add_records(range(6))
    run_backward(model)
    torch.save(model, file)
    assert b"moefed" not in file.getvalue()
    for other in (copy.deepcopy(model), torch.load(io.BytesIO(file.getvalue()), weights_only=False)):
        run_backward(other)
    assert counter.read_counts() == EXPECTED_COUNTS


@pytest.mark.parametrize(
    ("model_class", "is_checkpointed"), [(FusedModel, False), (FusedModel, True), (DenseModel, False)]
)
def test_model_that_was_compiled_before_connecting_is_counted(observe_model, model_class, is_checkpointed):
    model = model_class()
    function = (lambda *inputs: checkpoint(model, *inputs, use_reentrant=False)) if is_checkpointed else model
    compiled = torch.compile(function, fullgraph=True, backend="aot_eager")
    run_backward(compiled)
    counter = observe_model(model, limit=9)
    with torch.no_grad():
        compiled(*create_batch(CHOICES))
    assert counter.has_forward_run()
    for _ in range(2):
        counter.add_records(["a", "a", "b", "c", "d", "e"])
        run_backward(compiled)
        take_step(model)
    assert counter.read_counts() == {0: 6, 2: 2, 5: 4}
    assert count_records(counter) == {0: (2, 0), 2: (1, 0), 5: (2, 0)}
    counter.remove_hooks()
    run_backward(compiled)


def test_shuffled_and_augmented_epochs_count_each_record_for_its_own_experts(model, observe_model):
    counter, choices = observe_model(model, limit=30), torch.tensor([[0, 0, 0]] * 19 + [[0, 3, 3]])
    for _ in range(5):
        for rows in torch.randperm(20).split(4):
            counter.add_records(rows)
            model(torch.randn(4, 3, WIDTH), choices[rows]).sum().backward()
            take_step(model)
    assert counter.read_counts() == {0: 290, 3: 10}
    assert count_records(counter) == {0: (20, 30), 3: (1, 2)}


def test_record_that_is_masked_from_the_loss_is_not_counted(model, observe_model):
    counter = observe_model(model, limit=9)
    counter.add_records(range(3))
    model(*create_batch([1, 1, 1]))[0].sum().backward()
    assert count_records(counter) == {1: (1, 0)}


def test_sequence_first_and_packed_batches_keep_their_records_apart(model, observe_model):
    model.batch_first = False
    counter, choices = observe_model(model, limit=99), torch.tensor([[0, 1, 1]] * 6)
    counter.add_records(["a", "b", "c"])
    model(torch.randn(6, 3, WIDTH), choices).sum().backward()
    counter.add_records([["d", "e", "e"]] * 6)
    model(torch.randn(6, 3, WIDTH), choices + 2).sum().backward()
    assert count_records(counter) == {0: (1, 6), 1: (2, 12), 2: (1, 6), 3: (1, 12)}


def test_left_padding_does_not_add_positions(observe_model):
    class PaddedModel(FusedModel):
        def forward(self, input_ids, attention_mask):
            return super().forward(torch.randn(*input_ids.shape, WIDTH), input_ids)

    counter = observe_model(model := PaddedModel(), limit=99)
    for padding_length in range(4):
        counter.add_records(["a"])
        mask = torch.tensor([[0] * padding_length + [1] * 3])
        model(torch.zeros_like(mask), mask).sum().backward()
        take_step(model)
    assert count_records(counter) == {0: (1, 3)}


def test_saliency_pass_on_other_rows_needs_no_identifiers(model, observe_model):
    counter = observe_model(model, limit=9)
    for ids in (None, range(6)):
        if ids is not None:
            counter.add_records(ids)
        run_backward(model, [1, 1], has_input_gradient=True)
    model.zero_grad()
    run_backward(model)
    model(*create_batch([3]))
    take_step(model)
    assert count_records(counter) == {0: (3, 0), 2: (1, 0), 5: (2, 0)}


def test_micro_batches_take_consecutive_identifiers(model, observe_model):
    counter = observe_model(model, limit=9)
    counter.add_records(np.array(["a", "a", "b", "c"]))
    for choices in ([0, 0], [1, 1]):
        run_backward(model, choices)
    take_step(model)
    assert count_records(counter) == {0: (1, 0), 1: (2, 0)}


@pytest.mark.parametrize(
    ("ids", "expected_text"),
    [(None, r"add_records\(ids\)"), (range(3), "3 identifiers"), (range(12), "12 identifiers")],
)
def test_step_without_one_identifier_per_row_fails(model, observe_model, ids, expected_text):
    counter = observe_model(model, limit=9)
    with pytest.raises(moefed.InvalidInputError, match=r"training_round\.add_records\(ids\)"):
        run_backward(model)
    counter.add_records(range(6))
    run_backward(model)
    take_step(model)
    if ids is not None:
        counter.add_records(ids)
    run_backward(model)
    with pytest.raises(moefed.InvalidInputError, match=expected_text):
        take_step(model)
    assert counter.read_counts() == EXPECTED_COUNTS


@pytest.mark.parametrize("ids", ["abc", {1, 2}, 5, [None], [0.5], [True], torch.ones(2), [[1], [2, 3]]])
def test_invalid_identifiers_are_refused(observe_model, ids):
    with pytest.raises(moefed.InvalidInputError, match=r"ids |an identifier is"):
        observe_model(FusedModel(), limit=9).add_records(ids)


def test_ranks_sum_tokens_and_unite_records_of_any_identifier_type(observe_model):
    usages = []
    for ids in (torch.tensor([7, 8]), ["8", np.int32(9)]):
        counter = observe_model(model := FusedModel(), limit=9)
        counter.add_records(ids)
        run_backward(model, [4, 4])
        usages.append(pickle.loads(pickle.dumps(counter.read_usage())))
    total = usages[0] + usages[1]
    assert (total.token_counts, len(total.get_record_sets(4)["records"])) == ({4: 4}, 3)


class ImageModel(nn.Module):
    """The router reads pooled features, and the experts read feature maps, to which `transform` is applied."""

    def __init__(self):
        super().__init__()
        self.stem, self.gate = nn.Conv2d(1, WIDTH, 3), nn.Linear(WIDTH, EXPERT_COUNT)
        self.experts = nn.ModuleList(nn.Conv2d(WIDTH, 2, 3) for _ in range(EXPERT_COUNT))

    def forward(self, images, choices, transform):
        features = self.stem(images)
        weights = self.gate(features.mean((2, 3))).softmax(-1)[:, :, None, None, None]
        outputs = (self.experts[it](transform(features[choices == it])) * weights[choices == it, it] for it in (0, 1))
        return sum(output.sum() for output in outputs)


def test_rows_are_found_in_a_sibling_module_or_the_step_fails(observe_model):
    counter = observe_model(model := ImageModel(), limit=9)

    def train_images(transform):
        counter.add_records(["a", "b", "a", "c"])
        model(torch.randn(4, 1, 6, 6), torch.tensor([0, 1, 0, 1]), transform).backward()
        take_step(model)

    train_images(torch.clone)
    with pytest.raises(moefed.InvalidInputError, match=r"which records reached experts\.[01]"):
        train_images(torch.tanh)
    assert count_records(counter) == {0: (1, 0), 1: (2, 0)}


def test_manual_routing_counts_records(observe_model):
    counter = observe_model(FusedModel(), limit=9, is_manual=True)
    counter.add_records(["a", "b"])
    counter.record_routing(torch.tensor([[[0, 1], [0, 2]], [[0, 1], [3, 4]]]), True, torch.tensor([[1, 1], [1, 0]]))
    assert count_records(counter) == {0: (2, 3), 1: (2, 2), 2: (1, 1)}
    with pytest.raises(moefed.InvalidInputError, match="expected 0 to 5"):
        counter.record_routing(torch.tensor([0, 6]), True, None)
