"""Module hooks that compile with `fullgraph=True`, and that a copied or pickled model does not contain.

A hook has two halves. `select` picks values from a call, and is traced by torch.compile. `observe` is ordinary Python,
which a compiled graph calls through an opaque operator. It may return a function that receives the output's gradient.
"""

import functools
import weakref
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from types import MethodType
from typing import Any, TypeAlias

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.utils.hooks import RemovableHandle

from moefed.errors import ModelMismatchError
from moefed.torch import _compat
from moefed.torch.model.adapters import has_disabled_adapters
from moefed.torch.observe.calls import (
    Arguments,
    Keywords,
    find_output,
    find_tensor,
    flatten_value,
    list_tensors,
    rebuild_value,
)
from moefed.torch.observe.wrappers import WrapperListener, add_wrapper_listener

Selector: TypeAlias = Callable[[Arguments, Keywords, Any], Sequence[Any]]
OutputSelector: TypeAlias = Callable[[Any], Tensor | None]
GradientReceiver: TypeAlias = Callable[[Tensor], None]
Observer: TypeAlias = Callable[..., GradientReceiver | None]

_FUNCTIONS: dict[int, Any] = {}


def create_handle(function: Observer | GradientReceiver | None) -> Tensor:
    """Return a tensor that names `function` for as long as its storage exists.

    A compiler specializes on an integer, and would compile each layer of a model separately.
    """
    array = np.empty(1, np.int64)
    array[0] = id(array)
    _FUNCTIONS[id(array)] = function
    weakref.finalize(array, _FUNCTIONS.pop, id(array))
    return torch.from_numpy(array)


_CALL_ORDER = torch.zeros(1, device="cpu")
"""Declared as mutated by each call of an observer, so that a compiler neither drops nor reorders the calls."""


@torch.library.custom_op("moefed::observe", mutates_args=["call_order"], tags=[torch.Tag.cudagraph_unsafe])
def _run_observer(
    call_order: Tensor, handle: Tensor, template: str, tensors: Sequence[Tensor], integers: Sequence[int]
) -> Tensor:
    return create_handle(_FUNCTIONS[int(handle)](*rebuild_value(template, tensors, integers)))


@torch.library.custom_op("moefed::receive_gradient", mutates_args=[], tags=[torch.Tag.cudagraph_unsafe])
def _run_receiver(handle: Tensor, gradient: Tensor) -> Tensor:
    if (receiver := _FUNCTIONS[int(handle)]) is not None:
        receiver(gradient)
    return gradient.clone(memory_format=torch.contiguous_format)


_run_observer.register_fake(lambda call_order, handle, *values: torch.empty_like(handle))
_run_receiver.register_fake(lambda handle, gradient: gradient.new_empty(gradient.shape))


class _ReceiveGradient(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, output: Tensor, handle: Tensor) -> Tensor:
        context.save_for_backward(handle)
        return output.clone()

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None]:
        return _run_receiver(context.saved_tensors[0], gradient), None


def call_observer(handle: Tensor, values: Sequence[Any], output: Tensor | None = None) -> Tensor | None:
    """Pass `values` to the observer of `handle`, and return the tensor that the model must use as `output`."""
    if torch.compiler.is_compiling():
        tensors: list[Tensor] = []
        integers: list[int] = []
        template = flatten_value(values, tensors, integers)
        receiver_handle = _run_observer(_CALL_ORDER, handle, template, tensors, integers)
        return None if output is None else _ReceiveGradient.apply(output, receiver_handle)
    receiver = _FUNCTIONS[int(handle)](*values)
    if receiver is not None and output is not None:
        # The hook of a view is lost if the model then modifies the view in place.
        output = output.clone() if _compat.is_view(output) else output
        output.register_hook(lambda gradient: None if gradient is None else receiver(gradient))  # type: ignore[no-untyped-call]
    return output


@dataclass(eq=False)
class ObserverHook:
    module: Module
    select: Selector
    handle: Tensor
    select_output: OutputSelector | None
    """Selects the output whose gradient the observer may receive."""
    has_evaluation_run: Tensor
    observes_training_mode: bool = False
    """Whether it observes the calls in training mode, instead of those with gradients."""

    def __call__(self, module: Module, arguments: Arguments, keywords: Keywords, output: Any = None) -> Any:
        if module is not self.module or _compat.is_exporting():
            return None
        if self.observes_training_mode:
            if module.training:
                call_observer(self.handle, self.select(arguments, keywords, output))
            return None
        if not torch.is_grad_enabled():
            self.has_evaluation_run.fill_(True)
            return None
        tensor = self.select_output(output) if self.select_output else None
        tensor = tensor if tensor is not None and tensor.requires_grad else None
        replacement = call_observer(self.handle, self.select(arguments, keywords, output), tensor)
        return output if replacement is tensor else replace_tensor(output, tensor, replacement)

    def __deepcopy__(self, memo: object) -> "ObserverHook":
        """A module with its own `__deepcopy__`, such as a parametrized one, shares the hook, which ignores the copy."""
        return self


class HookSet:
    def __init__(self) -> None:
        self._hooks: dict[Module, list[RemovableHandle]] = {}
        self._forward_restorers: dict[Module, Callable[[dict[str, Any]], None]] = {}
        self._output_hooks: dict[Module, list[tuple[ObserverHook, RemovableHandle]]] = defaultdict(list)
        self.fixed_modules: set[Module] = set()
        """Their hooks do not move to an adapter's wrapper, because peft adapts their parameters during their calls."""
        self._restorers = [add_wrapper_listener(self._move_output_hooks)]
        self.has_evaluation_run = torch.zeros(1, dtype=torch.bool, device="cpu")
        """Set by a call without gradients, which reaches no observer. A base pass does not leave it set."""
        self.has_base_pass = False
        """Whether the root has had an uncompiled call without gradients and with its adapters disabled."""
        self._has_other_pass = False

    def reset_passes(self) -> None:
        self.has_evaluation_run.zero_()
        self.has_base_pass = self._has_other_pass = False

    def has_only_base_passes(self) -> bool:
        """It does not know of compiled calls with gradients."""
        return self.has_base_pass and not (self._has_other_pass or self.has_evaluation_run)

    def _classify_pass(self, root: Module) -> bool:
        """Return whether this call and all earlier ones are base passes. It examines no module after another pass."""
        self._has_other_pass = (
            self._has_other_pass
            or torch.is_grad_enabled()
            or not has_disabled_adapters(root)
            or bool(self.has_evaluation_run)
        )
        return not self._has_other_pass

    def observe_inputs(self, module: Module, select: Selector, observe: Observer) -> None:
        hook = ObserverHook(module, select, create_handle(observe), None, self.has_evaluation_run)
        self._add_hook(module, module.register_forward_pre_hook(hook, with_kwargs=True))

    def observe_training_calls(self, module: Module, select: Selector, observe: Observer) -> None:
        handle = create_handle(observe)
        hook = ObserverHook(module, select, handle, None, self.has_evaluation_run, observes_training_mode=True)
        self._add_hook(module, module.register_forward_pre_hook(hook, with_kwargs=True))

    def observe_output(
        self, module: Module, select: Selector, observe: Observer, select_output: OutputSelector | None = find_output
    ) -> None:
        hook = ObserverHook(module, select, create_handle(observe), select_output, self.has_evaluation_run)
        self._add_output_hook(hook)

    def _add_output_hook(self, hook: ObserverHook) -> None:
        # It precedes FSDP's hook, which replaces the parameters that the pass used with their shards.
        handle = hook.module.register_forward_hook(hook, with_kwargs=True, prepend=True)
        self._output_hooks[hook.module].append((hook, handle))
        self._add_hook(hook.module, handle)

    def observe_wrappers(self, listener: WrapperListener) -> None:
        self._restorers.append(add_wrapper_listener(listener))

    def _move_output_hooks(self, module: Module, replacement: Module) -> None:
        for hook, handle in () if module in self.fixed_modules else self._output_hooks.pop(module, ()):
            handle.remove()
            self._add_output_hook(replace(hook, module=replacement))

    def observe_forward(self, module: Module, enter: Observer, leave: Observer) -> None:
        """Observe `forward` itself, which peft and many training steps call directly, so that no hook runs."""
        hooks = [
            ObserverHook(module, select_call, create_handle(enter), None, self.has_evaluation_run),
            ObserverHook(module, select_outputs, create_handle(leave), find_tensor, self.has_evaluation_run),
        ]
        own_forward = vars(module).get("forward")

        def observed_forward(instance: Module, /, *arguments: Any, **keywords: Any) -> Any:
            is_base_pass = not torch.compiler.is_compiling() and instance is module and self._classify_pass(module)
            if hooks:
                hooks[0](instance, arguments, keywords)
            if own_forward is None:
                output = type(instance).forward(instance, *arguments, **keywords)
            else:
                output = own_forward(*arguments, **keywords)
            replacement = hooks[1](instance, arguments, keywords, output) if hooks else None
            if is_base_pass:
                self.has_evaluation_run.zero_()
                self.has_base_pass = True
            return output if replacement is None else replacement

        def restore_forward(state: dict[str, Any]) -> None:
            state.pop(_compat.REPLICATE_METHOD, None)
            if state.get("forward") == method:
                del state["forward"]
                state.update({} if own_forward is None else {"forward": own_forward})

        method = MethodType(functools.wraps(type(module).forward)(observed_forward), module)
        vars(module)["forward"], self._forward_restorers[module] = method, restore_forward
        vars(module)[_compat.REPLICATE_METHOD] = _refuse_replication
        # A wrapper that another library has put around `method` keeps calling it.
        self._restorers += [hooks.clear, lambda: restore_forward(vars(module))]
        self._add_hook(module)

    def enclose_calls(self, module: Module, begin_call: Callable[..., None], end_call: Callable[..., Any]) -> None:
        """No hook that exists already runs between the two functions."""
        self._add_hook(module, module.register_forward_pre_hook(begin_call))
        self._add_hook(module, module.register_forward_hook(end_call, prepend=True, always_call=True))

    def _add_hook(self, module: Module, *handles: RemovableHandle) -> None:
        entries = self._hooks.setdefault(module, [])
        entries += handles
        _compat.reinsert_forward_hooks(module)

        def get_state_without_hooks() -> dict[str, Any]:
            state: dict[str, Any] = dict(type(module).__getstate__(module))  # type: ignore[no-untyped-call]
            state.pop("__getstate__", None)
            if module in self._forward_restorers:
                self._forward_restorers[module](state)
            for name in (*_compat.FORWARD_HOOKS, *_compat.FORWARD_HOOK_OPTIONS):
                state[name] = state[name].copy()
                for own_handle in entries:
                    state[name].pop(own_handle.id, None)
            return state

        vars(module)["__getstate__"] = get_state_without_hooks

    def remove_hooks(self) -> None:
        while self._restorers:
            self._restorers.pop()()
        while self._hooks:
            module, entries = self._hooks.popitem()
            vars(module).pop("__getstate__", None)
            for handle in entries:
                handle.remove()


def _refuse_replication() -> None:
    """A replica would share the `forward` that is bound to the original, and no hook would count its tokens."""
    raise ModelMismatchError(
        "nn.DataParallel cannot replicate the model of an open Site, because the replicas' tokens cannot be counted. "
        "Start one process for each GPU with torchrun, or select one GPU with CUDA_VISIBLE_DEVICES; otherwise the "
        "transformers Trainer selects nn.DataParallel by itself"
    )


def select_call(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [arguments, keywords]


def select_nothing(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return []


def select_outputs(arguments: Arguments, keywords: Keywords, output: Any) -> list[Tensor]:
    return list_tensors(output)


def replace_tensor(output: Any, tensor: Tensor | None, replacement: Tensor | None) -> Any:
    return _compat.map_leaves(lambda leaf: replacement if leaf is tensor else leaf, output)


def copy_to_host(tensor: Tensor) -> Tensor:
    """Start a copy without waiting for the device. Read the result in a task of `HostQueue`."""
    return tensor.to("cpu", non_blocking=True, copy=True)
