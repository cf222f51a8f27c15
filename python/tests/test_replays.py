"""A replay sees the weights of its pass, has no effect on the model, and checks rows that autograd cannot follow."""

import copy
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.fx.immutable_collections import immutable_dict
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

import moefed
from moefed.torch.observe.host_queue import HostQueue
from observed_models import (
    CHOICES,
    ROW_COUNT,
    FusedModel,
    Network,
    create_features,
    create_layout,
    read_record_counts,
    take_step,
    train_steps,
)
from plain_model import WIDTH
from test_tensor_floors import Classifier

ROWS = torch.arange(ROW_COUNT)
GENERATOR = np.random.default_rng(0)


def create_rows():
    return [torch.randn(ROW_COUNT, WIDTH)]


def route_previous_batch(model, features):
    previous_features, model.features = getattr(model, "features", features), 0.9 * features
    return model.route(nn.functional.dropout(previous_features))


def route_queued_batch(model, features):
    model.queue = [*getattr(model, "queue", [features] * 3)[-3:], 0.9 * features]
    return model.route(nn.functional.dropout(model.queue[0]))


def route_array(transform):
    return lambda model, it: model.route(nn.functional.dropout(torch.from_numpy(transform(it.numpy()))))


MOVED_ROWS = {
    "rolled": route_array(lambda it: 0.9 * np.roll(it, 1, 0)),
    "sorted": route_array(lambda it: 0.9 * it[it[:, 0].argsort()]),
    "mixed": route_array(lambda it: 0.7 * it + 0.3 * np.roll(it, 1, 0)),
    "added": lambda model, it: model.route(0.1 * it + 0.9 * torch.from_numpy(np.roll(it.numpy(), 1, 0))),
    "delayed": route_previous_batch,
    "queued": route_queued_batch,
}
ORDERED_ROWS = {
    "elementwise": route_array(np.tanh),
    "standardized": route_array(lambda it: (it - it.mean(0)) / it.std(0)),
    "augmented": route_array(lambda it: it + np.random.randn(*it.shape).astype("float32")),
    "global generator": route_array(lambda it: it + 0.2 * GENERATOR.standard_normal(it.shape, "float32")),
    "added": lambda model, it: model.route(nn.functional.dropout(it + torch.from_numpy(np.tanh(it.numpy())))),
    "logged": lambda model, it: model.route(it.tolist() and nn.functional.batch_norm(it, None, None, training=True)),
    "generated": lambda model, it: model.route(torch.randn(it.shape)) - it,
    "constant": lambda model, it: model.route(nn.functional.dropout(torch.ones(it.shape))) - it,
}


@pytest.mark.parametrize("name", MOVED_ROWS)
def test_rows_that_move_outside_of_autograd_are_refused(observe_model, name):
    with pytest.raises(moefed.ModelMismatchError, match="not in the order of the rows"):
        train_steps(model := Network(MOVED_ROWS[name]), observe_model(model, 99), create_rows)


@pytest.mark.parametrize("name", ORDERED_ROWS)
def test_rows_that_keep_their_order_outside_of_autograd_count(observe_model, name):
    model = Network(ORDERED_ROWS[name])
    assert train_steps(model, observe_model(model, 99), create_rows) == {0: 21, 1: 1}


def test_rows_that_draw_different_numbers_of_random_values_count(observe_model):
    def route_augmented_rows(model, features):
        noise = [torch.rand(1 + int(100 * abs(row[0][0])), ROW_COUNT, WIDTH)[0] for row in features.tolist()]
        return model.route(features + torch.stack(noise))

    torch.manual_seed(0)
    model = Network(route_augmented_rows)
    assert train_steps(model, observe_model(model, 99), create_features) == {0: 21, 1: 1}


@pytest.mark.parametrize("row_count", [3, 4, 6])
def test_rows_that_numpy_mixes_in_a_small_batch_are_refused(observe_model, row_count):
    counter = observe_model(model := Network(MOVED_ROWS["added"]), 99)
    with pytest.raises(moefed.ModelMismatchError, match="not in the order of the rows"):
        counter.add_records(range(row_count))
        model(torch.randn(row_count, WIDTH)).square().mean().backward()
        take_step(model)
        read_record_counts(counter)


def test_rows_that_numpy_mixes_with_named_partners_count(observe_model):
    counter = observe_model(model := Network(MOVED_ROWS["added"]), 99)
    counter.add_records(ROWS, ROWS.roll(1))
    model(*create_rows()).sum().backward()
    take_step(model)
    assert read_record_counts(counter)[1] == 1


def test_features_in_an_attribute_count_if_forward_receives_only_labels(observe_model):
    def route_attribute(model, labels):
        model.labels, model.scale = labels, getattr(model, "scale", 1) + 0.01
        return model.route(nn.functional.dropout(model.scale * model.features)) - labels

    def create_labels():
        model.features = torch.randn(ROW_COUNT, WIDTH)
        return create_rows()

    model = Network(route_attribute)
    assert train_steps(model, observe_model(model, 99), create_labels) == {0: 21, 1: 1}


@pytest.fixture(autouse=True)
def seed_generator():
    torch.manual_seed(0)
    np.random.seed(0)


CHECKPOINT_OPTIONS = {
    "reentrant": {"use_reentrant": True},
    "non-reentrant": {"use_reentrant": False},
    "selective": {
        "use_reentrant": False,
        "context_fn": partial(create_selective_checkpoint_contexts, [torch.ops.aten.addmm.default]),
    },
}


@pytest.mark.parametrize("kind", CHECKPOINT_OPTIONS)
@pytest.mark.parametrize("is_fused", [False, True])
def test_expert_that_checkpoints_itself_is_counted(observe_model, kind, is_fused):
    stem = nn.Linear(WIDTH, WIDTH)
    model = Network(lambda model, it, _: model.route(model.stem(it)), stem=stem) if is_fused else Classifier(stem=stem)
    expert = model.moe.experts if is_fused else model.experts[1]

    class CheckpointedExpert(type(expert)):
        def forward(self, *inputs):
            return checkpoint(super().forward, *inputs, **CHECKPOINT_OPTIONS[kind])

    expert.__class__ = CheckpointedExpert
    counts = train_steps(model, observe_model(model, 99), lambda: [*create_rows(), (ROWS == 0).long()])
    assert (counts[0], counts[1]) == (21, 1)


@pytest.mark.parametrize("path", ["moe", "moe.experts", "stem"])
def test_checkpoint_wrapper_does_not_change_the_counts(observe_model, path):
    model = Network(lambda model, it: model.route(model.stem(it)), stem=nn.Linear(WIDTH, WIDTH))
    layout = create_layout(model)
    model.set_submodule(path, checkpoint_wrapper(model.get_submodule(path)))
    assert list(train_steps(model, observe_model(model, 99, layout=layout), create_rows).values()) == [21, 1, 22]


class SlottedState:
    __slots__ = ("call_count", "unset_value")

    def __init__(self, call_count):
        self.call_count = call_count


class DerivedState(SlottedState):
    """Has both slots and a `__dict__`."""


@pytest.mark.parametrize("state_class", [SimpleNamespace, SlottedState, DerivedState])
def test_replay_does_not_advance_a_nested_attribute(observe_model, state_class):
    def count_call(model, features):
        model.settings.training["schedules"][0].state.call_count += 1
        return model.route(features)

    model, state = Network(count_call), state_class(call_count=0)
    model.settings = SimpleNamespace(training={"schedules": [SimpleNamespace(state=state)]})
    train_steps(model, observe_model(model, 99), create_rows)
    assert state.call_count == 3


def test_object_that_compares_by_identity_stays_a_key_in_a_replay(observe_model):
    model = Network(lambda model, it: model.route(it * model.scales[model.key]))
    model.key = SlottedState(0)
    model.scales = {model.key: 2.0}
    assert train_steps(model, observe_model(model, 99), create_rows) == {0: 21, 1: 1}


class DropoutEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(WIDTH, 64), nn.Linear(64, WIDTH)

    def forward(self, images):
        return self.second(nn.functional.dropout(self.first(images)))


@pytest.mark.parametrize(("image_count", "expected_count"), [(0, 22), (1, 1), (ROW_COUNT, 22)])
def test_placeholders_stay_placeholders_after_dropout(observe_model, image_count, expected_count):
    def create_arguments():
        return *create_rows(), create_rows()[0] * (image_count > ROWS)[:, None]

    model = Network(lambda model, it, images: model.route(it + model.encoder(images)), encoder=DropoutEncoder())
    counts = train_steps(model, observe_model(model, 99), create_arguments)
    assert counts["encoder.first"] == counts["encoder.second"] == expected_count


class ScalingEncoder(DropoutEncoder):
    def forward(self, images):
        return super().forward(images / 255)


@pytest.mark.parametrize(("image_count", "expected_count"), [(1, 1), (ROW_COUNT, 22)])
def test_integer_placeholders_stay_placeholders_after_dropout(observe_model, image_count, expected_count):
    def create_arguments():
        return *create_rows(), torch.randint(256, (ROW_COUNT, WIDTH), dtype=torch.uint8) * (image_count > ROWS)[:, None]

    model = Network(lambda model, it, images: model.route(it + model.encoder(images)), encoder=ScalingEncoder())
    assert train_steps(model, observe_model(model, 99), create_arguments)["encoder.second"] == expected_count


class MaskedEncoder(DropoutEncoder):
    def forward(self, values, mask):
        return super().forward(torch.tensor(values) * mask)


def test_equal_rows_of_a_mask_are_no_placeholders(observe_model):
    def create_arguments():
        mask = torch.ones(ROW_COUNT, WIDTH)
        mask[0, -1] = 0
        return *create_rows(), create_rows()[0].tolist(), mask

    model = Network(lambda model, it, *inputs: model.route(it + model.encoder(*inputs)), encoder=MaskedEncoder())
    assert train_steps(model, observe_model(model, 99), create_arguments)["encoder.second"] == 22


@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize("is_model_moved", [False, True])
def test_pass_on_a_device_is_replayed_before_the_step(observe_model, monkeypatch, has_closure, is_model_moved):
    def compute_loss(model, features):
        hidden = model.route(features)
        return model.head(hidden[: 5 if model.head.bias < 1 else 2]).sum() - 100 * model.head.bias.sum()

    def run_pass():
        model(*create_rows()).backward()

    run_tasks = HostQueue.run_tasks  # A busy device completes its copies only if the host waits.
    monkeypatch.setattr(HostQueue, "run_tasks", lambda queue, may_wait=False: may_wait and run_tasks(queue, True))
    counter = observe_model(model := Network(compute_loss, head=nn.Linear(WIDTH, 1)), 99)
    counter.add_records(ROWS)
    torch.optim.SGD(model.parameters(), lr=0.1).step(run_pass if has_closure else run_pass())
    model.to(torch.float64 if is_model_moved else torch.float32)
    assert read_record_counts(counter)["head"] == 5


def test_data_parallel_is_refused_only_for_an_observed_model(observe_model):
    counter = observe_model(model := Network(Network.route))
    with pytest.raises(moefed.ModelMismatchError, match="torchrun"):
        model._replicate_for_data_parallel()
    assert copy.deepcopy(model)._replicate_for_data_parallel()._is_replica
    counter.remove_hooks()
    assert model._replicate_for_data_parallel()._is_replica


def test_immutable_dict_in_a_nested_attribute_does_not_prevent_a_replay(observe_model):
    model = Network(ORDERED_ROWS["elementwise"])
    model.settings = SimpleNamespace(data=SimpleNamespace(names=immutable_dict({0: "healthy", 1: ["ill"]})))
    assert train_steps(model, observe_model(model, 99), create_rows) == {0: 21, 1: 1}


@pytest.mark.parametrize("is_one_hot", [False, True])
def test_further_step_has_the_records_of_a_held_batch_only_with_its_inputs(observe_model, is_one_hot):
    counter, [features] = observe_model(model := Network(Network.route), 99), create_rows()
    features = torch.eye(WIDTH)[ROWS % WIDTH] if is_one_hot else features
    with counter.hold_records(lambda: counter.add_records(ROWS)):
        for _ in range(3):
            model(features.clone()).sum().backward()
            take_step(model)
        assert read_record_counts(counter) == {0: 7, 1: 1}
        with pytest.raises(moefed.InvalidInputError, match="add_records"):
            model(features.flip(0)).sum().backward()
            take_step(model)


@pytest.mark.parametrize("placeholder", [0.0, 0.5])
@pytest.mark.parametrize("row_count", [1, ROW_COUNT])
@pytest.mark.parametrize("has_image", [False, True])
def test_image_that_fills_one_patients_batch_is_no_constant_input(observe_model, placeholder, row_count, has_image):
    def add_images(model, features, images):
        tokens = features + model.projection(model.stem(images).tanh())
        return model.moe(tokens, torch.zeros(len(features), dtype=torch.long))

    model = Network(add_images, stem=nn.Linear(WIDTH, WIDTH), projection=nn.Linear(WIDTH, WIDTH))
    counter = observe_model(model, 99)
    for step, ids in enumerate([ROWS, [77] * row_count, ROWS + ROW_COUNT]):
        image = torch.randn(WIDTH) if has_image and step == 1 else torch.full([WIDTH], placeholder)
        counter.add_records(ids)
        model(torch.randn(len(ids), WIDTH), image.repeat(len(ids), 1)).sum().backward()
        take_step(model)
    counts = read_record_counts(counter)
    assert counts["stem"] == counts["projection"] == (1 if has_image else 2 * ROW_COUNT + 1)


def mix_after_first_experts(model, features):
    hidden = model.route(features)
    return model.last(0.1 * hidden + 0.9 * torch.from_numpy(np.roll(features.numpy(), 1, 0)), CHOICES)


def mix_four_rows(model, features):
    partners = sum(np.roll(features.numpy(), shift, 0) for shift in (2, 4, 6))
    return model.route(0.25 * (features + torch.from_numpy(partners)))


def mix_random_rows(model, features):
    partners = features.numpy()[np.random.permutation(len(features))]
    return model.route(0.1 * features + 0.9 * torch.from_numpy(partners))


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="L6c: a swap of two rows is inconclusive")
@pytest.mark.parametrize(
    ("mix_rows", "row_count"), [(mix_after_first_experts, ROW_COUNT), (mix_four_rows, ROW_COUNT), (mix_random_rows, 4)]
)
def test_other_mixing_in_numpy_is_refused(observe_model, mix_rows, row_count):
    counter = observe_model(model := Network(mix_rows, last=FusedModel()), 99)
    with pytest.raises(moefed.ModelMismatchError, match="not in the order of the rows"):
        for ids in torch.arange(3 * row_count).split(row_count):
            counter.add_records(ids)
            model(torch.randn(row_count, WIDTH)).square().mean().backward()
            take_step(model)
        read_record_counts(counter)


class TwoInputEncoder(DropoutEncoder):
    def forward(self, images, other_input):
        return super().forward(images) + other_input.reshape(len(images), -1)


OTHER_INPUTS = {
    "second view": lambda images: images.flip(1),
    "presence flag": lambda images: images.any(1),
    "constant": torch.ones_like,
    "features": torch.randn_like,
}


@pytest.mark.parametrize(
    ("name", "image_count", "expected_count"),
    [
        *((name, 1, 1) for name in OTHER_INPUTS),
        *((name, image_count, 22) for name in OTHER_INPUTS for image_count in (0, ROW_COUNT)),
    ],
)
def test_placeholders_stay_placeholders_in_an_encoder_with_two_inputs(observe_model, name, image_count, expected_count):
    def create_arguments():
        images = create_rows()[0] * (image_count > ROWS)[:, None]
        return *create_rows(), images, OTHER_INPUTS[name](images)

    model = Network(lambda model, it, *inputs: model.route(it + model.encoder(*inputs)), encoder=TwoInputEncoder())
    counts = train_steps(model, observe_model(model, 99), create_arguments)
    assert counts["encoder.first"] == counts["encoder.second"] == expected_count


class TanhEncoder(DropoutEncoder):
    def forward(self, images):
        return self.second(self.first(images).tanh())


@pytest.mark.parametrize("backend", ["eager", "aot_eager"])
@pytest.mark.parametrize("encoder_class", [TanhEncoder, DropoutEncoder])
@pytest.mark.parametrize("has_image", [False, True])
def test_image_that_fills_one_patients_batch_counts_once_in_a_compiled_encoder(
    observe_model, backend, encoder_class, has_image
):
    torch.compiler.reset()
    model = Network(lambda model, it, images: model.route(it + model.encoder(images)), encoder=encoder_class())
    counter, compiled_model = observe_model(model, 99), torch.compile(model, fullgraph=True, backend=backend)
    for step, ids in enumerate([ROWS, [77] * ROW_COUNT, ROWS + ROW_COUNT]):
        image = torch.randn(WIDTH) * (has_image and step == 1)
        counter.add_records(ids)
        compiled_model(*create_rows(), image.repeat(ROW_COUNT, 1)).sum().backward()
        take_step(model)
    counts = read_record_counts(counter)
    assert counts["encoder.first"] == counts["encoder.second"] == (1 if has_image else 2 * ROW_COUNT + 1)


class QueryEncoder(DropoutEncoder):
    def forward(self, images):
        return self.first(images)[:, :WIDTH] + self.second(self.first.bias.tanh().expand(len(images), -1))


def test_learned_query_of_a_compiled_encoder_keeps_its_records_after_a_batch_of_one_row(observe_model):
    torch.compiler.reset()
    model = Network(lambda model, it: model.route(model.encoder(it)), encoder=QueryEncoder())
    counter, compiled_model = observe_model(model, 99), torch.compile(model, fullgraph=True, backend="eager")
    for ids in (ROWS, [77], ROWS + ROW_COUNT):
        counter.add_records(ids)
        compiled_model(torch.randn(len(ids), WIDTH)).sum().backward()
        take_step(model)
    assert read_record_counts(counter)["encoder.second"] == 2 * ROW_COUNT + 1


class NoteEncoder(DropoutEncoder):
    def forward(self, images, image_mask, notes):
        features = torch.tensor([float(note) for note in notes])[:, None].expand(-1, WIDTH)
        return super().forward(features) + images * image_mask


def test_missing_images_are_no_placeholders_of_an_encoder_that_also_receives_strings(observe_model):
    def create_arguments():
        images = create_rows()[0] * (ROWS == 0)[:, None]
        return *create_rows(), images, images != 0, list(map(str, torch.rand(ROW_COUNT).tolist()))

    model = Network(lambda model, it, *inputs: model.route(it + model.encoder(*inputs)), encoder=NoteEncoder())
    assert train_steps(model, observe_model(model, 99), create_arguments)["encoder.second"] == 22


def test_image_that_fills_one_patients_batch_counts_once_in_compiled_layers_of_the_root(observe_model):
    torch.compiler.reset()
    model = Network(
        lambda model, it, images: model.route(it + model.second(model.first(images).tanh())),
        **dict(TanhEncoder().named_children()),
    )
    counter, compiled_model = observe_model(model, 99), torch.compile(model, fullgraph=True, backend="eager")
    for ids, image in ((ROWS, torch.zeros(WIDTH)), ([77] * ROW_COUNT, torch.randn(WIDTH))):
        counter.add_records(ids)
        compiled_model(*create_rows(), image.repeat(ROW_COUNT, 1)).sum().backward()
        take_step(model)
    assert read_record_counts(counter)["second"] == 1


def test_parameter_of_a_compiled_root_takes_no_value_from_an_earlier_branch(observe_model):
    def route_tokens(model, features, images):
        hidden = model.first(images)
        return model.route(features + model.second(hidden) + model.third(model.first.bias.expand_as(hidden)))

    torch.compiler.reset()
    model = Network(route_tokens, **{name: torch.nn.Linear(WIDTH, WIDTH) for name in ("first", "second", "third")})
    counter, compiled_model = observe_model(model, 99), torch.compile(model, fullgraph=True, backend="eager")
    for ids, image in ((ROWS, torch.zeros(WIDTH)), ([77] * ROW_COUNT, torch.randn(WIDTH)), (ROWS, torch.zeros(WIDTH))):
        counter.add_records(ids)
        compiled_model(*create_rows(), image.repeat(ROW_COUNT, 1)).sum().backward()
        take_step(model)
    assert read_record_counts(counter).items() >= {"first": 1, "second": 1, "third": ROW_COUNT + 1}.items()


def test_constant_of_a_compiled_root_counts_once_the_earlier_branch_has_distinct_rows(observe_model):
    def route_tokens(model, features, images):
        hidden = model.first(images)
        return model.route(features + hidden[:, :WIDTH] + model.second(model.first.bias.expand_as(hidden).tanh()))

    torch.compiler.reset()
    model = Network(route_tokens, **dict(TanhEncoder().named_children()))
    counter, compiled_model = observe_model(model, 99), torch.compile(model, fullgraph=True, backend="eager")
    counter.add_records([0] * ROW_COUNT)
    compiled_model(*create_rows(), torch.randn(WIDTH).repeat(ROW_COUNT, 1)).sum().backward()
    take_step(model)
    assert train_steps(model, counter, lambda: create_rows() + create_rows(), 3, compiled_model)["second"] == 22


@pytest.mark.xfail(
    strict=False, raises=moefed.ModelMismatchError, reason="UG2: a shifted random stream resembles a move"
)
def test_rows_that_shift_the_random_stream_of_a_small_batch_count(observe_model):
    def route_augmented_rows(model, features):
        noise = [torch.rand(1 + int(100 * abs(row[0])), WIDTH)[0] for row in features.tolist()]
        torch.rand(int((torch.randn(features.shape) < features).sum()))
        return model.route(features + torch.stack(noise) + 0.3 * torch.randn(features.shape))

    for seed in range(10):
        torch.manual_seed(seed)
        counter = observe_model(model := Network(route_augmented_rows), 99)
        counter.add_records(range(4))
        model(torch.randn(4, WIDTH)).sum().backward()
        take_step(model)
        assert read_record_counts(counter) == {0: 3, 1: 1}


def test_random_mixup_that_omits_the_last_two_rows_is_refused(observe_model):
    counter = observe_model(model := Network(mix_random_rows), 99)
    np.random.seed(0)  # The first permutation is [2, 0, 1, 3, 4].
    with pytest.raises(moefed.ModelMismatchError, match="not in the order of the rows"):
        counter.add_records(range(5))
        model(torch.randn(5, WIDTH)).sum().backward()
        take_step(model)
        read_record_counts(counter)
