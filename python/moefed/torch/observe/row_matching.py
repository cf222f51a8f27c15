"""Finds the tokens of the batch that a module received, when its caller passes it a subset such as `tokens[rows]`.

Each row of its input is looked up, by a hash of its values, in the tensors that hold the whole batch: the inputs of the
enclosing block, and the inputs and outputs of the block's other modules, such as its router. The values only locate a
row, and a row that they leave ambiguous credits no record.
"""

from collections.abc import Callable, Hashable
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.torch.observe.batches import BatchTracker
from moefed.torch.observe.calls import Arguments, Keywords, list_tensors
from moefed.torch.observe.hooks import HookSet, copy_to_host
from moefed.torch.observe.layouts import Credits, Origin, TokenLayout
from moefed.usage import Indexes, Keys, rank_duplicates


@cache
def _create_multipliers(width: int, device: torch.device) -> Tensor:
    generator = torch.Generator(device).manual_seed(0)
    return torch.randint(2**62, (width,), generator=generator, device=device)


class RowHashes:
    """A hash of each vector along the last axis of a tensor. A token's hash is the sum of those of its vectors."""

    def __init__(self, tensor: Tensor, name: Hashable = None, projection: Tensor | None = None) -> None:
        # Rounding to bfloat16 ignores an autocast between the two modules, and adding zero turns -0.0 into 0.0.
        bits = (tensor.detach().to(torch.bfloat16) + 0.0).view(torch.int16)
        self.name, self.projection, self.shape = name, projection, tensor.shape
        self._hashes = copy_to_host((bits * _create_multipliers(tensor.shape[-1], tensor.device)).sum(-1))
        self._sorted_tokens: dict[int, tuple[Keys, Indexes]] = {}

    def _hash_tokens(self, vectors_per_token: int) -> Keys:
        hashes: Keys = self._hashes.numpy().reshape(-1, vectors_per_token).sum(-1)
        return hashes

    def find_tokens(self, subset: "RowHashes", token_count: int, tokens: Indexes) -> "RowMatch | None":
        """Look up `tokens` of the `token_count` in `subset`. Return None unless all are here."""
        vectors_per_token, remainder = divmod(subset._hashes.numel(), token_count)
        if remainder or not vectors_per_token or self.shape[-1] != subset.shape[-1]:
            return None
        if self._hashes.numel() % vectors_per_token:
            return None
        if vectors_per_token not in self._sorted_tokens:
            hashes = self._hash_tokens(vectors_per_token)
            order = np.argsort(hashes, kind="stable")
            self._sorted_tokens[vectors_per_token] = hashes[order], order
        hashes, order = self._sorted_tokens[vectors_per_token]
        queries = subset._hash_tokens(vectors_per_token)[tokens]
        starts, ends = np.searchsorted(hashes, queries), np.searchsorted(hashes, queries, "right")
        return None if (starts == ends).any() else RowMatch(self, order, starts, ends)


class RowMatch:
    """Token `i` of a subset equals each of the tokens `order[starts[i]:ends[i]]` of `source`."""

    def __init__(self, source: RowHashes, order: Indexes, starts: Indexes, ends: Indexes) -> None:
        self._source, self._order, self._starts, self._ends = source, order, starts, ends
        self.token_count = len(order)

    def locate_tokens(self, layout: TokenLayout, origin: Origin) -> Credits | None:
        """A token is unambiguous if the subset has all of the tokens that equal it, or those have the same records."""
        source, starts, ends = self._source, self._starts, self._ends
        origin = origin._replace(source=source.name)
        credits = layout.locate_tokens(origin, self.token_count, source.shape, source.projection, self._order)
        if credits is None:
            return None
        change_counts = np.append(0, (credits.keys[1:] != credits.keys[:-1]).any(1).cumsum())
        is_known = (np.bincount(starts)[starts] == ends - starts) | (change_counts[starts] == change_counts[ends - 1])
        indexes = np.minimum(starts + rank_duplicates(starts), ends - 1)[is_known]
        positions = None if credits.positions is None else credits.positions[indexes]
        return Credits(is_known, credits.keys[indexes], positions)


class RowSources:
    """Hashes the whole-batch tensors of the block at `path`, while one of its `consumers` still needs records."""

    def __init__(self, model: Module, path: str, children: list[str], hooks: HookSet, batches: BatchTracker) -> None:
        self.path = path
        self.consumers: list[Callable[[], bool]] = []
        self._batches = batches
        self._keys = [(path, source) for source in (path, *children)]
        batches.observe_inputs(path, lambda tensors: self._hash_tensors((path, path), *tensors.values()))
        for child in children:
            hash_tensors = partial(self._hash_tensors, (path, child))
            hooks.observe_output(model.get_submodule(child), _select_tensors, hash_tensors, select_output=None)

    def _hash_tensors(self, key: tuple[str, str], *tensors: Tensor) -> None:
        if any(needs_records() for needs_records in self.consumers):
            batch = self._batches.get_batch()
            batch.row_hashes[key] = [
                RowHashes(tensor, (key[1], index), batch.project_tensor(tensor))
                for index, tensor in enumerate(filter(is_hashable, tensors))
            ]

    def create_matcher(
        self, layout: TokenLayout, inputs: Tensor | None, token_count: int
    ) -> Callable[[Indexes], RowMatch | None]:
        """Return a function that finds tokens of `inputs` in one source, if possible one with the whole batch."""
        if inputs is None or not is_hashable(inputs):
            return lambda _: None
        subset, sources = RowHashes(inputs), [it for key in self._keys for it in layout.batch.row_hashes.get(key, ())]

        def find_match(tokens: Indexes) -> RowMatch | None:
            match = None
            for match in filter(None, (source.find_tokens(subset, token_count, tokens) for source in sources)):
                if layout.is_divisible(match.token_count):
                    break
            return match

        return find_match


def is_hashable(tensor: Tensor) -> bool:
    return tensor.ndim > 1 and tensor.layout == torch.strided and not tensor.is_nested


def _select_tensors(arguments: Arguments, keywords: Keywords, output: Any) -> list[Tensor]:
    return list_tensors([arguments, keywords, output])
