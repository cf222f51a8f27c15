"""Decides which backward passes trained a module: those whose gradient reached its parameters and was then applied.

- A pass that gives the parameters no gradient never counts: evaluation, a frozen module, `autograd.grad` of an input.
- If an optimizer steps on the `.grad` that autograd left, the passes accumulated in it count.
- Otherwise the gradients are applied out of sight, as with FSDP, a manual sum or a writer. Every pass then counts,
  except those in evaluation mode or with a differentiable input, in a round that also has passes without.

The bookkeeping runs on the host, in order, as copies from the device complete.
"""

# mypy: allow-untyped-calls

import weakref
from abc import ABC, abstractmethod
from collections.abc import Iterable, Set
from functools import partial
from typing import Any, Generic, TypeVar

import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from moefed.errors import InvalidInputError
from moefed.torch import _compat
from moefed.torch.observe.batches import BatchTracker
from moefed.torch.observe.declared_rows import BackwardRows
from moefed.torch.observe.forward_pass import ForwardPass
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.host_queue import HostQueue
from moefed.torch.observe.usage_log import UsageLog
from moefed.usage import Indexes, Usage

U = TypeVar("U", bound=Usage)
Priority = tuple[bool, bool]

MAX_DEFERRED_TASKS = 4096
GRADIENT_SAMPLE_STRIDE = 4099


class UpdateTracker:
    """The state that a model's meters share."""

    def __init__(self, batches: BatchTracker, log: UsageLog) -> None:
        self.batches, self.log = batches, log
        self.diverted_passes: list[tuple[Indexes, ForwardPass, Tensor | None]] | None = None
        """If set, it receives each pass with its experts and its gradient flags, in place of the log."""
        self.reset_state()

    def reset_state(self) -> None:
        self.queue, self.backward_rows = HostQueue(), BackwardRows()
        self.active_meters: dict[GradientMeter[Any], None] = {}
        """The meters with gradients that no optimizer has applied."""
        self.highest_priority: Priority = (False, False)
        self.last_backward_id = -1
        self.error: InvalidInputError | None = None
        self.has_pass_run = self.has_stepped = False
        self.optimized_ids: set[int] = set()
        """The parameters that an optimizer has stepped."""
        self.has_expert_gradient = self.has_new_pass = False
        """Whether, since the last step, an expert has had a gradient; and whether any parameter has."""

    @property
    def tracks_records(self) -> bool:
        return self.log.record_limit + self.log.position_limit > 0 and self.diverted_passes is None

    def apply_step(self, optimizer: torch.optim.Optimizer, parameter_ids: Set[int] | None) -> None:
        """`parameter_ids` is None for an optimizer of other tensors, such as a writer's master weights."""
        self.optimized_ids.update(parameter_ids or ())
        if not self.active_meters:
            return
        if self.has_expert_gradient:
            self.has_expert_gradient = False
            self.batches.finish_step()
        self.has_stepped = True
        # A gradient scaler calls the step of a fused optimizer even after an overflow, and the kernel skips it.
        if isinstance(found_inf := getattr(optimizer, "found_inf", None), Tensor):
            self.queue.add_task(lambda: None, found_inf.device)
            found_inf = copy_to_host(found_inf)
        for meter in list(self.active_meters):
            meter.observe_step(parameter_ids, found_inf)

    def poll_tasks(self) -> None:
        """A device's tasks wait for the end of an optimizer's step, whose kernels then run while the host counts."""
        if not (self.queue.has_used_device and self.has_stepped):
            self.run_tasks()

    def bound_tasks(self) -> None:
        if len(self.queue) > MAX_DEFERRED_TASKS and not _compat.is_in_backward():
            self.run_tasks()

    def run_tasks(self, may_wait: bool = False) -> None:
        """Raise an error, once, if a pass that trained the model could not be assigned to records."""
        self.queue.run_tasks(may_wait)
        error, self.error = self.error, None
        if error is not None:
            raise error


class GradientMeter(ABC, Generic[U]):
    """Holds the usage of some parameters from a backward pass until a step applies it to the log's `indexes`."""

    def __init__(self, tracker: UpdateTracker, indexes: Indexes) -> None:
        self._tracker, self.indexes = tracker, indexes
        self._handles: dict[Tensor, tuple[RemovableHandle, ...]] = {}
        self.reset_usage()

    @abstractmethod
    def _create_usage(self) -> U: ...

    @abstractmethod
    def _list_parameters(self) -> Iterable[Tensor]:
        """Return the parameters as an optimizer holds them. With FSDP, a pass uses others."""

    @abstractmethod
    def _receive_gradient(self, parameter: Tensor, gradient: Tensor | None) -> None: ...

    def reset_usage(self) -> None:
        self._accumulated = self._create_usage()
        """The passes whose gradients are in `.grad`."""
        self._unapplied = self._create_usage()
        """The passes of `_priority` since the last step, whether or not `.grad` was cleared."""
        self._priority: Priority = (False, False)
        self._backward_id = -1
        self._gradients: dict[Tensor, tuple[weakref.ref[Tensor], int]] = {}
        """Each parameter's `.grad` and its version, as the last backward pass left them."""
        self.remove_hooks()

    def remove_hooks(self) -> None:
        while self._handles:
            for handle in self._handles.popitem()[1]:
                handle.remove()

    def watch_parameter(self, parameter: Tensor) -> None:
        if not parameter.is_leaf:
            parameter.register_hook(partial(self._receive_gradient, parameter))
        elif parameter not in self._handles:
            self._handles[parameter] = (
                parameter.register_hook(partial(self._receive_gradient, parameter)),
                parameter.register_post_accumulate_grad_hook(self._remember_gradient),
            )

    def _remember_gradient(self, parameter: Tensor) -> None:
        if (gradient := parameter.grad) is not None:
            self._gradients[parameter] = weakref.ref(gradient), _compat.get_version(gradient)

    def _begin_backward(self) -> bool:
        """Return whether this is the meter's first gradient in the running backward pass."""
        if (backward_id := _compat.get_backward_id()) == self._backward_id:
            return False
        self._backward_id = self._tracker.last_backward_id = backward_id
        self._detect_cleared_gradients()
        return True

    def _select_usages(self, priority: Priority) -> list[U]:
        """Return those to which a task adds a pass of `priority`."""
        if priority > self._priority:
            self._priority, self._unapplied = priority, self._create_usage()
        return [self._accumulated, self._unapplied][: 1 + (priority == self._priority)]

    def _list_gradients(self) -> list[Tensor]:
        return [gradient for parameter in self._gradients if (gradient := parameter.grad) is not None]

    def _detect_cleared_gradients(self) -> None:
        """Forget the accumulated passes after a `zero_grad`. Only one that works in place needs the values."""
        if self not in self._tracker.active_meters:
            return
        versions = ((parameter.grad, version) for parameter, (_, version) in self._gradients.items())
        if any(grad is not None and (grad.is_sparse or _compat.get_version(grad) == old) for grad, old in versions):
            return
        gradients = self._list_gradients()
        flags = [copy_to_host(gradient.any()) for gradient in gradients]

        def forget_passes() -> None:
            if not any(flags):
                self._accumulated = self._create_usage()

        self._tracker.queue.add_task(forget_passes, gradients[0].device if gradients else None)

    def _examine_gradients(self, is_skipped: Tensor | None) -> None:
        """Forget the passes of a step whose gradients were zeroed, in place or by an assignment."""
        if not are_dense(gradients := self._list_gradients()):
            return
        if any(_has_nonzero_element(grad) for grad in sorted(gradients, key=Tensor.numel) if grad.is_cpu):
            return
        flags = [copy_to_host(grad.any()) for grad in gradients if not grad.is_cpu]

        def forget_passes() -> None:
            if not any(flags):
                self._tracker.log.has_skipped_step |= bool(self._unapplied.token_counts.any())
                self._accumulated, self._unapplied = self._create_usage(), self._create_usage()

        self._tracker.queue.add_task(forget_passes, gradients[0].device)

    def observe_step(self, parameter_ids: Set[int] | None, is_skipped: Tensor | None) -> None:
        if parameter_ids is None:
            if not self._has_optimizer():
                self._finish_update(False, is_skipped)
        elif parameters := [tensor for tensor in self._list_parameters() if id(tensor) in parameter_ids]:
            if self._backward_id != self._tracker.last_backward_id or all(tensor.grad is None for tensor in parameters):
                self._detect_cleared_gradients()
            self._examine_gradients(is_skipped)
            self._finish_update(all(map(self._has_own_gradient, parameters)), is_skipped)

    def _has_optimizer(self) -> bool:
        return not self._tracker.optimized_ids.isdisjoint(map(id, self._list_parameters()))

    def _has_own_gradient(self, parameter: Tensor) -> bool:
        entry = self._gradients.get(parameter)
        return parameter.grad is None or (entry is not None and parameter.grad is entry[0]())

    def _finish_update(self, is_direct: bool, is_skipped: Tensor | None = None) -> None:
        tracker, self._gradients = self._tracker, {}
        tracker.active_meters.pop(self, None)
        tracker.queue.add_task(partial(self._apply_passes, is_direct, tracker.highest_priority, is_skipped))

    def _apply_passes(self, is_direct: bool, priority: Priority, is_skipped: Tensor | None) -> None:
        usage = self._accumulated if is_direct else self._unapplied
        if is_skipped:
            self._tracker.log.has_skipped_step = True
        elif is_direct or self._priority >= priority:
            self._tracker.error = self._tracker.error or usage.error
            if usage.error is None:
                self._commit_usage(usage)
        self._accumulated, self._unapplied = self._create_usage(), self._create_usage()

    def _commit_usage(self, usage: U) -> None:
        self._tracker.log.add_usage(usage, self.indexes)

    def apply_pending_passes(self) -> None:
        """A task calls it once a writer has changed the weights."""
        if (usage := self.get_pending_usage()) is not None:
            self._commit_usage(usage)
            self._accumulated, self._unapplied = self._create_usage(), self._create_usage()

    def get_pending_usage(self) -> U | None:
        """Return the passes that may have been applied without an optimizer."""
        tracker = self._tracker
        if self not in tracker.active_meters or self._priority < tracker.highest_priority or self._has_optimizer():
            return None
        if self._unapplied.error is not None:
            raise self._unapplied.error
        return self._unapplied


def are_dense(gradients: list[Tensor]) -> bool:
    """Return False if `gradients` is empty, or has a sparse or a sharded tensor."""
    return bool(gradients) and all(type(gradient) is Tensor and not gradient.is_sparse for gradient in gradients)


def _has_nonzero_element(gradient: Tensor) -> bool:
    """A sample nearly always decides it."""
    return bool(gradient.reshape(-1)[::GRADIENT_SAMPLE_STRIDE].any() or gradient.any())
