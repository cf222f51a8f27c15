"""Records the entries of the objects that a model can reach, so that single changes can be found and reverted."""

import random
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from operator import is_
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.torch import _compat
from moefed.torch.loop.private.model_state import ModelGraph, has_type, list_names, list_slots
from moefed.torch.loop.private.object_state import MISSING, SavedTensor, read_slot, restore_contents, restore_slot


class Accessor(NamedTuple):
    """Reads and writes the state of one object. A tensor, a sequence or a generator is one entry, with the key None."""

    owner: object
    read_entries: Callable[[], dict[Any, Any]]
    write_entry: Callable[[Any, Any], object]
    is_same: Callable[[Any, Any], bool] = is_

    def read_entry(self, key: object) -> Any:
        if isinstance(self.owner, dict):
            return dict.get(self.owner, key, MISSING)
        return self.read_entries().get(key, MISSING)


class Change(NamedTuple):
    accessor: Accessor
    key: Any
    old_value: Any
    new_value: Any


class StateRecord:
    def __init__(self, graph: ModelGraph, objects: Iterable[Any]) -> None:
        self._entries = [(it, it.read_entries()) for value in objects for it in _list_accessors(graph, value)]
        self.owner_ids = {id(accessor.owner) for accessor, _ in self._entries}

    def refresh_entries(self, owner: object) -> None:
        for accessor, entries in self._entries:
            if accessor.owner is owner:
                entries.update(accessor.read_entries())

    def find_changes(self) -> Iterator[Change]:
        for accessor, old_entries in self._entries:
            new_entries = accessor.read_entries()
            if _have_same_items(old_entries, new_entries) and all(map(is_, old_entries.values(), new_entries.values())):
                continue
            for key in old_entries | new_entries:
                old_value, new_value = old_entries.get(key, MISSING), new_entries.get(key, MISSING)
                if not accessor.is_same(old_value, new_value):
                    yield Change(accessor, key, old_value, new_value)


def is_overwritten(change: Change, value: object) -> bool:
    """Return whether the site's own code has written `value` since. A collection would keep the pass's elements."""
    return not (has_type(change.accessor.owner, list | set | deque) or change.accessor.is_same(change.new_value, value))


def create_dict_accessor(entries: dict[Any, Any]) -> Accessor:
    return Accessor(entries, lambda: dict(dict.items(entries)), partial(_write_item, entries))


def _list_accessors(graph: ModelGraph, value: Any) -> Iterator[Accessor]:
    def access_whole(read: Callable[[], Any], write: Callable[[Any], object], is_same: Any = _are_equal) -> Accessor:
        return Accessor(value, lambda: {None: read()}, lambda _, state: write(state), is_same)

    if has_type(value, Tensor):
        if not (value.is_meta or torch.nn.parameter.is_lazy(value) or _compat.is_transformed(value)):
            yield access_whole(partial(SavedTensor, value), SavedTensor.write_values, SavedTensor.has_same_values)
    elif has_type(value, FunctionType):
        if graph.is_site_code((namespace := value.__globals__).get("__name__")):
            names = list_names(value.__code__, "_GLOBAL")
            yield Accessor(
                namespace, lambda: {it: namespace.get(it, MISSING) for it in names}, partial(_write_item, namespace)
            )
    elif has_type(value, type | ModuleType):
        if graph.is_site_code(value.__module__ if has_type(value, type) else value.__name__):
            yield Accessor(value, partial(_read_members, value), partial(_write_member, value))
    elif has_type(value, Module | dict):
        yield create_dict_accessor(vars(value) if has_type(value, Module) else value)
    elif has_type(value, list | set | deque):
        yield access_whole(partial(list, value), partial(restore_contents, value), _have_same_items)
    elif has_type(value, np.ndarray) and value.flags.writeable:
        yield access_whole(value.copy, partial(np.copyto, value))
    elif has_type(value, bytearray | array):
        yield access_whole(lambda: value[:], partial(value.__setitem__, slice(None)))
    elif has_type(value, torch.Generator | np.random.RandomState):
        yield access_whole(value.get_state, value.set_state)
    elif has_type(value, np.random.BitGenerator):
        yield access_whole(lambda: value.state, partial(setattr, value, "state"))
    elif has_type(value, random.Random) and not has_type(value, random.SystemRandom):
        yield access_whole(value.getstate, value.setstate)
    if has_type(value, torch.jit.ScriptModule):
        list_attributes = partial(_compat.list_script_attributes, value)
        yield Accessor(
            value,
            lambda: dict(enumerate(attribute for _, attribute in list_attributes())),
            lambda index, attribute: list_attributes()[index][0](attribute),
            lambda first, second: first is second or (not has_type(first, Tensor) and _are_equal(first, second)),
        )
    if slots := [vars(CellType)["cell_contents"]] if has_type(value, CellType) else list_slots(value):
        yield Accessor(value, lambda: {it: read_slot(value, it) for it in slots}, partial(restore_slot, value))


def _have_same_items(first: Any, second: Any) -> bool:
    return len(first) == len(second) and all(map(is_, first, second))


def _are_equal(first: Any, second: Any) -> bool:
    def encode_leaf(leaf: Any) -> Any:
        return leaf.tobytes() if has_type(leaf, np.ndarray) else leaf.tolist() if has_type(leaf, Tensor) else leaf

    return bool(_compat.map_leaves(encode_leaf, first) == _compat.map_leaves(encode_leaf, second))


def _write_item(entries: dict[Any, Any], key: object, value: object) -> None:
    if value is not MISSING:
        entries[key] = value
    elif key in entries:
        del entries[key]


def _read_members(owner: object) -> dict[str, Any]:
    """Omit the members that imports and torch.compile add."""
    return {name: it for name, it in vars(owner).items() if not (name.startswith("__") or has_type(it, ModuleType))}


def _write_member(owner: object, name: str, value: object) -> None:
    if value is not MISSING:
        setattr(owner, name, value)
    elif name in vars(owner):
        delattr(owner, name)
