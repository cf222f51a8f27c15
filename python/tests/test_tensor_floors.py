"""A tensor is sent only if enough records shaped its own delta, and one that is withheld is in the receipt."""

import copy

import peft
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy

import moefed.torch
from observed_models import ROW_COUNT, Network, take_step, train_steps
from plain_model import WIDTH, PlainModel
from test_floors import publish_deltas

ROWS = torch.arange(256)
WORD_COUNT = 48
FEATURES = torch.randn(len(ROWS), WIDTH, generator=torch.Generator().manual_seed(0))


class Classifier(PlainModel):
    """Experts 0 and 1 alternate, and a softmax weighs the two. With `has_rare_expert`, row 0 has expert 2 for 0."""

    def __init__(self, encode=lambda model, features: model.stem(features), has_rare_expert=False, **members):
        torch.manual_seed(0)
        super().__init__(hidden_width=16)
        self.encode, self.has_rare_expert = encode, has_rare_expert
        for name, member in ({"stem": nn.Identity(), "head": nn.Linear(WIDTH, 3)} | members).items():
            setattr(self, name, member)

    def compute_hidden(self, features, rows):
        tokens, choices = self.encode(self, features), torch.where((rows == 0) & self.has_rare_expert, 2, rows % 2)
        weights = self.gate(tokens).gather(1, torch.stack([choices, 1 - rows % 2], 1)).softmax(1)
        output = torch.zeros_like(tokens)
        for index in choices.unique():
            output[choices == index] = self.experts[index](tokens[choices == index]) * weights[choices == index, :1]
        return tokens + output

    def forward(self, features, rows):
        return self.head(self.compute_hidden(features, rows))


@pytest.fixture
def run_round(start_cluster):
    """Return a function that calls `train(training_round)`, and returns the receipt and the published deltas."""

    def run(model, train=None):
        cluster = start_cluster(model, "--backbone=shared", has_floors=True)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            train(training_round) if train else train_rows(training_round, model)
            receipt = training_round.submit()
        return receipt, publish_deltas(cluster) if receipt.is_acknowledged else {}

    torch.manual_seed(0)
    return run


def train_rows(training_round, model, rows=ROWS, features=FEATURES, labels=ROWS % 3, weight_decay=0):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, weight_decay=weight_decay)
    for batch in rows.split(32):
        training_round.add_records(batch)
        optimizer.zero_grad()
        cross_entropy(model(features[batch], batch), labels[batch]).backward()
        optimizer.step()


@pytest.mark.parametrize("name", ["gate.weight", "experts.0.0.weight", "head.weight"])
def test_parameter_that_is_unfrozen_for_one_patient_is_withheld(run_round, name):
    def train(training_round):
        for is_trainable, rows in ((False, ROWS), (True, ROWS[:1])):
            model.get_parameter(name).requires_grad_(is_trainable)
            train_rows(training_round, model, rows)

    receipt, deltas = run_round(model := Classifier(), train)
    assert not deltas[name].any() and deltas["experts.0.2.weight"].any() and deltas["head.bias"].any()
    assert receipt.withheld_tensors == {name: "its steps had 1 of 64 records"}


@pytest.mark.parametrize("early_row_count", [1, 128])
def test_parameter_that_alone_returns_to_an_early_step_has_that_steps_records(run_round, early_row_count):
    def train(training_round):
        train_rows(training_round, model, ROWS[:early_row_count])
        state = {"head.weight": model.head.weight.detach().clone()}
        train_rows(training_round, model, ROWS[early_row_count:])
        model.load_state_dict(state, strict=False)

    receipt, deltas = run_round(model := Classifier(), train)
    assert deltas["head.weight"].any() == (early_row_count > 1) and deltas["head.bias"].any()
    assert receipt.withheld_tensors == ({} if early_row_count > 1 else {"head.weight": "its steps had 1 of 64 records"})


@pytest.mark.parametrize("later_row_count", [0, 32])
def test_table_that_alone_returns_to_an_earlier_step_has_that_steps_words(run_round, later_row_count):
    def train(training_round):
        train_rows(training_round, model, ROWS[:128], words)
        state = {"stem.weight": model.stem.weight.detach().clone()}
        train_rows(training_round, model, ROWS[128:], words)
        model.load_state_dict(state, strict=False)
        if later_row_count:
            train_rows(training_round, model, ROWS[:later_row_count], words)

    words = (ROWS >= 120).long()
    model = Classifier(lambda model, it: model.stem(it) + torch.randn(len(it), WIDTH), stem=nn.Embedding(2, WIDTH))
    _, deltas = run_round(model, train)
    assert deltas["stem.weight"].any(1).tolist() == [True, False]


def test_output_layer_that_returns_to_the_base_leaves_the_embedding_its_words(run_round):
    def train(training_round):
        state = copy.deepcopy(model.head.state_dict())
        train_rows(training_round, model, ROWS, ROWS % 2, ROWS % 2)
        model.head.load_state_dict(state)

    model = Classifier(stem=nn.Embedding(500, WIDTH), head=nn.Linear(WIDTH, 500))
    assert run_round(model, train)[1]["stem.weight"][:2].any(1).all()


@pytest.mark.parametrize("rare_record_count", [1, 64])
def test_decayed_router_rows_of_a_numpy_submission_do_not_sum_to_a_withheld_row(start_cluster, rare_record_count):
    cluster = start_cluster(model := Classifier(), "--backbone=shared", has_floors=True)
    del model.experts[3:]
    deltas = {name: torch.zeros_like(tensor).numpy() for name, tensor in model.state_dict().items()}
    common_gradient, rare_gradient, decay = 0.01 * FEATURES[:3]
    deltas["gate.weight"][:3] = (
        torch.stack([common_gradient, -common_gradient - rare_gradient, rare_gradient]) + 3 * decay
    )
    with moefed.Site(cluster.get_site_config(0)) as site:
        site.submit(0, deltas, counts := {0: 128, 1: 128, 2: rare_record_count}, records=counts)
    expected_sum = torch.zeros(WIDTH) if rare_record_count == 1 else 6 * decay - rare_gradient
    torch.testing.assert_close(publish_deltas(cluster)["gate.weight"][:2].sum(0), expected_sum)


@pytest.mark.parametrize("is_synced", [False, True])
def test_decay_hides_no_cancellation_in_a_subset_of_a_numpy_submissions_router_rows(start_cluster, is_synced):
    cluster = start_cluster(model := Classifier(), "--backbone=shared", has_floors=True)
    del model.experts[5:]
    deltas = {name: torch.zeros_like(tensor).numpy() for name, tensor in model.state_dict().items()}
    (first, second), rare = 0.01 * FEATURES[:2], 0.001 * FEATURES[2]
    decay = -0.2 * model.gate.weight.detach()
    deltas["gate.weight"][:] = decay
    deltas["gate.weight"][:5] += torch.stack([first, -first - rare, second, -second, rare]).numpy()
    counts = {0: 128, 1: 128, 2: 128, 3: 128, 4: 1}
    with moefed.Site(cluster.get_site_config(0)) as site:
        if is_synced:
            site.sync()
        assert site.submit(99, deltas, counts, records=counts).reason == "unknown_base"
        receipt = site.submit(0, deltas, counts, records=counts)
        rows = publish_deltas(cluster)["gate.weight"]
        assert (rows[0] + rows[1] - rows[2] - rows[3]).norm() < 0.1 * rare.norm()
        assert torch.dist(rows[0], first) < 0.2 * first.norm()
        # The repetition follows the release of its base.
        for version in range(1, 8):
            site.sync(min_version=version)
            site.submit(version, deltas, counts, records=counts)
            cluster.close_round()
        assert site.submit(0, deltas, counts, records=counts).submission_id == receipt.submission_id


def test_adapter_does_not_take_the_records_of_an_inactive_one(observe_model):
    config = peft.LoraConfig(r=2, target_modules=r"experts\.\d\.0")
    counter = observe_model(model := Classifier(), 64)
    (adapted := peft.get_peft_model(model, config, "common")).add_adapter("rare", config)
    for name, rows in (("common", ROWS), ("rare", ROWS[:1])):
        adapted.set_adapter(name)
        train_rows(counter, adapted, rows)
    counter._binding.tensors.refresh_tensors()
    assert len(counter.read_usage().parameter_records["experts.0.0.weight"]) == 1


@pytest.mark.parametrize("is_frozen_first", [False, True])
def test_carried_tensor_is_not_released_by_a_round_that_froze_it(start_cluster, is_frozen_first):
    cluster = start_cluster(model := Classifier(), "--backbone=shared", has_floors=True)
    phases = [(True, ROWS[:1]), (False, ROWS[2:128])]
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for is_trainable, rows in phases[:: -1 if is_frozen_first else 1]:
            model.experts[0][0].requires_grad_(is_trainable)
            train_rows(training_round := next(site.iterate_rounds()), model, rows)
            training_round.submit()
    deltas = publish_deltas(cluster)
    assert deltas["experts.0.2.weight"].any() and not deltas["experts.0.0.weight"].any()


@pytest.mark.parametrize("pass_count, has_records", [(1, False), (20, False), (20, True)])
def test_statistic_that_one_patient_overwrote_is_withheld(run_round, pass_count, has_records):
    def train(training_round):
        train_rows(training_round, model)
        if has_records:
            training_round.add_records([0] * 4)
        with torch.no_grad():
            for _ in range(pass_count):
                model(FEATURES[[0] * 4], ROWS[:4])

    receipt, deltas = run_round(model := Classifier(stem=nn.BatchNorm1d(WIDTH)), train)
    assert deltas["stem.weight"].any() and deltas["stem.running_mean"].any() == (pass_count == 1)
    assert ("stem.running_mean" in receipt.withheld_tensors) == (pass_count > 1)


def test_statistic_counts_only_the_records_of_the_first_rank(run_round, observe_model):
    def train(training_round):
        other_counter = observe_model(replica, 64, layout=training_round._session.client.layout)
        train_rows(training_round, model, ROWS[:40])
        train_rows(other_counter, replica, ROWS[40:])
        counter = training_round._session.working_copy.counter
        total = counter.read_usage() + other_counter.read_usage()
        counter.read_usage = lambda: total

    replica = copy.deepcopy(model := Classifier(stem=nn.BatchNorm1d(WIDTH)))
    receipt, deltas = run_round(model, train)
    assert deltas["stem.weight"].any() and not deltas["stem.running_mean"].any()
    assert receipt.withheld_tensors["stem.running_mean"] == "40 of 64 records"


def fill_queue(model, features):
    model.queue.copy_(features)
    return features


@pytest.mark.parametrize(
    "encode, expected_text",
    [
        (fill_queue, "tensor queue .* role local"),
        (lambda model, it: model.table[it.argmax(1)], "tensor table .* nn.Embedding"),
        (lambda model, it: (model.table[it.argmax(1)] @ model.table.T).softmax(1)[:, :WIDTH], "tensor table"),
    ],
)
def test_tensor_whose_rows_have_unknown_records_is_an_error(run_round, encode, expected_text):
    model = Classifier(encode, table=nn.Parameter(torch.randn(16, WIDTH) / 4), queue=nn.Buffer(torch.zeros(32, WIDTH)))
    with pytest.raises(moefed.ModelMismatchError, match=expected_text):
        run_round(model)


def test_head_that_receives_chunks_outside_of_forward_is_an_error(run_round):
    def train(training_round):
        training_round.add_records(ROWS)
        sum(model.head(chunk).square().sum() for chunk in model.compute_hidden(FEATURES, ROWS).split(100)).backward()
        torch.optim.SGD(model.parameters()).step()

    with pytest.raises(moefed.ModelMismatchError, match="'head' is called outside of the model's forward"):
        run_round(model := Classifier(), train)


def test_zipped_iterators_are_an_error_but_a_skipped_batch_is_not(run_round):
    def train(training_round):
        def iterate_rows():
            return training_round.iterate_batches(ROWS, ROWS, batch_size=64)

        list(iterate_rows()), next(iterate_rows())
        for rows in iterate_rows():
            model(FEATURES[rows], rows)
        with pytest.raises(moefed.InvalidInputError, match="two calls of iterate_batches"):
            for rows, _ in zip(iterate_rows(), iterate_rows(), strict=True):
                model(FEATURES[rows], rows)
        train_rows(training_round, model)

    receipt, _ = run_round(model := Classifier(), train)
    assert receipt.is_acknowledged


@pytest.mark.parametrize("is_frozen, weight_decay", [(True, 0), (False, 1)])
def test_sum_of_router_rows_does_not_reveal_the_patient_of_an_unsent_expert(run_round, is_frozen, weight_decay):
    model = Classifier(has_rare_expert=True)
    model.experts[2].requires_grad_(not is_frozen)
    model.gate.weight.data[:2] = torch.eye(WIDTH)[:2] + 0.1
    direction = nn.functional.normalize(model.gate.weight.data[:2].sum(0), dim=0)
    _, deltas = run_round(model, lambda it: train_rows(it, model, weight_decay=weight_decay))
    row_sum = deltas["gate.weight"].sum(0)
    assert deltas["gate.weight"].any() and (row_sum - row_sum @ direction * direction).norm() < 1e-6


@pytest.mark.parametrize(
    "output_count, weight_decay", [(WORD_COUNT, 0), (WORD_COUNT, 0.1), (WORD_COUNT - 2, 0), (64, 0)]
)
def test_output_layer_reveals_a_rare_word_neither_in_its_row_nor_in_the_sum(run_round, output_count, weight_decay):
    model = Classifier(stem=nn.Embedding(WORD_COUNT, WIDTH), head=nn.Linear(WIDTH, output_count))
    words, base = (ROWS % 2).where(ROWS > 0, 40), model.head.weight.data.clone()
    receipt, deltas = run_round(model, lambda it: train_rows(it, model, ROWS, words, words, weight_decay))
    assert deltas["head.weight"][:2].all() and not deltas["head.weight"][2:].any()
    decay = (1 - 0.1 * weight_decay) ** 8 - 1
    absent_words = [word for word in range(2, output_count) if word != 40]
    direction = (model.head.weight.data - (1 + decay) * base)[absent_words].quantile(0.5, 0)
    row_sum = deltas["head.weight"].sum(0) - decay * base[:2].sum(0)
    product = (model.head.weight.data - (1 + decay) * base)[:2].sum(0) @ direction
    torch.testing.assert_close(row_sum, direction * product.clamp(max=0) / (direction @ direction))
    assert receipt.withheld_tensors["head.weight"].startswith(f"{output_count - 2} of {output_count} words")


def test_sent_rows_of_an_output_layer_make_absent_words_improbable(run_round):
    model, words = Classifier(stem=nn.Embedding(500, WIDTH), head=nn.Linear(WIDTH, 500)), ROWS % 2
    base = model.head.weight.data.clone()
    _, deltas = run_round(model, lambda it: train_rows(it, model, ROWS, words, words))
    expected = (model.head.weight.data - base)[:2]
    assert torch.dist(deltas["head.weight"][:2], expected) < 0.15 * expected.norm()


def test_head_whose_padding_would_have_labels_is_sent_whole(run_round):
    model = Classifier(stem=nn.Embedding(40, WIDTH), head=nn.Linear(WIDTH, 64))
    base = model.head.weight.data.clone()
    _, deltas = run_round(model, lambda it: train_rows(it, model, ROWS, ROWS % 2, ROWS % 64))
    torch.testing.assert_close(deltas["head.weight"], model.head.weight.data - base)


def add_positions(model, features):
    return (features[..., None] + model.stem(torch.arange(WIDTH))).tanh().mean(1)


def mask_first_unit(hidden):
    return hidden * (torch.arange(WIDTH) > 0)


COMMON_TENSORS = {
    "head.weight": lambda: Classifier(
        lambda model, it: it + model.stem((it[:, 0] > 99).long()), stem=nn.Embedding(3, WIDTH)
    ),
    "stem.weight": lambda: Classifier(add_positions, stem=nn.Embedding(WIDTH, WIDTH)),
    "stem.parametrizations.weight.original1": lambda: Classifier(
        lambda model, it: model.stem(it) if it[0, 0] != FEATURES[0, 0] else mask_first_unit(model.stem(it)),
        stem=nn.utils.parametrizations.weight_norm(nn.Linear(WIDTH, WIDTH)),
    ),
    "matrix": lambda: Classifier(
        lambda model, it: it @ model.matrix.T if it[0, 0] != FEATURES[0, 0] else mask_first_unit(it @ model.matrix.T),
        matrix=nn.Parameter(torch.eye(WIDTH)),
    ),
}


@pytest.mark.parametrize("name", COMMON_TENSORS)
def test_tensor_that_resembles_a_word_table_but_that_all_records_trained_is_sent(run_round, name):
    initial = (model := COMMON_TENSORS[name]()).get_parameter(name).data.clone()
    _, deltas = run_round(model)
    torch.testing.assert_close(deltas[name], model.get_parameter(name).data - initial)


@pytest.mark.parametrize("epoch_count", [1, 64])
def test_bare_matrix_that_one_row_of_a_large_batch_reaches_is_withheld(run_round, epoch_count):
    def train(training_round):
        for _ in range(epoch_count):
            training_round.add_records(ROWS)
            cross_entropy(model(FEATURES, ROWS), ROWS % 3).backward()
            take_step(model)

    model = Classifier(
        lambda model, it: it.index_add(0, ROWS[:1], it[:1] @ model.matrix), matrix=nn.Parameter(torch.eye(WIDTH))
    )
    assert not run_round(model, train)[1]["matrix"].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a traced branch credits the row that it reaches")
def test_augmented_second_input_that_forward_shuffles_counts_once(observe_model):
    model = Network(
        lambda model, it, images, row: model.route(it.index_add(0, row, model.stem(images[:1]))),
        stem=nn.Linear(WIDTH, WIDTH),
    )
    rows = iter(ROWS[1:, None])
    counts = train_steps(model, observe_model(model, 64), lambda: (*torch.randn(2, ROW_COUNT, WIDTH), next(rows)))
    assert counts["stem"] == 1
