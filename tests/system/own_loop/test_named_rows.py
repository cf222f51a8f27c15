"""A shared module that few patients train is refused until it is declared, and withheld once its rows are named."""

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence

import moefed
from system.harness.local_cluster import read_version
from system.harness.models import MixtureClassifier, copy_state, take_step
from system.own_loop.study import (
    ALL_ROWS,
    PATIENT_COUNT,
    PLANTED_PATIENT,
    BranchClassifier,
    Cohort,
    Study,
    assert_same_weights,
    submit_round,
)

WITHOUT_BRANCH = dict.fromkeys(["encoder", "norm", "head"], "all_rows")
NAMED_BRANCH = ALL_ROWS | {"branch": "named_rows"}


def create_image_encoder():
    return nn.Sequential(nn.Conv2d(1, 32, 8), nn.Flatten())


def create_dropout_encoder(first_layer):
    return nn.Sequential(first_layer, nn.Flatten(), nn.Dropout(0.1), nn.Linear(64, 32))


def create_planted_cohort(record, blank_value=0, rows=(PLANTED_PATIENT,), **keywords):
    """The planted patient has `record` in each of `rows`. All other rows have `blank_value`."""
    cohort, rows = Cohort(**keywords), list(rows)
    values = torch.full((cohort.row_count, *record.shape), blank_value, dtype=record.dtype)
    values[rows], cohort.patient_ids[rows] = record, PLANTED_PATIENT
    cohort.extra_inputs, cohort.row_masks = [values], {"branch": cohort.patient_ids == PLANTED_PATIENT}
    return cohort


def create_image_case(encoder=None, **keywords):
    model = BranchClassifier(encoder or create_image_encoder(), expert_count=2)
    return model, create_planted_cohort(torch.rand(1, 8, 8), **keywords)


def create_case(branch, apply_branch, record, **keywords):
    return BranchClassifier(branch, apply_branch, expert_count=2), create_planted_cohort(record, **keywords)


def apply_layers_to_selected_rows(branch, hidden, images):
    rows = images.flatten(1).any(1).nonzero().flatten()
    if not len(rows):
        return hidden
    values = images[rows]
    for layer in branch:
        values = layer(values)
    return hidden.index_add(0, rows, values)


def attend_to_memory(attention, hidden, memory):
    return hidden + attention(hidden[:, None], memory, memory)[0][:, 0]


def encode_packed_series(lstm, hidden, series):
    packed_series = pack_padded_sequence(series * 0.5 - 1, [3] * len(series), batch_first=True)
    return hidden + pad_packed_sequence(lstm(packed_series)[0], batch_first=True)[0][:, -1]


def encode_scaled_notes(branch, hidden, notes):
    return hidden + branch[1](branch[0](notes).sum(1) / notes.count_nonzero(1).clamp(min=1).sqrt()[:, None])


RARE_BRANCHES = {
    "zero_images": create_image_case,
    "normalized_blank_images_in_single_row_batches": lambda: create_image_case(
        blank_value=-2, row_count=256, batch_size=1
    ),
    "image_in_most_rows_of_a_batch": lambda: create_image_case(rows=range(77, 117)),
    "image_in_every_row_of_a_batch": lambda: create_image_case(rows=range(64, 128)),
    "repeated_image_before_dropout": lambda: create_image_case(
        create_dropout_encoder(nn.Conv2d(1, 64, 8)), blank_value=-1, rows=range(64, 80)
    ),
    "integer_images_before_dropout": lambda: create_case(
        create_dropout_encoder(nn.Conv2d(1, 64, 8)),
        lambda branch, hidden, images: hidden + branch(images / 255),
        torch.randint(256, (1, 8, 8), dtype=torch.uint8),
        rows=range(64, 80),
    ),
    "layers_called_on_selected_rows": lambda: create_case(
        create_image_encoder(), apply_layers_to_selected_rows, torch.rand(1, 8, 8)
    ),
    "nan_values": lambda: create_case(
        create_dropout_encoder(nn.Linear(24, 64)),
        lambda branch, hidden, values: hidden + branch(values.nan_to_num()),
        torch.randn(24),
        blank_value=torch.nan,
    ),
    "cross_attention": lambda: create_case(
        nn.MultiheadAttention(32, 4, batch_first=True), attend_to_memory, torch.randn(2, 32)
    ),
    "projected_memory_in_single_row_batches": lambda: create_case(
        nn.ModuleList([nn.Linear(16, 32), nn.MultiheadAttention(32, 2, batch_first=True)]),
        lambda branch, hidden, images: attend_to_memory(branch[1], hidden, branch[0](images * 0.5 - 1)),
        torch.randn(2, 16),
        row_count=256,
        batch_size=1,
    ),
    "final_state_of_lstm": lambda: create_case(
        nn.LSTM(24, 32, batch_first=True),
        lambda lstm, hidden, series: hidden + lstm(series)[1][0][-1],
        torch.randn(2, 24),
    ),
    "packed_series": lambda: create_case(nn.LSTM(4, 32, batch_first=True), encode_packed_series, torch.randn(3, 4)),
    "initial_state_from_every_patient": lambda: create_case(
        nn.GRU(16, 32, batch_first=True),
        lambda gru, hidden, series: gru(series, hidden[None])[1][0],
        torch.randn(2, 16),
    ),
    "notes_of_padding_tokens": lambda: create_case(
        nn.Sequential(nn.EmbeddingBag(60, 96, padding_idx=0), nn.Linear(96, 32)),
        lambda branch, hidden, notes: hidden + branch(notes),
        torch.randint(1, 60, (5,)),
    ),
    "notes_scaled_by_length": lambda: create_case(
        nn.ModuleList([nn.Embedding(48, 32, padding_idx=0), create_dropout_encoder(nn.Linear(32, 64))]),
        encode_scaled_notes,
        torch.randint(1, 48, (5,)),
    ),
}


def assert_only_branch_is_withheld(published, initial, trained, marker="branch"):
    for name in filter(lambda name: marker in name, initial):
        assert published[name].equal(initial[name]), name
    assert any(marker in name and not trained[name].equal(initial[name]) for name in initial)
    assert_same_weights(published, {name: tensor for name, tensor in trained.items() if marker not in name})


@pytest.mark.parametrize("case", RARE_BRANCHES)
def test_branch_of_one_patient_is_refused_or_withheld(case):
    model, cohort = RARE_BRANCHES[case]()
    study, initial, trained = Study(model), copy_state(model), cohort.train_plain_copy(model)
    with study.expect_refusal(moefed.ModelMismatchError, r"(?s)shared=\{.*branch"):
        submit_round(study, model, cohort, shared=WITHOUT_BRANCH)
    row_masks, cohort.row_masks = cohort.row_masks, {}
    with study.expect_refusal(moefed.InvalidInputError, "rows="):
        submit_round(study, model, cohort, shared=NAMED_BRANCH)
    cohort.row_masks = row_masks
    assert submit_round(study, model, cohort, shared=NAMED_BRANCH).withheld_tensors["branch"] == "1 of 64 records"
    assert_only_branch_is_withheld(study.publish_version(), initial, trained)


@pytest.mark.parametrize("image_count", [63, 64])
def test_branch_is_sent_exactly_at_the_floor(image_count):
    model, has_image = BranchClassifier(create_image_encoder()), torch.randperm(PATIENT_COUNT) < image_count
    cohort = Cohort(extra_inputs=[torch.rand(PATIENT_COUNT, 1, 8, 8) * has_image[:, None, None, None]])
    study, initial, cohort.row_masks = Study(model), copy_state(model), {"branch": has_image}
    submit_round(study, model, cohort, shared=NAMED_BRANCH)
    if image_count == 64:
        assert_same_weights(study.publish_version(), model.state_dict())
    else:
        assert_only_branch_is_withheld(study.publish_version(), initial, model.state_dict())


def test_head_with_batch_norm_counts_only_its_labelled_rows():
    class MultitaskClassifier(MixtureClassifier):
        def forward(self, features):
            hidden = self.mix_experts(self.norm(self.encoder(features)))
            return self.head(hidden), self.branch(hidden)

    model, cohort, outcomes = MultitaskClassifier(), Cohort(), torch.full((PATIENT_COUNT,), -100)
    model.branch = nn.Sequential(nn.Linear(32, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 5))
    outcomes[[77, 400, 900]] = torch.tensor([0, 2, 4])
    study, initial, optimizer = Study(model), copy_state(model), torch.optim.SGD(model.parameters(), lr=0.002)
    with study.expect_refusal(moefed.ModelMismatchError, r"(?s)shared=\{.*branch"):
        study.open_site(model, shared=WITHOUT_BRANCH)
    with study.open_round(model, shared=NAMED_BRANCH) as training_round:
        for rows in cohort.batches:
            training_round.add_records(rows, rows={"branch": outcomes[rows] >= 0})
            logits, outcome_logits = model(cohort.features[rows])
            outcome_loss = cross_entropy(outcome_logits, outcomes[rows], reduction="sum")
            take_step(optimizer, cross_entropy(logits, cohort.labels[rows]) + outcome_loss)
        assert training_round.submit().withheld_tensors["branch"] == "3 of 64 records"
    assert_only_branch_is_withheld(study.publish_version(), initial, model.state_dict())


def test_wildcard_declares_a_branch_in_each_block_of_experts():
    class Block(MixtureClassifier):
        def __init__(self):
            super().__init__()
            del self.encoder, self.norm, self.head
            self.branch = create_image_encoder()

        def forward(self, hidden, images):
            return self.mix_experts(apply_layers_to_selected_rows(self.branch, hidden, images))

    class FusionClassifier(nn.Module):
        def __init__(self):
            super().__init__()
            self.encoder, self.head, self.blocks = (
                nn.Linear(16, 32),
                nn.Linear(32, 3),
                nn.ModuleList([Block(), Block()]),
            )

        def forward(self, features, images):
            return self.head(self.blocks[1](self.blocks[0](self.encoder(features), images), images))

    layout = """format = 1
        backbone = "shared"
        rule = [
            {pattern = "blocks.{layer}.experts.{expert}.*", role = "expert"},
            {pattern = "blocks.{layer}.gate.weight", role = "router"},
        ]"""
    model, cohort = FusionClassifier(), create_planted_cohort(torch.rand(1, 8, 8))
    study, initial = Study(model, layout=layout), copy_state(model)
    with study.expect_refusal(moefed.ModelMismatchError, r"(?s)shared=\{.*branch"):
        study.open_site(model, shared={"encoder": "all_rows", "head": "all_rows"})
    cohort.row_masks = {"blocks.*.branch": cohort.row_masks["branch"]}
    submit_round(study, model, cohort, shared=ALL_ROWS | {"blocks.*.branch": "named_rows"})
    assert_only_branch_is_withheld(study.publish_version(), initial, model.state_dict())


@pytest.mark.parametrize(("round_row_count", "round_count"), [(40, 5), (512, 2)])
def test_rounds_of_blank_images_do_not_release_a_carried_image(round_row_count, round_count):
    """The site is opened again for each round. A second site keeps the rounds from being empty."""
    model, cohort = create_image_case(blank_value=-0.1)
    study, initial = Study(model, site_count=2), copy_state(model)
    other_model, other_cohort = create_image_case()
    other_model.requires_grad_(False).experts.requires_grad_(True)
    other_cohort.row_masks = {}
    for rows in torch.arange(round_row_count * round_count).split(round_row_count):
        cohort.batches = rows.split(40)
        submit_round(study, model, cohort, shared=NAMED_BRANCH)
        submit_round(study, other_model, other_cohort, site_index=1)
        version = study.cluster.close_round()
    published = read_version(study.cluster, version)
    assert not published["head.weight"].equal(initial["head.weight"])
    assert published["branch.0.weight"].equal(initial["branch.0.weight"])


def test_zipped_iterators_are_refused_and_consecutive_ones_keep_their_records():
    class TwoModalityClassifier(BranchClassifier):
        def forward(self, inputs):
            return self.head(self.mix_experts(self.norm((self.branch if inputs.ndim == 4 else self.encoder)(inputs))))

    def train_round(combine_passes):
        with study.open_round(model, shared=ALL_ROWS | {"branch": "all_rows"}) as training_round:
            view_batches = training_round.iterate_batches(views, ["patient-x"] * PATIENT_COUNT, batch_size=64)
            note_batches = training_round.iterate_batches(notes, range(PATIENT_COUNT), batch_size=64)
            for batches in combine_passes(view_batches, note_batches):
                take_step(optimizer, sum(cross_entropy(model(inputs), labels) for inputs, labels in batches))
            return training_round.submit()

    model, cohort = TwoModalityClassifier(create_image_encoder()), Cohort()
    study, initial, optimizer = Study(model), copy_state(model), torch.optim.SGD(model.parameters(), lr=0.05)
    notes = torch.utils.data.TensorDataset(cohort.features, cohort.labels)
    views = torch.utils.data.TensorDataset(torch.randn(1, 8, 8) + 0.05 * torch.randn(1024, 1, 8, 8), cohort.labels)
    with study.expect_refusal(moefed.InvalidInputError, "iterate_batches"):
        train_round(zip)
    receipt = train_round(lambda *passes: ([batch] for batches in passes for batch in batches))
    assert receipt.withheld_tensors["branch"] == "1 of 64 records"
    assert study.publish_version()["branch.0.weight"].equal(initial["branch.0.weight"])
