"""Seeded random models and batch layouts, against one backward pass per record. MOEFED_TEST_SEEDS sets their number."""

import copy
import os
import random
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from moefed.torch import ModelDescription
from moefed.usage import hash_identifiers
from observed_models import FusedExperts
from plain_model import EXPERT_COUNT, WIDTH

SEED_COUNT = int(os.environ.get("MOEFED_TEST_SEEDS", 200))
STEP_COUNT = 3
OPTIONS = {
    "input": ["features", "words", "few words", "bytes"],
    "stem": ["none", "linear", "attention", "no_grad", "sorted recurrence", "square mask"],
    "experts": ["fused", "modules", "sorted modules", "dense"],
    "routes_rows": [False, False, True],
    "choice_count": [1, 2],
    "layer_count": [1, 2],
    "layout": ["batch first", "flat", "transposed", "flat transposed", "sequence-first input"],
    "checkpoint": [None, None, "reentrant", "non-reentrant"],
    "identifiers": ["distinct", "repeated", "packed"],
    "row_count": [1, 2, 4, 8],
    "position_count": [1, 2, 4, 8],
    "micro_batch_count": [1, 1, 2],
    "has_equal_rows": [False, False, True],
    "has_padding": [False, True],
    "has_images": [False, True],
    "calls_forward": [False, True],
}


class Layer(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.gate = kind, nn.Linear(WIDTH, EXPERT_COUNT)
        modules = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))
        self.experts = FusedExperts() if kind == "fused" else modules

    def forward(self, inputs, choices):
        tokens, choices = inputs.reshape(-1, WIDTH), choices.flatten(0, -2)
        weights = self.gate(tokens).softmax(-1).gather(1, choices)
        if self.kind == "fused":
            return inputs + self.experts(tokens, choices, weights).view_as(inputs)
        output = tokens
        for index, expert in enumerate(self.experts):
            rows, ranks = torch.where(choices == index)
            if self.kind == "sorted modules":
                order = weights[rows, ranks].argsort()
                rows, ranks = rows[order], ranks[order]
            values = expert(tokens)[rows] if self.kind == "dense" else expert(tokens[rows])
            output = output.index_add(0, rows, values * weights[rows, ranks, None])
        return output.view_as(inputs)


class RandomModel(nn.Module):
    def __init__(self, case):
        super().__init__()
        self.case = case
        self.embedding, self.image_encoder = nn.Embedding(1000, WIDTH), nn.Linear(3, WIDTH)
        self.linear = nn.Linear(WIDTH, WIDTH)
        self.attention = nn.MultiheadAttention(WIDTH, 2, batch_first=True)
        self.recurrence = nn.GRU(WIDTH, WIDTH, batch_first=True)
        self.layers = nn.ModuleList(Layer(case.experts) for _ in range(case.layer_count))

    def run_stem(self, tokens, causal_mask, order):
        match self.case.stem:
            case "linear":
                return self.linear(tokens)
            case "attention":
                return tokens + self.attention(tokens, tokens, tokens, need_weights=False)[0]
            case "no_grad":
                with torch.no_grad():
                    return self.linear(tokens)
            case "sorted recurrence":
                return self.recurrence(tokens[order])[0][order.argsort()]
        return causal_mask @ tokens if self.case.stem == "square mask" else tokens

    def forward(self, inputs, choices, causal_mask, order, patches, patch_tokens):
        case = self.case
        inputs = inputs.transpose(0, 1) if case.layout == "sequence-first input" else inputs
        tokens = self.embedding(inputs) if "words" in case.input else inputs / 2 ** (8 * (case.input == "bytes"))
        tokens = self.run_stem(tokens, causal_mask, order)
        if len(patches):
            tokens = tokens.flatten(0, 1).index_add(0, patch_tokens, self.image_encoder(patches)).view_as(tokens)
        if is_transposed := case.layout not in ("batch first", "flat"):
            tokens, choices = tokens.transpose(0, 1), choices.transpose(0, 1)
        hidden = tokens.flatten(0, 1) if "flat" in case.layout else tokens
        for layer in self.layers:
            if case.checkpoint:
                hidden = hidden + torch.zeros((), requires_grad=True)
                hidden = checkpoint(layer, hidden, choices, use_reentrant=case.checkpoint == "reentrant")
            else:
                hidden = layer(hidden, choices)
        return hidden.view_as(tokens).transpose(0, int(is_transposed))


def create_micro_batch(case, first_id):
    """Return the model's arguments, and each token's record and whether it is real."""
    shape = row_count, position_count = case.row_count, case.position_count
    inputs = {
        "features": torch.randn(*shape, WIDTH),
        "words": torch.randperm(1000)[: row_count * position_count].view(shape),
        "few words": torch.randint(3, shape),
        "bytes": torch.randint(1, 256, (*shape, WIDTH), dtype=torch.uint8),
    }[case.input]
    if case.has_equal_rows:
        inputs[-1] = inputs[0]
    scores = torch.rand(row_count, 1 if case.routes_rows else position_count, EXPERT_COUNT).expand(*shape, -1)
    records = {
        "distinct": torch.arange(row_count)[:, None].expand(shape) + first_id,
        "repeated": torch.randint(5, (row_count, 1)).expand(shape),
        "packed": (torch.rand(shape) < 0.4).flatten().cumsum(0).view(shape) + first_id,
    }[case.identifiers]
    lengths = torch.randint(1 if case.has_padding else position_count, position_count + 1, (row_count, 1))
    # As many patches as rows, which belong to one or two of them.
    patch_tokens = torch.randint(row_count * position_count, (2,))[torch.randint(2, (row_count * case.has_images,))]
    arguments = (
        inputs.transpose(0, 1) if case.layout == "sequence-first input" else inputs,
        scores.topk(case.choice_count).indices,
        torch.ones(position_count, position_count).tril(),
        torch.arange(row_count).roll(1),
        torch.randn(len(patch_tokens), 3),
        patch_tokens,
    )
    return arguments, records, torch.arange(position_count) < lengths


def add_reference_records(reference, arguments, records, is_real, expected_records):
    """Add each record to the experts whose parameters its own loss gives a gradient."""
    for record in records[is_real].unique().tolist():
        reference.zero_grad()
        (reference(*arguments) * torch.rand(WIDTH))[is_real & (records == record)].sum().backward()
        gradients = {}
        for index in range(EXPERT_COUNT * len(reference.layers)):
            experts, row = reference.layers[index // EXPERT_COUNT].experts, index % EXPERT_COUNT
            is_fused = isinstance(experts, FusedExperts)
            gradients[index] = experts.weight.grad[row] if is_fused else experts[row].weight.grad
        for key, gradient in gradients.items():
            if gradient is not None and gradient.any():
                expected_records[key].add(int(hash_identifiers([record])[0]))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_counted_records_are_those_whose_own_backward_pass_reaches_the_parameters(observe_model, seed):
    torch.manual_seed(seed)
    generator = random.Random(seed)
    case = SimpleNamespace(**{name: generator.choice(values) for name, values in OPTIONS.items()})
    print(case)
    reference = copy.deepcopy(model := RandomModel(case))
    token_order = "batch_first" if case.layout in ("batch first", "flat") else "sequence_first"
    description = ModelDescription(
        batch_axis=int(case.layout == "sequence-first input"), token_orders={"*": token_order}
    )
    counter, expected_records, expected_counts = observe_model(model, 1000, description), defaultdict(set), Counter()
    for step in range(STEP_COUNT):
        batches = [create_micro_batch(case, 1000 * step + 100 * index) for index in range(case.micro_batch_count)]
        ids = torch.cat([records for _, records, _ in batches])
        counter.add_records(ids if case.identifiers == "packed" else ids[:, 0])
        for arguments, records, is_real in batches:
            output = (model.forward if case.calls_forward else model)(*arguments)
            (output * torch.rand(WIDTH))[is_real].sum().backward()
            add_reference_records(reference, arguments, records, is_real, expected_records)
            for layer in range(case.layer_count):
                expected_counts.update((arguments[1][is_real] + layer * EXPERT_COUNT).flatten().tolist())
        torch.optim.SGD(model.parameters(), lr=0).step()
        model.zero_grad()
    usage = counter.read_usage()
    assert usage.token_counts == expected_counts
    may_be_ambiguous = case.experts != "fused" and (case.has_equal_rows or case.input == "few words")
    for expert in expected_counts:
        counted = set(usage.get_record_sets(expert)["records"].tolist())
        assert counted <= expected_records[expert] if may_be_ambiguous else counted == expected_records[expert], expert
