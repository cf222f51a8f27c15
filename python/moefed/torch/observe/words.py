"""Counts the records of each word, for the tensors that have a row or a column for each."""

import math
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from moefed.torch import _compat
from moefed.torch.observe.batches import Batch, list_ancestors
from moefed.torch.observe.calls import Arguments, Keywords, list_tensors
from moefed.torch.observe.forward_pass import ForwardPass
from moefed.torch.observe.graph_uses import MatrixUse, depends_on_parameter, iterate_matrix_uses
from moefed.torch.observe.hooks import GradientReceiver, copy_to_host
from moefed.torch.observe.layouts import Credits, Origin, TokenLayout
from moefed.torch.observe.observers import INDEX_DTYPES, ModuleObserver, ObservedModel
from moefed.torch.observe.shadow import get_address
from moefed.torch.observe.updates import UsageMeter
from moefed.usage import Indexes

MAX_CONSTANT_COUNT = 1024
MAX_LABEL_COUNT = 32
MIN_LABEL_GRADIENT_SHARE = 1 / 4
SOFTMAX_SUM_TOLERANCE = 0.02


class _TableObserver(ModuleObserver):
    """Counts the same words in each of `meters`, whose counts differ after a rollback of one table."""

    def __init__(self, observed: ObservedModel, path: str, meters: Sequence[UsageMeter]) -> None:
        super().__init__(observed, path, meters[0])
        self._meters = meters

    def needs_records(self) -> bool:
        is_incomplete = any(meter.needs_records(self._has_positions) for meter in self._meters[1:])
        return super().needs_records() or (self._observed.tracks_records and is_incomplete)

    def _add_pass(self, forward_pass: ForwardPass, device: torch.device) -> None:
        for meter in self._meters:
            meter.add_pass(forward_pass, device)


class WordObserver(_TableObserver):
    """An embedding, or a linear layer that reads data, such as word counts. Words of unknown records count as rare."""

    def __init__(self, observed: ObservedModel, path: str, meters: Sequence[UsageMeter], is_linear: bool) -> None:
        super().__init__(observed, path, meters)
        self._module, self._has_words = observed.model.get_submodule(path), not is_linear
        self._first_records: dict[int, int] = {}
        """A hash of the records that first had a tensor of indexes, by the hash of that tensor."""
        observe_call = self._observe_linear if is_linear else self._observe_embedding
        observed.hooks.observe_inputs(self._module, _select_inputs, observe_call)

    def needs_records(self) -> bool:
        return self._has_words and super().needs_records()

    def _is_data(self, features: Tensor, is_compiled: bool) -> bool:
        """Data is differentiable for a gradient penalty. A compiled or a recomputed pass hides a tensor's graph."""
        if not features.requires_grad or _compat.is_transformed(features):
            return not features.requires_grad
        if is_compiled or _compat.is_in_backward():
            return get_address(features) in self._observed.batches.get_batch().input_addresses
        return not depends_on_parameter(features)

    def _observe_linear(self, is_compiled: bool, features: Tensor, *_: Tensor) -> None:
        is_replaying = self._observed.batches.is_replaying
        is_data = is_replaying or self._is_data(features, is_compiled)
        self._has_words |= is_data and not is_replaying
        if is_data and features.ndim > 1 and self.needs_records():
            # The last index counts every token, which gives the density of the others.
            features = features.to_padded_tensor(0) if features.is_nested else features
            has_word = torch.nn.functional.pad(features.to_dense() != 0, (0, 1), value=True)
            self._add_words(has_word.flatten(0, -2), features, features.shape, None)

    def _observe_embedding(self, is_compiled: bool, words: Tensor, offsets: Tensor | None = None, *_: Tensor) -> None:
        if words.dtype not in INDEX_DTYPES or not self._observed.tracks_records:
            return
        if isinstance(self._module, torch.nn.EmbeddingBag) and words.ndim == 1 and offsets is not None:
            offsets = offsets[: len(offsets) - int(self._module.include_last_offset)]
            self._add_words(words[:, None], words, (len(offsets), 1), offsets)
        else:
            self._add_words(words.reshape(-1, 1), words, (*words.shape, 1), None)

    def _add_words(self, selection: Tensor, inputs: Tensor, shape: Sequence[int], offsets: Tensor | None) -> None:
        """The tokens are the leading axes of `shape`. With `offsets` a token is a bag of words."""
        layout, token_count = self._get_layout(), math.prod(shape[:-1])
        projection = layout.batch.project_tensor(inputs, has_features=inputs.is_floating_point())
        if offsets is not None and projection is not None and len(projection):
            is_filled = offsets.diff(append=offsets.new_tensor([len(projection)])) > 0
            projection = projection[offsets.clamp(max=len(projection) - 1)] * is_filled
        offsets = None if offsets is None else copy_to_host(offsets)

        host_selection = copy_to_host(selection)

        def locate_words(words: Indexes) -> Credits | None:
            if offsets is None and self._serves_all_rows(layout, host_selection):
                members = np.unique((keys := layout.get_record_keys()).reshape(-1, keys.shape[-1]), axis=0)
                _, indexes = np.unique(host_selection.numpy()[words, 0], return_index=True)
                return Credits(indexes.repeat(len(members)), np.tile(members, (len(indexes), 1)), None)
            if not layout.is_divisible(token_count):
                return None
            tokens = words if offsets is None else np.searchsorted(offsets.numpy(), words, "right") - 1
            credits = layout.locate_tokens(Origin("words", self.path), token_count, shape, projection, tokens)
            return credits and credits._replace(positions=None)

        forward_pass = ForwardPass(len(selection), host_selection, None, locate_words)
        if self._prepare_pass(layout, forward_pass):
            self._add_pass(forward_pass, selection.device)

    def _serves_all_rows(self, layout: TokenLayout, selection: Tensor) -> bool:
        """Return whether the embeddings reach every row, and their indexes are a range or recur for other records."""
        keys, orders = layout.batch.record_keys, self._observed.verifier.token_orders
        if layout.batch.is_replay or isinstance(keys, str) or selection.dtype not in INDEX_DTYPES:
            return False
        if all(orders.get(path) != "broadcast" for path in (*list_ancestors(self.path), self.path)):
            return False
        indexes, records_hash = selection.numpy()[:, 0], hash(np.unique(keys).tobytes())
        if len(self._first_records) == MAX_CONSTANT_COUNT:
            self._first_records.clear()
        is_range = len(indexes) > 1 and bool((np.diff(indexes) == 1).all())
        return is_range or self._first_records.setdefault(hash(indexes.tobytes()), records_hash) != records_hash


class LabelObserver(_TableObserver):
    """A layer that may have an output for each word. A token's labels are its outputs with the lowest gradients.

    The last two indexes count the tokens with few negative gradients, as under a cross-entropy, and the other tokens.
    """

    def __init__(self, observed: ObservedModel, path: str, meters: Sequence[UsageMeter]) -> None:
        super().__init__(observed, path, meters)
        module = observed.model.get_submodule(path)
        self._word_axis = -2 if isinstance(module, torch.nn.Conv1d) else -1
        observed.hooks.observe_output(module, _select_output, self._observe_output)

    def _observe_output(self, output: Tensor) -> GradientReceiver | None:
        if not (self.needs_records() and isinstance(output, Tensor) and output.numel()) or output.is_nested:
            return None
        output, layout = output.movedim(self._word_axis, -1), self._get_layout()
        shape, token_count = output.shape, math.prod(output.shape[:-1])
        projection = layout.batch.project_tensor(output)

        def locate_labels(tokens: Indexes) -> Credits | None:
            credits = layout.locate_tokens(Origin("words", self.path, "labels"), token_count, shape, projection, tokens)
            return credits and credits._replace(positions=None)

        locate_tokens = locate_labels if layout.is_divisible(token_count) else None

        def count_labels(gradient: Tensor) -> None:
            rows = gradient.detach().movedim(self._word_axis, -1).reshape(token_count, -1)
            negative_counts, positive_counts = (rows < 0).sum(1), (rows > 0).sum(1)
            kinds = shape[-1] + (2 * negative_counts > positive_counts).long()
            selection = torch.column_stack([_find_labels(rows), kinds]).where(negative_counts[:, None] > 0, -1)
            self._add_pass(ForwardPass(token_count, copy_to_host(selection), None, locate_tokens), rows.device)

        return count_labels if self._prepare_pass(layout, ForwardPass(token_count, None, None, locate_tokens)) else None


class MatrixObserver:
    """Counts the rows of bare matrices without and with a gradient. In a table, the former are absent words."""

    def __init__(self, observed: ObservedModel) -> None:
        self._observed = observed
        self._uses: dict[Tensor, set[MatrixUse]] = {}
        observed.batches.backward_observers.append(self._find_uses)

    def observe_matrix(self, matrix: Any, meter: UsageMeter) -> RemovableHandle:
        self._uses[matrix] = set()
        handle: RemovableHandle = matrix.register_hook(partial(self._count_rows, self._uses[matrix], meter))
        return handle

    def _find_uses(self, batch: Batch) -> None:
        if self._uses and self._observed.tracks_records and (batch.is_sampled or not all(self._uses.values())):
            for matrix, use, _ in iterate_matrix_uses(_compat.get_running_node(), self._uses):
                self._uses[matrix].add(use)

    def _count_rows(self, uses: set[MatrixUse], meter: UsageMeter, gradient: Tensor | None) -> None:
        if gradient is None or not self._observed.tracks_records:
            return
        has_gradient = gradient.to_dense().any(1, keepdim=True)
        if "lookup" in uses:
            meter.mark_uncountable()
            has_gradient &= "product" not in uses  # As an output layer, it gives absent words a gradient too.
        elif uses == {"product"}:
            has_gradient |= has_gradient.any()
        meter.add_pass(ForwardPass(len(gradient), copy_to_host(has_gradient.long()), None, None), gradient.device)


def _find_labels(gradient: Tensor) -> Tensor:
    """Return each row's labels, padded with -1. A row that sums to zero, as under a softmax, has only one."""
    values, labels = gradient.topk(min(MAX_LABEL_COUNT, gradient.shape[1]), largest=False)
    is_multi_label = gradient.sum(1).abs() > SOFTMAX_SUM_TOLERANCE * torch.linalg.vector_norm(gradient, 1, dim=1)
    is_label = is_multi_label[:, None] & (values < MIN_LABEL_GRADIENT_SHARE * values[:, :1])
    is_label[:, 0] = True
    return labels.where(is_label, -1)


def _select_inputs(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [torch.compiler.is_compiling(), *list_tensors([arguments, keywords])]


def _select_output(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [output]
