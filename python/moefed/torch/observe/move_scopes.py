"""Limits the recording of row moves to the site's own code, because each call of a torch function pays for it.

A library's model, without a module or hook of the site's, treats its rows alike in every step.
"""

from collections.abc import Callable
from functools import cached_property
from typing import Any

import torch
from torch.nn import Module

from moefed.torch import _compat
from moefed.torch.observe.row_moves import MoveRecorder, activate_recorder
from moefed.torch.observe.shadow import LIBRARY_PREFIXES, get_module_name

UNRECORDED_PREFIXES = (*LIBRARY_PREFIXES, "deepspeed.", "moefed.", "torch.")


class MoveScope:
    """Its two methods enclose each call of `module`. `get_recorder` returns the running batch's recorder."""

    def __init__(self, module: Module, get_recorder: Callable[[], MoveRecorder | None]) -> None:
        self._module, self._get_recorder = module, get_recorder
        self._outer_recorders: list[MoveRecorder | None] = []

    def begin_call(self, module: Module, *_: Any) -> None:
        if not torch.compiler.is_compiling() and module is self._module:
            recorder = self._get_recorder()
            self._outer_recorders.append(activate_recorder(recorder if recorder and self._has_own_code() else None))

    def end_call(self, module: Module, *_: Any) -> None:
        if not torch.compiler.is_compiling() and module is self._module and self._outer_recorders:
            activate_recorder(self._outer_recorders.pop())

    @cached_property
    def _library_hooks(self) -> list[dict[int, Any]] | None:
        """The tables of forward hooks within the module, or None if it has a module that the site defined."""
        modules = list(self._module.modules())
        if not all(_compat.get_original_class(module).__module__.startswith(UNRECORDED_PREFIXES) for module in modules):
            return None
        return [getattr(module, name) for module in modules for name in _compat.FORWARD_HOOKS]

    def _has_own_code(self) -> bool:
        return self._library_hooks is None or not all(
            get_module_name(hook).startswith(UNRECORDED_PREFIXES)
            for hooks in filter(None, self._library_hooks)
            for hook in hooks.values()
        )

    def __deepcopy__(self, memo: object) -> "MoveScope":
        """See `ObserverHook.__deepcopy__`."""
        return self
