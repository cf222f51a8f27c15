"""Decides which forward passes trained a module: those whose gradient reached its parameters and was then applied.

- A pass that gives the parameters no gradient never counts: evaluation, a frozen module, `autograd.grad` of an input.
- If a torch.optim optimizer steps on the `.grad` that autograd left, the passes accumulated in it count. A manual write
  just before, whose gradient was cleared, is then a perturbation, as in sharpness-aware minimization.
- The same holds if it steps on a copy of every `.grad`, as with master weights.
- Otherwise the gradients are applied out of sight, as with FSDP or a manual sum. Every pass then counts,
  except those in evaluation mode or with a differentiable input, in a round that also has passes without.

The bookkeeping runs on the host, in order, as copies from the device complete. Only a step whose passes may need
verification waits for the device. Tasks run between passes, so that a replay does not add to a step's peak memory.
"""

# mypy: allow-untyped-calls

import threading
import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from moefed.errors import InvalidInputError
from moefed.torch import _compat
from moefed.torch.observe.batches import MISSING_RECORDS, BatchTracker
from moefed.torch.observe.forward_pass import TRAINING_PRIORITY, ForwardPass
from moefed.torch.observe.gradients import are_dense, compare_gradients, find_nonzero_rows
from moefed.torch.observe.hooks import GradientReceiver, copy_to_host
from moefed.torch.observe.host_queue import HostQueue
from moefed.usage import Flags, Indexes, Usage

MAX_DEFERRED_TASKS = 4096
GRADIENT_SAMPLE_STRIDE = 4099


class UpdateTracker:
    """The state that a model's meters share."""

    def __init__(self, batches: BatchTracker) -> None:
        self.batches = batches
        self.diverted_passes: list[tuple[UsageMeter, ForwardPass, Tensor | None]] | None = None
        """If set, it receives each pass and its gradient flags, in place of the meters."""
        self.observe_parameters: Callable[[Iterable[Tensor]], None] = lambda _: None
        self.observe_weights: Callable[[torch.optim.Optimizer, bool], None] = lambda *_: None
        """The second argument is true before the optimizer's step, and false after it."""
        self.observe_step_end: Callable[[], None] = lambda: None
        self.list_parameters: Callable[[], Iterable[Tensor]] = list
        self.reset_state()
        # A step with a closure runs its passes between the two hooks.
        self._handles = [
            register_optimizer_step_pre_hook(torch.compiler.disable(self._observe_started_step)),
            register_optimizer_step_post_hook(torch.compiler.disable(self._observe_finished_step)),
        ]

    def reset_state(self) -> None:
        self.queue = HostQueue()
        self.active_meters: dict[UsageMeter, None] = {}
        """The meters with gradients that no optimizer has applied."""
        self.highest_priority = (False, False)
        self.last_backward_id = self._finished_backward_id = -1
        self.error: InvalidInputError | None = None
        self.has_pass_run = False
        self.has_manual_pass = False
        """Whether `record_routing` has counted a pass since the weights were last sampled."""
        self.optimized_ids: set[int] = set()
        """The parameters that an optimizer has stepped."""
        self.are_gradients_copied: bool | None = None
        """Whether each step on other tensors than the model's had a copy of every `.grad`. None before the first."""

    def remove_hooks(self) -> None:
        for handle in self._handles:
            handle.remove()

    def _observe_started_step(self, optimizer: torch.optim.Optimizer, arguments: Any, keywords: Any) -> Any:
        if self._is_own_step(optimizer):
            # A step without new passes, as of an outer optimizer, applies the training of the weights that it replaced.
            has_closure = _has_closure(arguments, keywords)
            if (self.active_meters or self.has_manual_pass or has_closure) and not _compat.is_in_backward():
                self.observe_weights(optimizer, True)
            self._observe_step(optimizer, has_gradients=not has_closure)
            if has_closure:
                arguments = (arguments[0], *map(self._wrap_closure, arguments[1:]))
                return arguments, {name: self._wrap_closure(value) for name, value in keywords.items()}
            self._observe_master_step(optimizer)
            self._finish_replays()
        return None

    def _wrap_closure(self, closure: Any) -> Any:
        def run_closure(*arguments: Any, **keywords: Any) -> Any:
            loss = closure(*arguments, **keywords)
            self._finish_replays()
            return loss

        return run_closure if callable(closure) and not isinstance(closure, torch.nn.Module) else closure

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _finish_replays(self) -> None:
        """A replay shares the model's weights, so it must run before a step changes them."""
        if self.batches.may_need_replay and not _compat.is_in_backward():
            self.batches.may_need_replay = False
            self.queue.run_tasks(may_wait=True)

    def _observe_master_step(self, optimizer: torch.optim.Optimizer) -> None:
        """The meters that are still active have no parameter in `optimizer`, which may hold their master weights."""
        if not self.active_meters or self.are_gradients_copied is False:
            return
        gradients = [it.grad for it in self.list_parameters() if it.is_leaf and it.grad is not None]
        copies = [it.grad for group in optimizer.param_groups for it in group["params"] if it.grad is not None]
        is_comparable = are_dense(gradients) and are_dense(copies) and not _compat.is_in_backward()
        is_copy = compare_gradients(gradients, copies) if is_comparable else False

        def record_result() -> None:
            self.are_gradients_copied = self.are_gradients_copied is not False and bool(is_copy)

        self.queue.add_task(record_result, gradients[0].device if is_comparable else None)
        for meter in self.active_meters if is_comparable else ():
            meter.observe_master_step()

    def _observe_step(self, optimizer: torch.optim.Optimizer, has_gradients: bool) -> None:
        if has_gradients or self.active_meters:
            self.observe_parameters(parameter for group in optimizer.param_groups for parameter in group["params"])
        if not self.active_meters:
            return
        if self._finished_backward_id != self.last_backward_id:
            self._finished_backward_id = self.last_backward_id
            self.batches.finish_step()
        parameter_ids = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
        self.optimized_ids |= parameter_ids
        # A gradient scaler calls the step of a fused optimizer even after an overflow, and the kernel skips it.
        if isinstance(found_inf := getattr(optimizer, "found_inf", None), Tensor):
            self.queue.add_task(lambda: None, found_inf.device)
            found_inf = copy_to_host(found_inf)
        for meter in list(self.active_meters):
            meter.observe_step(parameter_ids, found_inf)
        self.poll_tasks()

    def _observe_finished_step(self, optimizer: torch.optim.Optimizer, arguments: Any, keywords: Any) -> None:
        if self._is_own_step(optimizer):
            self._observe_step(optimizer, has_gradients=True)
            self.observe_step_end()
            if _has_closure(arguments, keywords):
                self._observe_master_step(optimizer)
            if not _compat.is_in_backward():
                self.observe_weights(optimizer, False)
            self.run_tasks()

    def _is_own_step(self, optimizer: torch.optim.Optimizer) -> bool:
        """The hooks see every optimizer of the process. One with master weights is known only by its thread."""
        if _compat.is_initializing_optimizer():
            return False
        if threading.get_ident() == self.batches.thread_id:
            return True
        own_ids = {key for meter in list(self.active_meters) for key in meter.list_parameter_ids()}
        return any(id(parameter) in own_ids for group in optimizer.param_groups for parameter in group["params"])

    def poll_tasks(self) -> None:
        """A device's tasks wait for the end of an optimizer's step, whose kernels then run while the host counts."""
        if not (self.queue.has_used_device and self.optimized_ids):
            self.run_tasks()

    def bound_tasks(self) -> None:
        if len(self.queue) > MAX_DEFERRED_TASKS:
            self.run_tasks()

    def run_tasks(self, may_wait: bool = False) -> None:
        """Raise an error, once, if a pass that trained the model could not be assigned to records."""
        self.queue.run_tasks(may_wait)
        error, self.error = self.error, None
        if error is not None:
            raise error


@dataclass
class _ParameterState:
    """A parameter as the last backward pass left it."""

    parameter: Tensor
    version: int
    gradient: Callable[[], Tensor | None] = lambda: None
    gradient_version: int = 0


class UsageMeter:
    """Adds up the passes that trained one module."""

    def __init__(self, tracker: UpdateTracker, create_usage: Callable[[], Usage]) -> None:
        self._tracker, self._create_usage = tracker, create_usage
        self._handles: dict[Tensor, tuple[RemovableHandle, ...]] = {}
        self.frozen_meter: UsageMeter | None = None
        """Counts the passes through experts that have no trainable parameter, or a masked gradient."""
        self.list_fused_tensors: Callable[[], list[Tensor]] = list
        """Returns the tensors that have a row for each expert."""
        self.reset_usage()

    def reset_usage(self) -> None:
        self._applied = self._create_usage()
        self._before_early_passes: Usage | None = None
        """`_applied` without the early passes: those that `add_pass` has counted since the weights were sampled."""
        self._early_records: Usage | None = None
        """The records, without the tokens, of the early passes whose gradients the next step may apply."""
        self._accumulated = self._create_usage()
        """The passes whose gradients are in `.grad`."""
        self._unapplied = self._create_usage()
        """The passes of `_priority` since the last update, whether or not `.grad` was cleared."""
        self._provisional: Usage | None = None
        """The passes of the last manual update, which an optimizer's step may show to be a perturbation."""
        self._priority = (False, False)
        self._has_row_gradient: Flags = np.zeros(len(self._applied.token_counts), bool)
        """Without an optimizer, the fused experts whose rows may have had a gradient since the last update."""
        self._backward_id = self._accumulating_backward_id = -1
        self._reached_passes: list[tuple[ForwardPass, Tensor | None]] = []
        """The passes whose output has a gradient in the running backward pass."""
        self._states: dict[int, _ParameterState] = {}
        self.remove_hooks()

    def awaits_step(self) -> bool:
        """Return whether `.grad` may hold passes that this round has not counted."""
        tracker = self._tracker
        is_pending = self in tracker.active_meters and not len(tracker.queue)
        return is_pending and (self._has_optimizer() or not tracker.has_pass_run)

    def retain_accumulated_tokens(self) -> None:
        """Reset everything else. Without their records, these tokens cannot lift an expert over the floors."""
        token_counts, states = self._accumulated.token_counts, self._states
        self.reset_usage()
        self._accumulated.token_counts, self._states = token_counts, states
        self._tracker.active_meters[self] = None
        for state in states.values():
            state.version = _compat.get_version(state.parameter)

    def _has_optimizer(self) -> bool:
        return bool(self._tracker.are_gradients_copied) or not self._tracker.optimized_ids.isdisjoint(self._states)

    def remove_hooks(self) -> None:
        while self._handles:
            for handle in self._handles.popitem()[1]:
                handle.remove()

    def get_token_counts(self) -> Indexes:
        return self._applied.token_counts

    def copy_usage(self, has_early_passes: bool = True) -> Usage:
        source = self._applied if has_early_passes else self._before_early_passes or self._applied
        (usage := self._create_usage()).add_usage(source)
        return usage

    @property
    def has_early_passes(self) -> bool:
        return self._before_early_passes is not None

    def count_early_tokens(self) -> Indexes:
        return self._applied.token_counts - (self._before_early_passes or self._applied).token_counts

    def accept_early_passes(self) -> None:
        self._before_early_passes = self._early_records = None

    def restore_early_records(self) -> None:
        """Add them again if `restore_usage` has removed the early passes."""
        if self._early_records is not None and not self.has_early_passes:
            self._applied.add_usage(self._early_records)

    def _copy_early_records(self) -> None:
        if self._accumulated.error is None:
            self._early_records = self._early_records or self._create_usage()
            self._early_records.add_usage(self._accumulated)
            self._early_records.token_counts[:] = 0

    def _begin_early_pass(self) -> None:
        self._before_early_passes = self._before_early_passes or self._applied.copy_counts()

    def restore_usage(self, usage: Usage) -> None:
        """Replace the applied passes by the result of an earlier `copy_usage`."""
        self._before_early_passes = None
        self._applied.clear_records()
        self._applied.token_counts[:], self._applied.has_skipped_step = 0, True
        self._applied.add_usage(usage)

    def discard_records(self) -> None:
        usages = self._applied, self._before_early_passes, self._accumulated, self._unapplied, self._provisional
        for usage in filter(None, (*usages, self._early_records)):
            usage.clear_records()

    def mark_placeholders(self, has_only_placeholders: bool) -> None:
        for usage in (self._applied, self._unapplied):
            usage.has_only_placeholders = has_only_placeholders

    def mark_uncountable(self) -> None:
        self._applied.is_uncountable = True

    def list_parameter_ids(self) -> list[int]:
        return list(self._states)

    def needs_records(self, has_positions: bool) -> bool:
        return not self._applied.records.are_all_full or (has_positions and not self._applied.positions.are_all_full)

    def watch_pass(self, forward_pass: ForwardPass, parameters: Iterable[Tensor]) -> GradientReceiver | None:
        """Return the receiver of the output's gradient. Adapters and FSDP change `parameters` between passes."""
        self._tracker.has_pass_run = True
        trainable_parameters = [parameter for parameter in parameters if parameter.requires_grad]
        if self._tracker.diverted_passes is not None:
            return partial(self._divert_pass, forward_pass) if trainable_parameters else None
        self.detect_update()
        self._tracker.bound_tasks()
        for parameter in trainable_parameters:
            if not parameter.is_leaf:
                parameter.register_hook(self._receive_parameter_gradient)
            else:
                if id(parameter) not in self._states:
                    self._states[id(parameter)] = _ParameterState(parameter, _compat.get_version(parameter))
                if parameter not in self._handles:
                    self._handles[parameter] = (
                        parameter.register_hook(self._receive_parameter_gradient),
                        parameter.register_post_accumulate_grad_hook(self._remember_gradient),
                    )
        return partial(self._receive_output_gradient, forward_pass) if trainable_parameters else None

    def add_pass(
        self, forward_pass: ForwardPass, device: torch.device, checks_range: bool = False, keeps_records: bool = False
    ) -> None:
        """Count a pass without waiting for its gradient. `keeps_records` saves them for `restore_early_records`."""
        tracker, size = self._tracker, len(self._applied.token_counts)

        def check_range() -> None:
            indexes = forward_pass.selection
            if indexes is not None and (indexes.min() < 0 or indexes.max() >= size):
                raise InvalidInputError(f"experts spans {indexes.min()} to {indexes.max()}, expected 0 to {size - 1}")

        tracker.has_pass_run = True
        if tracker.diverted_passes is not None:
            tracker.queue.add_task(partial(tracker.diverted_passes.append, (self, forward_pass, None)), device)
            return
        if checks_range and device.type == "cpu":
            check_range()
        elif checks_range:
            tracker.queue.add_task(check_range, device)
        tracker.queue.add_task(self._begin_early_pass)
        tracker.queue.add_task(partial(self._count_pass, forward_pass, None), device)
        if keeps_records:
            tracker.queue.add_task(self._copy_early_records)
        self._finish_update(is_direct=True)
        tracker.bound_tasks()

    def _divert_pass(self, forward_pass: ForwardPass, gradient: Tensor) -> None:
        if (passes := self._tracker.diverted_passes) is not None:
            entry = self, forward_pass, forward_pass.copy_gradient_flags(gradient)
            self._tracker.queue.add_task(partial(passes.append, entry), gradient.device)

    def _receive_output_gradient(self, forward_pass: ForwardPass, gradient: Tensor) -> None:
        _compat.call_after_backward(self._reached_passes.clear)
        self._reached_passes.append((forward_pass, forward_pass.copy_gradient_flags(gradient)))

    def _receive_parameter_gradient(self, gradient: Tensor | None) -> None:
        if gradient is None:
            return
        self._applied.has_gradient = True
        passes, self._reached_passes, tracker = self._reached_passes, [], self._tracker
        if (backward_id := _compat.get_backward_id()) != self._backward_id:
            self._backward_id = tracker.last_backward_id = backward_id
            self._detect_cleared_gradients()
            if not tracker.optimized_ids and self.list_fused_tensors():
                _compat.call_after_backward(self._observe_backward_end)
        for forward_pass, has_gradient in passes:
            tracker.active_meters[self] = None
            is_training = forward_pass.priority == TRAINING_PRIORITY
            if is_training and forward_pass.locate_tokens and not tracker.batches.has_received_records:
                raise InvalidInputError(MISSING_RECORDS)
            tracker.highest_priority = max(tracker.highest_priority, forward_pass.priority)
            tracker.queue.add_task(partial(self._count_pass, forward_pass, has_gradient), gradient.device)

    def _remember_gradient(self, parameter: Tensor) -> None:
        if (gradient := parameter.grad) is not None:
            state = _ParameterState(
                parameter, _compat.get_version(parameter), weakref.ref(gradient), _compat.get_version(gradient)
            )
            self._states[id(parameter)] = state
            self._accumulating_backward_id = self._backward_id

    def _detect_cleared_gradients(self) -> None:
        """Forget the accumulated passes after a `zero_grad`. Only one that works in place needs the values."""
        if self not in self._tracker.active_meters:
            return
        gradients = [(grad, state) for state in self._states.values() if (grad := state.parameter.grad) is not None]
        if any(grad.is_sparse or _compat.get_version(grad) == state.gradient_version for grad, state in gradients):
            return
        flags = [copy_to_host(gradient.any()) for gradient, _ in gradients]

        def forget_passes() -> None:
            if not any(flags):
                self._accumulated = self._create_usage()

        self._tracker.queue.add_task(forget_passes, gradients[0][0].device if gradients else None)

    def observe_step(self, parameter_ids: set[int], is_skipped: Tensor | None) -> None:
        states = [state for key, state in self._states.items() if key in parameter_ids]
        if states:
            if self._backward_id != self._tracker.last_backward_id or all(it.parameter.grad is None for it in states):
                self._detect_cleared_gradients()
            is_direct = all(it.parameter.grad is None or it.parameter.grad is it.gradient() for it in states)
            self._detect_zero_gradients()
            self._detect_masked_experts(lambda: not is_skipped)
            self._finish_update(is_direct, is_skipped)

    def observe_master_step(self) -> None:
        tracker = self._tracker

        def apply_passes() -> None:
            if tracker.are_gradients_copied:
                self._apply_passes(True, tracker.highest_priority, is_skipped=None, is_provisional=False)

        self._detect_cleared_gradients()
        self._detect_masked_experts(lambda: bool(tracker.are_gradients_copied))
        tracker.queue.add_task(apply_passes)

    def _list_fused_gradients(self) -> list[Tensor]:
        """Return nothing unless every trained parameter has a row for each expert."""
        parameters = {key: it.parameter for key, it in self._states.items()}
        gradients = [it.grad for it in parameters.values() if it.grad is not None]
        if not (parameters.keys() <= set(map(id, self.list_fused_tensors())) and are_dense(gradients)):
            return []
        return gradients if all(len(it) == len(self._applied.token_counts) for it in gradients) else []

    def _detect_masked_experts(self, is_applied: Callable[[], bool]) -> None:
        """Treat a fused expert as frozen in a step in which its output had a gradient and its rows have none."""
        if gradients := self._list_fused_gradients():
            has_gradient = find_nonzero_rows(gradients)
            self._tracker.queue.add_task(
                lambda: self._forget_masked_experts(has_gradient.numpy()) if is_applied() else None, gradients[0].device
            )

    def _observe_backward_end(self) -> None:
        """A manual update has no hook, and may clear `.grad` unobserved, so masks are detected before it."""
        gradients = self._list_fused_gradients() if self._accumulating_backward_id == self._backward_id else []
        flags = find_nonzero_rows(gradients) if gradients else None

        def forget_experts() -> None:
            # A hook that has applied the gradients may have zeroed all of them.
            self._has_row_gradient |= flags.numpy() if flags is not None and flags.any() else True
            self._forget_masked_experts(self._has_row_gradient)

        self._tracker.queue.add_task(forget_experts, gradients[0].device if gradients else None)

    def _forget_masked_experts(self, has_gradient: Flags) -> None:
        for usage in (self._accumulated, self._unapplied):
            if (is_masked := usage.has_output_gradient & ~has_gradient).any():
                if self.frozen_meter is not None and usage is self._accumulated:
                    self.frozen_meter._applied.add_usage(usage)
                usage.retain_indexes(~is_masked)

    def _detect_zero_gradients(self) -> None:
        """Forget the passes of a step whose gradients were zeroed, in place or by an assignment."""
        gradients = [grad for state in self._states.values() if (grad := state.parameter.grad) is not None]
        if not are_dense(gradients):
            return
        if any(_has_nonzero_element(grad) for grad in sorted(gradients, key=Tensor.numel) if grad.is_cpu):
            return
        flags = [copy_to_host(grad.any()) for grad in gradients if not grad.is_cpu]

        def forget_passes() -> None:
            if not any(flags):
                self._accumulated, self._unapplied = self._create_usage(), self._create_usage()
                self._applied.has_skipped_step = True

        self._tracker.queue.add_task(forget_passes, gradients[0].device)

    def detect_update(self) -> None:
        """Notice an update that no torch.optim optimizer made."""
        is_active = self in self._tracker.active_meters
        if is_active and any(_compat.get_version(state.parameter) != state.version for state in self._states.values()):
            gradients = ((state.parameter.grad, state.gradient_version) for state in self._states.values())
            is_cleared = all(grad is None or _compat.get_version(grad) != version for grad, version in gradients)
            self._finish_update(is_direct=False, is_provisional=is_cleared)
        elif not is_active:
            self._states = {}

    def _finish_update(self, is_direct: bool, is_skipped: Tensor | None = None, is_provisional: bool = False) -> None:
        tracker = self._tracker
        tracker.active_meters.pop(self, None)
        tracker.queue.add_task(
            partial(self._apply_passes, is_direct, tracker.highest_priority, is_skipped, is_provisional)
        )
        self._states = {}

    def _count_pass(self, forward_pass: ForwardPass, gradient_flags: Tensor | None) -> None:
        is_real, has_gradient = forward_pass.find_real_tokens(gradient_flags)
        if forward_pass.priority > self._priority:
            self._priority, self._unapplied = forward_pass.priority, self._create_usage()
        whole_pass = forward_pass.measure_usage(is_real, has_gradient, self._applied, self._create_usage())
        for usage in (self._accumulated, self._unapplied)[: 1 + (forward_pass.priority == self._priority)]:
            # Several backward passes through one forward pass count each token once.
            if (is_counted := forward_pass.counted_tokens.get(usage)) is None:
                usage.add_usage(whole_pass)
                forward_pass.counted_tokens[usage] = is_real
            else:
                is_new = is_real & ~is_counted
                usage.add_usage(forward_pass.measure_usage(is_new, has_gradient, self._applied, self._create_usage()))
                forward_pass.counted_tokens[usage] = is_real | is_counted

    def _apply_passes(
        self, is_direct: bool, priority: tuple[bool, bool], is_skipped: Tensor | None, is_provisional: bool
    ) -> None:
        if self._provisional is not None and not is_direct:
            self._applied.add_usage(self._provisional)
        self._provisional, self._has_row_gradient[:] = None, False
        if is_skipped:
            self._applied.has_skipped_step = True
        elif is_direct or self._priority == priority:
            usage = self._accumulated if is_direct else self._unapplied
            self._tracker.error = self._tracker.error or usage.error
            if usage.error is None and is_provisional:
                self._provisional = usage
            elif usage.error is None:
                self._applied.add_usage(usage)
        self._accumulated, self._unapplied = self._create_usage(), self._create_usage()

    def list_usages(self) -> list[Usage]:
        """Return what the finished tasks have counted. Without an optimizer, an update may have gone unnoticed."""
        usages = [self._applied] if self._provisional is None else [self._applied, self._provisional]
        if self._has_optimizer() or self._priority < self._tracker.highest_priority:
            return usages
        if self._unapplied.error is not None:
            raise self._unapplied.error
        return [*usages, self._unapplied]


def _has_closure(arguments: Any, keywords: Any) -> bool:
    return any(map(callable, [*arguments[1:], *keywords.values()]))


def _has_nonzero_element(gradient: Tensor) -> bool:
    """A sample nearly always decides it."""
    return bool(gradient.reshape(-1)[::GRADIENT_SAMPLE_STRIDE].any() or gradient.any())
