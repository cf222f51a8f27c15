"""Saves and restores everything that a model can reach: the object graph below its modules, hooks and code.

The traversal follows every reference that the garbage collector knows, so it needs no list of the kinds of helpers.
It ends at services, such as loggers and trainers, and at the globals of libraries, which other threads use too.
"""

import dis
import gc
import random
import site
import sys
import weakref
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import cache, lru_cache, partial
from io import IOBase
from itertools import filterfalse
from types import CellType, CodeType, FrameType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module, Parameter

from moefed.errors import ModelMismatchError
from moefed.torch import _compat
from moefed.torch.loop.private.object_state import (
    MISSING,
    SavedArray,
    SavedContainers,
    SavedTensor,
    get_cell_contents,
    list_contents,
    read_slot,
    restore_contents,
    restore_globals,
    restore_members,
    restore_slot,
)

MAX_EAGER_CONTAINER_LENGTH = 256
"""What only a longer container leads to, such as a data set, is compared after all passes instead of after each."""
HOOK_REGISTRIES = frozenset(name for name in vars(Module()) if "hook" in name)
FRAMEWORK_PACKAGES = frozenset(
    {"deepspeed", "lightning", "moefed", "peft", "pytorch_lightning", "torch", "torchmetrics", "transformers"}
)
SERVICE_PREFIXES = (
    *("_thread.", "asyncio.", "concurrent.", "logging.", "multiprocessing.", "queue.", "socket.", "threading."),
    *("torch._", "torch.cuda.", "torch.distributed.", "torch.fx.", "torch.utils."),
    *("accelerate.", "deepspeed.", "lightning.", "moefed.", "pytorch_lightning.", "transformers.trainer"),
    *("loguru.", "mlflow.", "rich.", "tqdm.", "wandb."),
)
CACHED_FUNCTION_TYPE = type(cache(len))


class ModelGraph:
    """The references that lead to a model's state."""

    def __init__(self, model: Module) -> None:
        packages = {base.__module__.partition(".")[0] for it in model.modules() for base in type(it).__mro__}
        self._model_packages = packages - FRAMEWORK_PACKAGES - sys.stdlib_module_names
        self._library_directories = (*site.getsitepackages(), site.getusersitepackages())

    def is_site_code(self, module_name: object) -> bool:
        if (package := str(module_name).partition(".")[0]) in self._model_packages:
            return True
        if package in FRAMEWORK_PACKAGES or package in sys.stdlib_module_names:
            return False
        path = getattr(sys.modules.get(package), "__file__", None) or ""
        return "site-packages" not in path and not path.startswith(self._library_directories)

    def list_references(self, value: Any) -> Iterable[Any]:
        if has_type(value, FunctionType):
            cells = value.__closure__ or ()
            if not self.is_site_code(value.__globals__.get("__name__")):
                contents = map(get_cell_contents, cells)
                return [it for it in contents if has_type(it, FunctionType | MethodType | partial | Module)]
            global_values = map(value.__globals__.get, list_names(value.__code__, "_GLOBAL"))
            return [
                *cells,
                *global_values,
                *_list_imported_modules(value),
                value.__defaults__,
                value.__kwdefaults__,
                vars(value),
            ]
        if has_type(value, ModuleType):
            return _list_members(value) if self.is_site_code(value.__name__) else ()
        if has_type(value, type):
            return [*_list_members(value), *value.__bases__] if self.is_site_code(value.__module__) else ()
        if has_type(value, Module):
            hooks = (hook for registry in list_hook_registries(value) for hook in registry.values())
            attributes = (it for name, it in vars(value).items() if name not in HOOK_REGISTRIES)
            return [type(value), *attributes, *hooks]
        if has_type(value, CACHED_FUNCTION_TYPE):
            # Its dictionary must stay consistent with its native list of entries.
            references = gc.get_referents(value)
            return [it for item in references for it in (item.values() if type(item) is dict else [item])]
        if has_type(value, weakref.ref):
            return [value()]
        if has_type(value, np.ndarray):
            return value.flat if value.dtype == object else ()
        return [get_attributes(value), *gc.get_referents(value)]


class ModelState:
    """The state of `model` and of `callback`, such as a loss with statistics in a global variable."""

    def __init__(self, model: Module, callback: object, copies_parameters: bool) -> None:
        self._copies_parameters = copies_parameters
        self._values: list[SavedTensor | SavedArray] = []
        self._restorers: list[Callable[[], bool]] = []
        """Each returns whether it found a change."""
        self._setters: list[Callable[[], object]] = []
        self._containers: list[Any] = []
        self._graph = ModelGraph(model)
        long_containers: list[Any] = []

        def save_short_object(value: Any) -> Iterable[Any]:
            if not is_long_container(value):
                return self._save_object(value)
            long_containers.append(value)
            return ()

        objects = traverse_objects([model, callback], save_short_object)
        self._restorers.append(SavedContainers(self._containers).restore_all)
        eager_state, self._values, self._restorers, self._containers = (self._values, self._restorers), [], [], []
        traverse_objects(long_containers, self._save_object, filterfalse(is_long_container, objects))
        self._restorers += (partial(restore_contents, it, list_contents(it)) for it in self._containers)
        self._deferred_values, self._deferred_restorers = self._values, self._restorers
        self._values, self._restorers = eager_state

    def restore_model(self) -> None:
        for restore in (*self._restorers, *self._setters):
            restore()
        for saved in self._values:
            saved.restore_values()

    def detect_untracked_writes(self) -> bool:
        """Return whether `restore_model` missed a write, as through `Tensor.data`. Later calls cover those values."""
        self.restore_model()
        changed_restorers = [restore for restore in self._deferred_restorers if restore()]
        deferred_values = [it for it in self._deferred_values if it.has_changed()]
        changed_values = [it for it in self._values if not it.is_always_copied and it.has_changed()] + deferred_values
        self._restorers += changed_restorers
        self._values += deferred_values
        self._deferred_restorers = list(filterfalse(set(changed_restorers).__contains__, self._deferred_restorers))
        self._deferred_values = list(filterfalse(set(deferred_values).__contains__, self._deferred_values))
        for saved in changed_values:
            saved.is_always_copied = True
            saved.restore_values()
        return bool(changed_values or changed_restorers)

    def _save_object(self, value: Any) -> Iterable[Any]:
        """Save the state that `value` holds itself, and return the objects that it refers to."""
        if is_service(value):
            return ()
        if has_type(value, Tensor):
            if not (value.is_meta or torch.nn.parameter.is_lazy(value)):
                self._values.append(SavedTensor(value, self._copies_parameters))
            return [vars(value)] if vars(value) else ()
        if has_type(value, FunctionType):
            if self._graph.is_site_code((namespace := value.__globals__).get("__name__")):
                entries = {name: namespace.get(name, MISSING) for name in list_names(value.__code__, "_GLOBAL")}
                self._restorers.append(partial(restore_globals, namespace, entries))
        elif has_type(value, type | ModuleType):
            if self._graph.is_site_code(value.__module__ if has_type(value, type) else value.__name__):
                self._restorers.append(partial(restore_members, value, dict(vars(value))))
        elif has_type(value, CellType):
            self._save_slot(value, vars(CellType)["cell_contents"])
        else:
            self._save_native_state(value)
            for descriptor in list_slots(value):
                self._save_slot(value, descriptor)
        script_attributes = _compat.list_script_attributes(value) if has_type(value, torch.jit.ScriptModule) else []
        self._setters += (partial(set_attribute, attribute) for set_attribute, attribute in script_attributes)
        return [*self._graph.list_references(value), *(attribute for _, attribute in script_attributes)]

    def _save_native_state(self, value: Any) -> None:
        if has_type(value, Module):
            self._containers.append(vars(value))
            registries = list_hook_registries(value)
            self._restorers.append(partial(_restore_hooks, registries, [dict(it) for it in registries]))
        elif has_type(value, dict | list | set | deque):
            self._containers.append(value)
        elif has_type(value, np.ndarray):
            self._values += [SavedArray(value)] if value.flags.writeable else []
        elif has_type(value, bytearray | array):
            self._setters.append(partial(value.__setitem__, slice(None), value[:]))
        elif has_type(value, torch.Generator | np.random.RandomState):
            self._setters.append(partial(value.set_state, value.get_state()))
        elif has_type(value, np.random.BitGenerator):
            self._setters.append(partial(setattr, value, "state", value.state))
        elif has_type(value, random.Random) and not has_type(value, random.SystemRandom):
            self._setters.append(partial(value.setstate, value.getstate()))
        elif _is_native_iterator(value):
            raise ModelMismatchError(
                f"the model or the callback refers to an iterator of type {type(value).__name__}, whose position "
                "cannot be restored, so one patient could affect another's result; nothing was charged. Remove it"
            )

    def _save_slot(self, owner: object, descriptor: Any) -> None:
        self._restorers.append(partial(restore_slot, owner, descriptor, read_slot(owner, descriptor)))


def traverse_objects(
    roots: list[Any], list_references: Callable[[Any], Iterable[Any]], visited: Iterable[Any] = ()
) -> list[Any]:
    objects, pending = {id(it): it for it in visited}, list(roots)
    while pending:
        if type(value := pending.pop()) not in (int, float, str, bytes, bool) and id(value) not in objects:
            objects[id(value)] = value
            pending += list_references(value)
    return list(objects.values())


def has_type(value: object, expected_type: Any) -> bool:
    """Unlike `isinstance`, this runs no code of a proxy or a lazily imported object."""
    return issubclass(type(value), expected_type)


def is_service(value: object) -> bool:
    if has_type(value, Module | Tensor | torch.Generator | dict | list | tuple | type):
        return False
    names = (f"{base.__module__}." for base in type(value).__mro__ if base.__name__ != "_local")
    return has_type(value, IOBase | FrameType) or any(name.startswith(SERVICE_PREFIXES) for name in names)


def list_slots(value: object) -> list[Any]:
    bases = (it for it in type(value).__mro__ if "__slots__" in vars(it))
    return [it for base in bases for it in vars(base).values() if has_type(it, MemberDescriptorType)]


def is_long_container(value: Any) -> bool:
    if not has_type(value, dict | list | set | deque | tuple) or len(value) <= MAX_EAGER_CONTAINER_LENGTH:
        return False
    return not any(has_type(it, Module | Parameter) for it in list_contents(value))


def list_hook_registries(module: Module) -> list[dict[int, Any]]:
    return [it for name, it in vars(module).items() if name in (*_compat.FORWARD_HOOKS, *_compat.BACKWARD_HOOKS)]


def is_framework_hook(hook: Any) -> bool:
    function = hook.func if isinstance(hook, partial) else hook
    return str(getattr(function, "__module__", None)).partition(".")[0] in FRAMEWORK_PACKAGES


def _restore_hooks(registries: list[dict[int, Any]], saved_registries: list[dict[int, Any]]) -> bool:
    """Frameworks install hooks in a first pass, and remember that they did, so theirs stay as they are."""
    if has_changed := registries != saved_registries:
        for hooks, saved in zip(registries, saved_registries, strict=True):
            expected = {
                key: it for key, it in (saved | hooks).items() if key in (hooks if is_framework_hook(it) else saved)
            }
            for registry in hooks, saved:
                registry.clear()
                registry.update(expected)
    return has_changed


def _is_native_iterator(value: object) -> bool:
    advance = getattr(type(value), "__next__", None)
    return advance is not None and not has_type(advance, FunctionType) and not has_type(value, weakref.ProxyTypes)


def get_attributes(value: object) -> dict[str, Any] | None:
    """The interpreter creates an instance's dictionary only on request."""
    if type(value).__dictoffset__:
        return vars(value)
    return None


def _list_members(owner: Any) -> list[Any]:
    return [it for name, it in vars(owner).items() if not name.startswith("__") or has_type(it, FunctionType)]


def _list_imported_modules(function: FunctionType) -> Iterator[ModuleType | None]:
    for name in list_names(function.__code__, "IMPORT_NAME"):
        yield from map(sys.modules.get, (name, f"{function.__globals__.get('__package__')}.{name}".rstrip(".")))


@lru_cache(maxsize=2**14)
def list_names(code: CodeType, operation_suffix: str) -> tuple[str, ...]:
    names = [it.argval for it in dis.get_instructions(code) if it.opname.endswith(operation_suffix)]
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            names += list_names(constant, operation_suffix)
    return tuple(names)
