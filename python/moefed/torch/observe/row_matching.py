"""Finds the tokens of the batch that a module received, when its caller passes it a subset such as `tokens[rows]`.

Each row of its input is looked up, by a hash of its values, in the tensors that hold the whole batch: the inputs of the
enclosing block, and the inputs and outputs of the block's other modules, such as its router. The values only locate a
row, and a row that they leave ambiguous credits no record, unless autograd has saved the indexes that selected it.
"""

import re
from collections.abc import Callable, Hashable
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.torch._compat import get_source_shape, read_saved_integer, read_saved_tensors
from moefed.torch.observe.batches import Batch, BatchTracker
from moefed.torch.observe.calls import Arguments, Keywords, list_tensors
from moefed.torch.observe.hooks import HookSet, copy_to_host
from moefed.torch.observe.layouts import Credits, TokenLayout
from moefed.usage import Indexes, Keys, rank_duplicates

ORDER_PRESERVING_NODE = re.compile("(View|UnsafeView|ReshapeAlias|Unsqueeze|Squeeze|Clone|ToCopy)Backward")


class RowSelection(NamedTuple):
    """A tensor has the elements of `source.reshape(shape)[indexes]`, where `source` is the result `source_id`."""

    source_id: Hashable
    shape: list[int]
    indexes: list[Tensor | None]


def _skip_reshapes(node: Any, result_index: int) -> tuple[Any, int]:
    while node is not None and ORDER_PRESERVING_NODE.match(node.name()):
        node, result_index = node.next_functions[0]
    return node, result_index


def _identify_result(node: Any, result_index: int) -> Hashable:
    """Return a value that a result shares only with its reshapes and copies, or None. It does not retain the graph."""
    node, result_index = _skip_reshapes(node, result_index)
    return None if node is None else (node.metadata.setdefault("moefed_node_id", object()), result_index)


def find_row_selection(tensor: Tensor) -> RowSelection | None:
    """Return the indexing of leading axes that computed `tensor`, if autograd has recorded one."""
    node, _ = _skip_reshapes(tensor.grad_fn, tensor.output_nr)
    name = "" if node is None else node.name()
    indexes: list[Tensor | None] = []
    if name == "IndexBackward0":
        indexes = read_saved_tensors(node, "indices")
    elif name in ("IndexSelectBackward0", "GatherBackward0") and read_saved_integer(node, "dim") == 0:
        saved = (index for index in read_saved_tensors(node, "index") if index is not None and index.ndim in (1, 2))
        # `RowHashes.find_tokens` checks that the first column of a gather's index selects whole rows.
        indexes = [index if index.ndim == 1 else index[:, 0] for index in saved]
    if not indexes:
        return None
    shape = get_source_shape(node)
    axis_count = sum(index.ndim if index is not None and index.itemsize == 1 else 1 for index in indexes)
    return RowSelection(_identify_result(*node.next_functions[0]), shape, indexes) if axis_count < len(shape) else None


@cache
def _create_multipliers(width: int, device: torch.device) -> Tensor:
    generator = torch.Generator(device).manual_seed(0)
    return torch.randint(2**62, (width,), generator=generator, device=device)


class RowHashes:
    """A hash of each vector along the last axis of a tensor. A token's hash is the sum of those of its vectors."""

    def __init__(self, tensor: Tensor) -> None:
        # Rounding to bfloat16 ignores an autocast between the two modules, and adding zero turns -0.0 into 0.0.
        bits = (tensor.detach().to(torch.bfloat16) + 0.0).view(torch.int16)
        self.shape, width = tensor.shape, tensor.shape[-1]
        # Rounding `width` up to a power of two bounds the cache if it differs in each batch.
        multipliers = _create_multipliers(1 << (width - 1).bit_length(), tensor.device)[:width]
        self._hashes = copy_to_host((bits * multipliers).sum(-1))
        self._sorted_tokens: dict[int, tuple[Keys, Indexes]] = {}
        self._result_id = _identify_result(tensor.grad_fn, tensor.output_nr)
        self._selection = find_row_selection(tensor)
        if self._selection is not None:
            indexes = [None if it is None else copy_to_host(it) for it in self._selection.indexes]
            self._selection = self._selection._replace(indexes=indexes)

    def _list_selected_vectors(self, subset: "RowHashes") -> Indexes | None:
        """Return the index here of each vector of `subset`, if that was computed by indexing this tensor."""
        selection = subset._selection
        if selection is None or self._result_id is None or selection.source_id != self._result_id:
            return None
        if selection.shape[-1] != self.shape[-1]:
            return None
        vectors = torch.arange(self._hashes.numel(), device="cpu").view(selection.shape[:-1])
        return vectors[tuple(slice(None) if it is None else it for it in selection.indexes)].numpy().reshape(-1)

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
        if (starts == ends).any():
            return None
        has_equal_vectors = vectors_per_token == 1 and (ends - starts > 1).any()
        if has_equal_vectors and (vectors := self._list_selected_vectors(subset)) is not None:
            selected_starts = np.argsort(order)[vectors[tokens]]
            if (hashes[selected_starts] == queries).all():
                starts, ends = selected_starts, selected_starts + 1
        return RowMatch(self, order, starts, ends)


class RowMatch:
    """Token `i` of a subset equals each of the tokens `order[starts[i]:ends[i]]` of `source`."""

    def __init__(self, source: RowHashes, order: Indexes, starts: Indexes, ends: Indexes) -> None:
        self._source, self._order, self._starts, self._ends = source, order, starts, ends
        self.token_count = len(order)

    def locate_tokens(self, layout: TokenLayout) -> Credits:
        """A token is unambiguous if the subset has all of the tokens that equal it, or those have the same records."""
        starts, ends = self._starts, self._ends
        credits = layout.locate_tokens(self.token_count, self._source.shape, self._order)
        change_counts = np.append(0, (credits.keys[1:] != credits.keys[:-1]).any(1).cumsum())
        is_known = (np.bincount(starts)[starts] == ends - starts) | (change_counts[starts] == change_counts[ends - 1])
        indexes = np.minimum(starts + rank_duplicates(starts), ends - 1)[is_known]
        positions = None if credits.positions is None else credits.positions[indexes]
        return Credits(is_known, credits.keys[indexes], credits.rows[indexes], positions)


class RowSources:
    """Hashes the whole-batch tensors of the block at `path`, while `needs_records` is true for its experts."""

    def __init__(
        self,
        model: Module,
        path: str,
        children: list[str],
        hooks: HookSet,
        batches: BatchTracker,
        needs_records: Callable[[], bool],
    ) -> None:
        self.path = path
        self._batches, self._needs_records = batches, needs_records
        self._keys = [(self, source) for source in (path, *children)]
        batches.observe_inputs(path, lambda tensors: self._hash_tensors(path, *tensors.values()))
        for child in children:
            hash_tensors = partial(self._hash_tensors, child)
            hooks.observe_output(model.get_submodule(child), _select_tensors, hash_tensors, select_output=None)

    def is_needed(self, batch: Batch) -> bool:
        if self not in batch.cache:
            batch.cache[self] = self._needs_records()
        return bool(batch.cache[self])

    def _hash_tensors(self, source: str, *tensors: Tensor) -> None:
        if self.is_needed(batch := self._batches.get_batch()):
            batch.cache[self, source] = [RowHashes(tensor) for tensor in filter(is_hashable, tensors)]

    def create_matcher(
        self, layout: TokenLayout, inputs: Tensor | None, token_count: int
    ) -> Callable[[Indexes], RowMatch | None]:
        """Return a function that finds tokens of `inputs` in one source, if possible one with the whole batch."""
        if inputs is None or not is_hashable(inputs):
            return lambda _: None
        subset, sources = RowHashes(inputs), [it for key in self._keys for it in layout.batch.cache.get(key, ())]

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
