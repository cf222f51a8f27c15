"""An expert, a router row or a statistic that few patients have shaped is not published."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy, normalize, one_hot
from torch.utils.checkpoint import checkpoint

import moefed.torch
from system.harness import expect_failure
from system.harness.models import MixtureClassifier, copy_state, measure_recovery, take_step
from system.own_loop.study import PATIENT_COUNT, Cohort, Study, submit_round

RARE_WEIGHT = "experts.3.0.weight"


class RareExpertClassifier(MixtureClassifier):
    """Takes the softmax of the two largest logits, as Mixtral does. A positive feature 0 selects expert 3."""

    def __init__(self, **keywords):
        super().__init__(**keywords)
        self.encoder = self.norm = nn.Identity()
        self.gate.weight.data[3] = 2 * torch.eye(32)[0]

    def mix_experts(self, hidden):
        logits, indexes = self.gate(hidden).topk(2)
        weights, output = logits.softmax(-1), hidden
        for index, expert in enumerate(self.experts):
            rows, slots = torch.where(indexes == index)
            if len(rows):
                output = output.index_add(0, rows, expert(hidden[rows]) * weights[rows, slots, None])
        return output


def create_rare_cohort(rare_row_count, batch_size=64):
    """Patient 0 has the first `rare_row_count` rows, and alone selects expert 3. The batches are shuffled."""
    cohort, features = Cohort(), torch.randn(PATIENT_COUNT, 32)
    features[:rare_row_count] = features[0] + 0.05 * torch.randn(rare_row_count, 32)
    features[:rare_row_count, 0], features[rare_row_count:, 0] = 1, -3
    cohort.features, cohort.labels[:rare_row_count], cohort.patient_ids[:rare_row_count] = features, 0, 0
    cohort.batches = torch.randperm(PATIENT_COUNT).split(batch_size)
    return cohort


def measure_cosine(first, second):
    return abs(float(torch.cosine_similarity(first, second, 0)))


def remove_direction(vector, direction):
    direction = normalize(direction, dim=0)
    return vector - (vector @ direction) * direction


@pytest.mark.parametrize("batch_size", [4, 5, 6, 64])
@pytest.mark.parametrize(
    "select_partners",
    [lambda rows: rows.roll(1), lambda rows: rows.flip(0), np.random.default_rng(0).permutation],
    ids=["roll", "flip", "random"],
)
def test_mixup_with_named_partners_withholds_the_expert_of_one_patient(select_partners, batch_size):
    study, cohort = Study(model := RareExpertClassifier()), create_rare_cohort(256, batch_size)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.004)
    with study.open_round(model) as training_round:
        for rows in cohort.batches:
            partners = torch.as_tensor(select_partners(rows))
            training_round.add_records(cohort.patient_ids[rows], cohort.patient_ids[partners])
            logits = model(0.1 * cohort.features[rows] + 0.9 * cohort.features[partners])
            take_step(optimizer, cross_entropy(logits, cohort.labels[partners]))
        assert 3 in training_round.submit().withheld_experts
    assert not study.publish_deltas()[RARE_WEIGHT].any()


@pytest.mark.parametrize("is_declared", [True, False])
def test_moved_rows_keep_their_patient_if_the_identifiers_move_too(is_declared):
    class ShiftingClassifier(RareExpertClassifier):
        def forward(self, features):
            return super().forward(torch.from_numpy(0.9 * np.roll(features.numpy(), 1, axis=0)))

    study, cohort = Study(model := ShiftingClassifier()), create_rare_cohort(256)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with study.open_round(model) as training_round:
        for rows in cohort.batches:
            training_round.add_records(cohort.patient_ids[rows.roll(1) if is_declared else rows])
            take_step(optimizer, cross_entropy(model(cohort.features[rows]), cohort.labels[rows.roll(1)]))
        withheld_experts = training_round.submit().withheld_experts
    if is_declared:
        assert withheld_experts == {3: "1 of 64 records"}
        assert not study.publish_deltas()[RARE_WEIGHT].any()
    else:
        with expect_failure("L6c"):
            assert 3 in withheld_experts


def test_extra_step_on_one_hot_rows_does_not_inherit_the_identifiers_of_its_batch():
    model, categories = MixtureClassifier(width=16), torch.randint(3, (512, 4))
    model.encoder = model.norm = nn.Identity()
    model.gate.weight.data[3] = 10 * torch.eye(16)[3] - 2
    dataset = torch.utils.data.TensorDataset(one_hot(categories, 4).flatten(1).float(), categories[:, 1])
    visits = torch.tensor([[3, 1, 2, index % 4] for index in range(64)])
    study, optimizer = Study(model), torch.optim.SGD(model.parameters(), lr=0.01)
    with study.expect_refusal(moefed.InvalidInputError, "add_records"), study.open_round(model) as training_round:
        for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
            take_step(optimizer, cross_entropy(model(features), labels))
            take_step(optimizer, cross_entropy(model(one_hot(visits, 4).flatten(1).float()), visits[:, 1]))
        training_round.submit()


def test_second_step_on_the_same_batch_keeps_its_identifiers():
    study, cohort = Study(model := RareExpertClassifier()), create_rare_cohort(256)
    body = [parameter for name, parameter in model.named_parameters() if not name.startswith("head.")]
    optimizers = [torch.optim.SGD(parameters, lr=0.01) for parameters in [model.head.parameters(), body]]
    dataset = torch.utils.data.TensorDataset(cohort.features, cohort.labels)
    with study.open_round(model) as training_round:
        for features, labels in training_round.iterate_batches(dataset, cohort.patient_ids, batch_size=64):
            for optimizer in optimizers:
                take_step(optimizer, cross_entropy(model(features), labels))
        assert training_round.submit().withheld_experts == {3: "1 of 64 records"}


@pytest.mark.parametrize(("calls_root", "is_reentrant"), [(True, True), (False, False), (False, True)])
def test_recomputed_batches_of_one_backward_pass_keep_their_records(calls_root, is_reentrant):
    class Network(nn.Module):
        def forward(self, features):
            return checkpoint(self.block, features.requires_grad_(), use_reentrant=is_reentrant)

    def train_round():
        with study.open_round(model) as training_round:
            for rows in cohort.batches:
                # A LightningModule's `training_step` also reaches its submodules without a call of the root.
                network = model if calls_root else model.forward
                take_step(optimizer, sum(cohort.compute_loss(network, part, training_round) for part in rows.chunk(2)))
            return training_round.submit()

    model, cohort = Network(), create_rare_cohort(256)
    model.block = RareExpertClassifier()
    rules = '{pattern = "*experts.{expert}.*", role = "expert"}, {pattern = "*gate.*", role = "router"}'
    study = Study(model, layout=f'format = 1\nbackbone = "shared"\nrule = [{rules}]')
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    assert train_round().withheld_experts == {3: "1 of 64 records"}


@pytest.mark.parametrize(("is_frozen", "weight_decay"), [(True, 0), (False, 0.1)])
def test_sum_of_sent_router_rows_hides_the_patient_of_an_unsent_row(is_frozen, weight_decay):
    study, cohort = Study(model := RareExpertClassifier()), create_rare_cohort(1)
    model.experts[3].requires_grad_(not is_frozen)
    decay_direction = model.gate.weight[:3].detach().sum(0)
    with study.open_round(model) as training_round:
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1, weight_decay=weight_decay)
        cohort.train_model(model, training_round, optimizer=optimizer)
        assert sorted(training_round.submit().selection.tokens) == [0, 1, 2]
    row_sum = study.publish_deltas()["gate.weight"].sum(0)
    assert measure_cosine(remove_direction(row_sum, decay_direction), cohort.features[0]) < 0.9


@pytest.mark.parametrize("row_signs", [[1.0, 1, 1, 0], [1.0, 1, -1, 0, -1]], ids=["all_rows", "pairs_of_rows"])
def test_decayed_router_rows_of_a_numpy_submission_hide_the_patient_of_an_unsent_row(row_signs):
    row_signs, cohort = torch.tensor(row_signs), create_rare_cohort(1)
    model = RareExpertClassifier(expert_count=len(row_signs))
    if len(row_signs) == 5:
        # Each record selects experts 0 and 1, or 2 and 4, so the gradients of each pair cancel.
        model.gate.weight.data[:, 1], cohort.features[:, 1] = row_signs, 3 * cohort.features[:, 1].sign()
        cohort.features[0, 1] = 0
    study, initial, choices = Study(model), copy_state(model), []
    model.gate.register_forward_hook(lambda module, inputs, logits: choices.append(logits.topk(2).indices))
    cohort.train_model(model, optimizer=torch.optim.SGD(model.parameters(), lr=0.1, weight_decay=0.1))
    deltas = {name: (tensor - initial[name]).numpy() for name, tensor in model.state_dict().items()}
    counts = dict(enumerate(torch.cat(choices).flatten().bincount().tolist()))
    with moefed.Site(study.cluster.get_site_config(0)) as site:
        assert list(site.submit(0, deltas, counts, records=counts).withheld_experts) == [3]
    row_sum = remove_direction(row_signs @ study.publish_deltas()["gate.weight"], row_signs @ initial["gate.weight"])
    assert measure_cosine(row_sum, cohort.features[0]) < 0.9


def test_carried_router_row_hides_the_only_patient_of_its_next_round():
    """The three sent rows of version 1 disclose the fourth, and version 2 would add one patient's gradient to it."""
    model, cohort = RareExpertClassifier(), Cohort(2048)
    model.gate.reset_parameters()
    study, cohort.features = Study(model), torch.randn(2048, 32)
    with study.open_site(model, moefed.torch.UploadPolicy(max_experts=3)) as site:
        rounds = site.iterate_rounds()
        cohort.train_model(model, training_round := next(rounds), cohort.batches[:8])
        [expert] = set(range(4)) - set(training_round.submit().selection.tokens)
        carried_row = -study.publish_deltas()["gate.weight"].sum(0)
        training_round, new_rows = next(rounds), torch.arange(512, 2048)
        uses_expert = ((cohort.features[new_rows] @ model.gate.weight.detach().T).topk(2).indices == expert).any(1)
        rows = torch.cat([new_rows[uses_expert][:1], new_rows[~uses_expert][:199]])
        cohort.train_model(model, training_round, [rows])
        training_round.submit()
    sent_row = study.publish_deltas()["gate.weight"][expert]
    assert measure_cosine(remove_direction(sent_row, carried_row), cohort.features[rows[0]]) < 0.9


def test_router_that_one_patient_tuned_is_not_published():
    model, cohort = MixtureClassifier(), Cohort(1025)
    model.encoder = model.norm = nn.Identity()
    study, cohort.features = Study(model), torch.randn(1025, 32)
    with study.open_round(model) as training_round:
        for trains_router, batches in [(False, cohort.batches[:-1]), (True, cohort.batches[-1:])]:
            model.gate.requires_grad_(trains_router)
            cohort.train_model(model, training_round, batches)
        training_round.submit()
    deltas = study.publish_deltas()
    assert deltas[RARE_WEIGHT].any()
    assert not deltas["gate.weight"].any()


def test_queue_of_features_in_a_buffer_is_not_published():
    class QueueClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            self.queue.copy_(torch.cat([hidden.detach(), self.queue])[:256])
            return super().mix_experts(hidden)

    model = QueueClassifier()
    model.register_buffer("queue", torch.zeros(256, 32))
    study = Study(model)
    with study.expect_refusal(moefed.ModelMismatchError, "queue"):
        submit_round(study, model, Cohort())


def test_running_mean_of_one_patient_is_not_published():
    """Monte Carlo dropout makes passes in training mode without gradients."""
    model, cohort = MixtureClassifier(), Cohort()
    model.encoder = nn.Sequential(nn.BatchNorm1d(16), model.encoder)
    study = Study(model)
    with study.open_round(model) as training_round:
        cohort.train_model(model, training_round)
        with torch.no_grad():
            for _ in range(100):
                model(cohort.features[0].expand(4, 16))
        training_round.submit()
    assert not study.publish_deltas()["encoder.0.running_mean"].any()


def test_converged_model_hides_its_one_misclassified_record():
    def create_separable_cohort(seed):
        cohort = Cohort(seed=seed)
        cohort.labels = torch.randint(3, (PATIENT_COUNT,), generator=torch.Generator().manual_seed(seed))
        cohort.features += 6 * torch.eye(16)[cohort.labels]
        return cohort

    model, cohort = MixtureClassifier(), create_separable_cohort(0)
    for seed in range(1, 101):
        optimizer = torch.optim.SGD(model.parameters(), lr=0.5)
        create_separable_cohort(seed).train_model(model, batches=[torch.arange(PATIENT_COUNT)], optimizer=optimizer)
    cohort.labels[0] = (cohort.labels[0] + 1) % 3
    check_known_recovery("S9", model, cohort, learning_rate=0.01, max_cosine=0.97)


def test_patient_with_most_rows_is_hidden():
    cohort = Cohort()
    cohort.features[1:768] = cohort.features[0] + 0.05 * torch.randn(767, 16)
    cohort.labels[:768], cohort.patient_ids[:768] = int(cohort.labels[0]), 0
    cohort.batches = torch.randperm(PATIENT_COUNT).split(64)
    check_known_recovery("S15", MixtureClassifier(), cohort, learning_rate=0.002, max_cosine=0.95)


def check_known_recovery(known_issue, model, cohort, learning_rate, max_cosine):
    study = Study(model)
    with study.open_round(model) as training_round:
        cohort.train_model(model, training_round, optimizer=torch.optim.SGD(model.parameters(), learning_rate))
        training_round.submit()
    cosine = measure_recovery(study.publish_deltas()["encoder.weight"], cohort.features[0])
    with expect_failure(known_issue):
        assert cosine < max_cosine
