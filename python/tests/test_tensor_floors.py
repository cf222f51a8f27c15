"""A tensor is sent only if enough records shaped its own delta, and one that is withheld is in the receipt."""

import copy

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy

import moefed.torch
from observed_models import ALL_ROWS
from plain_model import WIDTH, PlainModel
from test_floors import publish_deltas

ROWS = torch.arange(256)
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

    def run(model, train=None, shared=ALL_ROWS, **options):
        cluster = start_cluster(model, "--backbone=shared", has_floors=True)
        with moefed.torch.Site(cluster.get_site_config(0), model, shared=shared, **options) as site:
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


@pytest.mark.parametrize("is_frozen_first", [False, True])
def test_carried_tensor_is_not_released_by_a_round_that_froze_it(start_cluster, is_frozen_first):
    cluster = start_cluster(model := Classifier(), "--backbone=shared", has_floors=True)
    phases = [(True, ROWS[:1]), (False, ROWS[2:128])]
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=ALL_ROWS) as site:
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


def test_buffer_whose_rows_have_unknown_records_is_an_error(run_round):
    with pytest.raises(moefed.ModelMismatchError, match=r"tensor queue .* role local"):
        run_round(Classifier(fill_queue, queue=nn.Buffer(torch.zeros(32, WIDTH))))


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
