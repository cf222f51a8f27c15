"""Hides from the private passes what any other pass, such as a validation, has written to the model's state.

An outside pass is an outermost call of a module's method during which a module runs. A write at any other time is the
site's own, and stays visible. Parameters, and buffers of a mergeable dtype that had a value when the site opened, are
left to the comparison with their published or initial values.
"""

import functools
import inspect
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from types import CodeType, FrameType, FunctionType, MethodType
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel

from moefed._state_files import LOGGER
from moefed.torch import _compat
from moefed.torch.loop.private.assignments import AssignmentObserver
from moefed.torch.loop.private.external_modules import find_external_modules, list_submodules
from moefed.torch.loop.private.model_state import (
    ModelGraph,
    get_attributes,
    has_type,
    is_framework_hook,
    is_long_container,
    is_service,
    list_hook_registries,
    list_names,
    traverse_objects,
)
from moefed.torch.loop.private.module_copies import INSTANCE_FUNCTIONS, create_copy_methods
from moefed.torch.loop.private.moved_state import (
    MOVE_METHOD,
    can_move_hidden_state,
    convert_change,
    list_hidden_entries,
)
from moefed.torch.loop.private.object_state import HOOKS_INSTALLED_FLAG, MAX_COPIED_BYTES, MISSING, restore_globals
from moefed.torch.loop.private.state_record import Change, StateRecord, is_overwritten
from moefed.torch.model.binding import DTYPE_NAMES
from moefed.torch.observe.hooks import call_observer, create_handle

PASS_METHODS = ("_call_impl", "forward")
VISIBLE_NAMES = ("training", HOOKS_INSTALLED_FLAG)
"""A method that validates may call `eval`, which would otherwise hide the site's own call."""


class OutsidePasses:
    """With `is_external`, it observes only one module outside the model, until a callback uses that."""

    def __init__(self, model: Module, *, is_external: bool = False) -> None:
        self._model, self._graph, self._is_external = model, ModelGraph(model), is_external
        self._model_module_ids = set() if is_external else set(map(id, model.modules()))
        """The token counter's hooks define how these are copied."""
        self._callback_modules = weakref.WeakValueDictionary[int, Module]()
        self._external_observers = weakref.WeakValueDictionary[int, OutsidePasses]()
        """By the module's id. Its wrappers keep the observer alive."""
        self._assignments = AssignmentObserver()
        weakref.finalize(self, self._assignments.select_attributes, ())
        self._changes: dict[tuple[int, Any], Change] = {}
        """By owner and key. `old_value` precedes the first pass that wrote the entry."""
        self._moved_changes: dict[tuple[int, Any], Change] = {}
        """Of the hidden entries that `Module.to` has replaced since the last comparison."""
        self._record: StateRecord | None = None
        """Compared before and after each outermost call."""
        self._large_objects: list[Any] = []
        self._large_record: StateRecord | None = None
        """From the first outside pass. Compared only before the private passes, because it may hold a data set."""
        self._objects: list[Any] = []
        self._owner_ids: set[int] = set()
        self._registered_tensors: dict[int, Tensor] = {}
        self._initial_buffer_keys = set(_list_buffers(model))
        self._registry_ids: set[int] = set()
        self.has_observed_pass = False
        self._wrappers: dict[int, tuple[Module, dict[str, tuple[MethodType, object]]]] = {}
        """For each module and method, the wrapper and the instance attribute that it replaced."""
        self._has_wrappers = False
        """torch.compile fails on code that reads `_wrappers` if that has both a module and its compiled form."""
        self._lock, self._depth = threading.RLock(), 0
        self._thread_id = threading.get_ident()
        self._has_pass_run = self._has_compiled_pass_run = False
        self._method_codes: set[CodeType] = set()
        self._loop_codes = _list_running_codes()
        """Of the functions that open the site or start its private passes, whose writes are the site's own."""
        self._enclosing_codes: set[CodeType] = set()
        """Of the methods that make the outermost call, and have no wrapper because they were bound earlier."""
        self._unobserved_codes: set[CodeType] = set()
        """Of such methods that have run a pass, and may have written since the record."""
        proxy = weakref.proxy(self)
        self._compiled_pass_handle = create_handle(lambda: proxy._begin_compiled_pass())
        with ExitStack() as cleanup:
            cleanup.callback(self.close)
            self._record_state()
            self._observe_external_modules()
            cleanup.pop_all()

    def _observe_external_modules(self) -> None:
        if self._is_external:
            return
        for module in find_external_modules(self._graph, self._wrappers, type(self._model)):
            # The site may never use this module. If a callback does, recording it raises the error again.
            with suppress(Exception):
                self._external_observers[id(module)] = OutsidePasses(module, is_external=True)

    def _add_callback_modules(self, callback: object) -> None:
        """Take over the changes of the external modules that `callback` or the model can now reach."""
        self._callback_modules.update({id(it): it for it in self._graph.find_modules(callback)})
        roots = [self._model, *self._callback_modules.values()]
        reachable_ids = {*map(id, self._objects), *(id(it) for root in roots for it in list_submodules(root))}
        for module_id, observer in list(self._external_observers.items()):
            if not reachable_ids.isdisjoint(map(id, list_submodules(observer._model))):
                observer._suspend_observation()
                self._changes |= self._external_observers.pop(module_id)._changes

    def _suspend_observation(self) -> None:
        self._collect_changes()
        if self._large_record is not None:
            self._add_changes(self._large_record.find_changes(), is_ambiguous=True)
        self._unwrap_methods()
        self._record = self._large_record = None

    def _unwrap_methods(self) -> None:
        self._assignments.select_attributes(())
        self._has_wrappers = False
        while self._wrappers:
            _, (module, wrappers) = self._wrappers.popitem()
            originals = {name: it for name, (wrapper, it) in wrappers.items() if vars(module).get(name) is wrapper}
            restore_globals(vars(module), originals)

    def close(self) -> None:
        self._unwrap_methods()
        self._compiled_pass_handle = create_handle(None)
        for observer in list(self._external_observers.values()):
            observer.close()

    def observe_load(self, tensor: Tensor) -> None:
        """The client has overwritten all of `tensor` with published values, which no earlier value may replace."""
        if self._record is None or tensor.dtype in DTYPE_NAMES or id(tensor) in self._registered_tensors:
            return
        with self._lock:
            for record in filter(None, (self._record, self._large_record)):
                record.refresh_entries(tensor)
            if self._has_wrappers and id(tensor) not in self._owner_ids:
                # A pass may have replaced the buffer since the last comparison.
                self._begin_call(is_pass=False)
                self._depth -= 1
            self._changes = {
                key: it
                for key, it in self._changes.items()
                if it.accessor.owner is not tensor and not (it.new_value is tensor and key[0] in self._registry_ids)
            }

    @contextmanager
    def hide_changes(self, callback: object) -> Iterator[None]:
        """Revert the outside passes' writes within this context."""
        self._suspend_observation()
        self._add_callback_modules(callback)
        self._objects, self._large_objects = [], []
        self._loop_codes |= _list_running_codes()
        with ExitStack() as stack:
            stack.callback(self._record_state)
            for change_id, change in list(self._changes.items()):
                accessor, key, old_value, _ = change
                if is_overwritten(change, current_value := accessor.read_entry(key)):
                    del self._changes[change_id]
                else:
                    accessor.write_entry(key, old_value)
                    stack.callback(accessor.write_entry, key, current_value)
            yield

    def _wrap_modules(self, modules: Iterable[Module]) -> None:
        for module in (it for it in modules if id(it) not in self._wrappers):
            self._wrap_module(module)

    def _wrap_module(self, module: Module) -> None:
        names = {"_call_impl", MOVE_METHOD} if can_move_hidden_state(module) else {"_call_impl"}
        for base in (it for it in type(module).__mro__ if not it.__module__.startswith("torch.")):
            names.update(it for it in vars(base) if it == "forward" or not (it.startswith("__") or hasattr(Module, it)))
        wrappers = {}
        for name in (it for it in names if has_type(inspect.getattr_static(type(module), it), FunctionType)):
            original = vars(module).get(name, MISSING)
            if original is MISSING or (has_type(original, MethodType) and original.__self__ is module):
                vars(module)[name] = self._wrap_method(module, name, getattr(original, "__func__", None))
                wrappers[name] = vars(module)[name], original
                self._method_codes.add(_get_code(getattr(type(module), name)))
        if id(module) not in self._model_module_ids:
            for name, method in create_copy_methods(module).items():
                vars(module)[name], wrappers[name] = method, (method, MISSING)
        self._wrappers[id(module)], self._has_wrappers = (module, wrappers), True

    def _wrap_method(self, module: Module, name: str, instance_function: Any) -> MethodType:
        """A deep copy shares the wrapper, and globals with `module`. A pickle gets a method that observes nothing.

        A copy's call is not observed if it is compiled or in another thread, where the site's writes can overlap it.
        """

        @functools.wraps(instance_function or getattr(type(module), name))
        def observe_call(instance: Module, /, *arguments: Any, **keywords: Any) -> Any:
            method = instance_function or getattr(type(instance), name)
            if not self._has_wrappers or _compat.is_exporting():
                return method(instance, *arguments, **keywords)
            is_copy = instance is not module
            if is_copy and (torch.compiler.is_compiling() or threading.get_ident() != self._thread_id):
                return method(instance, *arguments, **keywords)
            if name == MOVE_METHOD:
                if is_copy or torch.compiler.is_compiling() or not arguments:
                    return method(instance, *arguments, **keywords)
                with self._observe_move(module, arguments[0]):
                    return method(instance, *arguments, **keywords)
            if torch.compiler.is_compiling():
                call_observer(self._compiled_pass_handle, [])
                return method(instance, *arguments, **keywords)
            self._begin_call(name in PASS_METHODS, is_copy)
            try:
                return method(instance, *arguments, **keywords)
            finally:
                self._end_call()

        observe_call.__name__, INSTANCE_FUNCTIONS[observe_call] = name, instance_function
        return MethodType(observe_call, module)

    @contextmanager
    def _observe_move(self, module: Module, convert_tensor: Callable[[Tensor], Tensor]) -> Iterator[None]:
        """A conversion of a hidden value is no assignment by the site, so its result stays hidden."""
        assigned_keys = self._assignments.assigned_keys
        with self._lock:
            entries = list_hidden_entries(module, self._changes | self._moved_changes)
            changes = {key: it for it in entries if (key := (id(it.accessor.owner), it.key)) not in assigned_keys}
        try:
            yield
        finally:
            with self._lock:
                assigned_keys.difference_update(changes)
                for key, change in changes.items():
                    if change.accessor.read_entry(change.key) is not change.new_value:
                        self._moved_changes[key] = convert_change(change, convert_tensor)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _begin_call(self, is_pass: bool, is_copy: bool = False) -> None:
        with self._lock, _compat.suspend_transforms():
            if self._depth == 0:
                self._enclosing_codes = self._list_running_methods() - self._loop_codes
                if not self._enclosing_codes:
                    self._collect_changes()
            if is_pass:
                if self._enclosing_codes and not self._has_pass_run:
                    self._unobserved_codes |= self._enclosing_codes
                    self._collect_changes()
                self._has_pass_run = True
                self.has_observed_pass |= not is_copy
                if self._large_record is None and not is_copy:
                    self._large_record = self._record_large_objects()
                    self._observe_external_modules()
            self._depth += 1

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _end_call(self) -> None:
        with self._lock, _compat.suspend_transforms():
            self._depth -= 1
            if self._depth == 0 and self._has_pass_run:
                self._collect_changes()
                self._unobserved_codes = set(self._enclosing_codes)

    def _list_running_methods(self) -> set[CodeType]:
        """Other modules share code with the observed ones, such as `Module._call_impl`, so the instance must match."""
        frames = (it for it, _ in traceback.walk_stack(inspect.currentframe()) if it.f_code in self._method_codes)
        return {it.f_code for it in frames if id(_get_first_argument(it)) in self._wrappers}

    def _begin_compiled_pass(self) -> None:
        """A compiled graph writes attributes after its last operator, so its end cannot be observed."""
        with self._lock:
            if not self._has_compiled_pass_run:
                self._begin_call(is_pass=True)
                self._depth -= 1
                self._has_compiled_pass_run = self._depth == 0

    def _collect_changes(self) -> None:
        changes, assigned_ids = (
            list(self._record.find_changes() if self._record else ()),
            self._assignments.assigned_keys,
        )
        is_ambiguous = self._has_compiled_pass_run or bool(self._unobserved_codes)
        written_names = self._list_written_names() if is_ambiguous and (changes or assigned_ids) else None
        if not (is_ambiguous or self._has_pass_run):
            self._changes |= self._moved_changes
        self._moved_changes = {}
        if is_ambiguous or not self._has_pass_run:
            self._changes = {
                key: it
                for key, it in self._changes.items()
                if key not in assigned_ids or it.key in (written_names or ())
            }
        if is_ambiguous or self._has_pass_run:
            self._add_changes(changes, written_names, is_ambiguous=is_ambiguous)
        assigned_ids.clear()
        self._has_pass_run = self._has_compiled_pass_run = False
        self._unobserved_codes = set()
        if changes:
            self._record_state()

    def _add_changes(
        self, changes: Iterable[Change], written_names: set[str] | None = None, *, is_ambiguous: bool
    ) -> None:
        """With `is_ambiguous`, the site's own code may have made some of `changes`, and all but `written_names`."""
        for change in changes:
            accessor, key, old_value, new_value = change
            is_hook = has_type(key, int) and any(callable(it) and is_framework_hook(it) for it in change[2:])
            if is_hook or (id(old_value) in self._registered_tensors and id(accessor.owner) in self._registry_ids):
                continue
            if has_type(key, str) and (
                key in VISIBLE_NAMES or (written_names is not None and key not in written_names)
            ):
                continue
            if (earlier := self._changes.get((id(accessor.owner), key))) and not is_overwritten(earlier, old_value):
                old_value = earlier.old_value
            elif is_ambiguous:
                LOGGER.warning(
                    "the private passes ignore a change of %s, which another pass may have made; make your own changes "
                    "before such passes, or run those on a copy of the model",
                    key if has_type(key, str) else f"a {type(accessor.owner).__name__}",
                )
            self._changes[id(accessor.owner), key] = Change(accessor, key, old_value, new_value)

    def _list_written_names(self) -> set[str]:
        """Return the attributes and the keys that the code which ran without a wrapper can write."""
        functions = (it for it in self._objects if has_type(it, FunctionType) and it.__name__ != "__init__")
        codes = self._method_codes.union(map(_get_code, functions))
        if not self._has_compiled_pass_run:
            codes = set(traverse_objects([*self._unobserved_codes], functools.partial(_list_callees, codes)))
        kinds = "STORE_ATTR", "STORE_GLOBAL", "LOAD_CONST"
        return {name for code in codes for kind in kinds for name in list_names(code, kind)}

    def _is_excluded(self, value: Any) -> bool:
        is_other_module = self._is_external and has_type(value, Module) and id(value) not in self._wrappers
        return is_other_module or is_service(value)

    def _list_references(self, value: Any) -> Iterable[Any]:
        if has_type(value, Tensor):
            return [vars(value)]
        if self._is_excluded(value):
            return ()
        return [*self._graph.list_references(value), *(list_hook_registries(value) if has_type(value, Module) else ())]

    def _create_record(self, objects: Iterable[Any]) -> StateRecord:
        objects = (it for it in objects if not (self._is_excluded(it) or has_type(it, DistributedDataParallel)))
        return StateRecord(self._graph, (it for it in objects if id(it) not in self._registered_tensors))

    def _record_state(self) -> None:
        if self._is_external:
            self._wrap_modules(self._model.modules())
        else:
            buffers = (it for key, it in _list_buffers(self._model).items() if key in self._initial_buffer_keys)
            tensors = *(it for it in buffers if it.dtype in DTYPE_NAMES), *self._model.parameters()
            self._registered_tensors = {id(it): it for it in tensors}
            modules = self._model.modules()
            self._registry_ids = {id(getattr(it, name)) for it in modules for name in _compat.TENSOR_REGISTRIES}
        self._large_objects = []

        def list_references(value: Any) -> Iterable[Any]:
            if id(value) in self._registered_tensors or not (is_long_container(value) or _is_large_array(value)):
                return self._list_references(value)
            self._large_objects.append(value)
            return ()

        hidden_values = [it.old_value for it in self._changes.values()]
        self._objects = traverse_objects(
            [self._model, *self._callback_modules.values(), *hidden_values], list_references
        )
        self._wrap_modules(it for it in self._objects if has_type(it, Module) and not self._is_excluded(it))
        self._record = self._create_record(it for it in self._objects if not _is_large_array(it))
        # A pass may replace the objects that the previous one created, such as a cache of activations.
        unreachable_ids, self._owner_ids = self._owner_ids - self._record.owner_ids, self._record.owner_ids
        self._changes = {key: it for key, it in self._changes.items() if key[0] not in unreachable_ids}
        self._assignments.select_attributes(self._list_hidden_attributes())

    def _list_hidden_attributes(self) -> list[tuple[object, str, tuple[int, Any]]]:
        instances = (it for it in self._objects if not (has_type(it, type | Tensor) or is_service(it)))
        owners = {id(get_attributes(it)): it for it in instances} if self._changes else {}
        return [(owners[it[0]], it[1], it) for it in self._changes if it[0] in owners and has_type(it[1], str)]

    def _record_large_objects(self) -> StateRecord:
        recorded_objects = [it for it in self._objects if not _is_large_array(it)]
        roots = [it for value in self._large_objects for it in (value, *self._list_references(value))]
        objects = traverse_objects(roots, self._list_references, recorded_objects)
        return self._create_record(objects[len(recorded_objects) :])


def _list_buffers(model: Module) -> dict[tuple[int, str], Tensor]:
    """Return the buffers that have a value, by their module's id and their name."""
    return {(id(module), name): it for module in model.modules() for name, it in module.named_buffers(recurse=False)}


def _get_code(function: Any) -> CodeType:
    code: CodeType = getattr(inspect.unwrap(function), "__code__", function.__code__)
    return code


def _list_running_codes() -> set[CodeType]:
    return {frame.f_code for frame, _ in traceback.walk_stack(inspect.currentframe())}


def _get_first_argument(frame: FrameType) -> object:
    names, variadic_name, _, values = inspect.getargvalues(frame)
    if frame.f_code.co_argcount:
        return values.get(names[0])
    return next(iter(values.get(variadic_name or "", ())), None)


def _list_callees(codes: Iterable[CodeType], caller: CodeType) -> list[CodeType]:
    names = {name for kind in ("LOAD_METHOD", "LOAD_ATTR", "LOAD_GLOBAL") for name in list_names(caller, kind)}
    return [it for it in codes if it.co_name in names]


def _is_large_array(value: Any) -> bool:
    is_dense = has_type(value, np.ndarray) or (has_type(value, Tensor) and value.layout == torch.strided)
    return is_dense and not torch.nn.parameter.is_lazy(value) and value.nbytes > MAX_COPIED_BYTES
