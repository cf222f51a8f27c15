"""A fused model, and helpers for the tests that observe a model without a cluster."""

import re

import torch
from torch import nn

import moefed.usage
from moefed.layout import Group, Layout
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.routing import TokenCounter
from plain_model import EXPERT_COUNT, WIDTH

ALL_ROWS = {"": "all_rows"}
ROW_COUNT = 8
CHOICES = torch.tensor([1] + [0] * (ROW_COUNT - 1))
"""Only the first row reaches expert 1."""


class FusedExperts(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(EXPERT_COUNT, WIDTH, WIDTH))

    def forward(self, tokens, indexes, weights):
        weights = weights * (indexes == indexes % EXPERT_COUNT)
        return torch.einsum("td,tkdf,tk->tf", tokens, self.weight[indexes % EXPERT_COUNT], weights)


class FusedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate, self.experts = nn.Linear(WIDTH, EXPERT_COUNT), FusedExperts()

    def forward(self, tokens, choices):
        rows, indexes = tokens.reshape(-1, WIDTH), choices.reshape(-1, 1)
        return self.experts(rows, indexes, self.gate(rows).softmax(-1).gather(1, indexes)).view_as(tokens)


class Network(nn.Module):
    """A layer of experts and `modules`, whose forward pass is `compute(self, *arguments)`."""

    def __init__(self, compute, **modules):
        super().__init__()
        self.compute = compute
        for name, module in ({"moe": FusedModel()} | modules).items():
            self.add_module(name, module)

    def forward(self, inputs, *others):
        return self.compute(self, inputs, *others)

    def route(self, tokens):
        return self.moe(tokens, CHOICES[: len(tokens)].view(-1, *[1] * (tokens.ndim - 2)).expand(tokens.shape[:-1]))


def train_steps(model, counter, create_arguments, step_count=3, run_model=None):
    """The first row is always patient 0's, and the others are new in each step. Return the counts of records."""
    for step in range(step_count):
        counter.add_records([0, *range(1 + step * (ROW_COUNT - 1), 1 + (step + 1) * (ROW_COUNT - 1))])
        (run_model or model)(*create_arguments()).square().mean().backward()
        take_step(model)
    return read_record_counts(counter)


def read_record_counts(counter):
    """Return the records of each trained expert, and of each trained shared module."""
    usage = counter.read_usage()
    keys = {expert: [expert] for expert in usage.token_counts}
    for name in usage.has_gradient.keys() & counter.shared.groups.keys():
        keys.setdefault(name.rpartition(".")[0] or name, []).append(name)
    return {key: moefed.usage.count_records(usage.get_record_sets(*names)) for key, names in keys.items()}


def create_features():
    return (torch.randn(ROW_COUNT, ROW_COUNT, WIDTH),)


def create_layout(model):
    """Each module with a `gate` and `experts` is a layer, and every other floating-point tensor is shared."""
    state = {name: tensor for name, tensor in model.state_dict().items() if tensor.is_floating_point()}
    prefixes = [name.removesuffix("gate.weight") for name in state if name.endswith("gate.weight")]
    groups = {key: [] for key in ("gate", *range(EXPERT_COUNT * len(prefixes)))}

    def add_part(key, name, row, shape, role, first_expert=0):
        part = {"name": name if row is None else f"{name}[{row}]", "tensor_name": name, "row": row, "shape": shape}
        role = {"kind": role, "first_expert": first_expert}
        groups[key].append(part | {"dtype": "F32", "role": role, "word_count": 0, "is_statistic": False})

    for name, tensor in state.items():
        if not (match := re.match(r"(.*?)\b(gate|experts)\.([0-9]*)", name)):
            add_part("gate", name, None, tensor.shape, "shared")
            continue
        first_expert = EXPERT_COUNT * prefixes.index(match[1])
        if match[2] == "gate":
            add_part("gate", name, None, tensor.shape, "router", first_expert)
        elif match[3]:
            add_part(first_expert + int(match[3]), name, None, tensor.shape, "expert")
        else:
            for row in range(EXPERT_COUNT):
                add_part(first_expert + row, name, row, tensor.shape[1:], "fused_experts")
    gate, *experts = (Group.from_json({"parts": parts, "stripes": []}) for parts in groups.values())
    return Layout(gate, tuple(experts), Group((), (), 0))


def create_counter(model, limit=0, description=None, is_manual=False, layout=None, shared=ALL_ROWS):
    binding = ModelBinding(model, layout or create_layout(model))
    return TokenCounter(binding, limit, limit, description, is_manual, shared)


def take_step(model):
    torch.optim.SGD(model.parameters(), lr=0.001).step()
    model.zero_grad()


def count_records(counter):
    """Return each trained expert's distinct records and distinct (record, position) pairs."""
    usage = counter.read_usage()
    return {expert: tuple(map(len, usage.get_record_sets(expert).values())) for expert in usage.token_counts}
