"""Finds the modules outside the model that a later callback may use, such as a loss with running statistics."""

import gc
from collections.abc import Container
from itertools import chain, compress, tee
from typing import Any

from torch.fx import GraphModule
from torch.nn import Module, Parameter

from moefed.torch.loop.private.model_state import ModelGraph, traverse_objects
from moefed.torch.loop.private.object_state import MAX_COPIED_BYTES


def find_external_modules(graph: ModelGraph, observed_ids: Container[int], model_class: type) -> list[Module]:
    """Return the outermost modules that contain no observed one, except other models and those without any state."""
    trees = (list_submodules(it) for it in _list_live_modules() if "_modules" in vars(it))
    external_trees = [tree for tree in trees if not any(id(it) in observed_ids for it in tree)]
    child_ids = {id(child) for tree in external_trees for child in tree[1:]}
    return [it[0] for it in external_trees if id(it[0]) not in child_ids and _is_auxiliary(graph, it, model_class)]


def list_submodules(root: Module) -> list[Module]:
    """Return `root` first. Unlike `Module.modules`, this accepts unhashable and incompletely constructed modules."""
    return traverse_objects([root], lambda it: _list_registered(it, "_modules"))


def _list_registered(module: Module, registry_name: str) -> list[Any]:
    return [it for _, it in list(vars(module).get(registry_name, {}).items()) if it is not None]


def _is_auxiliary(graph: ModelGraph, modules: list[Module], model_class: type) -> bool:
    # Another observer has wrapped a module that has its own `_call_impl`.
    if any(type(it) is model_class or "_call_impl" in vars(it) for it in modules):
        return False
    # A `GraphModule` pickles its `__dict__` itself, which would include the wrappers.
    if any(isinstance(it, GraphModule) for it in modules):
        return False
    parameters = [it for module in modules for it in _list_registered(module, "_parameters")]
    if (
        any(type(it) is not Parameter or it.is_sparse for it in parameters)
        or sum(it.nbytes for it in parameters) > MAX_COPIED_BYTES
    ):
        return False
    return any(_list_registered(it, "_buffers") or graph.is_site_code(type(it).__module__) for it in modules)


def _list_live_modules() -> list[Module]:
    classes = set(traverse_objects([Module], type.__subclasses__))
    # All of this runs in one native call. Another thread cannot finish a tuple while the list of objects refers to it.
    objects, copies = tee(chain.from_iterable(map(gc.get_objects, [None])))
    return list(compress(objects, map(classes.__contains__, map(type, copies))))
