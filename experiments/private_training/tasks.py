"""The federations whose accuracy run.py measures. "table", "labels" and "stay" are synthetic; features.py has the rest.

| Task | Data |
|---|---|
| images, text | Ten and 26 classes, skewed across the sites |
| table:P, notes:P | An outcome of P percent; the suffix "w" adds `pos_weight`. That of notes is WordNet's "artifact" |
| labels | Six outcomes of 2 to 30% |
| stay | A log-normal length of stay |
| finetune | MiniLM's last feed-forward layer as four experts, and a new classifier of HPO definitions |
"""

import copy
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from scipy.optimize import brentq
from scipy.special import expit
from sklearn.metrics import roc_auc_score
from torch import nn
from torch.nn import functional

from .simulate import EXPERT_COUNT, load_task


class Mixture(nn.Module):
    """Each expert keeps the `rows` of its last call, for batched_passes.py."""

    def mix_experts(self, inputs, outputs):
        scores, choices = self.gate(inputs).topk(2)
        for index in choices.unique().tolist():
            expert, (rows, ranks) = self.experts[index], torch.where(choices == index)
            expert.rows = rows
            outputs = outputs.index_add(0, rows, expert(inputs[rows]) * scores.softmax(1)[rows, ranks, None])
        return outputs


class Classifier(Mixture):
    def __init__(self, width, hidden_width, class_count, expert_count=EXPERT_COUNT):
        super().__init__()
        self.gate = nn.Linear(width, expert_count)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, hidden_width), nn.ReLU(), nn.Linear(hidden_width, class_count))
            for _ in range(expert_count)
        )

    def forward(self, inputs):
        return self.mix_experts(inputs, inputs.new_zeros(len(inputs), self.experts[0][2].out_features))


class UpcycledLayer(Mixture):
    def __init__(self, weights):
        super().__init__()
        up, down, self.norm = nn.Linear(384, 1536), nn.Linear(1536, 384), nn.LayerNorm(384, 1e-12)
        self.pooler, self.gate, self.classifier = nn.Linear(384, 384), nn.Linear(384, 4, False), nn.Linear(384, 10)
        nn.ModuleDict({"up": up, "down": down, "norm": self.norm, "pooler": self.pooler}).load_state_dict(weights)
        self.experts = nn.ModuleList(copy.deepcopy(nn.Sequential(up, nn.GELU(), down)) for _ in range(4))
        self.norm.requires_grad_(False), self.pooler.requires_grad_(False)
        nn.init.normal_(self.classifier.weight, std=0.02), nn.init.zeros_(self.classifier.bias)

    def forward(self, inputs):
        return self.classifier(self.pooler(self.norm(self.mix_experts(inputs, inputs))).tanh())


class Task(NamedTuple):
    create_model: Callable
    sites: list
    """Each site's inputs and targets, with one row for each patient."""
    test: tuple
    compute_losses: Callable
    """Takes the outputs and the targets, and returns each row's loss."""
    compute_metrics: Callable


def compute_outcome_losses(logits, targets, positive_weight):
    weight = torch.tensor(positive_weight)
    return functional.binary_cross_entropy_with_logits(logits, targets, pos_weight=weight, reduction="none").mean(1)


def measure_outcomes(logits, targets, positive_weight):
    """The sensitivity is at a risk above the prevalence, and the calibration is the mean risk over the prevalence."""
    risks, prevalences = (logits - math.log(positive_weight)).sigmoid(), targets.mean(0)
    return {
        "auc": roc_auc_score(targets, logits),
        "sensitivity": (((risks > prevalences) * targets).sum(0) / targets.sum(0)).mean(),
        "calibration": (risks.mean(0) / prevalences).mean(),
    }


def compute_squared_errors(outputs, targets):
    return (outputs - targets).square().mean(1)


def measure_regression(outputs, targets):
    error = compute_squared_errors(outputs, targets).mean()
    return {"r2": 1 - error / targets.var(), "calibration": outputs.mean() / targets.mean()}


def measure_accuracy(logits, labels):
    return {"accuracy": 100 * (logits.argmax(1) == labels).float().mean()}


def draw_sizes(generator, site_count):
    return np.clip(generator.lognormal(7, 0.9, site_count), 600, 15000).astype(int)


def draw_scores(generator, inputs):
    first, second, third = (inputs @ (row / np.linalg.norm(row)) for row in generator.standard_normal((3, 32)))
    return 1.4 * first + 0.7 * np.abs(second) + 0.4 * first * np.tanh(third)


def draw_outcomes(generator, inputs, prevalence):
    scores = draw_scores(generator, inputs)
    intercept = brentq(lambda offset: expit(scores + offset).mean() - prevalence, -20, 20)
    return generator.random(len(scores)) < expit(scores + intercept)


def create_outcome_task(directory, name, site_count, seed):
    generator, (kind, _, option) = np.random.default_rng([seed, 7]), name.partition(":")
    sizes = draw_sizes(generator, site_count) if site_count > 1 else np.array([2000])
    prevalence = float(option.removesuffix("w") or 1) / 100
    if kind == "notes":
        inputs, labels = (tensor.numpy() for tensor in torch.load(f"{directory}/text.pt"))
        negatives, positives = np.flatnonzero(labels != 3), generator.permutation(np.flatnonzero(labels == 3))
        positives = positives[: round(len(negatives) * prevalence / (1 - prevalence))]
        rows, test_size = generator.permutation(np.concatenate([negatives, positives])), 20_000
        inputs, targets = inputs[rows] - inputs[rows[:1000]].mean(0), labels[rows, None] == 3
        inputs /= inputs[:1000].std()
        sizes = (sizes * min(1, (len(rows) - test_size) / sizes.sum())).astype(int)
    else:
        inputs = generator.standard_normal((sizes.sum() + (test_size := 50_000), 32), np.float32)
        if kind == "stay":
            targets = np.exp(1.1 + 0.35 * draw_scores(generator, inputs) + generator.normal(0, 0.5, len(inputs)))
            targets = targets[:, None]
        else:
            prevalences = (0.02, 0.04, 0.08, 0.12, 0.2, 0.3) if kind == "labels" else (prevalence,)
            targets = np.stack([draw_outcomes(generator, inputs, share) for share in prevalences], 1)
    splits = (torch.tensor(array[: test_size + sizes.sum()]).float() for array in (inputs, targets))
    test, *sites = zip(*(tensor.split([test_size, *sizes]) for tensor in splits), strict=True)
    weight = (1 - prevalence) / prevalence if option.endswith("w") else 1.0
    functions = (partial(function, positive_weight=weight) for function in (compute_outcome_losses, measure_outcomes))
    functions = (compute_squared_errors, measure_regression) if kind == "stay" else functions
    return Task(partial(Classifier, inputs.shape[1], 16, targets.shape[1], 4), sites, test, *functions)


def create_task(directory, name, site_count, seed, hidden_width=32):
    if name in ("images", "text"):
        sites, [test], _, _ = load_task(directory, name, True, seed)
        create_model = partial(Classifier, 384, hidden_width, int(test[1].max()) + 1)
    elif name == "finetune":
        stored, generator = torch.load(f"{directory}/activations.pt"), np.random.default_rng(seed)
        test_rows, rows = np.split(generator.permutation(len(labels := stored["labels"])), [1500])
        shares = draw_sizes(generator, site_count)[:, None] * generator.dirichlet(np.ones(10), site_count)
        owners = torch.multinomial(torch.tensor(shares.T)[labels[rows]], 1, generator=torch.manual_seed(seed))[:, 0]
        groups = test_rows, *(rows[owners == site] for site in range(site_count))
        test, *sites = ((stored["inputs"][group], labels[group]) for group in groups)
        create_model = partial(UpcycledLayer, stored["weights"])
    else:
        return create_outcome_task(directory, name, site_count, seed)
    return Task(
        create_model, sites[:site_count], test, partial(functional.cross_entropy, reduction="none"), measure_accuracy
    )


@torch.no_grad()
def evaluate_model(task, model):
    outputs, targets = model(task.test[0]), task.test[1]
    metrics = task.compute_metrics(outputs, targets) | {"loss": task.compute_losses(outputs, targets).mean()}
    return {name: round(float(value), 4) for name, value in metrics.items()}
