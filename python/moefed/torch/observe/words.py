"""Counts the records of each word, for the tensors that have a row or a column for each."""

import math
import secrets
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn.utils.rnn import PackedSequence
from torch.utils.hooks import RemovableHandle

from moefed.torch import _compat
from moefed.torch.observe.batches import Batch, list_ancestors
from moefed.torch.observe.branch_inputs import list_packed_rows
from moefed.torch.observe.calls import Arguments, Keywords, find_tensor, list_tensors
from moefed.torch.observe.forward_pass import ForwardPass
from moefed.torch.observe.graph_uses import (
    MatrixUse,
    depends_on_parameter,
    find_data_columns,
    iterate_matrix_uses,
    scales_matrix_rows,
    sums_matrix_rows,
)
from moefed.torch.observe.hooks import GradientReceiver, copy_to_host
from moefed.torch.observe.inference import SEQUENCE_LAYERS
from moefed.torch.observe.layouts import Credits, Origin, TokenLayout
from moefed.torch.observe.observers import ModuleObserver, ObservedModel
from moefed.torch.observe.row_matching import INDEX_DTYPES, WordMatcher, is_hashable
from moefed.torch.observe.shadow import get_address
from moefed.torch.observe.updates import UsageMeter
from moefed.usage import KEY_BITS, KEY_MASK, Flags, Indexes

MAX_CHUNK_ELEMENT_COUNT = 2**25
"""Bounds the temporary memory of the search for labels in a gradient of logits."""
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
    """An embedding, or a layer that reads data, such as word counts.

    Words of unknown records count as rare in an embedding, and in a linear layer of untrained inputs. In the other
    layers each such token counts as a record, so only the words that are certainly rare are discarded.
    """

    def __init__(self, observed: ObservedModel, path: str, meters: Sequence[UsageMeter], is_linear: bool) -> None:
        super().__init__(observed, path, meters)
        self._module, self._has_words = observed.model.get_submodule(path), not is_linear
        self._first_records: dict[int, int] = {}
        """A hash of the records that first had a tensor of indexes, by the hash of that tensor."""
        self._matcher = None if is_linear else WordMatcher(observed.batches)
        self._call_counts: Counter[int] = Counter()
        """By the hash of a linear layer's words, until two calls differ."""
        self._has_credited_constant = False
        if is_linear:
            observed.hooks.observe_inputs(self._module, _select_features, self._observe_linear)
        else:
            observed.hooks.observe_inputs(self._module, _select_inputs, self._observe_embedding)

    def needs_records(self) -> bool:
        return self._has_words and super().needs_records()

    def _find_data_columns(self, features: Tensor, axis: int, is_compiled: bool) -> Flags:
        """Data is differentiable for a gradient penalty. A compiled or a recomputed pass hides a tensor's graph."""
        if self._observed.batches.is_replaying or not features.requires_grad:
            is_data = True
        elif _compat.is_transformed(features):
            is_data = False
        elif is_compiled or _compat.is_in_backward():
            is_data = get_address(features) in self._observed.batches.get_batch().input_addresses
        else:
            return find_data_columns(features, axis)
        return np.full(features.size(axis), is_data)

    def _has_word_axis(self, features: Tensor, is_packed: bool) -> bool:
        """A subclass may take another layout."""
        module = self._module
        if isinstance(module, torch.nn.Conv1d):
            return features.ndim == 3 and features.size(1) == module.in_channels
        if isinstance(module, torch.nn.RNNBase | torch.nn.RNNCellBase):
            axis_count = 3 if isinstance(module, torch.nn.RNNBase) and not is_packed else 2
            return features.ndim == axis_count and features.size(-1) == module.input_size
        return True

    def _observe_linear(
        self, is_compiled: bool, features: Tensor | None, batch_sizes: Tensor | None = None, order: Tensor | None = None
    ) -> None:
        if features is None or not self._has_word_axis(features, batch_sizes is not None):
            return
        is_replaying, axis = self._observed.batches.is_replaying, -1 - isinstance(self._module, torch.nn.Conv1d)
        is_data = self._find_data_columns(features, axis, is_compiled)
        features = features if axis == -1 else features.detach().mT
        has_data = bool(is_data.any())
        self._has_words |= has_data and not is_replaying
        if has_data and features.ndim > 1 and self.needs_records():
            features = features.to_padded_tensor(0) if features.is_nested else features
            has_word = _mark_words(features)
            if not is_data.all():
                has_word[..., np.flatnonzero(~is_data)] = True  # A column that every token has is no word.
            if batch_sizes is not None:
                self._add_packed_words(has_word, batch_sizes, order)
                return
            counts_unknown_tokens = isinstance(self._module, SEQUENCE_LAYERS) or (
                not (is_compiled or is_replaying) and depends_on_parameter(features)
            )
            self._add_words(has_word.flatten(0, -2), features, features.shape, None, counts_unknown_tokens)

    def _add_packed_words(self, has_word: Tensor, batch_sizes: Tensor, order: Tensor | None) -> None:
        """Each series is one record. No replay verifies that the series have the order of the batch's rows."""
        layout, sorted_rows = self._get_layout(), list_packed_rows(batch_sizes)
        host_order = None if order is None else copy_to_host(order)

        def locate_words(tokens: Indexes) -> Credits:
            keys = layout.batch.record_keys
            rows = sorted_rows[tokens] if host_order is None else host_order.numpy()[sorted_rows[tokens]]
            if isinstance(keys, str) or keys.shape[:-1] != (int(batch_sizes[0]),):
                return _credit_unknown_records(rows)
            return Credits(slice(None), keys[rows], None)

        forward_pass = ForwardPass(len(has_word), copy_to_host(has_word), None, locate_words)
        if self._prepare_pass(layout, forward_pass):
            self._add_pass(forward_pass, has_word.device)

    def _observe_embedding(self, words: Tensor, offsets: Tensor | None = None, *_: Tensor) -> None:
        if words.dtype not in INDEX_DTYPES or not self._observed.tracks_records:
            return
        if isinstance(self._module, torch.nn.EmbeddingBag) and words.ndim == 1 and offsets is not None:
            offsets = offsets[: len(offsets) - int(self._module.include_last_offset)]
            self._add_words(words[:, None], words, (len(offsets), 1), offsets)
        else:
            self._add_words(words.reshape(-1, 1), words, (*words.shape, 1), None)

    def _add_words(
        self,
        selection: Tensor,
        inputs: Tensor,
        shape: Sequence[int],
        offsets: Tensor | None,
        counts_unknown_tokens: bool = False,
    ) -> None:
        """The tokens are the leading axes of `shape`. With `offsets` a token is a bag of words."""
        layout, token_count = self._get_layout(), math.prod(shape[:-1])
        projection = layout.batch.project_tensor(inputs, has_features=inputs.is_floating_point())
        if offsets is not None and projection is not None and len(projection):
            is_filled = offsets.diff(append=offsets.new_tensor([len(projection)])) > 0
            projection = projection[offsets.clamp(max=len(projection) - 1)] * is_filled
        offsets = None if offsets is None else copy_to_host(offsets)

        host_selection = copy_to_host(selection)
        locate_subset = None
        if self._matcher is not None and (inputs.ndim == 1 or inputs.shape[:1] != (len(layout.batch.record_keys),)):
            locate_subset = self._matcher.create_locator(layout, inputs, projection if offsets is None else None)

        def locate_words(words: Indexes) -> Credits | None:
            if offsets is None and self._serves_all_rows(layout, host_selection):
                members = np.unique((keys := layout.get_record_keys()).reshape(-1, keys.shape[-1]), axis=0)
                _, indexes = np.unique(host_selection.numpy()[words, 0], return_index=True)
                return Credits(indexes.repeat(len(members)), np.tile(members, (len(indexes), 1)), None)
            credits = None
            if layout.is_divisible(token_count):
                tokens = words if offsets is None else np.searchsorted(offsets.numpy(), words, "right") - 1
                credits = layout.locate_tokens(Origin("words", self.path), token_count, shape, projection, tokens)
            if credits is None and locate_subset is not None:
                return locate_subset(words)
            if credits is None and counts_unknown_tokens:
                return _credit_unknown_records(words)
            return credits and credits._replace(positions=None)

        forward_pass = ForwardPass(len(selection), host_selection, None, locate_words)
        if self._prepare_pass(layout, forward_pass):
            if selection.dtype == torch.bool:
                observe_constant = partial(self._observe_constant, layout.batch, forward_pass, counts_unknown_tokens)
                self._observed.updates.queue.add_task(observe_constant, selection.device)
            self._add_pass(forward_pass, selection.device)

    def _observe_constant(self, batch: Batch, forward_pass: ForwardPass, counts_unknown_tokens: bool) -> None:
        """Give every record the words of a layer whose output reaches all rows, and whose calls have equal words.

        A constant may hold the codes of reference patients, so this applies only with `counts_unknown_tokens`.
        """
        if len(self._call_counts) > 1 or (has_word := forward_pass.selection) is None:
            return
        keys = batch.record_keys
        self._call_counts[hash(has_word.numpy().tobytes())] += 1
        is_constant = counts_unknown_tokens and self._call_counts.total() > 1 and self._is_broadcast()
        if len(self._call_counts) > 1:
            for meter in self._meters if self._has_credited_constant else ():
                meter.discard_records()
        elif is_constant and not isinstance(keys, str) and keys.size:
            members, self._has_credited_constant = np.unique(keys.reshape(-1, keys.shape[-1]), axis=0), True
            forward_pass.token_count, forward_pass.selection = len(members), has_word.any(0).repeat(len(members), 1)
            forward_pass.locate_tokens = lambda tokens: Credits(slice(None), members[tokens], None)

    def _is_broadcast(self) -> bool:
        """The order is that of a module's last traced call, so another call may still receive data."""
        orders = self._observed.verifier.token_orders
        return any(orders.get(path) == "broadcast" for path in (*list_ancestors(self.path), self.path))

    def _serves_all_rows(self, layout: TokenLayout, selection: Tensor) -> bool:
        """Return whether the embeddings reach every row, and their indexes are a range or recur for other records."""
        keys = layout.batch.record_keys
        if layout.batch.is_replay or isinstance(keys, str) or selection.dtype not in INDEX_DTYPES:
            return False
        if not self._is_broadcast():
            return False
        indexes, records_hash = selection.numpy()[:, 0], hash(np.unique(keys).tobytes())
        if len(self._first_records) == MAX_CONSTANT_COUNT:
            self._first_records.clear()
        is_range = len(indexes) > 1 and bool((np.diff(indexes) == 1).all())
        return is_range or self._first_records.setdefault(hash(indexes.tobytes()), records_hash) != records_hash


class TokenizerObserver(_TableObserver):
    """The module of a bare matrix. It counts `features[..., None] * matrix` and `features @ matrix` of data."""

    def __init__(self, observed: ObservedModel, matrix_path: str, meters: Sequence[UsageMeter]) -> None:
        super().__init__(observed, matrix_path.rpartition(".")[0], meters)
        self._matrix = observed.model.get_parameter(matrix_path)
        self._input_indexes: set[int] = set()
        """Those of the module's input tensors that have been multiplied by the matrix."""
        module = observed.model.get_submodule(self.path)
        observed.hooks.observe_output(module, _select_output_and_inputs, self._observe_call, select_output=None)

    def needs_records(self) -> bool:
        return bool(self._input_indexes) and super().needs_records()

    def _observe_call(self, output: Tensor | None, *inputs: Tensor) -> None:
        if output is not None and self._observed.tracks_records and not _compat.is_transformed(output):
            for index, features in enumerate(inputs):
                self._observe_input(index, features, output)

    def _observe_input(self, index: int, features: Tensor, output: Tensor) -> None:
        if not is_hashable(features) or features.shape[-1] != len(self._matrix):
            return
        if not self._observed.batches.is_replaying:
            if features.requires_grad or (self._input_indexes and not self.needs_records()):
                return
            if not any(is_use(output, features, self._matrix) for is_use in (scales_matrix_rows, sums_matrix_rows)):
                return
            if index not in self._input_indexes and _may_be_initial_state(features, index):
                return
            self._input_indexes.add(index)
        if index not in self._input_indexes or not self.needs_records():
            return
        layout, selection = self._get_layout(), copy_to_host(_mark_words(features).flatten(0, -2))
        origin, shape = Origin("words", self.path, ("features", index)), features.shape
        projection = layout.batch.project_tensor(features)

        def locate_features(tokens: Indexes) -> Credits | None:
            credits = layout.locate_tokens(origin, len(selection), shape, projection, tokens)
            return credits and credits._replace(positions=None)

        forward_pass = ForwardPass(len(selection), selection, None, locate_features)
        if layout.is_divisible(len(selection)) and self._prepare_pass(layout, forward_pass):
            self._add_pass(forward_pass, features.device)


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
            chunks = torch.split(rows, max(1, MAX_CHUNK_ELEMENT_COUNT // shape[-1]))
            selection = torch.cat([_select_label_indexes(chunk) for chunk in chunks])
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


def _credit_unknown_records(indexes: Indexes) -> Credits:
    """Return a new random record for each distinct value of `indexes`."""
    return Credits(slice(None), (secrets.randbits(KEY_BITS) + indexes[:, None]) & KEY_MASK, None)


def _mark_words(features: Tensor) -> Tensor:
    """Return flags for the non-zero `features`. A last flag counts every token, which gives the others' density."""
    return torch.nn.functional.pad(features.to_dense() != 0, (0, 1), value=True)


def _may_be_initial_state(features: Tensor, input_index: int) -> bool:
    """Return whether `features` is zero or, after a module's first input, has zeros in the same columns of all rows."""
    is_nonzero = _mark_words(features).flatten(0, -2)[:, :-1]
    has_fixed_zeros = (is_nonzero == is_nonzero[:1]).all() & ~is_nonzero.all()
    return bool(has_fixed_zeros if input_index else ~is_nonzero.any())


def _select_label_indexes(gradient: Tensor) -> Tensor:
    negative_counts, positive_counts = (gradient < 0).sum(1), (gradient > 0).sum(1)
    kinds = gradient.shape[1] + (2 * negative_counts > positive_counts).long()
    return torch.column_stack([_find_labels(gradient), kinds]).where(negative_counts[:, None] > 0, -1)


def _find_labels(gradient: Tensor) -> Tensor:
    """Return each row's labels, padded with -1. A row that sums to zero, as under a softmax, has only one."""
    values, labels = gradient.topk(min(MAX_LABEL_COUNT, gradient.shape[1]), largest=False)
    is_multi_label = gradient.sum(1).abs() > SOFTMAX_SUM_TOLERANCE * torch.linalg.vector_norm(gradient, 1, dim=1)
    is_label = is_multi_label[:, None] & (values < MIN_LABEL_GRADIENT_SHARE * values[:, :1])
    is_label[:, 0] = True
    return labels.where(is_label, -1)


def _select_inputs(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return list_tensors([arguments, keywords])


def _select_features(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    first = arguments[0] if arguments else keywords.get("input")
    packing = [first.batch_sizes, first.sorted_indices] if isinstance(first, PackedSequence) else []
    return [torch.compiler.is_compiling(), find_tensor([arguments, keywords]), *packing]


def _select_output_and_inputs(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [find_tensor(output), *list_tensors([arguments, keywords])]


def _select_output(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [output]
