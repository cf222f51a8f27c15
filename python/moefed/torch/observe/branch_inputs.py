"""Finds the inputs of a branch that may be placeholders, and the axes on which torch's own layers have their rows."""

from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.utils.rnn import PackedSequence, pad_packed_sequence

from moefed.torch.observe.calls import Arguments, Call, Keywords, find_tensor, list_tensors
from moefed.torch.observe.inference import POSITION_TABLE_PATH
from moefed.torch.observe.shadow import save_tensors_directly
from moefed.usage import Indexes

EMBEDDINGS = (nn.Embedding, nn.EmbeddingBag)
MIN_PACKED_WIDTH = 8
"""`PlaceholderFilter` examines no shorter row."""


class BranchInput(NamedTuple):
    tensor: Tensor
    row_axes: tuple[int, int] | None = None
    """The row axis of `tensor` and that of the output, if the module's class defines them."""
    has_declared_padding: bool = False
    """Whether a row of zeros is a placeholder at any length."""
    other_inputs: tuple[Tensor, ...] = ()
    """A row of `tensor` is a placeholder only if it is one in each of these too."""
    token_rows: Indexes | None = None
    """The row of `tensor` for each token of a packed output."""


class InputReader:
    def __init__(self, module: nn.Module, path: str) -> None:
        self._is_recurrent = isinstance(module, nn.RNNBase)
        self._memory_argument: tuple[int, str] | None = None
        if type(module).forward is nn.MultiheadAttention.forward:
            self._memory_argument = 2, "value"
        elif type(module).forward in (nn.TransformerDecoderLayer.forward, nn.TransformerDecoder.forward):
            self._memory_argument = 1, "memory"
        layers = (it for it in module.modules() if isinstance(it, nn.RNNBase | nn.MultiheadAttention))
        self._row_axis = next((int(not it.batch_first) for it in layers), 0)
        children = (it for name, it in module.named_modules(prefix=path) if not POSITION_TABLE_PATH.search(name))
        self._padding_indexes = [it.padding_idx for it in children if isinstance(it, EMBEDDINGS) and it is not module]
        self.has_declared_padding = bool(self._padding_indexes) and self._padding_indexes[0] is not None

    def select_inputs(self, arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
        """Return the first tensor, the other values that `list_inputs` needs, and whether there is no other data."""
        others: list[Any] = []
        if self._memory_argument is not None:
            index, name = self._memory_argument
            others = [arguments[index] if index < len(arguments) else keywords.get(name)]
        elif self._is_recurrent:
            others = [arguments[0] if arguments else keywords.get("input")]
        elif self._padding_indexes:
            others = list_tensors([arguments, keywords])[1:]
        first, has_one_input = find_tensor([arguments, keywords]), False
        if not torch.compiler.is_compiling() and not Call((), arguments, keywords).has_opaque_input():
            has_one_input = all(it is first for it in list_tensors([arguments, keywords]))
        return [first, others, has_one_input]

    def convert_words(self, words: Tensor, others: list[Tensor]) -> Tensor:
        """Return word indexes as floats with zero for padding, if all `others` have their shape or may be lengths."""
        is_index = not words.is_floating_point() and words.itemsize >= 4
        if not (self._padding_indexes and is_index) or any(it.is_nested for it in (words, *others)):
            return words
        for other in (it for it in others if it.shape != words.shape):
            if words.ndim != 2 or other.shape != words.shape[:1] or other.is_floating_point():
                return words
        return (words - (self._padding_indexes[0] or 0)).float()

    def list_inputs(self, first: Tensor, others: list[Any], output_index: int) -> list[BranchInput]:
        """Return the first input, and then any memory of a cross-attention, or the series of a packed output."""
        if self._is_recurrent and output_index:
            if isinstance(others[0], PackedSequence):
                return [BranchInput(_pad_series(others[0]), (0, 1))]
            return [BranchInput(first, (self._row_axis, 1) if first.ndim == 3 else None)]
        if self._is_recurrent and isinstance(others[0], PackedSequence):
            # Each packed position is a row, but the length of a whole series decides whether it is examined.
            batch_sizes = others[0].batch_sizes
            repeat_count = min(len(batch_sizes), MIN_PACKED_WIDTH) if first.shape[-1] < MIN_PACKED_WIDTH else 1
            series = _pad_series(PackedSequence(first, batch_sizes))
            token_rows = list_packed_rows(batch_sizes)
            return [BranchInput(first.repeat(1, repeat_count)), BranchInput(series, (0, 0), token_rows=token_rows)]
        if self._memory_argument is not None:
            memories = (it for it in list_tensors(others) if it is not first and it.ndim == 3)
            row_axes = self._row_axis, 0 if output_index else self._row_axis
            return [BranchInput(first), *(BranchInput(it, row_axes) for it in memories)]
        if (words := self.convert_words(first, others)) is first:
            return [BranchInput(first)]
        return [BranchInput(words, None, self.has_declared_padding, tuple(others))]


def list_packed_rows(batch_sizes: Tensor) -> Indexes:
    """Return, for each position of a `PackedSequence`, the index of its series in the sorted order."""
    return np.concatenate([np.arange(size) for size in batch_sizes.tolist()])


def _pad_series(packed: PackedSequence) -> Tensor:
    """Repeat the last position of each series, so that blank series of different lengths are equal."""
    with save_tensors_directly():
        series, lengths = pad_packed_sequence(packed, batch_first=True)
        positions = torch.arange(series.shape[1], device="cpu").minimum(lengths[:, None] - 1)
        return series[torch.arange(len(series), device="cpu")[:, None], positions]
