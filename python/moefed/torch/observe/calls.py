"""The arguments of a module's call, and their passage through a compiled graph, whose operators take flat lists."""

import ast
import inspect
import itertools
from collections import namedtuple
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from types import SimpleNamespace
from typing import Any, TypeAlias

import torch
from torch import Tensor
from torch.nn import Module

Arguments: TypeAlias = tuple[Any, ...]
Keywords: TypeAlias = dict[str, Any]

MAX_OBJECT_DEPTH = 2
"""How far into the attributes of arguments tensors are searched. A graph batch holds a store, which holds them."""


@dataclass
class Call:
    names: Sequence[str]
    """The positional parameters of `forward`."""
    arguments: Arguments
    keywords: Keywords

    def list_named_tensors(self) -> dict[str, Tensor]:
        """Return the tensors that have an axis, in the signature's order, with names such as `batch.images`."""
        values = {self.names[i] if i < len(self.names) else str(i): it for i, it in enumerate(self.arguments)}
        values |= {name: self.keywords[name] for name in self.names if name in self.keywords} | self.keywords
        return {name: tensor for key, value in values.items() for name, tensor in _iterate_tensors(key, value, 0)}


def _iterate_tensors(name: str, value: Any, depth: int) -> Iterator[tuple[str, Tensor]]:
    if isinstance(value, Tensor):
        if value.ndim > 0 and not value.is_nested:
            yield name, value
    elif isinstance(value, tuple | list | Mapping):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _iterate_tensors(f"{name}.{key}", item, depth)
    elif depth < MAX_OBJECT_DEPTH and hasattr(value, "__dict__") and not callable(value):
        yield from _iterate_tensors(name, vars(value), depth + 1)


def list_elements(tensors: Mapping[str, Tensor], name: str) -> list[Tensor]:
    """Return the tensors of the list that begins with the tensor `name`, such as `images.0`, or else nothing."""
    prefix, _, index = name.rpartition(".")
    names = (f"{prefix}.{position}" for position in itertools.count())
    return [tensors[it] for it in itertools.takewhile(tensors.__contains__, names)] if index == "0" else []


def list_parameter_names(module: Module) -> tuple[str, ...]:
    parameters = inspect.signature(module.forward).parameters.values()
    return tuple(it.name for it in parameters if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD))


def list_tensors(value: Any) -> list[Tensor]:
    """Return the tensors in `value`, which may be nested in mappings, tuples and lists."""
    if isinstance(value, Tensor):
        return [value]
    if isinstance(value, (tuple, list)):
        return [tensor for item in value for tensor in list_tensors(item)]
    return list_tensors(list(value.values())) if isinstance(value, (dict, Mapping)) else []


def find_tensor(value: Any) -> Tensor | None:
    tensors = list_tensors(value)
    return tensors[0] if tensors else None


def find_output(value: Any) -> Tensor | None:
    """Return the first output that can hold tokens. An auxiliary loss or a selection cannot."""
    return find_tensor([tensor for tensor in list_tensors(value) if tensor.ndim > 0 and tensor.is_floating_point()])


def flatten_value(value: Any, tensors: list[Tensor], integers: list[int], string_depth: int = 2) -> str:
    """Append the leaves of `value` to the lists, and return its template. torch.compile traces this function.

    A template is a constant of the graph. It therefore leaves out deeply nested strings, such as a batch's file names,
    which would recompile each step. They become None, as do objects that cannot be rebuilt.
    """
    if isinstance(value, Tensor):
        tensors.append(value.detach())
        return "('tensor',True)" if value.requires_grad else "('tensor',False)"
    if isinstance(value, bool) or (isinstance(value, str) and string_depth >= 0):
        return f"('constant',{value!r})"
    if isinstance(value, int):
        integers.append(value)
        return "('integer',None)"
    if isinstance(value, float):
        tensors.append(torch.ones((), dtype=torch.float64, device="cpu") * value)
        return "('float',None)"
    if isinstance(value, (dict, Mapping)):
        kind, items = "dict", [(key, item) for key, item in value.items() if isinstance(key, (str, int))]
    elif isinstance(value, tuple) and hasattr(value, "_fields"):
        kind, items = "namedtuple", list(zip(type(value)._fields, value, strict=True))
    elif isinstance(value, (tuple, list)):
        kind, items = "tuple" if isinstance(value, tuple) else "list", list(enumerate(value))
    elif value is not None and hasattr(type(value), "__dataclass_fields__"):
        kind, items = "object", [(name, getattr(value, name)) for name in type(value).__dataclass_fields__]
    else:
        return "('constant',None)"
    entries = [f"{key!r}:{flatten_value(item, tensors, integers, string_depth - 1)}" for key, item in items]
    return f"('{kind}',{{{','.join(entries)}}})"


_parse_template = lru_cache(maxsize=1024)(ast.literal_eval)


def rebuild_value(template: str, tensors: Sequence[Tensor], integers: Sequence[int]) -> Any:
    """The inverse of `flatten_value`."""
    tensor_iterator, integer_iterator = iter(tensors), iter(integers)

    def rebuild_node(kind: str, content: Any) -> Any:
        match kind:
            case "constant":
                return content
            case "tensor":
                return next(tensor_iterator).detach().requires_grad_(content)
            case "float":
                return float(next(tensor_iterator))
            case "integer":
                return next(integer_iterator)
        items = {key: rebuild_node(*node) for key, node in content.items()}
        match kind:
            case "tuple" | "list":
                return (tuple if kind == "tuple" else list)(items.values())
            case "namedtuple":
                return namedtuple("Fields", items)(**items)
        return SimpleNamespace(**items) if kind == "object" else items

    return rebuild_node(*_parse_template(template))
