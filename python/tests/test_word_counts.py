"""A common word is counted, and a word of one patient is not, in each way in which a table can receive its words."""

import pytest
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence

import moefed
from observed_models import ROW_COUNT, Network, train_steps
from plain_model import WIDTH, PlainModel
from test_record_evidence import ROWS, list_common_words
from test_tensor_floors import Classifier, run_round  # noqa: F401

WORD_COUNT, STEP_COUNT = 5, 12


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


def mark_open_bug(bug_id, *values):
    return pytest.param(*values, id=bug_id, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug_id))


def train_encoder(observe_model, encode, create_input, step_count=STEP_COUNT, **modules):
    model = Network(lambda model, it, inputs: model.route(it + encode(model, inputs)), **modules)
    counter = observe_model(model, 9)
    train_steps(model, counter, lambda: (torch.randn(ROW_COUNT, WIDTH), create_input()), step_count)
    return counter


def create_codes():
    """Patient 0 alone has code 0, and one new patient in each step has code 1. All patients have the others."""
    codes = torch.rand(ROW_COUNT, WORD_COUNT) + 1
    codes[:, :2] = torch.eye(ROW_COUNT)[:, :2]
    return codes


def create_notes():
    """Patient 0 alone has word 1001, and the others have 1000, which is equal in bfloat16. Later words are rare."""
    return torch.column_stack([1000 + (ROWS == 0), torch.randint(1002, 4000, (ROW_COUNT, 2))])


def encode_rows(model, notes):
    return torch.zeros(ROW_COUNT, WIDTH).index_add(0, ROWS[:3], model.stem(notes[ROWS[:3]]).mean(1))


@pytest.mark.parametrize(
    "encode",
    [
        encode_rows,
        lambda model, notes: torch.stack([model.stem(note).mean(0) for note in notes]),
        lambda model, notes: encode_rows(model, notes[:, :2]),
        lambda model, notes: torch.stack([model.stem(it[: 2 + row % 2]).mean(0) for row, it in enumerate(notes)]),
    ],
)
def test_embedding_of_some_rows_counts_their_records(observe_model, encode):
    counter = train_encoder(observe_model, encode, create_notes, stem=nn.Embedding(4000, WIDTH))
    assert list_common_words(counter, "stem.weight") == [1000]


def test_prefix_that_other_records_share_credits_none_of_them(observe_model):
    def encode(model, notes):
        return torch.zeros(ROW_COUNT, WIDTH).index_add(0, ROWS[:1], model.stem(notes[:1, :2]).mean(1))

    def create_templates():
        return create_notes().index_fill(1, ROWS[:2], 1000)

    counter = train_encoder(observe_model, encode, create_templates, stem=nn.Embedding(4000, WIDTH))
    assert list_common_words(counter, "stem.weight") == []


def test_words_that_equal_a_row_of_an_unrelated_input_credit_no_record(observe_model):
    def encode(model, notes):
        return encode_rows(model, torch.ones_like(notes))

    stem = nn.Embedding(2, WIDTH)
    counter = train_encoder(observe_model, encode, lambda: create_notes().index_fill(0, ROWS[5], 1), stem=stem)
    assert list_common_words(counter, "stem.weight") == []


class FeatureScale(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(WORD_COUNT))

    def forward(self, codes):
        return codes * self.weight


@pytest.mark.parametrize("create_scale", [nn.Identity, FeatureScale, lambda: nn.RMSNorm(WORD_COUNT)])
@pytest.mark.parametrize("activation", [nn.Identity(), nn.ReLU(inplace=True), nn.GELU(), torch.tanh])
def test_codes_beside_a_sparse_activation_are_words(observe_model, create_scale, activation):
    def encode(model, codes):
        activations = model.side(codes) * (ROWS[:, None] == 0)
        return model.stem(activation(torch.cat([activations, model.scale(codes)], 1)))

    modules = {"stem": nn.Linear(2 + WORD_COUNT, WIDTH), "side": nn.Linear(WORD_COUNT, 2), "scale": create_scale()}
    counter = train_encoder(observe_model, encode, create_codes, **modules)
    assert list_common_words(counter, "stem.weight", 1) == [0, 1, 3, 4, 5, 6]


def encode_packed_codes(model, codes):
    return model.stem(pack_padded_sequence(codes[None], [1] * ROW_COUNT))[1][0]


@pytest.mark.parametrize(
    ("encode", "name"),
    [
        (lambda model, codes: model.stem(codes.expand(3, -1, -1))[1][0], "weight_ih_l0"),
        (lambda model, codes: model.stem(codes[..., None].expand(-1, -1, 3))[..., 0], "weight"),
        (encode_packed_codes, "weight_ih_l0"),
    ],
)
def test_codes_of_a_recurrent_or_convolutional_layer_are_words(observe_model, encode, name):
    stem = nn.Conv1d(WORD_COUNT, WIDTH, 3) if name == "weight" else nn.GRU(WORD_COUNT, WIDTH)
    counter = train_encoder(observe_model, encode, create_codes, stem=stem)
    assert list_common_words(counter, f"stem.{name}", 1) == [1, 2, 3, 4]


def test_code_in_every_visit_of_one_packed_series_is_rare(observe_model):
    def encode(model, codes):
        lengths = 9 + torch.randperm(ROW_COUNT)
        return model.stem(pack_padded_sequence(codes.expand(20, -1, -1), lengths, enforce_sorted=False))[1][0]

    counter = train_encoder(observe_model, encode, create_codes, stem=nn.GRU(WORD_COUNT, WIDTH))
    assert list_common_words(counter, "stem.weight_ih_l0", 1) == [1, 2, 3, 4]


@pytest.mark.parametrize("is_transposed", [False, True])
def test_channels_beside_an_activation_are_words(observe_model, is_transposed):
    def encode(model, codes):
        visits = [it[:, None].expand(-1, 3, -1) for it in (model.side(codes) * (ROWS[:, None] == 0), codes)]
        channels = torch.cat(visits, 2).permute(0, 2, 1) if is_transposed else torch.cat([it.mT for it in visits], 1)
        return model.stem(channels)[..., 0]

    modules = {"stem": nn.Conv1d(2 + WORD_COUNT, WIDTH, 3), "side": nn.Linear(WORD_COUNT, 2)}
    counter = train_encoder(observe_model, encode, create_codes, **modules)
    assert list_common_words(counter, "stem.weight", 1) == [0, 1, 3, 4, 5, 6]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="UB3d: a compiled pass hides the graph")
def test_compiled_codes_beside_an_activation_are_words(observe_model):
    def route_codes(model, codes):
        return model.route(model.stem(torch.cat([model.side(codes), codes], 1)))

    torch.compiler.reset()
    model = Network(route_codes, stem=nn.Linear(2 + WORD_COUNT, WIDTH), side=nn.Linear(WORD_COUNT, 2))
    counter = observe_model(model, 9)
    train_steps(model, counter, lambda: (create_codes(),), STEP_COUNT, torch.compile(model, backend="eager"))
    assert list_common_words(counter, "stem.weight", 1) == [0, 1, 3, 4, 5, 6]


@pytest.mark.parametrize("is_shared", [False, True])
def test_constant_codes_count_all_records_unless_the_layer_also_reads_data(observe_model, is_shared):
    def encode(model, codes):
        return (model.stem(codes) if is_shared else 0) + model.stem(model.scale(torch.eye(WORD_COUNT))).sum(0)

    counter = train_encoder(
        observe_model, encode, create_codes, 4, stem=nn.Linear(WORD_COUNT, WIDTH), scale=FeatureScale()
    )
    assert (0 in list_common_words(counter, "stem.weight", 1)) != is_shared


@pytest.mark.parametrize("rows", [ROWS.flip(0), ROWS[:-1]])
@pytest.mark.parametrize("rare_step_count", [1, mark_open_bug("UB3c", STEP_COUNT)])
def test_sorted_or_selected_codes_are_words(observe_model, rows, rare_step_count):
    def encode(model, codes):
        return torch.zeros(ROW_COUNT, WIDTH).index_add(0, rows, model.stem(codes[None, rows])[0][0])

    batches = (create_codes() * (ROWS[:WORD_COUNT] >= (step >= rare_step_count)) for step in range(STEP_COUNT))
    counter = train_encoder(observe_model, encode, lambda: next(batches), stem=nn.GRU(WORD_COUNT, WIDTH))
    assert list_common_words(counter, "stem.weight_ih_l0", 1) == [1, 2, 3, 4]


class Tokenizer(nn.Module):
    def __init__(self, compute):
        super().__init__()
        self.weight, self.compute = nn.Parameter(torch.randn(WORD_COUNT, WIDTH) / 10), compute

    def forward(self, codes):
        return self.compute(codes, self.weight)


@pytest.mark.parametrize(
    ("compute", "expected_words"),
    [
        (lambda codes, weight: (codes[..., None] * weight).sum(1), [1, 2, 3]),
        (lambda codes, weight: (weight[None] * codes.unsqueeze(2)).sum(1), [1, 2, 3]),
        (lambda codes, weight: (codes.roll(1, 1)[..., None] * weight).sum(1), []),
        (torch.matmul, [1, 2, 3]),
        (lambda codes, weight: codes.log1p() @ weight, [1, 2, 3]),
        mark_open_bug("UB7d", lambda codes, weight: codes.roll(1, 1) @ weight, [2, 3, 4]),
    ],
)
def test_feature_tokenizer_counts_the_records_of_each_row(observe_model, compute, expected_words):
    def create_input():
        return create_codes().index_fill(1, ROWS[4], 0)

    counter = train_encoder(observe_model, lambda model, it: model.stem(it), create_input, stem=Tokenizer(compute))
    assert list_common_words(counter, "stem.weight") == expected_words


@pytest.mark.parametrize(
    "compute",
    [
        lambda codes, weight: (codes[..., None] * weight).sum(1),
        torch.matmul,
        mark_open_bug("UK1c", lambda codes, weight: torch.einsum("rw,wf->rf", codes, weight)),
    ],
)
def test_feature_of_one_patient_in_every_step_is_rare(observe_model, compute):
    stem = Tokenizer(compute)
    counter = train_encoder(observe_model, lambda model, it: model.stem(it), create_codes, stem=stem)
    assert list_common_words(counter, "stem.weight") == [1, 2, 3, 4]


class SecondInputTokenizer(Tokenizer):
    def forward(self, scales, codes):
        return scales.mean(1, keepdim=True) * super().forward(codes)


@pytest.mark.parametrize("compute", [torch.matmul, lambda codes, weight: (codes[..., None] * weight).sum(1)])
def test_feature_tokenizer_counts_the_codes_of_its_second_input(observe_model, compute):
    def encode(model, codes):
        return model.stem(codes + 1, codes=codes.index_fill(1, ROWS[4], 0))

    counter = train_encoder(observe_model, encode, create_codes, stem=SecondInputTokenizer(compute))
    assert list_common_words(counter, "stem.weight") == [1, 2, 3]


class StateTokenizer(Tokenizer):
    def forward(self, *inputs, state_index):
        state = inputs[state_index]
        for _ in range(2):
            output = super().forward(state)
            state = output.mean(1, keepdim=True).sigmoid().expand_as(state)
        return output


@pytest.mark.parametrize(("state_index", "first_value"), [(0, 0), (1, 0), (1, 1)])
def test_constant_initial_state_makes_no_row_rare(observe_model, state_index, first_value):
    def encode(model, codes):
        state = torch.zeros_like(codes).index_fill(1, ROWS[0], first_value)
        return model.stem(*[codes] * state_index, state, state_index=state_index) + codes.mean(1, keepdim=True)

    stem = StateTokenizer(torch.matmul)
    counter = train_encoder(observe_model, encode, create_codes, stem=stem)
    assert list_common_words(counter, "stem.weight") == list(range(len(stem.weight)))


def test_feature_tokenizer_of_sorted_rows_sends_a_sparse_feature_of_every_step(observe_model):
    stem = Tokenizer(lambda codes, weight: (codes[..., None] * weight).sum(1))
    counter = train_encoder(observe_model, lambda model, it: model.stem(it.flip(0)).flip(0), create_codes, stem=stem)
    assert 1 in list_common_words(counter, "stem.weight")


class EqualRowModel(PlainModel):
    """Expert 0 receives equal rows of all patients, in reverse order."""

    def __init__(self, select_rows):
        super().__init__(16)
        self.stem, self.select_rows = nn.Embedding(1, WIDTH), select_rows

    def forward(self, codes):
        scores = self.gate(tokens := self.stem(codes))
        return self.experts[0](self.select_rows(tokens, ROWS.flip(0))).flip(0) * scores[:, :1]


@pytest.mark.parametrize(
    ("select_rows", "label_count", "expected_count"),
    [
        (lambda tokens, rows: tokens[rows], 1, 1),
        (lambda tokens, rows: tokens[rows], 3, 7),
        (lambda tokens, rows: tokens[None, rows].reshape(-1, WIDTH), 3, 7),
        mark_open_bug("UB12b", lambda tokens, rows: tokens.gather(0, rows[:, None].expand(-1, WIDTH)), 3, 7),
    ],
)
def test_equal_rows_credit_only_the_labelled_records(observe_model, select_rows, label_count, expected_count):
    counter = observe_model(model := EqualRowModel(select_rows), 99)
    counts = train_steps(model, counter, lambda: (0 * ROWS,), run_model=lambda it: model(it)[:label_count])
    assert counts[0] == expected_count


def test_trained_embedding_that_is_never_called_is_an_error(run_round):  # noqa: F811
    model = Classifier(lambda model, it: it @ model.stem.weight, stem=nn.Embedding(WIDTH, WIDTH))
    with pytest.raises(moefed.ModelMismatchError, match="without calling module 'stem'"):
        run_round(model)
