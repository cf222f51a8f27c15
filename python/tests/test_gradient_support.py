"""A row or a column of a shared matrix is sent only if 8 patients have provably trained it. No cluster is needed."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from moefed.torch import ModelDescription
from observed_models import Network, take_step
from plain_model import WIDTH
from test_adapters import add_adapters

CODE_COUNT, BATCH_SIZE = 12, 16
COMMON_CODE, RARE_CODE = 1, 7


def encode(codes):
    return nn.functional.one_hot(codes, CODE_COUNT).float()


def create_matrix():
    return nn.ParameterList([torch.randn(CODE_COUNT, WIDTH)])


def look_up_sorted(stem, codes):
    return stem[0][codes.sort(0).values]


LAYERS = {
    "embedding": (lambda: nn.Embedding(CODE_COUNT, WIDTH), lambda stem, codes: stem(codes), 0),
    "sparse embedding": (lambda: nn.Embedding(CODE_COUNT, WIDTH, sparse=True), lambda stem, codes: stem(codes), 0),
    "bag": (lambda: nn.EmbeddingBag(CODE_COUNT, WIDTH), lambda stem, codes: stem(codes), 0),
    "flat bag": (
        lambda: nn.EmbeddingBag(CODE_COUNT, WIDTH),
        lambda stem, codes: stem(codes.flatten(), offsets=torch.arange(len(codes)) * codes.shape[1]),
        0,
    ),
    "linear": (lambda: nn.Linear(CODE_COUNT, WIDTH), lambda stem, codes: stem(encode(codes)), 1),
    "flat linear": (
        lambda: nn.Linear(CODE_COUNT, WIDTH),
        lambda stem, codes: stem(encode(codes.flatten())).view(*codes.shape, -1),
        1,
    ),
    "convolution": (lambda: nn.Conv1d(CODE_COUNT, WIDTH, 1), lambda stem, codes: stem(encode(codes).mT).mT, 1),
}
MATRICES = {
    "product": (create_matrix, lambda stem, codes: encode(codes) @ stem[0], 0),
    "einsum": (create_matrix, lambda stem, codes: torch.einsum("rpc,cw->rpw", encode(codes), stem[0]), 0),
    "sorted lookup": (create_matrix, look_up_sorted, 0),
    "uncalled layer": (lambda: nn.Linear(CODE_COUNT, WIDTH), lambda stem, codes: encode(codes) @ stem.weight.T, 1),
    "recurrence": (lambda: nn.GRU(CODE_COUNT, WIDTH, batch_first=True), lambda stem, codes: stem(encode(codes))[0], 1),
}


def create_model(create_stem, run_stem):
    torch.manual_seed(0)

    def compute(model, codes):
        tokens = run_stem(model.stem, codes)
        return model.moe(tokens, torch.zeros(tokens.shape[:-1], dtype=torch.long))

    return Network(compute, stem=create_stem())


def train_codes(model, counter, step_count, rare_rows=1, run_model=None, penalty=0.0, first_step=0, applies=True):
    """In each step, patient 0 has `rare_rows` rows with the rare code. All other rows are new patients'."""
    for step in range(first_step, first_step + step_count):
        ids, codes = torch.arange(BATCH_SIZE) + BATCH_SIZE * step + 1, torch.full((BATCH_SIZE, 3), COMMON_CODE)
        ids[:rare_rows], codes[:rare_rows] = 0, RARE_CODE
        counter.add_records(ids)
        loss = (run_model or model)(codes).square().mean()
        (loss + penalty * sum(tensor.square().sum() for tensor in model.parameters()) if penalty else loss).backward()
        take_step(model) if applies else model.zero_grad()


def train_new_patients(model, counter, step_count, run_model=None):
    """Only the first step has the rare code."""
    train_codes(model, counter, 1, run_model=run_model)
    train_codes(model, counter, step_count - 1, rare_rows=0, run_model=run_model, first_step=1)


def list_common_codes(counter, axis):
    usage = counter.read_usage()
    name = min(
        name
        for name, other in usage.sparse_indexes
        if name.startswith("stem") and other == axis and len(usage.common_indexes[name, axis]) == CODE_COUNT
    )
    return np.flatnonzero(usage.common_indexes[name, axis]).tolist()


@pytest.mark.parametrize("kind", LAYERS)
@pytest.mark.parametrize(("step_count", "rare_rows", "penalty"), [(1, 1, 0), (10, 9, 0), (10, 1, 0.1)])
def test_layer_sends_common_codes_after_one_step_and_never_one_patients(
    observe_model, kind, step_count, rare_rows, penalty
):
    *stem, axis = LAYERS[kind]
    counter = observe_model(model := create_model(*stem), 64)
    train_codes(model, counter, step_count, rare_rows, penalty=0 if "sparse" in kind else penalty)
    # 7 rows a step do not prove 8 patients beside one who has 9.
    assert list_common_codes(counter, axis) == [COMMON_CODE] * (rare_rows == 1)


@pytest.mark.parametrize("kind", MATRICES)
@pytest.mark.parametrize("step_count", [7, 8])
def test_other_matrix_needs_eight_passes_on_different_patients(observe_model, kind, step_count):
    *stem, axis = MATRICES[kind]
    train_new_patients(model := create_model(*stem), counter := observe_model(model, 64), step_count)
    assert list_common_codes(counter, axis) == [COMMON_CODE] * (step_count == 8)


@pytest.mark.parametrize("kind", MATRICES)
def test_patient_who_is_in_every_step_makes_no_code_common(observe_model, kind):
    *stem, axis = MATRICES[kind]
    train_codes(model := create_model(*stem), counter := observe_model(model, 64), 20)
    assert RARE_CODE not in list_common_codes(counter, axis)


@pytest.mark.parametrize("case", [LAYERS["linear"], MATRICES["product"]])
@pytest.mark.parametrize("variant", ["compiled", "checkpointed", "writer"])
def test_counts_do_not_depend_on_how_the_model_runs(observe_model, case, variant):
    counter = observe_model(model := create_model(*case[:2]), 64)
    if variant == "writer":
        train_codes(model, counter, 1, applies=False)
        train_codes(model, counter, 7, rare_rows=0, first_step=1, applies=False)
    elif variant == "compiled":
        train_new_patients(model, counter, 8, torch.compile(model, fullgraph=True, backend="aot_eager"))
    else:
        train_new_patients(model, counter, 8, lambda codes: checkpoint(model, codes, use_reentrant=False))
    assert list_common_codes(counter, case[2]) == [COMMON_CODE]


def test_adapter_has_the_columns_of_its_layer(observe_model):
    counter = observe_model(model := create_model(*LAYERS["linear"][:2]), 64)
    add_adapters(model, {"target_modules": ["stem"]})
    train_codes(model, counter, 2)
    assert list_common_codes(counter, 1) == [COMMON_CODE]


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_discarded_gradients_and_undone_steps_prove_nothing(observe_model, is_rolled_back):
    counter = observe_model(model := create_model(*LAYERS["embedding"][:2]), 64)
    counter.reset_counts()
    counter.guard_weights(True)
    train_codes(model, counter, 1)
    state = copy.deepcopy(model.state_dict())
    counter.add_records(range(100, 100 + BATCH_SIZE))
    model(torch.full((BATCH_SIZE, 3), RARE_CODE)).sum().backward()
    if is_rolled_back:
        take_step(model)
        assert list_common_codes(counter, 0) == [COMMON_CODE, RARE_CODE]
        model.load_state_dict(state)
    model.zero_grad()
    train_codes(model, counter, 1, first_step=1)
    assert list_common_codes(counter, 0) == [COMMON_CODE]


def test_dense_layer_and_position_table_are_sent_whole(observe_model):
    model = Network(lambda model, rows: model.route(model.stem(rows) + model.table[0][:2]))
    model.stem, model.table = nn.Linear(WIDTH, WIDTH), create_matrix()
    counter = observe_model(model, 64, ModelDescription(position_tables=["table"]))
    counter.add_records(["a"])
    model(torch.randn(1, 2, WIDTH)).square().sum().backward()
    take_step(model)
    assert counter.read_usage().sparse_indexes == {}
