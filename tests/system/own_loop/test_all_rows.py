"""A model that every patient trains is published exactly as plain PyTorch trains it, whatever its inputs look like."""

import gc
from dataclasses import dataclass, make_dataclass
from functools import reduce
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.fx.immutable_collections import immutable_dict
from torch.nn.functional import binary_cross_entropy_with_logits, one_hot
from torch.nn.utils.parametrizations import weight_norm
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence
from torch.utils.checkpoint import checkpoint

import moefed.torch
from system.harness.models import MixtureClassifier, take_step
from system.own_loop.study import (
    ALL_ROWS,
    PATIENT_COUNT,
    BranchClassifier,
    Cohort,
    Study,
    add_branch_output,
    assert_same_weights,
    submit_round,
)

ROWS = torch.arange(PATIENT_COUNT)


def create_case(branch, apply_branch, *extra_inputs, batch_size=32):
    """Every row reaches both experts, so that no expert is below the floors."""
    return BranchClassifier(branch, apply_branch, expert_count=2), Cohort(
        extra_inputs=extra_inputs, batch_size=batch_size
    )


def create_branch(**parts):
    branch = nn.Module()
    for name, part in parts.items():
        setattr(branch, name, nn.Parameter(part) if isinstance(part, torch.Tensor) else part)
    return branch


def create_visits(length):
    return one_hot(torch.randint(6, (PATIENT_COUNT, length))).float()


def create_standard_lab_panel():
    def encode_tests(branch, hidden, codes, values):
        return hidden + (branch.embedding(codes) + values[..., None] * branch.value_weight).tanh().mean(1)

    codes = torch.arange(12).repeat(PATIENT_COUNT, 1)
    codes[::32, -1] = 12
    branch = create_branch(embedding=nn.Embedding(13, 32), value_weight=torch.randn(32))
    return create_case(branch, encode_tests, codes, torch.randn(PATIENT_COUNT, 12))


def create_standard_time_grid():
    times = torch.linspace(0, 1, 10).repeat(PATIENT_COUNT, 1)
    times[::32] += 0.1 * torch.rand(32, 10)
    decoder = nn.GRU(1, 32, batch_first=True)
    return create_case(decoder, lambda gru, hidden, times: gru(times[..., None], hidden[None])[1][0], times)


def create_packed_standard_visits():
    def encode_visits(gru, hidden, visits, lengths):
        return hidden + gru(pack_padded_sequence(visits, lengths, batch_first=True, enforce_sorted=False))[1][0]

    lengths = torch.randint(2, 21, (PATIENT_COUNT,))
    visits = torch.tensor([1.0, 0.0]) * (torch.arange(20) < lengths[:, None])[..., None]
    visits[::32, 0, 1] = 1
    return create_case(nn.GRU(2, 32, batch_first=True), encode_visits, visits, lengths)


def create_packed_one_hot_visits():
    def encode_visits(lstm, hidden, visits, lengths):
        packed_output, _ = lstm(pack_padded_sequence(visits, lengths, batch_first=True, enforce_sorted=False))
        return hidden + pad_packed_sequence(packed_output, batch_first=True)[0][torch.arange(len(lengths)), lengths - 1]

    lengths = torch.randint(1, 11, (PATIENT_COUNT,))
    return create_case(nn.LSTM(6, 32, batch_first=True), encode_visits, create_visits(10), lengths)


def create_sorted_and_selected_visits():
    def encode_visits(branch, hidden, visits, lengths):
        order, rows = lengths.argsort(descending=True), (lengths > 2).nonzero()[:, 0]
        hidden = hidden + branch.sorted_lstm(visits[order])[0][:, -1][order.argsort()]
        update = branch.selected_lstm(visits[rows])[0].mean(1) + branch.convolution(visits[rows].mT).mean(2)
        return hidden.index_add(0, rows, update + branch.fusion(torch.cat([hidden[rows], visits[rows, 0]], 1)))

    lstms = {name: nn.LSTM(6, 32, batch_first=True) for name in ["sorted_lstm", "selected_lstm"]}
    branch = create_branch(**lstms, convolution=nn.Conv1d(6, 32, 3), fusion=nn.Linear(38, 32))
    return create_case(branch, encode_visits, create_visits(9), torch.randint(10, (PATIENT_COUNT,)))


def create_strings_with_float_mask():
    class ReportEncoder(nn.Sequential):
        def forward(self, reports, mask):
            return super().forward(torch.tensor([list(map(float, report.split())) for report in reports]) * mask)

    def encode_reports(branch, hidden, values, mask):
        return hidden + branch([" ".join(map(str, row)) for row in values.tolist()], mask)

    mask = torch.ones(PATIENT_COUNT, 16)
    mask[::40, 8:] = 0
    branch = ReportEncoder(nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 32))
    return create_case(branch, encode_reports, torch.randn(PATIENT_COUNT, 16), mask)


def create_constant_class_codes():
    def attend_to_prototypes(branch, hidden):
        keys = branch.projection(torch.cat([branch.prototypes, torch.eye(6)], 1))
        return hidden + (hidden @ keys.T).softmax(1) @ keys

    return create_case(create_branch(prototypes=torch.randn(6, 32), projection=nn.Linear(38, 32)), attend_to_prototypes)


def create_notes_of_selected_rows():
    def encode_notes(branch, hidden, notes):
        rows = notes.any(1).nonzero()[:, 0]
        return hidden.index_add(0, rows, branch(notes[rows]).mean(1))

    notes = torch.randint(1, 31, (PATIENT_COUNT, 13)) * (torch.rand(PATIENT_COUNT, 1) < 0.7)
    return create_case(nn.Sequential(nn.Embedding(31, 16, padding_idx=0), nn.Linear(16, 32)), encode_notes, notes)


def create_masked_notes():
    def encode_notes(embedding, hidden, notes):
        is_masked = torch.zeros(notes.shape, dtype=torch.bool)
        for row, words in enumerate(notes.tolist()):
            is_masked[row, torch.randperm(len(words) - words.count(0))[:3]] = True
        return embedding(notes.masked_fill(is_masked, 1)).mean(1)

    notes = torch.randint(2, 48, (PATIENT_COUNT, 40)) * (torch.arange(40) < torch.randint(10, 41, (PATIENT_COUNT, 1)))
    return create_case(nn.Embedding(48, 32), encode_notes, notes)


def create_feature_tokenizer():
    values = torch.randn(PATIENT_COUNT, 16)
    values[:, 0] = ROWS % 12 == 0
    branch = create_branch(weight=torch.randn(16, 32), bias=torch.zeros(16, 32))
    return create_case(branch, tokenize_features, values, batch_size=20)


def tokenize_features(branch, hidden, values):
    return hidden + (values[..., None] * branch.weight + branch.bias).tanh().mean(1)


def create_learned_queries(first_batch_size=32):
    def pool_tokens(branch, hidden):
        tokens = torch.stack([hidden, hidden.tanh()], 1)
        return branch.pool(branch.queries.weight.expand(len(hidden), -1, -1), tokens, tokens)[0].mean(1)

    branch = create_branch(queries=nn.Embedding(5, 32), pool=nn.MultiheadAttention(32, 4, batch_first=True))
    model, cohort = create_case(branch, pool_tokens)
    cohort.batches = ROWS.tensor_split([first_batch_size, *range(64, PATIENT_COUNT, 64)])
    return model, cohort


def create_recurrent_cell():
    def run_cell(branch, hidden, series):
        state = torch.zeros_like(hidden)
        for values in series.unbind(1):
            state = (values @ branch.input_weight + state @ branch.state_weight).tanh()
        return hidden + state

    branch = create_branch(input_weight=torch.randn(12, 32) / 4, state_weight=torch.randn(32, 32) / 4)
    return create_case(branch, run_cell, torch.randn(PATIENT_COUNT, 5, 12))


def create_repeated_concatenation():
    def read_trajectory(readout, hidden):
        states = [(hidden[:, None, :2] * 0.999**step).tanh() for step in range(1200)]
        return hidden + readout(reduce(lambda *pair: torch.cat(pair, 1), states)).mean(1)

    return BranchClassifier(nn.Linear(2, 1), read_trajectory), Cohort(256, batch_size=128)


def create_rows_selected_by_weights():
    def refine_rows(layer, hidden):
        rows = (hidden[:, 0] > 0).nonzero()[:, 0]
        return hidden.index_add(0, rows, layer(hidden[rows]))

    return create_case(nn.Linear(32, 32), refine_rows)


def create_checkpointed_experts():
    class CheckpointedExpert(nn.Sequential):
        def forward(self, tokens):
            return checkpoint(super().forward, tokens, use_reentrant=False)

    model = MixtureClassifier()
    model.experts = nn.ModuleList(CheckpointedExpert(*expert) for expert in model.experts)
    return model, Cohort()


def create_partly_labelled_codes():
    model, cohort = MixtureClassifier(), Cohort(batch_size=32)
    model.encoder = nn.Sequential(nn.Embedding(12, 32), nn.Flatten(0, 1))
    cohort.features = torch.randint(12, (PATIENT_COUNT, 24))
    cohort.labels = (cohort.features % 3).where(torch.rand(PATIENT_COUNT, 24) < 0.5, -100)
    return model, cohort


def create_schedule_in_attributes():
    """Each pass advances two counters, so any further pass changes the training."""

    def anneal_values(branch, hidden):
        for schedule in [branch.settings.schedule, branch.schedule]:
            schedule.step_count += 1
            hidden = hidden + 0.01 * schedule.step_count * hidden.roll(1, 1)
        return hidden * branch.scales[branch.modality]

    @dataclass(frozen=True, slots=True, eq=False)
    class Modality:
        name: str

    settings = SimpleNamespace(schedule=SimpleNamespace(step_count=0), label_names=immutable_dict({0: "healthy"}))
    schedule, modality = make_dataclass("Schedule", ["step_count"], slots=True)(0), Modality("radiograph")
    branch = create_branch(settings=settings, schedule=schedule, modality=modality, scales={modality: 2.0})
    return create_case(branch, anneal_values)


COMMON_BRANCHES = {
    "standard_lab_panel": create_standard_lab_panel,
    "standard_time_grid": create_standard_time_grid,
    "packed_standard_visits": create_packed_standard_visits,
    "packed_one_hot_visits": create_packed_one_hot_visits,
    "sorted_and_selected_visits": create_sorted_and_selected_visits,
    "strings_with_float_mask": create_strings_with_float_mask,
    "constant_class_codes": create_constant_class_codes,
    "notes_of_selected_rows": create_notes_of_selected_rows,
    "masked_notes": create_masked_notes,
    "feature_tokenizer": create_feature_tokenizer,
    "learned_queries": create_learned_queries,
    "learned_queries_after_single_row_batch": lambda: create_learned_queries(first_batch_size=1),
    "indexes_without_batch_axis": lambda: create_case(
        nn.Embedding(16, 32), lambda table, hidden: (hidden[:, None] + table(torch.arange(16))).tanh().mean(1)
    ),
    "embedding_with_as_many_rows_as_classes": lambda: create_case(nn.Embedding(3, 32), add_branch_output, ROWS * 0),
    "weight_norm_before_relu": lambda: create_case(
        nn.Sequential(weight_norm(nn.Linear(32, 64)), nn.ReLU(), nn.Linear(64, 32)),
        lambda branch, hidden: branch(hidden),
        batch_size=4,
    ),
    "recurrent_cell_with_zero_state": create_recurrent_cell,
    "repeated_concatenation": create_repeated_concatenation,
    "rows_selected_by_weights": create_rows_selected_by_weights,
    "checkpointed_experts": create_checkpointed_experts,
    "partly_labelled_codes": create_partly_labelled_codes,
    "schedule_in_attributes": create_schedule_in_attributes,
}


@pytest.mark.parametrize("case", COMMON_BRANCHES)
def test_model_is_refused_until_declared_and_then_published_whole(case):
    model, cohort = COMMON_BRANCHES[case]()
    study, expected = Study(model), cohort.train_plain_copy(model)
    with study.expect_refusal(moefed.ModelMismatchError, r"shared=\{"):
        submit_round(study, model, cohort, shared=None)
    shared = {name.split(".")[0]: "all_rows" for name in expected if not name.startswith(("gate", "experts"))}
    submit_round(study, model, cohort, shared=shared)
    assert_same_weights(study.publish_version(), expected)


def test_compiled_model_publishes_its_learned_queries():
    model, cohort = create_learned_queries(first_batch_size=1)

    def mix_all_experts(hidden):
        """`fullgraph=True` permits no shapes that depend on the data."""
        scores = model.gate(hidden).softmax(-1)
        weights = torch.zeros_like(scores).scatter(1, *reversed(scores.topk(2)))
        return hidden + sum(expert(hidden) * weights[:, index, None] for index, expert in enumerate(model.experts))

    study, model.mix_experts = Study(model), mix_all_experts
    with study.open_round(model) as training_round:
        cohort.train_model(torch.compile(model, fullgraph=True, backend="eager"), training_round)
        assert training_round.submit().withheld_tensors == {}
    assert_same_weights(study.publish_version(), model.state_dict())


def test_compiled_model_counts_each_declared_module_separately():
    def add_image_and_query(branch, hidden, images):
        return hidden + branch.image_stem(images).tanh() + branch.projection(branch.query.expand_as(hidden))

    branch = create_branch(image_stem=nn.Linear(24, 32), projection=nn.Linear(32, 32), query=torch.randn(32))
    model, cohort = create_case(
        branch, add_image_and_query, torch.randn(PATIENT_COUNT, 24) * (ROWS < 24)[:, None], batch_size=8
    )
    study, cohort.patient_ids, cohort.row_masks = Study(model), ROWS // 8, {"branch.image_stem": ROWS < 24}
    with study.open_round(model, shared=ALL_ROWS | {"branch.image_stem": "named_rows"}) as training_round:
        cohort.train_model(torch.compile(model, backend="eager"), training_round)
        assert training_round.submit().withheld_tensors == {"branch.image_stem": "3 of 64 records"}


@pytest.mark.parametrize("ward_count", [48, 50])
def test_multi_label_head_beside_an_embedding_of_its_size_is_published_once_declared(ward_count):
    model, cohort = BranchClassifier(nn.Embedding(ward_count, 32), class_count=50), Cohort(768)
    labels, optimizer = (cohort.features @ torch.randn(16, 50) > 0).float(), torch.optim.SGD(model.parameters(), 0.5)
    labels[:, :10] = (torch.rand(768, 10).argsort(0) < 40).float()
    study = Study(model)
    with study.expect_refusal(moefed.ModelMismatchError, r"output_layers=\[\]"):
        study.open_site(model)
    with study.open_round(model, description=moefed.torch.ModelDescription(output_layers=[])) as training_round:
        for rows in training_round.iterate_batches(range(768), range(768), batch_size=64):
            take_step(optimizer, binary_cross_entropy_with_logits(model(cohort.features[rows], rows % 8), labels[rows]))
        training_round.submit()
    assert_same_weights(study.publish_version(), model.state_dict())


def test_integer_inputs_of_changing_length_are_not_retained():
    class GraphClassifier(BranchClassifier):
        def forward(self, features, codes, edges):
            return super().forward(features, codes, edges[0].bincount(minlength=16)[:, None] / edges.shape[1])

    model = GraphClassifier(nn.Embedding(4, 32), lambda table, hidden, codes, degrees: hidden + table(codes) + degrees)
    cohort, optimizer = Cohort(batch_size=16), torch.optim.SGD(model.parameters(), lr=0.02)
    with Study(model).open_round(model) as training_round:
        for step, rows in enumerate(cohort.batches):
            training_round.add_records(rows)
            edges = torch.randint(16, (2, 500_000 + step))
            take_step(optimizer, model(cohort.features[rows], rows % 4, edges).square().mean())
        assert training_round.submit().is_acknowledged
    gc.collect()
    assert sum(value.nbytes for value in gc.get_objects() if type(value) is torch.Tensor) < 150e6
