"""Knows the batch that is running through the model: its records, its masks, and the call that started it.

The identifiers come from `add_records` alone. They name the rows of one input of the outermost module that runs.
"""

import threading
from collections import Counter, deque
from collections.abc import Callable, Container, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from moefed.errors import InvalidInputError
from moefed.torch._compat import get_running_sequence_number, get_sequence_number, is_in_backward, is_transformed
from moefed.torch.observe.calls import Arguments, Call, Keywords, find_tensor, list_elements, list_parameter_names
from moefed.torch.observe.description import ModelDescription, format_remedy
from moefed.torch.observe.hooks import GradientReceiver, HookSet, copy_to_host, select_call, select_nothing
from moefed.usage import Keys

MISSING_RECORDS = (
    "the privacy floors need the records of each batch: call `training_round.add_records(ids)` before each step's "
    "forward pass, with a patient's or record's identifier for each row. For public or synthetic data, start the "
    "cluster with --public-data"
)
INTERLEAVED_RECORDS = (
    "two calls of iterate_batches each yielded a batch before a forward pass, as with zip, so the records of that "
    "pass are unknown. Run the model on each batch before you take the next; or omit record_ids, and call "
    "add_records before each forward pass"
)
MAX_PENDING_BATCH_COUNT = 1024


@dataclass(eq=False)
class Batch:
    record_keys: Keys | str
    """[rows, members] or [rows, positions, members], where a row mixes its members; or why the records are unknown."""
    outermost_path: str | None = None
    has_ended: bool = False
    has_input_gradient: bool = False
    recomputed_keys: Keys | None = None
    """The identifiers of `add_records`, if the batch began in a backward pass."""
    row_axes: tuple[int, ...] = (0,)
    """The axis of the main input that has the rows. There are two if its shape allows both."""
    has_row_list: bool = False
    """Whether that input begins a list with a tensor for each row, as the images of a detection model do."""
    shapes: dict[str, torch.Size] = field(default_factory=dict)
    """The shape of the main input of each enclosing module, by path."""
    masks: dict[str, Tensor | None] = field(default_factory=dict)
    """The mask of each module that takes one with `input_ids`, on the host."""
    cache: dict[Hashable, Any] = field(default_factory=dict)
    """What the observers of one layer share for this batch."""

    def is_running(self, path: str) -> bool:
        """Return whether a call of the module at `path` is now part of the outermost module's call."""
        is_open = not self.has_ended or is_in_backward()
        return self.outermost_path is not None and is_open and is_within(self.outermost_path, path)


class BatchTracker:
    def __init__(
        self, model: Module, hooks: HookSet, description: ModelDescription, expert_ancestors: Container[str]
    ) -> None:
        self._model, self._hooks, self._description = model, hooks, description
        self._expert_ancestors = expert_ancestors
        self._observed_paths: set[str] = set()
        self._input_observers: dict[str, list[Callable[..., None]]] = {}
        self._output_observers: list[Callable[..., None]] = []
        self.row_axes: dict[str, int] = {}
        """For each outermost module, the axis that had the rows in its first pass that left no doubt."""
        self._row_list_paths: set[str] = set()
        self.input_name = description.batch_input
        self.thread_id = threading.get_ident()
        """The thread of the last forward pass."""
        self.has_received_records = False
        self.reset_round()

    def reset_round(self) -> None:
        self.first_input_sum: Tensor | None = None
        """Equal on ranks that receive the same batches."""
        self.reset_batch()

    def reset_batch(self) -> None:
        self._batch: Batch | None = None
        self._record_keys: Keys | None = None
        self._next_rows: Counter[str] = Counter()
        """For each outermost module, the first row of the next micro-batch."""
        self.are_records_unused = self._are_records_interleaved = False
        self._holder: object = None
        """Identifies the open `hold_records` context that supplied the identifiers."""
        self._held_inputs: dict[str, tuple[Keys, list[Tensor]]] = {}
        """For each outermost module, the identifiers and a copy of the inputs of its first call in that context."""
        self._pending_keys: deque[tuple[int, Keys]] = deque(maxlen=MAX_PENDING_BATCH_COUNT)
        """The identifiers of this step, each with the sequence number of the first autograd node after them."""

    @property
    def has_records(self) -> bool:
        return self._record_keys is not None

    @contextmanager
    def hold_records(self, add_records: Callable[[], None]) -> Iterator[None]:
        """Call `add_records` for a batch that an iterator yields within this context."""
        is_interleaved = self._holder is not None and self.are_records_unused
        add_records()
        self._holder = holder = object()
        self._are_records_interleaved = is_interleaved
        try:
            yield
        finally:
            if self._holder is holder:
                self._holder = None

    def _renew_held_records(self, path: str, tensors: dict[str, Tensor]) -> None:
        """Restore the identifiers of an iterator's batch for a further step, if that step has the same inputs."""
        if self._holder is None or (self._record_keys is None) != (path in self._held_inputs):
            return
        inputs = list(tensors.values())
        if not inputs or any(it.layout != torch.strided or it.is_nested or is_transformed(it) for it in inputs):
            return
        if self._record_keys is not None:
            self._held_inputs[path] = self._record_keys, [tensor.detach().clone() for tensor in inputs]
            return
        keys, first_inputs = self._held_inputs[path]
        if len(inputs) == len(first_inputs) and all(map(_has_equal_values, inputs, first_inputs)):
            self._record_keys = keys

    def _find_record_keys(self) -> Keys | None:
        """Reentrant checkpointing repeats a pass in the backward pass, when other identifiers may be the latest."""
        if self._are_records_interleaved:
            raise InvalidInputError(INTERLEAVED_RECORDS)
        if (number := get_running_sequence_number()) is None:
            return self._record_keys
        return next((keys for start, keys in reversed(self._pending_keys) if start <= number), self._record_keys)

    def add_records(self, keys: Keys) -> None:
        pending_keys = self._pending_keys
        pending_keys.append((get_sequence_number(), keys))
        self.reset_batch()
        self._record_keys, self._pending_keys = keys, pending_keys
        self.has_received_records = self.are_records_unused = True

    def finish_step(self) -> None:
        """Expire the identifiers. Raise an error if the step's micro-batches did not have one row for each."""
        if self.are_records_unused:
            return  # They belong to the closure that this step is about to run.
        keys, row_count = self._record_keys, min(self._next_rows.values(), default=0)
        self._record_keys, self._next_rows = None, Counter()
        if not is_in_backward():
            self._batch = None
            self._pending_keys.clear()
        if keys is not None and 0 < row_count < len(keys):
            raise InvalidInputError(self._describe_row_mismatch(len(keys), row_count))

    def get_batch(self) -> Batch:
        """A caller that runs the experts itself starts its batch without the hook of an outermost module."""
        recomputed_keys = self._batch.recomputed_keys if self._batch else None
        if self._batch is None or (recomputed_keys is not None and recomputed_keys is not self._find_record_keys()):
            keys, row_axes = self._find_record_keys(), (self._description.batch_axis or 0,)
            self._batch = Batch(MISSING_RECORDS if keys is None else keys, row_axes=row_axes)
            self._batch.recomputed_keys = keys if is_in_backward() else None
        return self._batch

    def use_batch(self) -> Batch:
        batch = self.get_batch()
        if not is_in_backward():
            self.thread_id = threading.get_ident()
        self.are_records_unused = False
        return batch

    def observe_ancestors(self, path: str) -> list[str]:
        """Hook the modules that enclose `path`, and return their paths, innermost first."""
        paths = [ancestor for ancestor in list_ancestors(path) if has_forward(self._model.get_submodule(ancestor))]
        for ancestor in set(paths) - self._observed_paths:
            module = self._model.get_submodule(ancestor)
            enter_module = partial(self._enter_module, ancestor, module, list_parameter_names(module))
            leave_module = partial(self._leave_module, ancestor)
            if ancestor:
                self._hooks.observe_inputs(module, select_call, enter_module)
                self._hooks.observe_output(module, select_nothing, leave_module, find_tensor)
            else:
                self._hooks.observe_forward(module, enter_module, leave_module)
        self._observed_paths.update(paths)
        return paths[::-1]

    def observe_inputs(self, path: str, observe: Callable[[dict[str, Tensor]], None]) -> None:
        """Pass the named input tensors of the enclosing module at `path` to `observe`, once their batch has begun."""
        self._input_observers.setdefault(path, []).append(observe)

    def observe_outputs(self, observe: Callable[..., None]) -> None:
        """Pass the output tensors of each call of the root module to `observe`."""
        self._output_observers.append(observe)

    def _enter_module(
        self, path: str, module: Module, names: tuple[str, ...], arguments: Arguments, keywords: Keywords
    ) -> None:
        call = Call(names, arguments, keywords)
        batch, tensors, mask_input = self._batch, call.list_named_tensors(), self._description.mask_input
        name = _select_batch_input(tensors, self._description.batch_input)
        if batch is None or not batch.is_running(path) or batch.outermost_path == path:
            batch = self._batch = self._start_batch(path, tensors, name)
        if name is not None and not (batch.has_row_list and batch.outermost_path == path):
            batch.shapes[path] = tensors[name].shape
        # A decoder with its own tokens must not inherit the mask of an encoder's input of the same length.
        if mask_input and ({"input_ids", mask_input} <= set(names) or "decoder_input_ids" in names):
            mask = tensors.get(mask_input)
            batch.masks[path] = copy_to_host(mask != 0) if mask is not None and mask.ndim == 2 else None
        for observe in self._input_observers.get(path, ()):
            observe(tensors)

    def _start_batch(self, path: str, tensors: dict[str, Tensor], name: str | None) -> Batch:
        if path in self._expert_ancestors:
            self.input_name, declared_name = name, self._description.batch_input
            if declared_name not in (None, name):
                raise InvalidInputError(f"batch_input is {declared_name!r}, but the model's inputs are {list(tensors)}")
        if self.first_input_sum is None and name is not None and type(tensors[name]) is Tensor:
            self.first_input_sum = tensors[name].detach().sum().nan_to_num()
        batch = Batch(MISSING_RECORDS, path)
        batch.has_input_gradient = any(tensor.requires_grad for tensor in tensors.values())
        self._renew_held_records(path, tensors)
        if (keys := self._find_record_keys()) is not None:
            batch.record_keys, batch.recomputed_keys = keys, keys if is_in_backward() else None
            if name is not None:
                elements = list_elements(tensors, name)
                batch.has_row_list = self._is_row_list(path, elements, len(keys))
                shape = torch.Size([len(elements)]) if batch.has_row_list else tensors[name].shape
                self._assign_records(batch, path, keys, shape)
        return batch

    def _is_row_list(self, path: str, elements: list[Tensor], row_count: int) -> bool:
        """A list of views, or a tuple of columns, has the rows in each of its `elements`."""
        if len(elements) == row_count and any(len(element) != row_count for element in elements):
            self._row_list_paths.add(path)
        return (
            bool(elements)
            and path in self._row_list_paths
            and self.row_axes.get(path, self._description.batch_axis) != 1
        )

    def _leave_module(self, path: str, *outputs: Tensor) -> GradientReceiver | None:
        for observe in () if path else self._output_observers:
            observe(*outputs)
        if (batch := self._batch) is None or batch.outermost_path != path:
            return None
        self._batch, batch.has_ended = None, True

        def resume_batch(_: Tensor) -> None:
            # Reentrant checkpointing repeats layers during the backward pass, when other batches may have run since.
            self._batch = batch

        return resume_batch

    def _assign_records(self, batch: Batch, path: str, keys: Keys, shape: torch.Size) -> None:
        """Set the records and the row axes of `batch`, whose input has `shape`.

        Passes with fewer rows are consecutive micro-batches, unless they follow all of the rows, or their input is
        differentiable, as in a saliency pass. Their records are then unknown.
        """
        known_axis = self.row_axes.get(path, self._description.batch_axis)
        axes = [min(axis, len(shape) - 1) for axis in ((0, 1) if known_axis is None else (known_axis,))]
        start, row_count = self._next_rows[path], shape[axes[0]]
        if matching_axes := sorted({axis for axis in axes if shape[axis] == len(keys)}):
            batch.row_axes, self._next_rows[path] = tuple(matching_axes), start or len(keys)
            if len(matching_axes) == 1:
                self.row_axes[path] = matching_axes[0]
        elif keys.ndim == 3 and 1 in axes and shape[:2] == keys.shape[:2]:
            batch.row_axes, batch.record_keys = (1,), keys.swapaxes(0, 1)
        elif keys.ndim == 3 and row_count == keys[..., 0].size:
            batch.row_axes = (axes[0],)  # The input is the flattened tokens.
        elif start + row_count > len(keys) or is_in_backward() or batch.has_input_gradient:
            batch.record_keys = self._describe_row_mismatch(len(keys), start + row_count)
        else:
            batch.row_axes, self._next_rows[path] = (axes[0],), start + row_count
            batch.record_keys = keys[start : start + row_count]

    def _describe_row_mismatch(self, identifier_count: int, row_count: int) -> str:
        return (
            f"add_records received {identifier_count} identifiers, but the model received {row_count} rows in its "
            f"input {self.input_name!r}. Call it before each forward pass with one identifier for each row, repeated "
            "for concatenated views or flattened tokens. If another input or axis has the rows, "
            f"{format_remedy('batch_input=..., batch_axis=...')}"
        )


def _select_batch_input(tensors: dict[str, Tensor], declared_name: str | None) -> str | None:
    if declared_name in tensors:
        return declared_name
    return min(tensors, key=lambda it: (not it.endswith(("input_ids", "inputs_embeds")), "mask" in it), default=None)


def has_forward(module: Module) -> bool:
    return type(module).forward is not Module.forward


def is_within(ancestor: str, path: str) -> bool:
    return not ancestor or f"{path}.".startswith(f"{ancestor}.")


def list_ancestors(path: str) -> list[str]:
    """Return the paths of the modules that enclose `path`, starting with the root's, which is empty."""
    names = path.split(".")
    return [".".join(names[:length]) for length in range(len(names))]


def _has_equal_values(tensor: Tensor, other: Tensor) -> bool:
    if (tensor.shape, tensor.device) != (other.shape, other.device):
        return False
    return bool(((tensor == other) | (tensor.isnan() & other.isnan())).all())
