"""Finds the tokens of the batch that a module received, when its caller passes it a subset such as `tokens[rows]`.

Each row of its input is looked up, by a hash of its values, in the tensors that hold the whole batch: the inputs of the
enclosing block, and the inputs and outputs of the block's other modules, such as its router. The values only locate a
row, and a row that they leave ambiguous credits no record, unless autograd has saved the indexes that selected it.
"""

from collections.abc import Callable, Hashable
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.torch.observe.batches import Batch, BatchTracker
from moefed.torch.observe.calls import Arguments, Keywords, list_tensors
from moefed.torch.observe.forward_pass import TokenLocator
from moefed.torch.observe.graph_uses import depends_on_node, find_row_selection, identify_result
from moefed.torch.observe.hooks import HookSet, copy_to_host
from moefed.torch.observe.layouts import Credits, Origin, TokenLayout
from moefed.usage import Indexes, Keys, rank_duplicates

INDEX_DTYPES = (torch.int64, torch.int32)
INDEX_INPUTS_KEY = ("", "index inputs")


@cache
def _create_multipliers(width: int, device: torch.device) -> Tensor:
    generator = torch.Generator(device).manual_seed(0)
    return torch.randint(2**62, (width,), generator=generator, device=device)


class RowHashes:
    """A hash of each vector along the last axis of a tensor. A token's hash is the sum of those of its vectors."""

    def __init__(
        self, tensor: Tensor, name: Hashable = None, projection: Tensor | None = None, *, is_index: bool = False
    ) -> None:
        # Rounding to bfloat16 ignores an autocast between the two modules, and adding zero turns -0.0 into 0.0.
        bits = tensor if is_index else (tensor.detach().to(torch.bfloat16) + 0.0).view(torch.int16)
        self.name, self.projection, self.shape = name, projection, tensor.shape
        width = tensor.shape[-1]
        # Rounding `width` up to a power of two bounds the cache if it differs in each batch.
        multipliers = _create_multipliers(1 << (width - 1).bit_length(), tensor.device)[:width]
        self._hashes = copy_to_host((bits * multipliers).sum(-1))
        self._sorted_tokens: dict[int, tuple[Keys, Indexes]] = {}
        self._result_id, self._selection = identify_result(tensor), find_row_selection(tensor)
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
            starts = np.argsort(order)[vectors[tokens]]
            ends = starts + 1
        return RowMatch(self, order, starts, ends)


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


class WordMatcher:
    """Finds an embedding's rows of words, such as `notes[rows, :length]`, in a model's input that they depend on."""

    def __init__(self, batches: BatchTracker) -> None:
        self._batches = batches
        self._source_names: set[Hashable] = set()
        """The inputs on which the words have depended in a replay."""
        batches.observe_inputs("", self._hash_inputs)

    def _hash_inputs(self, tensors: dict[str, Tensor]) -> None:
        batch = self._batches.get_batch()
        if INDEX_INPUTS_KEY not in batch.row_hashes and not isinstance(batch.record_keys, str):
            batch.row_hashes[INDEX_INPUTS_KEY] = []
            for name, tensor in tensors.items():
                if tensor.dtype in INDEX_DTYPES and is_hashable(tensor):
                    hashes = RowHashes(tensor, (INDEX_INPUTS_KEY, name), batch.project_tensor(tensor), is_index=True)
                    batch.row_hashes[INDEX_INPUTS_KEY].append(hashes)
                    batch.index_inputs[hashes.name] = tensor.clone()

    def create_locator(self, layout: TokenLayout, words: Tensor, projection: Tensor | None) -> TokenLocator | None:
        """Return a locator of the elements of `words`, whose `projection` is set in a replay."""
        sources: list[RowHashes] = layout.batch.row_hashes.get(INDEX_INPUTS_KEY, [])
        if not (words.ndim and words.numel()):
            return None
        length, inputs = words.shape[-1], layout.batch.index_inputs
        sources = [it for it in sources if it.shape[-1] == length] + [
            RowHashes(inputs[it.name][..., :length], it.name, it.projection, is_index=True)
            for it in sources
            if it.shape[-1] > length
        ]
        if not sources:
            return None
        self._record_dependencies(layout.batch, sources, projection)
        rows = words.reshape(-1, words.shape[-1])
        subset, row_count = RowHashes(rows, is_index=True), len(rows)

        def locate_words(tokens: Indexes) -> Credits | None:
            for source in sources:
                match = source.find_tokens(subset, row_count, np.arange(row_count))
                if match is None or not layout.is_divisible(match.token_count):
                    continue
                # This call may run the replay that updates `_source_names`.
                credits = match.locate_tokens(layout, Origin("branch input", ""))
                if credits is not None and source.name in self._source_names:
                    key_indexes = np.full(row_count, -1)
                    key_indexes[credits.selection] = np.arange(len(credits.keys))
                    indexes = key_indexes[tokens // length]
                    return Credits(indexes >= 0, credits.keys[indexes[indexes >= 0]], None)
            return None

        return locate_words

    def _record_dependencies(self, batch: Batch, sources: list[RowHashes], projection: Tensor | None) -> None:
        if batch.replay_mode is not None and projection is not None:
            edges = {it.name: batch.replay_mode.edges[it.projection] for it in sources if it.projection is not None}
            self._source_names.update(name for name, edge in edges.items() if depends_on_node(projection, edge.node))


def is_hashable(tensor: Tensor) -> bool:
    return tensor.ndim > 1 and tensor.layout == torch.strided and not tensor.is_nested


def _select_tensors(arguments: Arguments, keywords: Keywords, output: Any) -> list[Tensor]:
    return list_tensors([arguments, keywords, output])
