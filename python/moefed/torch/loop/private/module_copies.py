"""Omits the observer's wrappers from a module's copies. In a shallow copy they would stay bound to the original."""

import weakref
from types import FunctionType, MethodType
from typing import Any

from torch.nn import Module

from moefed.torch import _compat
from moefed.torch.loop.private.model_state import has_type

INSTANCE_FUNCTIONS = weakref.WeakKeyDictionary[Any, Any]()
"""For each wrapper's function, the function of the instance attribute that it replaced, or None."""


def create_copy_methods(module: Module) -> dict[str, MethodType]:
    """Return the instance attributes that copying, pickling and `DataParallel` call, unless `module` has them."""
    functions = {"__getstate__": _get_state, _compat.REPLICATE_METHOD: _replicate_module}
    return {name: MethodType(it, module) for name, it in functions.items() if name not in vars(module)}


def _get_state(module: Module) -> object:
    state = type(module).__getstate__(module)  # type: ignore[no-untyped-call]
    return _omit_wrappers(state, module) if type(state) is dict else state


def _replicate_module(module: Module) -> Module:
    replica: Module = getattr(type(module), _compat.REPLICATE_METHOD)(module)
    replica.__dict__ = _omit_wrappers(vars(replica), module)
    return replica


def _omit_wrappers(state: dict[str, Any], module: Module) -> dict[str, Any]:
    state = dict(state)
    for name, method in [it for it in state.items() if has_type(it[1], MethodType) and it[1].__self__ is module]:
        function = method.__func__
        while has_type(function, FunctionType) and function in INSTANCE_FUNCTIONS and function.__name__ == name:
            function = INSTANCE_FUNCTIONS[function]
        if function in (None, _get_state, _replicate_module):
            del state[name]
        else:
            state[name] = MethodType(function, module)
    return state
