"""What every patient's pass starts from, besides the state that `model_state` restores."""

import random
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial

import numpy as np
import torch
from torch.nn import Module

from moefed.torch.model.adapters import Adapter
from moefed.torch.model.binding import ModelBinding


def seed_generators(seed: int) -> None:
    """One stream of random numbers would make a patient's dropout depend on the patients before."""
    for generator in (torch.default_generator, *torch.cuda.default_generators):
        generator.manual_seed(seed)
    random.seed(seed)
    np.random.seed(seed >> 32)


def initialize_adapters(adapters: Iterable[Adapter], seed: int) -> None:
    """A delta is a noisy B times A, which reveals A's row space without noise. So A must not come from data."""
    generator = torch.Generator().manual_seed(seed)
    for adapter in (adapter for adapter in adapters if adapter.is_applied):
        a_matrix, b_matrix = (factor.weight.data for factor in adapter.list_factors())
        bound = a_matrix[0].numel() ** -0.5
        a_matrix.copy_(torch.empty(a_matrix.shape, device="cpu").uniform_(-bound, bound, generator=generator))
        b_matrix.zero_()


def list_statistic_modules(model: Module, binding: ModelBinding) -> list[Module]:
    """Return the modules that may compute with a batch's statistics in training mode, and with buffers otherwise."""
    layout = binding.layout
    parts = (part for group in (layout.gate, *layout.experts) for part in group.parts if part.is_statistic)
    owners = {binding.locations[part.name].module for part in parts if part.name in binding.locations}
    return [
        module
        for module in model.modules()
        if module in owners
        or hasattr(module, "track_running_stats")
        or (not any(module.children()) and any(buffer.is_floating_point() for buffer in module.buffers()))
    ]


@contextmanager
def hold_evaluation_mode(roots: list[Module]) -> Iterator[None]:
    """Put `roots` and their descendants into evaluation mode, which a callback's `train()` does not end."""
    modes = {module: module.training for root in roots for module in root.modules()}
    root_modes = [root.training for root in roots]
    for root in roots:
        root.eval()
    for module in modes:
        vars(module)["train"] = partial(_ignore_mode, module)
    yield
    for module in modes:
        del vars(module)["train"]
    for root, is_training in zip(roots, root_modes, strict=True):
        root.train(is_training)
    for module, is_training in modes.items():
        module.training = is_training


def _ignore_mode(module: Module, mode: bool = True) -> Module:
    return module
