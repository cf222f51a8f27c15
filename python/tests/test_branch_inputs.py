"""Placeholders in the inputs of recurrent layers, cross-attention and text encoders, and in batches of one row."""

import pytest
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence

from observed_models import ROW_COUNT, Network, read_record_counts, take_step, train_steps
from plain_model import WIDTH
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


UB9B = pytest.mark.xfail(strict=True, raises=AssertionError, reason="UB9b: the BatchNorm does not follow directly")


@pytest.mark.parametrize(
    ("activation", "label_count", "expected_count"),
    [(nn.Identity, 1, 1), (nn.Identity, ROW_COUNT, 22), pytest.param(nn.Tanh, 1, 1, marks=UB9B)],
)
def test_layer_before_a_batch_norm_counts_only_labelled_rows(observe_model, activation, label_count, expected_count):
    head = NormalizedHead(nn.Linear(WIDTH, WIDTH), activation(), nn.BatchNorm1d(WIDTH))
    model = Network(lambda model, it: model.head(model.route(it)), head=head)
    counts = train_steps(model, observe_model(model, 99), create_rows, run_model=lambda it: model(it)[:label_count])
    assert counts["head.0"] == expected_count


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="UB18b: the majority is that of the packed positions")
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
