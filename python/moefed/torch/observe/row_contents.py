"""Keeps one row's values from counting as many records. The values can only lower a count.

They do so if they recur under other identifiers, as when one input is shuffled against another, or if they are a
placeholder, such as the zeros that stand for a missing image.
"""

from collections import Counter
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple, cast
from weakref import WeakKeyDictionary, WeakSet

import numpy as np
import torch
from torch import Tensor

from moefed.torch.model.sharding import is_sharded
from moefed.torch.observe.batches import Batch
from moefed.torch.observe.branch_inputs import BranchInput
from moefed.torch.observe.forward_pass import TokenLocator
from moefed.torch.observe.graph_uses import is_repeated_parameter, list_node_metadata
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.layouts import Credits
from moefed.torch.observe.row_graph import is_plain, list_row_sources
from moefed.torch.observe.updates import UpdateTracker, UsageMeter
from moefed.usage import Indexes, Keys

MAX_SAMPLE_LENGTH = 512
MIN_VALUE_CHANGE_COUNT = 15
"""A row with fewer changes between adjacent elements, such as a label, can be equal for two patients."""
MAX_OWNER_COUNT = 2**18
MIN_PLACEHOLDER_LENGTH = 8
PIXEL_DTYPES = (torch.uint8, torch.int16, torch.uint16)
SOURCE_ROW_KEY = "moefed.source_row"
"""In the metadata of a branch's output node, the first row of its input, if that input needs no gradient."""
PLACEHOLDERS_KEY = "moefed.placeholders"
"""In the metadata of the output node of a branch with one input, the `_EnclosingInputs` that later branches inherit."""


class RowOwners:
    """Remembers the first records of each input row, across rounds. A row that known records reuse mixes both."""

    def __init__(self, updates: UpdateTracker) -> None:
        self._updates = updates
        self._owners: dict[int, tuple[int, ...]] = {}
        """By the hash of a row. Values that several records of one batch have belong to none."""
        self._known_keys: set[int] = set()

    def observe_batch(self, batch: Batch, tensors: Mapping[str, Tensor]) -> None:
        keys = batch.record_keys
        if isinstance(keys, str) or keys.ndim != 2 or batch.row_axes != (0,) or (keys == keys[:1]).all():
            return
        for name, tensor in tensors.items():
            length = tensor.numel() // len(keys)
            if is_plain(tensor) and len(tensor) == len(keys) and length > MIN_VALUE_CHANGE_COUNT and "mask" not in name:
                sample = tensor.detach().flatten(1)[:, :: length // MAX_SAMPLE_LENGTH | 1].float()
                self._updates.queue.add_task(
                    partial(self._add_owners, batch, keys, copy_to_host(sample)), tensor.device
                )
        if len(self._known_keys) < MAX_OWNER_COUNT:
            self._updates.queue.add_task(partial(self._known_keys.update, keys[:, 0].tolist()))

    def _add_owners(self, batch: Batch, keys: Keys, sample: Tensor) -> None:
        rows, owner_keys = sample.numpy(), keys[:, 0].copy()
        indexes = np.flatnonzero((rows[:, 1:] != rows[:, :-1]).sum(1) >= MIN_VALUE_CHANGE_COUNT)
        entries = [(index, hash(rows[index].tobytes()), tuple(keys[index].tolist())) for index in indexes]
        first_members: dict[int, tuple[int, ...]] = {}
        for _, row_hash, members in entries:
            if row_hash in self._owners or len(self._owners) < MAX_OWNER_COUNT:
                is_common = first_members.setdefault(row_hash, members) != members
                self._owners[row_hash] = () if is_common else self._owners.get(row_hash, members)
        for index, row_hash, members in entries:
            owners = self._owners.get(row_hash)
            if owners and members[0] in self._known_keys and set(owners).isdisjoint(members):
                owner_keys[index] = owners[0]
        if (owner_keys != keys[:, 0]).any():
            batch.record_keys = np.column_stack([batch.record_keys, owner_keys])


class _EnclosingInputs(NamedTuple):
    is_placeholder: Tensor
    is_uniform: Tensor
    first_row: Tensor | None
    """A host copy, if the module has one input, and the batch has one row or the branch has had no distinct ones."""


class _BranchValue(NamedTuple):
    source: "PlaceholderFilter"
    source_rows: list[Tensor]
    is_new_value: Tensor


class PlaceholderFilter:
    """Credits a branch with no row whose input is zero, or equals that of most rows of its call.

    A branch that has received only such rows has a constant input, which reveals no record, so they count. A non-zero
    value that fills a call is constant only once two records have had it. A trained activation differs in every step,
    so its value is that of the branches' inputs from which it was computed.
    """

    def __init__(self, updates: UpdateTracker, meter: UsageMeter, is_second_input: bool = False) -> None:
        self._updates, self._meter, self._is_second_input = updates, meter, is_second_input
        self._single_row_counts: Counter[int] = Counter()
        """By the hash of a value, while every batch has had one row."""
        self._single_row_total = 0
        self._counted_batches: WeakSet[Batch] = WeakSet()
        self._has_placeholder = self._has_data = self._has_several_rows = False
        self._ignores_enclosing_input = False
        """Whether the branch has received equal rows while its encoder received distinct ones."""
        self._shared_hashes: set[int] = set()
        self._sole_owners: dict[int, int] = {}
        """The record of each value that has filled a call and that no other record has had, by the value's hash."""
        self._enclosing_inputs: WeakKeyDictionary[Batch, dict[str, _EnclosingInputs]] = WeakKeyDictionary()
        """By the path of an enclosing module."""
        self._assumed_sources: set[PlaceholderFilter] = set()
        """The earlier branches whose values are in `_sole_owners`, because the graph of the input was hidden."""

    def observe_enclosing_call(
        self, batch: Batch, path: str, tensors: Mapping[str, Tensor], padded_name: str | None
    ) -> None:
        """A placeholder in all inputs of an encoder is one for all of its layers, even if dropout makes rows differ.

        In the input `padded_name`, a row of zeros is a placeholder at any length.
        """
        (inputs_by_path := self._enclosing_inputs.setdefault(batch, {})).pop(path, None)
        row_count, input_rows, data_flags = len(batch.record_keys), [], []
        has_long_rows = False
        if batch.row_axes != (0,) or (len(tensors) > 1 and path in batch.opaque_input_paths):
            return
        for name, inputs in tensors.items():
            if not (is_plain(inputs) and inputs.numel() and inputs.shape[:1] == (row_count,)):
                return
            inputs = inputs.float() if inputs.dtype in PIXEL_DTYPES else inputs
            if inputs.requires_grad:
                return
            input_rows.append(rows := inputs.reshape(row_count, -1).nan_to_num())
            if rows.is_floating_point() and rows.shape[1] >= MIN_PLACEHOLDER_LENGTH:
                # Most rows of a mask are equal, whatever the data that accompanies it.
                is_mask = ((rows == 0) | (rows == 1)).all() & ("mask" in name)
                data_flags.append(~(is_mask & rows.any(1)).to(input_rows[0].device))
                has_long_rows = True
            elif name == padded_name:
                data_flags.append(~rows.any(1).to(input_rows[0].device))
        if data_flags:
            flags = [torch.stack(data_flags).any(0), *map(_find_placeholders, input_rows)]
            is_uniform = _intersect_flags([(rows == rows[:1]).all() for rows in input_rows])
            is_needed = (row_count == 1 or not self._has_data) and path not in batch.opaque_input_paths
            has_value = is_needed and has_long_rows and len(tensors) == 1
            first_row = copy_to_host(input_rows[0][0].float()) if has_value else None
            inputs_by_path[path] = _EnclosingInputs(_intersect_flags(flags), is_uniform, first_row)

    @property
    def has_only_placeholders(self) -> bool:
        has_one_value = not self._has_several_rows and len(self._single_row_counts) == 1 < self._single_row_total
        return has_one_value or (self._has_placeholder and not (self._has_data or self._sole_owners))

    def wrap_locator(
        self,
        locate_tokens: TokenLocator,
        branch_input: BranchInput,
        output: Tensor,
        token_count: int,
        batch: Batch,
        has_one_input: bool,
    ) -> TokenLocator:
        if not (_has_rows(inputs := branch_input.tensor) and all(map(is_plain, branch_input.other_inputs))):
            return locate_tokens
        axis = int(inputs.ndim == 3 and inputs.shape[1] == len(batch.record_keys) != len(inputs))
        grid = inputs.shape[: axis + 1]
        if branch_input.row_axes is not None:
            axis, output_axis = branch_input.row_axes
            grid = torch.Size([*output.shape[:output_axis], inputs.shape[axis]])
        token_rows = branch_input.token_rows
        if token_rows is not None and len(token_rows) != token_count:
            return locate_tokens
        if token_rows is None and (output.shape[: len(grid)] != grid or token_count % grid.numel()):
            return locate_tokens
        rows = inputs.detach().movedim(axis, 0).flatten(1).nan_to_num()
        if (is_short := rows.shape[1] < MIN_PLACEHOLDER_LENGTH) and not branch_input.has_declared_padding:
            return locate_tokens
        inherited = [it for it in self._enclosing_inputs.get(batch, {}).values() if len(it.is_placeholder) == len(rows)]
        sources = [] if branch_input.other_inputs else _inherit_placeholders(inputs, len(rows))
        inherited = sources + inherited
        own_flags = ~rows.any(1) if is_short else _find_placeholders(rows) | self._is_parameter(inputs, rows)
        if other_rows := [_flatten_rows(it, axis).to(rows).nan_to_num() for it in branch_input.other_inputs]:
            has_no_effect = _intersect_flags(list(map(_find_placeholders, other_rows)))
            if _has_rows(output):
                has_no_effect = _unite_flags(has_no_effect, _find_placeholders(_flatten_rows(output, axis)))
            own_flags, rows = own_flags & has_no_effect, torch.cat([rows, *other_rows], 1)
        device_flags = _unite_flags(own_flags, *(it.is_placeholder for it in inherited))
        is_uniform = _unite_flags((rows == rows[:1]).all(), *(it.is_uniform for it in inherited))
        is_placeholder, single_row = copy_to_host(device_flags), None
        is_new_value = torch.zeros((), dtype=torch.bool, device="cpu")
        if not self._has_data and (source_rows := _trace_source_rows(inputs, rows[0], output)):
            observe_value = partial(self._observe_value, batch, copy_to_host(is_uniform), source_rows, is_new_value)
            self._updates.queue.add_task(observe_value, inputs.device)
            batch.branch_values.append(_BranchValue(self, source_rows, is_new_value))
        elif inputs.is_leaf and inherited and (first_row := inherited[-1].first_row) is not None:
            uniform_flags = map(copy_to_host, ((rows == rows[:1]).all(), inherited[-1].is_uniform))
            observe_value = partial(self._observe_enclosing_value, batch, first_row, is_new_value, *uniform_flags)
            self._updates.queue.add_task(observe_value, inputs.device)
        elif not self._has_data and inputs.is_leaf and len(rows) > 1 and not is_repeated_parameter(inputs):
            values, uniform_flag = list(batch.branch_values), copy_to_host(is_uniform)
            is_parameter = copy_to_host(torch.as_tensor(bool(values) and self._equals_parameter(rows)))
            observe_value = partial(
                self._observe_earlier_values, batch, uniform_flag, is_parameter, values, is_new_value
            )
            self._updates.queue.add_task(observe_value, inputs.device)
        if len(rows) == len(batch.record_keys) == 1 and not (self._has_several_rows or is_short):
            enclosing_row = next((it.first_row for it in inherited[-1:] + sources if it.first_row is not None), None)
            if (single_row := enclosing_row if inputs.requires_grad else copy_to_host(rows[0].float())) is not None:
                self._updates.queue.add_task(
                    partial(self._observe_single_row, batch, single_row, is_placeholder), inputs.device
                )
        if has_one_input and output.grad_fn is not None:
            metadata = cast(dict[str, _EnclosingInputs], output.grad_fn.metadata)
            metadata[PLACEHOLDERS_KEY] = _EnclosingInputs(device_flags, is_uniform, single_row)
        # If the model has reordered the rows, the own and the inherited flags together may cover a row with data.
        has_inherited_data = (_is_mixed(it.is_placeholder).to(rows.device) & ~own_flags.all() for it in inherited)
        has_distinct_rows = copy_to_host(_unite_flags(_is_mixed(rows.any(1)), *has_inherited_data))
        self._updates.queue.add_task(partial(self._observe_rows, is_placeholder, has_distinct_rows), inputs.device)

        def locate_data_tokens(tokens: Indexes) -> Credits | None:
            if not ((self._has_data or self._sole_owners) and (flags := is_placeholder.numpy()).any()):
                return locate_tokens(tokens)
            flags = np.append(False, flags[1:]) if is_new_value else flags  # Each distinct value is one record.
            row_indexes = tokens // (token_count // grid.numel()) if token_rows is None else token_rows[tokens]
            indexes = np.flatnonzero(~flags[row_indexes % len(flags)])
            credits = locate_tokens(tokens[indexes]) if len(indexes) else None
            return credits and credits._replace(selection=indexes[credits.selection])

        return locate_data_tokens

    def _is_parameter(self, inputs: Tensor, rows: Tensor) -> Tensor | bool:
        """A compiled pass hides the graph of `inputs`, so a single row is compared with the parameters' values."""
        if len(rows) > 1 or self._has_data or not (inputs.requires_grad and inputs.is_leaf):
            return is_repeated_parameter(inputs)
        return self._equals_parameter(rows)

    def _equals_parameter(self, rows: Tensor) -> Tensor | bool:
        """Return whether all of `rows` have the values of one parameter."""
        length = rows.shape[1]
        parameters = (it for it in self._updates.list_parameters() if it.numel() == length and not is_sharded(it))
        matches = [(parameter.detach().flatten().to(rows) == rows).all() for parameter in parameters]
        return torch.stack(matches).any() if matches else False

    def _observe_single_row(self, batch: Batch, row: Tensor, is_placeholder: Tensor) -> None:
        """In batches of one row, a placeholder is the value of most batches so far."""
        counts, value_hash = self._single_row_counts, hash(row.numpy().tobytes())
        if value_hash not in counts and self._single_row_total > 1 == len(counts):
            self._meter.discard_records()
        if batch not in self._counted_batches and (value_hash in counts or len(counts) < MAX_OWNER_COUNT):
            self._counted_batches.add(batch)
            counts[value_hash] += 1
            self._single_row_total += 1
        elif len(counts) == 1:
            counts.setdefault(value_hash, 0)
        if len(counts) > 1 and counts[value_hash] > max(1, self._single_row_total // 2):
            is_placeholder.fill_(True)

    def _observe_enclosing_value(
        self, batch: Batch, first_row: Tensor, is_new_value: Tensor, is_uniform: Tensor, is_enclosing_uniform: Tensor
    ) -> None:
        """A compiled pass hides the graph, so the value is that of the encoder's input, unless it has no effect."""
        if is_uniform and not is_enclosing_uniform and not self._ignores_enclosing_input:
            self._ignores_enclosing_input = True
            self._sole_owners.clear()
        if not self._ignores_enclosing_input:
            self._observe_value(batch, is_enclosing_uniform, [first_row], is_new_value)

    def _observe_earlier_values(
        self, batch: Batch, is_uniform: Tensor, is_parameter: Tensor, values: list[_BranchValue], is_new_value: Tensor
    ) -> None:
        """Without a graph or an encoder, any earlier branch may be the source, until it alone has distinct rows.

        None is the source of rows that equal a parameter.
        """
        if is_uniform and self._assumed_sources and all(it._has_data for it in self._assumed_sources):
            self._assumed_sources.clear()
            self._sole_owners.clear()
        for value in (it for it in values if it.is_new_value and not is_parameter):
            self._observe_value(batch, is_uniform, value.source_rows, is_new_value)
            if value.source._sole_owners:
                self._assumed_sources.add(value.source)

    def _observe_value(self, batch: Batch, is_uniform: Tensor, source_rows: list[Tensor], is_new_value: Tensor) -> None:
        row = torch.cat(source_rows)
        if self._has_data or not (is_uniform and row.any() and batch.distinct_record_count):
            return
        value_hash, owner = hash(row.numpy().tobytes()), hash(np.unique(batch.record_keys).tobytes())
        if value_hash in self._shared_hashes:
            return
        if batch.distinct_record_count == 1 and self._sole_owners.get(value_hash, owner) == owner:
            if self.has_only_placeholders:
                self._meter.discard_records()
            if len(self._sole_owners) < MAX_OWNER_COUNT:
                self._sole_owners[value_hash] = owner
        else:
            self._sole_owners.pop(value_hash, None)
            if len(self._shared_hashes) < MAX_OWNER_COUNT:
                self._shared_hashes.add(value_hash)
        is_new_value.fill_(True)

    def _observe_rows(self, is_placeholder: Tensor, has_distinct_rows: Tensor) -> None:
        flags = is_placeholder.numpy()
        if has_distinct_rows or (not flags.all() and (len(flags) > 1 or not self._has_several_rows)):
            if self.has_only_placeholders and not self._has_data:
                self._meter.discard_records()
            self._has_data = True
        self._has_placeholder |= bool(flags.any())
        self._has_several_rows |= len(flags) > 1
        if self.has_only_placeholders or not self._is_second_input:
            self._meter.mark_placeholders(self.has_only_placeholders)


def _inherit_placeholders(inputs: Tensor, row_count: int) -> list[_EnclosingInputs]:
    """Return one entry if earlier branches alone computed `inputs`, with the rows that are placeholders in all."""
    sources: list[_EnclosingInputs] = list_row_sources(inputs, PLACEHOLDERS_KEY)
    if not sources or any(len(it.is_placeholder) != row_count for it in sources):
        return []
    is_placeholder = _intersect_flags([it.is_placeholder for it in sources])
    first_row = sources[0].first_row if all(it.first_row is sources[0].first_row for it in sources) else None
    return [_EnclosingInputs(is_placeholder, _intersect_flags([it.is_uniform for it in sources]), first_row)]


def _trace_source_rows(inputs: Tensor, first_row: Tensor, output: Tensor) -> list[Tensor]:
    """Return host copies of the untrained rows that determine `first_row`, and record them for later branches."""
    if inputs.requires_grad:
        return list_node_metadata(inputs, SOURCE_ROW_KEY)
    row = copy_to_host(first_row.float())
    if (node := output.grad_fn) is not None:
        cast(dict[str, Tensor], node.metadata)[SOURCE_ROW_KEY] = row
    return [row]


def _flatten_rows(tensor: Tensor, row_axis: int) -> Tensor:
    return tensor.detach().movedim(row_axis, 0).reshape(tensor.shape[row_axis], -1)


def _find_placeholders(rows: Tensor) -> Tensor:
    """A row that is the majority has the median sum."""
    half_count = len(rows) // 2
    is_median = (rows == rows[rows.sum(1).argsort()[half_count : half_count + 1]]).all(1)
    return ~rows.any(1) | (is_median & (is_median.sum() > max(1, half_count)))


def _is_mixed(flags: Tensor) -> Tensor:
    return flags.any() & ~flags.all()


def _unite_flags(*flags: Tensor) -> Tensor:
    return torch.stack([it.to(flags[0].device) for it in flags]).any(0)


def _intersect_flags(flags: list[Tensor]) -> Tensor:
    return torch.stack([it.to(flags[0].device) for it in flags]).all(0)


def _has_rows(tensor: Tensor) -> bool:
    return is_plain(tensor) and tensor.is_floating_point() and tensor.ndim > 1 and tensor.numel() > 0
