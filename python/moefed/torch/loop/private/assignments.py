"""Detects assignments to single attributes. A comparison of values misses one that stores the same object again."""

import threading
from collections.abc import Hashable, Iterable
from contextlib import suppress
from functools import lru_cache
from typing import Any

import torch

from moefed.torch.loop.private.object_state import MISSING

_LOCK = threading.RLock()
_PATCHES: dict[type, tuple[object, frozenset["AssignmentObserver"]]] = {}
"""For each class, its own `__setattr__` and the observers that need the replacement."""


class AssignmentObserver:
    def __init__(self) -> None:
        self._keys: dict[tuple[int, str], Hashable] = {}
        self._classes: set[type] = set()
        self.assigned_keys: set[Hashable] = set()

    def select_attributes(self, attributes: Iterable[tuple[object, str, Hashable]]) -> None:
        """Replace the selection. Each item is an object, its attribute's name, and the key for `assigned_keys`."""
        attributes = list(attributes)
        self._keys = {(id(owner), name): key for owner, name, key in attributes}
        previous_classes, self._classes = self._classes, {type(owner) for owner, _, _ in attributes}
        with _LOCK:
            for owner_class in previous_classes ^ self._classes:
                original, observers = _PATCHES.pop(owner_class, (_get_own_setter(owner_class), frozenset()))
                if observers := observers ^ {self}:
                    _PATCHES[owner_class] = original, observers
                setter = _wrap_setter(owner_class, original) if observers else original
                with suppress(TypeError):  # A built-in class is immutable.
                    if setter is MISSING:
                        type.__delattr__(owner_class, "__setattr__")
                    else:
                        type.__setattr__(owner_class, "__setattr__", setter)

    def record_assignment(self, owner: object, name: str) -> None:
        if key := self._keys.get((id(owner), name)):
            self.assigned_keys.add(key)


def _get_own_setter(owner_class: type) -> object:
    return vars(owner_class).get("__setattr__", MISSING)


@lru_cache(maxsize=256)
def _wrap_setter(owner_class: Any, original: Any) -> object:
    """The cache keeps the function's identity, for which compiled code has a guard."""
    own_setter = None if original is MISSING else original

    def set_attribute(owner: Any, name: str, value: object) -> None:
        if own_setter is None:
            super(owner_class, owner).__setattr__(name, value)
        else:
            own_setter(owner, name, value)
        if not torch.compiler.is_compiling():
            _notify_observers(owner_class, owner, name)

    return set_attribute


def _notify_observers(owner_class: type, owner: object, name: str) -> None:
    for observer in _PATCHES.get(owner_class, (None, ()))[1]:
        observer.record_assignment(owner, name)
