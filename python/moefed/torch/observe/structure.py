"""Proposes a `ModelDescription` from a model's names, classes and shapes. Nothing here has seen the model run."""

import re
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace
from fnmatch import fnmatchcase

from torch import nn

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.batches import has_forward, list_ancestors
from moefed.torch.observe.calls import list_parameter_names
from moefed.torch.observe.description import MANUAL_ADVICE, ROW_ORDERS, Dispatch, ModelDescription, find_declared

POSITION_TABLE_PATH = re.compile(r"(^|[._])(pos|positions?|positional|relative|wpe)(_[^.]*)?$")
REPEATED_LAYER_PATH = re.compile(r"\.[0-9]+\.")
MIN_VOCABULARY_SIZE = 32
"""A smaller layer is taken for a classifier, even if an embedding has its size."""
MAX_PADDING_COUNT = 1024


class ModelStructure:
    """Where the layout's tensors are in the tree of modules."""

    def __init__(self, binding: ModelBinding) -> None:
        self._binding, self._model = binding, binding.model
        self.experts_by_path: dict[str, set[int]] = {}
        """The experts that have tensors below each module."""
        for expert in range(len(binding.layout.experts)):
            for path in _collect_ancestors(location.path for location in binding.list_expert_locations(expert)):
                self.experts_by_path.setdefault(path, set()).add(expert)
        parts = [(it, binding.locations[it.name]) for it in binding.layout.gate.parts if it.name in binding.locations]
        self._gate_ancestors = _collect_ancestors(location.path for _, location in parts)
        self._router_ancestors = _collect_ancestors(location.path for it, location in parts if it.role == "router")

    def complete_description(self, declared: ModelDescription, has_hooks: bool) -> ModelDescription:
        """Return `declared` with its patterns expanded, and with proposals for what is known before the first pass."""
        modules = dict(self._model.named_modules(remove_duplicate=False))
        paths = [*modules, *(path for path, _ in self._model.named_parameters())]
        for name in ("dispatch", "expert_indexes", "token_orders", "position_tables", "output_layers"):
            for pattern in getattr(declared, name) or ():
                if not _select_paths(paths if name == "position_tables" else modules, [pattern], ()):
                    raise InvalidInputError(f"the description's {name} has {pattern!r}, which matches no module")
        dispatch: dict[str, Dispatch] = {}
        for expert in sorted(self.experts_by_path[""]) if has_hooks else ():
            path, row = self.find_expert_module(expert, declared)
            if row is None:
                dispatch[path.rpartition(".")[0]] = "modules"
            else:
                dispatch[path] = find_declared(declared.dispatch, path) or _propose_dispatch(modules[path]) or "indexes"
        for path, kind in dispatch.items():
            if kind == "sorted_tokens" and not {f"{path}.router", f"{path}.input_linear"} <= modules.keys():
                raise InvalidInputError(
                    f"dispatch[{path!r}] is {kind!r}, which needs the modules router and input_linear"
                )
            layer = self.find_block(f"{path}.0")[0] if kind == "modules" else path
            if (order := find_declared(declared.token_orders, layer)) not in (None, *ROW_ORDERS):
                raise InvalidInputError(f"token_orders[{layer!r}] is {order!r}, expected one of {ROW_ORDERS}")
        may_be_sequence_first = any(vars(module).get("batch_first") is False for module in modules.values())
        return replace(
            declared,
            batch_axis=0 if declared.batch_axis is None and not may_be_sequence_first else declared.batch_axis,
            dispatch=dispatch,
            position_tables=_select_paths(paths, declared.position_tables, filter(POSITION_TABLE_PATH.search, paths)),
            output_layers=_select_paths(modules, declared.output_layers, _propose_output_layers(self._model)),
        )

    def find_expert_module(self, expert: int, description: ModelDescription) -> tuple[str, int | None]:
        """Return the path of the expert's dispatcher and its index there, or the path of its own module and None."""
        locations = self._binding.list_expert_locations(expert)
        common_paths = set.intersection(*(set(list_ancestors(location.path)) for location in locations))
        paths = sorted((path for path in common_paths if has_forward(self._model.get_submodule(path))), key=len)
        is_fused = all(location.row is not None for location in locations)
        if paths and is_fused and find_declared(description.dispatch, paths[-1]) != "modules":
            return paths[-1], locations[0].row
        for path in paths:
            if self.experts_by_path[path] == {expert} and path not in self._gate_ancestors:
                parent_path, _, name = path.rpartition(".")
                parent, number = self._model.get_submodule(parent_path), re.search("[0-9]+$", name)
                dispatch = find_declared(description.dispatch, parent_path) or _propose_dispatch(parent)
                return (parent_path, int(number[0])) if number and dispatch in ("indexes", "one_hot") else (path, None)
        raise ModelMismatchError(
            f"no module with a forward method holds only {locations[0].path}'s expert; {MANUAL_ADVICE}"
        )

    def find_block(self, path: str) -> tuple[str, list[str]]:
        """Return the innermost module around `path` that has a router, and its children without experts."""
        block = max(self._router_ancestors.intersection(list_ancestors(path)), key=len, default="")
        children = (f"{block}.{name}".lstrip(".") for name, _ in self._model.get_submodule(block).named_children())
        return block, [child for child in children if child not in self.experts_by_path]


def _select_paths(paths: Iterable[str], patterns: Collection[str] | None, proposal: Iterable[str]) -> list[str]:
    if patterns is None:
        return list(dict.fromkeys(proposal))
    return [path for path in paths if any(fnmatchcase(path, pattern) for pattern in patterns)]


def _collect_ancestors(paths: Iterable[str]) -> set[str]:
    return {ancestor for path in paths for ancestor in list_ancestors(path)}


def _propose_dispatch(module: nn.Module) -> Dispatch | None:
    if type(module).__name__ == "Llama4TextExperts":
        return "repeated_tokens"
    if type(module).__name__ == "SwitchTransformersExperts":
        return "one_hot"
    if type(getattr(module, "input_linear", None)).__name__.endswith("ParallelExperts"):
        return "sorted_tokens"
    return "indexes" if "top_k_index" in list_parameter_names(module) else None


def _propose_output_layers(model: nn.Module) -> Iterator[str]:
    modules = dict(model.named_modules())
    linears = {path: module for path, module in modules.items() if isinstance(module, nn.Linear)}
    sizes = {
        module.num_embeddings
        for path, module in modules.items()
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and not POSITION_TABLE_PATH.search(path)
    }
    hidden_widths = {linear.in_features for linear in linears.values()}
    named_layers = [it.get_output_embeddings() for it in modules.values() if hasattr(it, "get_output_embeddings")]
    for path, linear in linears.items():
        may_be_hidden = linear.out_features in hidden_widths or REPEATED_LAYER_PATH.search(path)
        is_padded = any(_is_padded_size(linear.out_features, size) for size in sizes)
        if linear in named_layers or (is_padded and not may_be_hidden):
            yield path


def _is_padded_size(output_size: int, embedding_size: int) -> bool:
    """Return whether the sizes are equal, or differ only by special tokens or by an alignment of the output layer."""
    if min(output_size, embedding_size) < MIN_VOCABULARY_SIZE:
        return False
    alignment = min(output_size & -output_size, MAX_PADDING_COUNT)
    return abs(output_size - embedding_size) <= embedding_size // 10 or 0 < output_size - embedding_size < alignment
