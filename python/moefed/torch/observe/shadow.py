"""Repeats a module's call on a shadow: a copy of its Python objects that shares the memory of its parameters.

Invariant: the model's gradients, buffers and attributes, the call's arguments, and the random state of torch, NumPy and
Python are afterwards as they were. A shadow is not compiled or sharded, and has no hooks of FSDP or Opacus, so it
needs no other rank.
"""

import copy
import random
import sys
import threading
import warnings
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass, fields, replace
from functools import partial
from types import CellType, FunctionType, MemberDescriptorType, MethodType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module, Parameter

from moefed.torch import _compat
from moefed.torch.model.sharding import is_sharded
from moefed.torch.observe.calls import MAX_OBJECT_DEPTH, Call
from moefed.torch.observe.hooks import ObserverHook

MAX_CLONED_ELEMENT_COUNT = 2**20
"""A larger buffer is shared like a parameter, and `DependencyMode` skips writes to it."""
MAX_ATTRIBUTE_DEPTH = 8
MAX_NESTED_ITEM_COUNT = 1024
"""A longer container within a nested object of a module, such as a list of samples, is shared."""
FRAMEWORK_PACKAGES = sys.stdlib_module_names | {"accelerate", "lightning", "pytorch_lightning", "torch", "transformers"}
"""Their objects, such as trainers, loggers and data sets, are copied only as direct attributes of a module."""
SUBSTITUTE_DEVIATION = 0.02
LIBRARY_PREFIXES = ("monai.", "peft.", "timm.", "torch.nn.utils.", "torchvision.", "transformers.")
"""The packages that define models. Their hooks take part in the computation, as by collecting hidden states."""
IMMUTABLE_TYPES = frozenset({type(None), bool, int, float, str, bytes, torch.dtype, torch.device, torch.Size})
_REPLAY_LOCK = threading.RLock()
"""The state that a replay saves and restores is that of the whole process."""


class ValueCopier:
    """Copies containers, tensors, generators and plain objects. Other values, modules too, are shared."""

    def __init__(self) -> None:
        self._copies: dict[int, tuple[Any, Any]] = {}

    def find_copy(self, value: Any) -> Any:
        """Return the copy of `value`, or `value` if it has none."""
        return self._copies.get(id(value), (None, value))[1]

    def _remember_copy(self, value: Any, duplicate: Any) -> Any:
        self._copies[id(value)] = value, duplicate
        return duplicate

    def copy_value(self, value: Any, depth: int = MAX_OBJECT_DEPTH) -> Any:
        if type(value) in IMMUTABLE_TYPES:
            return value
        if id(value) in self._copies:
            return self.find_copy(value)
        return self._remember_copy(value, self._create_copy(value, depth))

    def _create_copy(self, value: Any, depth: int) -> Any:
        if isinstance(value, Tensor):
            return value.detach().clone()
        if isinstance(value, dict | list | deque):
            try:
                duplicate = self._remember_copy(value, copy.copy(value))
            except Exception:  # An immutable subclass may raise an error of any type, here or in an assignment.
                return value
            for key, item in value.items() if isinstance(value, dict) else enumerate(value):
                if (item_copy := self.copy_value(item, depth)) is not item:
                    with suppress(Exception):
                        duplicate[key] = item_copy
            if isinstance(duplicate, dict) and any(map(_is_identity_key, duplicate)):
                with suppress(Exception):
                    for key in list(duplicate):
                        duplicate[self.copy_value(key, depth) if _is_identity_key(key) else key] = duplicate.pop(key)
            return duplicate
        if isinstance(value, tuple):
            items = [self.copy_value(item, depth) for item in value]
            if hasattr(value, "_make"):
                return value._make(items)
            return tuple(items) if type(value) is tuple else value
        if isinstance(value, torch.Generator):
            return value.clone_state()
        if isinstance(value, np.random.Generator | np.random.RandomState) or type(value) is random.Random:
            return copy.deepcopy(value)
        if isinstance(value, set) or (isinstance(value, np.ndarray) and value.size <= MAX_CLONED_ELEMENT_COUNT):
            return value.copy()
        if depth and _is_plain_object(value) and not _is_constant(value):
            duplicate = self._remember_copy(value, value.__new__(type(value)))
            for name, item in vars(value).items() if type(value).__dictoffset__ else ():
                vars(duplicate)[name] = self.copy_value(item, depth - 1)
            for slot in _list_slots(type(value)):
                with suppress(AttributeError):  # The slot is empty.
                    slot.__set__(duplicate, self.copy_value(slot.__get__(value), depth - 1))
            return duplicate
        return value


def _is_plain_object(value: Any) -> bool:
    """Return whether `value` is no more than its attributes, and releases no resource when a copy is deleted."""
    kind: Any = type(value)
    if kind.__new__ is not object.__new__ or kind.__module__.startswith("moefed."):
        return kind is SimpleNamespace
    return bool(kind.__dictoffset__ or _list_slots(kind)) and not hasattr(kind, "__del__")


def _is_constant(value: Any) -> bool:
    """Such an object is shared, so that it stays identical to a global one."""
    is_frozen = getattr(getattr(type(value), "__dataclass_params__", None), "frozen", False)
    return is_frozen and all(type(getattr(value, it.name, None)) in IMMUTABLE_TYPES for it in fields(value))


def _is_identity_key(key: Any) -> bool:
    kind: Any = type(key)
    return kind.__hash__ is object.__hash__ and _is_plain_object(key) and not isinstance(key, Module)


def _list_slots(kind: type) -> list[MemberDescriptorType]:
    classes = (it for it in kind.__mro__ if "__slots__" in vars(it))
    return [member for it in classes for member in vars(it).values() if isinstance(member, MemberDescriptorType)]


def _is_framework_object(value: Any) -> bool:
    if isinstance(value, torch.utils.data.Dataset | torch.optim.Optimizer):
        return True
    package = type(value).__module__.partition(".")[0]
    return package in FRAMEWORK_PACKAGES and not isinstance(value, SimpleNamespace | Namespace)


@dataclass
class ShadowHook:
    """An observer's hook on a shadow. It runs only if it has a context to run in."""

    hook: ObserverHook
    create_context: Callable[[], AbstractContextManager[None]] | None = None

    def __call__(self, *arguments: Any) -> None:
        if self.create_context is not None:
            with self.create_context():
                self.hook(*arguments)


class Shadow(ValueCopier):
    def __init__(self, module: Module) -> None:
        super().__init__()
        self.shared_addresses: set[int] = set()
        """The storages that the shadow has in common with the model."""
        self.modules: dict[Module, Module] = {}
        """The shadow of each module."""
        self.observer_hooks: list[ShadowHook] = []
        self._substitutes: dict[tuple[torch.Size, torch.dtype], Tensor] = {}
        for original in module.modules():
            if _compat.unwrap_compiled(original) is original and not _compat.is_scripted(original):
                self.modules[original] = self._remember_copy(original, object.__new__(type(original)))
        self._substitute_shards(module)
        for original, shadow in self.modules.items():
            self._copy_attributes(original, shadow)
        self.module: Module = self.copy_value(module)

    def _substitute_shards(self, module: Module) -> None:
        """Which rows a token depends on is the same for any weights, so random ones replace those of other ranks."""
        if parameters := list(filter(is_sharded, module.parameters())):
            dtype = _compat.find_fsdp_dtype(module)
            for tensor in parameters:
                self._remember_copy(tensor, Parameter(self._create_substitute(tensor, dtype or tensor.dtype), False))

    def _create_substitute(self, tensor: Any, dtype: torch.dtype) -> Tensor:
        if (key := (tensor.shape, dtype)) not in self._substitutes:
            values = torch.empty(tensor.shape, dtype=dtype, device=tensor.device_mesh.device_type)
            self._substitutes[key] = values.normal_(float(tensor.ndim < 2), SUBSTITUTE_DEVIATION)
        return self._substitutes[key]

    def _copy_attributes(self, original: Module, shadow: Module) -> None:
        state = vars(shadow)
        for name, value in vars(original).items():
            if type(value) in IMMUTABLE_TYPES:
                state[name] = value
            elif name in _compat.FORWARD_HOOKS:
                state[name] = type(value)(self._copy_hooks(value))
            elif name in _compat.BACKWARD_HOOKS or (name.endswith("_hooks") and isinstance(value, dict) and not value):
                state[name] = type(value)()
            elif name not in (_compat.COMPILED_CALL, "__getstate__"):
                state[name] = self.copy_value(value, MAX_ATTRIBUTE_DEPTH)
        if isinstance(shadow, torch.nn.SyncBatchNorm):
            shadow.training = False
        elif isinstance(shadow, torch.nn.RNNBase) and not shadow.training:
            shadow.training, shadow.dropout = True, 0.0  # cuDNN has no backward pass in evaluation mode.

    def _copy_hooks(self, hooks: dict[int, Any]) -> Iterator[tuple[int, Any]]:
        """Leave out the hooks that only observe or distribute the model. They refer to none of its modules."""
        for key, hook in hooks.items():
            duplicate = self.copy_value(hook, 0)
            if duplicate is not hook or get_module_name(hook).startswith(LIBRARY_PREFIXES):
                yield key, duplicate

    def _create_copy(self, value: Any, depth: int) -> Any:
        if isinstance(value, Tensor):
            return self._copy_tensor(value)
        if isinstance(value, Module | FunctionType) and (inner := _compat.unwrap_compiled(value)) is not value:
            return self.copy_value(inner, depth)
        if isinstance(value, Module):
            return copy.deepcopy(value) if _compat.is_scripted(value) else value
        if isinstance(value, ObserverHook):
            self.observer_hooks.append(ShadowHook(replace(value, module=self.find_copy(value.module))))
            return self.observer_hooks[-1]
        if isinstance(value, MethodType | FunctionType | partial):
            return self._rebind_function(value)
        if isinstance(value, dict | list | deque | tuple | set):
            if 0 < depth < MAX_ATTRIBUTE_DEPTH - 1 and len(value) > MAX_NESTED_ITEM_COUNT:
                return value
        elif _is_framework_object(value):
            depth = int(depth == MAX_ATTRIBUTE_DEPTH)
        return super()._create_copy(value, depth)

    def _copy_tensor(self, tensor: Tensor) -> Tensor:
        if torch.nn.parameter.is_lazy(tensor):
            return tensor
        if is_sharded(tensor):
            return self._create_substitute(tensor, tensor.dtype)
        if not isinstance(tensor, Parameter) and tensor.numel() <= MAX_CLONED_ELEMENT_COUNT:
            return tensor.detach().clone()
        if type(tensor) not in (Tensor, Parameter) and not tensor.requires_grad:
            return tensor  # A quantized weight keeps its scales in attributes.
        self.shared_addresses.add(get_address(tensor))
        duplicate = Parameter(tensor.data, False) if isinstance(tensor, Parameter) else tensor.data
        vars(duplicate).update(vars(tensor))
        return duplicate

    def _rebind_function(self, function: Any) -> Any:
        """Return `function` with shadows in place of the modules that it is bound to or closes over."""
        if not self._refers_to_model(function, set()):
            return function
        self._remember_copy(function, function)
        if isinstance(function, MethodType):
            return MethodType(self.copy_value(function.__func__, 0), self.copy_value(function.__self__, 0))
        if isinstance(function, partial):
            inner, arguments, keywords = self.copy_value((function.func, function.args, function.keywords), 0)
            return partial(inner, *arguments, **keywords)
        cells = tuple(CellType(*self.copy_value(_read_cell(cell), 0)) for cell in function.__closure__)
        duplicate = FunctionType(function.__code__, function.__globals__, None, function.__defaults__, cells)
        duplicate.__kwdefaults__ = function.__kwdefaults__
        vars(duplicate).update(vars(function))
        return duplicate

    def _refers_to_model(self, value: Any, visited_ids: set[int]) -> bool:
        if isinstance(value, Module):
            return value in self.modules
        if id(value) in visited_ids:
            return False
        visited_ids.add(id(value))
        references: list[Any] = []
        if isinstance(value, MethodType):
            references = [value.__self__, value.__func__]
        elif isinstance(value, partial):
            references = [value.func, *value.args, *value.keywords.values()]
        elif isinstance(value, FunctionType):
            references = [content for cell in value.__closure__ or () for content in _read_cell(cell)]
        elif isinstance(value, list):
            references = [item.module for item in value[:1] if isinstance(item, ObserverHook)]
        return any(self._refers_to_model(reference, visited_ids) for reference in references)


def get_module_name(hook: Any) -> str:
    """Return the name of the Python module that defines `hook`."""
    return getattr(getattr(hook, "func", hook), "__module__", None) or ""


def _read_cell(cell: CellType) -> tuple[Any, ...]:
    """Return the cell's content, or nothing if it is empty."""
    try:
        return (cell.cell_contents,)
    except ValueError:
        return ()


def get_address(tensor: Tensor) -> int:
    """Return the address of the tensor's storage, or 0 if it has none."""
    has_storage = type(tensor) in (Tensor, Parameter) and tensor.layout == torch.strided
    return tensor.untyped_storage().data_ptr() if has_storage else 0


class SavedCall:
    """A copy of a call's arguments, with the random and autocast state in which it began."""

    def __init__(self, module: Module, call: Call) -> None:
        self.module = module
        self.warm_up_count = 0
        """How often the shadow receives the call, without gradients, before the pass whose output is returned."""
        self.call = Call(call.names, *ValueCopier().copy_value((call.arguments, call.keywords)))
        devices = {tensor.device for tensor in (*call.list_named_tensors().values(), *_take_parameter(module))}
        self._devices = [device for device in devices if device.type != "cpu"]
        self._random_states = self._get_random_states()
        self._autocasts = {
            kind: (torch.get_autocast_dtype(kind), torch.is_autocast_enabled(kind))
            for kind in {"cpu", *(device.type for device in devices)}
        }

    def copy_with_current_random_state(self) -> "SavedCall":
        duplicate = copy.copy(self)
        duplicate._random_states = self._get_random_states()
        return duplicate

    def synchronize_devices(self) -> None:
        for device in self._devices:
            torch.get_device_module(device).synchronize(device)

    def _get_random_states(self) -> list[Any]:
        device_states = (torch.get_device_module(device).get_rng_state(device) for device in self._devices)
        return [random.getstate(), np.random.get_state(legacy=False), torch.get_rng_state(), *device_states]

    def _set_random_states(self, states: list[Any]) -> None:
        python_state, numpy_state, torch_state, *device_states = states
        random.setstate(python_state)
        np.random.set_state(numpy_state)
        torch.set_rng_state(torch_state)
        for device, state in zip(self._devices, device_states, strict=True):
            torch.get_device_module(device).set_rng_state(state, device)

    @contextmanager
    def create_shadow(self, offloads_tensors: bool = False) -> Iterator[tuple[Shadow, Call]]:
        """Yield a shadow and fresh arguments for it, in eager mode with gradients. Then restore the random state."""
        with ExitStack() as stack:
            stack.enter_context(_REPLAY_LOCK)
            stack.callback(self._set_random_states, self._get_random_states())
            stack.enter_context(torch.inference_mode(False))
            stack.enter_context(torch.enable_grad())
            stack.enter_context(torch.autograd.set_detect_anomaly(False))
            stack.enter_context(torch.compiler.set_stance("force_eager"))
            stack.enter_context(warnings.catch_warnings(action="ignore"))
            shadow = Shadow(self.module)
            stack.enter_context(_save_tensors_on_host(shadow) if offloads_tensors else save_tensors_directly())
            yield shadow, Call(self.call.names, *ValueCopier().copy_value((self.call.arguments, self.call.keywords)))

    def run_shadow(self, shadow: Shadow, call: Call) -> Any:
        self._set_random_states(self._random_states)
        with ExitStack() as stack:
            for kind, (dtype, is_enabled) in self._autocasts.items():
                stack.enter_context(torch.autocast(kind, dtype, is_enabled, cache_enabled=False))
            for _ in range(self.warm_up_count):
                with torch.no_grad():
                    arguments, keywords = ValueCopier().copy_value((self.call.arguments, self.call.keywords))
                    shadow.module(*arguments, **keywords)
            return shadow.module(*call.arguments, **call.keywords)


def _take_parameter(module: Module) -> list[Tensor]:
    parameter = next(module.parameters(), None)
    return [] if parameter is None else [parameter]


def _save_tensors_on_host(shadow: Shadow) -> torch.autograd.graph.saved_tensors_hooks:
    def pack_tensor(tensor: Tensor) -> tuple[Tensor, torch.device]:
        with _compat.disable_function_modes():
            is_parameter = get_address(tensor) in shadow.shared_addresses
            return tensor.detach().to(tensor.device if is_parameter else "cpu"), tensor.device

    return torch.autograd.graph.saved_tensors_hooks(pack_tensor, lambda packed: packed[0].to(packed[1]))


def save_tensors_directly() -> torch.autograd.graph.saved_tensors_hooks:
    """Return a context whose operations an enclosing checkpoint or offload does not see."""
    return torch.autograd.graph.saved_tensors_hooks(
        lambda tensor: _compat.detach_directly(tensor) if tensor.requires_grad else tensor, lambda tensor: tensor
    )
