"""Knows the batch that is running through the model: its records, its masks, and the call that started it.

The identifiers come from `add_records` alone. They name the rows of one input of the outermost module that runs.
"""

import threading
from collections import Counter, deque
from collections.abc import Callable, Container, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from moefed.errors import InvalidInputError
from moefed.torch._compat import (
    count_compiled_graphs,
    get_running_sequence_number,
    get_sequence_number,
    is_in_backward,
    is_transformed,
)
from moefed.torch.observe.calls import Arguments, Call, Keywords, find_tensor, list_elements, list_parameter_names
from moefed.torch.observe.dependencies import DependencyMode
from moefed.torch.observe.description import ModelDescription, format_remedy
from moefed.torch.observe.hooks import GradientReceiver, HookSet, copy_to_host, select_call, select_nothing
from moefed.torch.observe.move_scopes import MoveScope
from moefed.torch.observe.row_moves import MoveRecorder, activate_recorder
from moefed.torch.observe.sampling import PassSampler
from moefed.torch.observe.shadow import SavedCall, get_address
from moefed.torch.observe.statistic_gradients import StatisticGradients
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
    is_sampled: bool = False
    """Whether it is verified even if a pass with its signature has been."""
    outermost_path: str | None = None
    has_ended: bool = False
    has_input_gradient: bool = False
    input_addresses: set[int] = field(default_factory=set)
    """The storages of the model's differentiable inputs."""
    recomputed_keys: Keys | None = None
    """The identifiers of `add_records`, if the batch began in a backward pass."""
    input_name: str | None = None
    row_axes: tuple[int, ...] = (0,)
    """The axis of that input that has the rows. There are two if the verification has to decide."""
    has_row_list: bool = False
    """Whether that input begins a list with a tensor for each row, as the images of a detection model do."""
    signature: Hashable = None
    """What may select another path through `forward`: the module, its mode, and the kinds of its arguments."""
    saved_call: SavedCall | None = None
    move_recorder: MoveRecorder | None = None
    has_new_graph: bool = False
    """Whether torch.compile made a graph for this pass, as it does for a new path through `forward`."""
    shapes: dict[str, torch.Size] = field(default_factory=dict)
    """The shape of the main input of each enclosing module, by path."""
    opaque_input_paths: set[str] = field(default_factory=set)
    """The enclosing modules that may have received data outside of tensors."""
    masks: dict[str, Tensor | None] = field(default_factory=dict)
    """The mask of each module that takes one with `input_ids`, on the host."""
    row_hashes: dict[tuple[str, str], list[Any]] = field(default_factory=dict)
    """See row_matching.py."""
    index_inputs: dict[Hashable, Tensor] = field(default_factory=dict)
    """Copies of the model's integer inputs, by the name of their entry in `row_hashes`."""
    branch_values: list[Any] = field(default_factory=list)
    """The inputs of the branches that have had no distinct rows. See row_contents.py."""
    call_counts: Counter[str] = field(default_factory=Counter)
    """By the path of a branch."""
    reached_outputs: dict[str, set[int]] = field(default_factory=dict)
    """The counted outputs of each branch."""
    gradient_flags: dict[tuple[str, int], Tensor | None] = field(default_factory=dict)
    """The tokens that have a gradient, by the path of a branch and the index of its call."""
    statistic_gradients: StatisticGradients = field(default_factory=StatisticGradients)
    has_gradient: bool = False
    replay_mode: DependencyMode | None = None
    """Set if this is the verification's replay of a batch."""

    @property
    def is_replay(self) -> bool:
        return self.replay_mode is not None

    def project_tensor(self, tensor: Tensor, has_features: bool = True) -> Tensor | None:
        return self.replay_mode.project_tensor(tensor, has_features) if self.replay_mode else None

    @cached_property
    def distinct_record_count(self) -> int:
        """Rows that mix the same records count once."""
        keys = self.record_keys
        return 0 if isinstance(keys, str) else len(set(keys.sum(-1).reshape(-1).tolist()))

    @property
    def has_mixed_rows(self) -> bool:
        keys = self.record_keys
        return not isinstance(keys, str) and bool((keys != keys[..., :1]).any())

    def may_have_gradient(self, path: str, index: Hashable) -> bool:
        return not self.has_gradient or index in self.reached_outputs.get(path, ())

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
        self.called_paths: set[str] = set()
        self._observed_paths: set[str] = set()
        self._input_observers: dict[str, list[Callable[..., None]]] = {}
        self.row_axes: dict[str, int] = {}
        """For each outermost module, the axis that had the rows in its first pass that left no doubt."""
        self._row_list_paths: set[str] = set()
        self.input_name = description.batch_input
        self.thread_id = threading.get_ident()
        """The thread of the last forward pass."""
        self.has_received_records = False
        self.may_need_replay = False
        """Whether a call was saved for verification since the tasks were last awaited."""
        self.is_verifying = description.verify
        self.verify_later: Callable[[Batch], None] = lambda _: None
        self.observe_rows: Callable[[Batch, dict[str, Tensor]], None] = lambda *_: None
        self.backward_observers: list[Callable[[Batch], None]] = []
        self.needs_records: Callable[[], bool] = lambda: False
        self.sampler = PassSampler()
        self._graph_count = count_compiled_graphs()
        for module in model.modules():
            # Under a function mode it leaves its fast path, which alone returns zeros for padding.
            if isinstance(module, torch.nn.TransformerEncoder):
                scope = MoveScope(module, self._get_recorder)
                hooks.enclose_calls(module, scope.begin_call, scope.end_call)
        self.reset_round()

    def reset_round(self) -> None:
        self.first_input_sum: Tensor | None = None
        """Equal on ranks that receive the same batches."""
        self.sampler.reset_round()
        self.reset_batch()

    def reset_batch(self) -> None:
        activate_recorder(None)  # A module's hooks do not run after a KeyboardInterrupt.
        self._batch: Batch | None = None
        self._record_keys: Keys | None = None
        self._next_rows: Counter[str] = Counter()
        """For each outermost module, the first row of the next micro-batch."""
        self._are_records_unused = self._are_records_interleaved = False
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
        is_interleaved = self._holder is not None and self._are_records_unused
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
        self.has_received_records = self._are_records_unused = True

    def finish_step(self) -> None:
        """Expire the identifiers. Raise an error if the step's micro-batches did not have one row for each."""
        if self._are_records_unused:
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
        recomputed_keys = self._batch.recomputed_keys if self._batch and not self._batch.is_replay else None
        if self._batch is None or (recomputed_keys is not None and recomputed_keys is not self._find_record_keys()):
            keys, row_axes = self._find_record_keys(), (self._description.batch_axis or 0,)
            self._batch = Batch(MISSING_RECORDS if keys is None else keys, self._sample_pass(), row_axes=row_axes)
            self._batch.recomputed_keys = keys if is_in_backward() else None
        return self._batch

    def watch_statistics(self, output: Tensor) -> None:
        """A BatchNorm before `output` matters to the modules before it, even if the later ones have met the floors."""
        if (batch := self._batch) is not None and not batch.is_replay and batch.statistic_gradients.has_consumer:
            batch.statistic_gradients.watch_graph(output)

    def use_batch(self) -> Batch:
        batch = self.get_batch()
        if not is_in_backward():
            self.thread_id = threading.get_ident()
        self._are_records_unused &= batch.is_replay
        return batch

    @property
    def is_replaying(self) -> bool:
        return self._batch is not None and self._batch.is_replay

    @contextmanager
    def replace_batch(self, batch: Batch) -> Iterator[None]:
        previous_batch, self._batch = self._batch, batch
        try:
            yield
        finally:
            self._batch = previous_batch

    def observe_ancestors(self, path: str) -> list[str]:
        """Hook the modules that enclose `path`, and return their paths, innermost first."""
        paths = [ancestor for ancestor in list_ancestors(path) if has_forward(self._model.get_submodule(ancestor))]
        for ancestor in set(paths) - self._observed_paths:
            module = self._model.get_submodule(ancestor)
            enter_module = partial(self._enter_module, ancestor, module, list_parameter_names(module))
            leave_module, scope = partial(self._leave_module, ancestor), MoveScope(module, self._get_recorder)
            if ancestor:
                self._hooks.observe_inputs(module, select_call, enter_module)
                self._hooks.observe_output(module, select_nothing, leave_module, find_tensor)
                self._hooks.enclose_calls(module, scope.begin_call, scope.end_call)
            else:
                self._hooks.observe_forward(module, enter_module, leave_module, scope.begin_call, scope.end_call)
        self._observed_paths.update(paths)
        return paths[::-1]

    def _get_recorder(self) -> MoveRecorder | None:
        batch = self._batch
        return None if batch is None or batch.has_ended else batch.move_recorder

    def encloses_experts(self, path: str) -> bool:
        return path in self._expert_ancestors

    def observe_inputs(self, path: str, observe: Callable[[dict[str, Tensor]], None]) -> None:
        """Pass the named input tensors of the enclosing module at `path` to `observe`, once their batch has begun."""
        self._input_observers.setdefault(path, []).append(observe)

    def _enter_module(
        self, path: str, module: Module, names: tuple[str, ...], arguments: Arguments, keywords: Keywords
    ) -> None:
        self.called_paths.add(path)
        call = Call(names, arguments, keywords)
        batch, tensors, mask_input = self._batch, call.list_named_tensors(), self._description.mask_input
        name = _select_batch_input(tensors, self._description.batch_input)
        if batch is None or not (batch.is_replay or (batch.is_running(path) and batch.outermost_path != path)):
            batch = self._batch = self._start_batch(path, module, call, tensors, name)
        if name is not None and not (batch.has_row_list and batch.outermost_path == path):
            batch.shapes[path] = tensors[name].shape
        # A decoder with its own tokens must not inherit the mask of an encoder's input of the same length.
        if mask_input and ({"input_ids", mask_input} <= set(names) or "decoder_input_ids" in names):
            mask = tensors.get(mask_input)
            batch.masks[path] = copy_to_host(mask != 0) if mask is not None and mask.ndim == 2 else None
        if call.has_opaque_input():
            batch.opaque_input_paths.add(path)
        for observe in self._input_observers.get(path, ()):
            observe(tensors)

    def _start_batch(
        self, path: str, module: Module, call: Call, tensors: dict[str, Tensor], name: str | None
    ) -> Batch:
        if path in self._expert_ancestors:
            self.input_name, declared_name = name, self._description.batch_input
            if declared_name not in (None, name):
                raise InvalidInputError(f"batch_input is {declared_name!r}, but the model's inputs are {list(tensors)}")
        if self.first_input_sum is None and name is not None and type(tensors[name]) is Tensor:
            self.first_input_sum = tensors[name].detach().sum().nan_to_num()
        batch = Batch(MISSING_RECORDS, self._sample_pass(), path, input_name=name)
        batch.has_input_gradient = any(tensor.requires_grad for tensor in tensors.values())
        if not path:
            inputs = (it for it in tensors.values() if it.requires_grad and not is_transformed(it))
            batch.input_addresses = set(map(get_address, inputs)) - {0}
        self._renew_held_records(path, tensors)
        if (keys := self._find_record_keys()) is not None:
            batch.record_keys, batch.recomputed_keys = keys, keys if is_in_backward() else None
            if name is not None:
                elements = list_elements(tensors, name)
                batch.has_row_list = self._is_row_list(path, elements, len(keys))
                shape = torch.Size([len(elements)]) if batch.has_row_list else tensors[name].shape
                self._assign_records(batch, path, keys, shape)
        has_records = not isinstance(batch.record_keys, str)
        if self.is_verifying and (batch.is_sampled or (has_records and self.needs_records())):
            flags = tuple(it for it in (*call.arguments, *call.keywords.values()) if isinstance(it, bool))
            row_count = len(batch.record_keys)
            kinds = {(key.rstrip("0123456789"), it.ndim, len(it) == row_count) for key, it in tensors.items()}
            batch.signature = path, module.training, flags, frozenset(kinds)
            batch.saved_call, self.may_need_replay = SavedCall(module, call), True
            if has_records and row_count > 1:
                batch.move_recorder = MoveRecorder(row_count)
        if has_records and path in self._expert_ancestors and not batch.has_row_list and self.needs_records():
            self.observe_rows(batch, tensors)
        if batch.is_sampled:
            self.verify_later(batch)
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

    def _sample_pass(self) -> bool:
        return self.is_verifying and self.sampler.sample_pass()

    def _leave_module(self, path: str) -> GradientReceiver | None:
        batch = self._batch
        if batch is None or batch.outermost_path != path or batch.is_replay:
            return None
        self._batch, batch.has_ended = None, True
        previous_count, self._graph_count = self._graph_count, count_compiled_graphs()
        batch.has_new_graph = previous_count != self._graph_count

        def resume_batch(_: Tensor) -> None:
            # Reentrant checkpointing repeats layers during the backward pass, when other batches may have run since.
            self._batch, batch.has_gradient = batch, True
            for observe_backward in self.backward_observers:
                observe_backward(batch)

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
        elif path not in self._expert_ancestors:
            batch.record_keys = keys[:0]  # A branch that is called by itself may receive any of the rows.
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
