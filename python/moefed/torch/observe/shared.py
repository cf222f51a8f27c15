"""The caller's declaration of the rows that reach each shared module: the `shared` argument of `Site`."""

import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from fnmatch import fnmatchcase
from typing import Any, Literal, TypeAlias, get_args

import numpy as np

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch._compat import CHECKPOINTED_CHILD
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.batches import list_ancestors
from moefed.torch.observe.description import format_remedy
from moefed.usage import Flags

SharedRows: TypeAlias = Literal["all_rows", "named_rows"]

WRAPPER_COMPONENT = re.compile(rf"\b(_orig_mod|base_layer|modules_to_save\.\w+|{CHECKPOINTED_CHILD})(\.|$)")


@dataclass(frozen=True)
class SharedGroup:
    """The shared tensors below `path` that are in no inner group. They are withheld, carried and sent together."""

    path: str
    rows_key: str | None = None
    """The key of its mask in `add_records(rows=...)`, or None if it receives all rows."""


def remove_wrappers(path: str) -> str:
    """Return a module's or a tensor's path as it is without peft, torch.compile and checkpoint_wrapper."""
    return WRAPPER_COMPONENT.sub("", path).rstrip(".")


class SharedDeclaration:
    def __init__(self, binding: ModelBinding, shared: Mapping[str, SharedRows], output_layers: Iterable[str]) -> None:
        if not isinstance(shared, Mapping):
            raise InvalidInputError(f"shared is {shared!r}, expected a mapping whose keys are module paths")
        self._binding, self._shared = binding, shared
        parts = [part for part in binding.layout.gate.parts if part.name in binding.locations]
        paths = {part.name: remove_wrappers(binding.locations[part.name].path) for part in parts}
        # A router receives every row, and so do the other tensors of its module.
        routers = {"gate", *(paths[part.name].rpartition(".")[0] for part in parts if part.role == "router")}
        self._inner_paths = {
            ancestor
            for group in binding.layout.experts
            for part in group.parts
            if part.name in binding.locations
            for ancestor in list_ancestors(remove_wrappers(binding.locations[part.name].path))
        }
        groups = self._expand_patterns()
        for path in sorted(routers - self._inner_paths):
            if groups.keys().isdisjoint([*list_ancestors(path), path]):
                groups[path] = SharedGroup(path)
        self._paths = {part.name: paths[part.name] for part in parts if part.role == "shared"}
        self.groups: dict[str, SharedGroup] = {}
        """By the name of each declared shared part."""
        for name, path in self._paths.items():
            if declared_paths := groups.keys() & {*list_ancestors(path), path}:
                self.groups[name] = groups[max(declared_paths, key=len)]
        layers = {
            id(tensor): path for path in output_layers for tensor in binding.model.get_submodule(path).parameters()
        }
        tensor_ids = {name: id(binding.locations[name].get_tensor()) for name in self._paths}
        self._output_layers = {name: layers[key] for name, key in tensor_ids.items() if key in layers}

    def _expand_patterns(self) -> dict[str, SharedGroup]:
        """Return a group for each outermost match of each key."""
        tensor_paths = map(remove_wrappers, self._binding.tensors.paths.values())
        paths = {ancestor for path in tensor_paths for ancestor in (*list_ancestors(path), path)}
        groups = {}
        # A key without a wildcard overrides a pattern that matches the same module.
        for pattern, rows in sorted(self._shared.items(), key=lambda item: item[0] in paths):
            if rows not in get_args(SharedRows):
                raise InvalidInputError(f"shared[{pattern!r}] is {rows!r}, expected one of {get_args(SharedRows)}")
            if not (matches := {path for path in paths if isinstance(pattern, str) and fnmatchcase(path, pattern)}):
                raise InvalidInputError(f"shared has the key {pattern!r}, which matches no module or tensor")
            for path in (path for path in matches if not path or matches.isdisjoint(list_ancestors(path))):
                groups[path] = SharedGroup(path, pattern if rows == "named_rows" else None)
        return groups

    def convert_rows(self, rows: Mapping[str, Any] | None, row_count: int) -> dict[str, Flags]:
        """Return the masks of `add_records(rows=...)`."""
        if not isinstance(rows, Mapping | None):
            raise InvalidInputError(f"rows has type {type(rows).__name__}, expected a mapping from keys of shared")
        masks = {}
        for key, values in (rows or {}).items():
            if self._shared.get(key) != "named_rows":
                raise InvalidInputError(f'rows has the key {key!r}, which shared does not declare as "named_rows"')
            masks[key] = mask = np.array(values.tolist() if hasattr(values, "tolist") else values)
            if mask.dtype != bool or mask.shape != (row_count,):
                raise InvalidInputError(
                    f"rows[{key!r}] has dtype {mask.dtype} and shape {list(mask.shape)}, expected {row_count} booleans"
                )
        return masks

    def list_unsendable_parts(self) -> list[str]:
        return [name for name in self._paths if name not in self.groups or name in self._output_layers]

    def check_trainable_parts(self) -> None:
        binding = self._binding
        adapted_ids = {id(adapter.get_weight()) for adapter in binding.tensors.adapter_set.adapters}
        tensors = {name: binding.locations[name].get_tensor() for name in self.list_unsendable_parts()}
        self.check_parts(
            [name for name, tensor in tensors.items() if tensor.requires_grad or id(tensor) in adapted_ids]
        )

    def check_parts(self, trained_names: list[str]) -> None:
        """Refuse any of `list_unsendable_parts`, with every line that the script lacks."""
        problems = []
        if layers := sorted({self._output_layers[name] for name in trained_names if name in self._output_layers}):
            problems.append(
                f"the output layers {layers} have a row for each word, and every token trains all rows, so the floors "
                f"cannot withhold a rare word's. Add model.get_submodule({layers[0]!r}).requires_grad_(False), which "
                "also freezes an embedding that is tied to it, or have the operator give it the role frozen or local. "
                f"If its rows are no words, {format_remedy('output_layers=[]')}"
            )
        if names := [name for name in trained_names if name not in self.groups and name not in self._output_layers]:
            keys = dict.fromkeys(map(self._propose_key, names), "all_rows")
            problems.append(
                f"the shared tensor {names[0]} is trained, but the rows that reach it are not declared. Pass "
                f"shared={dict(self._shared) | keys} to Site. For a module that only some rows have data for, such as "
                'the encoder of an optional image, write "named_rows" and call add_records(ids, rows={KEY: mask})'
            )
        if problems:
            raise ModelMismatchError("; also, ".join(problems))

    def _propose_key(self, name: str) -> str:
        """Return the outermost module around a part that holds no expert, with a wildcard for each layer's number."""
        path = self._paths[name]
        ancestors = [ancestor for ancestor in (*list_ancestors(path), path) if ancestor not in self._inner_paths]
        prefix, dot, last = ancestors[0].rpartition(".")
        return re.sub(r"(?<=\.)[0-9]+(?=\.|$)", "*", prefix) + dot + last
