"""Placeholders in the inputs of recurrent layers, cross-attention and text encoders, and in batches of one row."""

import pytest
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence

from observed_models import ROW_COUNT, Network, read_record_counts, take_step, train_steps
from plain_model import WIDTH, PlainModel
from test_replays import ROWS, TanhEncoder, create_rows

each_data_count = pytest.mark.parametrize(("data_count", "expected_count"), [(0, 22), (1, 1), (ROW_COUNT, 22)])


def count_branch_records(
    observe_model, encode, stem, data_count, create_input=lambda: torch.randn(ROW_COUNT, 3, WIDTH)
):
    def create_arguments():
        return *create_rows(), create_input().index_fill(0, ROWS[data_count:], 0)

    torch.manual_seed(0)
    model = Network(lambda model, it, inputs: model.route(it + encode(model.stem, it, inputs)), stem=stem)
    return train_steps(model, observe_model(model, 99), create_arguments)


@each_data_count
@pytest.mark.parametrize("layout", ["batch_first", "sequence_first", "packed"])
def test_final_state_counts_no_placeholder(observe_model, layout, data_count, expected_count):
    def encode(stem, features, series):
        if layout == "packed":
            return stem(pack_padded_sequence(series, 1 + ROWS % 3, True, enforce_sorted=False))[1][0][-1]
        return stem(series if stem.batch_first else series.transpose(0, 1))[1][0][-1]

    stem = nn.LSTM(WIDTH, WIDTH, 2, batch_first=layout == "batch_first")
    assert count_branch_records(observe_model, encode, stem, data_count)["stem"] == expected_count


@each_data_count
@pytest.mark.parametrize("is_decoder", [False, True])
def test_cross_attention_counts_no_placeholder_of_its_memory(observe_model, is_decoder, data_count, expected_count):
    def encode(stem, features, memory):
        if is_decoder:
            return stem(features[None], memory=memory.transpose(0, 1))[0]
        return stem(features[:, None], memory, memory)[0][:, 0]

    stem = nn.TransformerDecoderLayer(WIDTH, 2, 16) if is_decoder else nn.MultiheadAttention(WIDTH, 2, batch_first=True)
    assert count_branch_records(observe_model, encode, stem, data_count)["stem"] == expected_count


class TextEncoder(nn.Sequential):
    def forward(self, words):
        return self[1](nn.functional.dropout(self[0](words) + 1))


@each_data_count
@pytest.mark.parametrize(("encoder_class", "path"), [(nn.Sequential, "stem"), (TextEncoder, "stem.1")])
def test_text_encoder_counts_no_row_of_padding(observe_model, encoder_class, path, data_count, expected_count):
    stem = encoder_class(nn.EmbeddingBag(60, WIDTH), nn.Linear(WIDTH, WIDTH))
    counts = count_branch_records(
        observe_model, lambda stem, _, words: stem(words), stem, data_count, lambda: torch.randint(60, (ROW_COUNT, 12))
    )
    assert counts[path] == expected_count


@pytest.mark.parametrize(("image_steps", "expected_count"), [([], 12), ([9], 1), ([0], 2), (range(12), 12)])
def test_value_of_most_single_row_batches_is_a_placeholder(observe_model, image_steps, expected_count):
    model = Network(lambda model, it, images: model.route(it + model.encoder(images)), encoder=TanhEncoder())
    counter = observe_model(model, 99)
    for step in range(12):
        counter.add_records([step])
        model(torch.randn(1, WIDTH), torch.randn(1, WIDTH) * (step in image_steps) - 2).sum().backward()
        take_step(model)
    counts = read_record_counts(counter)
    assert counts["encoder.first"] == counts["encoder.second"] == expected_count


class NormalizedHead(nn.Sequential):
    def forward(self, hidden):
        return super().forward(hidden)


class ResidualNorm(nn.BatchNorm1d):
    def forward(self, hidden):
        return hidden + super().forward(hidden.tanh())


HEAD_LAYERS = {
    "direct": list,
    "activation": lambda: [nn.Tanh()],
    "in place": lambda: [nn.LeakyReLU(inplace=True), nn.Dropout(0.1)],
    "two blocks": lambda: [nn.BatchNorm1d(WIDTH), nn.GELU(), nn.Linear(WIDTH, WIDTH), nn.LayerNorm(WIDTH)],
    "residual": lambda: [ResidualNorm(WIDTH)],
    "convolution": lambda: [nn.Unflatten(1, (2, -1)), nn.Conv1d(2, 2, 1), nn.Flatten()],
}


@pytest.mark.parametrize("name", HEAD_LAYERS)
@pytest.mark.parametrize(("label_count", "expected_count"), [(1, 1), (ROW_COUNT, 22)])
def test_layer_before_a_batch_norm_counts_only_labelled_rows(observe_model, name, label_count, expected_count):
    torch.manual_seed(0)
    head = NormalizedHead(nn.Linear(WIDTH, WIDTH), *HEAD_LAYERS[name](), nn.BatchNorm1d(WIDTH))
    model = Network(lambda model, it: model.head(model.route(it)), head=head)
    counts = train_steps(model, observe_model(model, 99), create_rows, run_model=lambda it: model(it)[:label_count])
    assert counts["head.0"] == expected_count


@pytest.mark.parametrize(("auxiliary_count", "expected_count"), [(2, 4), (ROW_COUNT, 22)])
def test_layer_before_a_batch_norm_counts_the_rows_of_an_auxiliary_loss(observe_model, auxiliary_count, expected_count):
    def compute_outputs(model, features):
        hidden = model.neck(model.route(features)).tanh()
        return torch.cat([model.head(hidden)[:1], hidden[:auxiliary_count]])

    model = Network(compute_outputs, neck=nn.Linear(WIDTH, WIDTH), head=nn.Sequential(nn.BatchNorm1d(WIDTH), nn.Tanh()))
    assert train_steps(model, observe_model(model, 99), create_rows)["neck"] == expected_count


class NormalizedModel(PlainModel):
    def __init__(self):
        super().__init__(16)
        self.stem, self.head = nn.Linear(WIDTH, WIDTH), nn.Sequential(nn.BatchNorm1d(WIDTH), nn.Tanh())

    def forward(self, features):
        output = hidden = self.stem(features)
        weights = self.gate(hidden).softmax(1).topk(1).values
        for expert, rows in zip(self.experts, (ROWS[:4], ROWS[4:]), strict=False):
            output = output.index_add(0, rows, expert(hidden[rows]) * weights[rows])
        return self.head(output)


@pytest.mark.parametrize(
    ("label_count", "limit", "expected_counts"), [(1, 99, [1, 0, 1]), (5, 5, [5, 3, 5]), (ROW_COUNT, 99, [10, 12, 22])]
)
def test_experts_before_a_batch_norm_count_only_labelled_rows(observe_model, label_count, limit, expected_counts):
    counter = observe_model(model := NormalizedModel(), limit)
    counts = train_steps(model, counter, create_rows, run_model=lambda it: model(it)[:label_count])
    assert [counts[0], counts[1], counts["stem"]] == expected_counts
    assert counter.read_counts() == {0: 12, 1: 12}


UB9D = pytest.mark.xfail(strict=True, raises=AssertionError, reason="UB9d: a compiled pass hides the graph")


@pytest.mark.parametrize("is_compiled", [False, pytest.param(True, marks=UB9D)])
def test_layer_before_attention_and_a_batch_norm_counts_only_labelled_rows(observe_model, is_compiled):
    torch.compiler.reset()
    model = Network(
        lambda model, it: model.head(model.route(model.layer(model.stem(it))).mean(1))[:1],
        stem=nn.Linear(WIDTH, WIDTH),
        layer=nn.TransformerEncoderLayer(WIDTH, 2, 16, batch_first=True),
        head=nn.BatchNorm1d(WIDTH),
    )
    counter, run_model = observe_model(model, 99), torch.compile(model, backend="aot_eager") if is_compiled else model
    assert train_steps(model, counter, lambda: (torch.randn(ROW_COUNT, 3, WIDTH),), run_model=run_model)["stem"] == 1


def count_packed_records(observe_model, lengths, data_count):
    def encode(stem, features, series):
        packed_series = pack_padded_sequence(series - 1, lengths, True, enforce_sorted=False)
        return pad_packed_sequence(stem(packed_series)[0], True)[0].sum(1)

    def create_series():
        return torch.randn(ROW_COUNT, max(lengths), 4)

    return count_branch_records(observe_model, encode, nn.GRU(4, WIDTH), data_count, create_series)["stem"]


@each_data_count
def test_packed_output_counts_no_placeholder_of_few_features(observe_model, data_count, expected_count):
    lengths = 1 + ROWS % 3 if data_count else torch.full_like(ROWS, 3)  # Distinct lengths are no constant input.
    assert count_packed_records(observe_model, lengths, data_count) == expected_count


def test_packed_output_counts_no_short_placeholder_beside_a_long_series(observe_model):
    assert count_packed_records(observe_model, torch.where(ROWS == 0, 2 * ROW_COUNT, 1), 1) == 1


class PanelEncoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.weight = nn.Embedding(13, WIDTH, padding_idx=0), nn.Parameter(torch.randn(WIDTH))

    def forward(self, codes, values):
        return (self.embedding(codes) + values[..., None] / 100 * self.weight).tanh().mean(1)


@pytest.mark.parametrize("common_code", [0, 1])
@pytest.mark.parametrize(
    ("create_values", "expected_count"),
    [
        (lambda codes: torch.randn(codes.shape), 22),
        (lambda codes: torch.randint(99, codes.shape), 22),
        (lambda codes: (codes > 0).float(), 1),
        (lambda codes: codes == 0, 1),
    ],
)
def test_common_codes_are_placeholders_only_with_common_values(
    observe_model, common_code, create_values, expected_count
):
    def encode(stem, features, codes):
        return stem(codes, create_values(codes))

    def create_codes():
        return torch.full((ROW_COUNT, 12), common_code).index_fill(0, ROWS[0], 12)

    assert (
        count_branch_records(observe_model, encode, PanelEncoder(), ROW_COUNT, create_codes)["stem"] == expected_count
    )


class CodeEncoder(nn.Sequential):
    def forward(self, codes):
        return self[1](nn.functional.dropout(self[0](codes).sum(1) + 1, 0.1))


@each_data_count
def test_short_list_of_declared_padding_is_a_placeholder_after_dropout(observe_model, data_count, expected_count):
    stem = CodeEncoder(nn.Embedding(60, WIDTH, padding_idx=0), nn.Linear(WIDTH, WIDTH))
    codes = torch.ones(ROW_COUNT, 2, dtype=torch.long).index_fill(0, ROWS[0], 2)  # A common short list is data.
    counts = count_branch_records(observe_model, lambda stem, _, it: stem(it), stem, data_count, lambda: codes)
    assert counts["stem.1"] == expected_count


class ImputingEncoder(nn.Sequential):
    def forward(self, values):
        return self[0](nn.functional.dropout(values.nan_to_num(0.5), 0.1))


@each_data_count
def test_row_of_nan_is_a_placeholder_after_dropout(observe_model, data_count, expected_count):
    def encode(stem, features, series):
        return stem(series.masked_fill(series == 0, torch.nan)).mean(1)

    stem = ImputingEncoder(nn.Linear(WIDTH, WIDTH))
    assert count_branch_records(observe_model, encode, stem, data_count)["stem.0"] == expected_count


def test_final_state_counts_no_normalized_placeholders_of_distinct_lengths(observe_model):
    def encode(stem, features, series):
        return stem(pack_padded_sequence(series - 1, 1 + ROWS % 3, True, enforce_sorted=False))[1][0]

    assert count_branch_records(observe_model, encode, nn.GRU(WIDTH, WIDTH), 1)["stem"] == 1


@pytest.mark.parametrize(("label_count", "expected_count"), [(1, 1), (ROW_COUNT, 22)])
def test_equal_packed_positions_credit_the_rows_that_they_reach(observe_model, label_count, expected_count):
    def encode(stem, features, visits):
        output = stem(pack_padded_sequence(visits, lengths, True, enforce_sorted=False))[0]
        return pad_packed_sequence(output, True)[0][ROWS, lengths - 1] * (label_count > ROWS)[:, None]

    def create_visits():
        return torch.eye(4)[(ROWS[:, None] + torch.arange(6)) % 4]

    lengths = 4 + ROWS % 3
    assert (
        count_branch_records(observe_model, encode, nn.GRU(4, WIDTH), ROW_COUNT, create_visits)["stem"]
        == expected_count
    )


SA4D = pytest.mark.xfail(strict=True, raises=AssertionError, reason="SA4d: an added constant may be data")


@pytest.mark.parametrize(
    ("combine", "expected_count"),
    [
        (lambda hidden, features: hidden, 1),
        (lambda hidden, features: 0.5 * hidden.tanh(), 1),
        (lambda hidden, features: hidden + features, 22),
        (lambda hidden, features: hidden * features, 22),
        (lambda hidden, features: hidden * (features > -1), 22),
        (lambda hidden, features: torch.cat([hidden, features], 1), 22),
        pytest.param(lambda hidden, features: hidden + 1, 1, marks=SA4D),
    ],
)
def test_later_branch_inherits_placeholders_unless_other_data_reaches_it(observe_model, combine, expected_count):
    def encode(stem, features, images):
        return stem[1](nn.functional.dropout(combine(stem[0](images), features[:, None]))).mean(1)

    stem = nn.ModuleList([nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)])
    assert count_branch_records(observe_model, encode, stem, 1)["stem.1"] == expected_count


class ReversingLayer(nn.Linear):
    def forward(self, images):
        return super().forward(images).flip(0)


def test_placeholders_of_reordered_rows_do_not_make_an_input_constant(observe_model):
    def encode(stem, features, images):
        return stem[1](stem[0](images)).flip(0).mean(1)

    stem = nn.ModuleList([ReversingLayer(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)])
    assert count_branch_records(observe_model, encode, stem, 1)["stem.1"] <= 1


@pytest.mark.parametrize(("image_steps", "expected_count"), [([], 12), ([9], 1), (range(12), 12)])
def test_memory_of_most_single_row_batches_is_a_placeholder(observe_model, image_steps, expected_count):
    def attend_to_images(model, features, images):
        memory = model.stem(images)
        return model.route(features + model.attention(features[:, None], memory, memory)[0][:, 0])

    attention = nn.MultiheadAttention(WIDTH, 2, batch_first=True)
    counter = observe_model(model := Network(attend_to_images, stem=nn.Linear(WIDTH, WIDTH), attention=attention), 99)
    for step in range(12):
        counter.add_records([step])
        model(torch.randn(1, WIDTH), torch.randn(1, 2, WIDTH) * (step in image_steps) - 2).sum().backward()
        take_step(model)
    assert read_record_counts(counter)["attention"] == expected_count


class TimedNoteEncoder(PanelEncoder):
    def __init__(self, dropout_rate):
        super().__init__()
        self.dropout_rate = dropout_rate

    def forward(self, words, times):
        tokens = (self.embedding(words) + times[..., None]) * (words > 0)[..., None]
        return nn.functional.dropout((tokens.mean(1) + 1) * self.weight, self.dropout_rate)


VC1C = pytest.mark.xfail(strict=True, raises=AssertionError, reason="VC1c: dropout makes the outputs differ")


@pytest.mark.parametrize(
    ("dropout_rate", "data_count", "expected_count"),
    [(0, 0, 22), (0, 1, 1), (0, ROW_COUNT, 22), pytest.param(0.5, 1, 1, marks=VC1C)],
)
def test_empty_note_is_a_placeholder_if_its_other_input_has_no_effect(
    observe_model, dropout_rate, data_count, expected_count
):
    def encode(stem, features, words):
        return stem(words, torch.rand(words.shape))

    def create_words():
        return torch.randint(1, 13, (ROW_COUNT, 12))

    counts = count_branch_records(observe_model, encode, TimedNoteEncoder(dropout_rate), data_count, create_words)
    assert counts["stem"] == expected_count
