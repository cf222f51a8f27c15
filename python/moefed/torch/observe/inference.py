"""Proposes a `ModelDescription` from a model's names, classes and shapes. Nothing here has seen the model run."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace
from fnmatch import fnmatchcase

from torch import nn

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.layout import TensorPart
from moefed.torch._compat import CHECKPOINTED_CHILD, get_child
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.batches import has_forward, list_ancestors
from moefed.torch.observe.calls import list_parameter_names
from moefed.torch.observe.description import MANUAL_ADVICE, ROW_ORDERS, Dispatch, ModelDescription, find_declared
from moefed.torch.observe.shadow import LIBRARY_PREFIXES
from moefed.usage import Branch, Vocabulary

POSITION_TABLE_PATH = re.compile(r"(^|[._])(pos|positions?|positional|relative|wpe)(_[^.]*)?$")
REPEATED_LAYER_PATH = re.compile(r"\.[0-9]+\.")
MIN_VOCABULARY_SIZE = 32
"""A smaller embedding matches only an output layer of exactly its size."""
MAX_PADDING_COUNT = 1024
SEQUENCE_LAYERS = (nn.RNNBase, nn.RNNCellBase, nn.Conv1d)
INPUT_WEIGHT_NAMES = ("weight_ih", "weight_ih_l0", "weight_ih_l0_reverse")
KNOWN_LAYERS = (
    nn.Linear,
    nn.Embedding,
    nn.EmbeddingBag,
    nn.MultiheadAttention,
    nn.RNNBase,
    nn.RNNCellBase,
    nn.LayerNorm,
)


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
        first_paths: dict[int, str] = {}
        # Tied tensors are withheld together.
        self._shared_paths = {
            part.name: first_paths.setdefault(id(location.get_tensor()), location.path)
            for part, location in parts
            if part.role == "shared"
        }

    def complete_description(self, declared: ModelDescription, has_hooks: bool) -> ModelDescription:
        """Return `declared` with its patterns expanded, and with proposals for what is known before the first pass."""
        modules = dict(self._model.named_modules(remove_duplicate=False))
        paths = [*modules, *(path for path, _ in self._model.named_parameters())]
        for name in ("dispatch", "expert_indexes", "token_orders", "branches", "position_tables", "output_layers"):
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
                raise InvalidInputError(f"token_orders[{layer!r}] is {order!r}, which only a branch can be")
        may_be_sequence_first = any(vars(module).get("batch_first") is False for module in modules.values())
        return replace(
            declared,
            batch_axis=0 if declared.batch_axis is None and not may_be_sequence_first else declared.batch_axis,
            dispatch=dispatch,
            branches=_select_paths(modules, declared.branches, self._propose_branches()),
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

    def _propose_branches(self) -> Iterator[str]:
        """Yield the callable modules, such as encoders and heads, that hang off those that hold all of the experts.

        A module that the user wrote may call a child for some of the rows only, so its children are branches too. So
        are those of a library's module, for callers that bypass its `forward`, as with timm's `forward_features`
        or a loop over an `nn.Sequential`.
        """
        for tensor_path in self._shared_paths.values():
            for path in list_ancestors(tensor_path):
                module, experts = self._model.get_submodule(path), self.experts_by_path.get(path)
                if experts == self.experts_by_path[""] or not has_forward(module):
                    continue
                if get_child(module, CHECKPOINTED_CHILD) is not None:
                    continue
                is_numbered = path.removesuffix(f".{CHECKPOINTED_CHILD}").rpartition(".")[2].isdigit()
                if not (is_numbered and experts):
                    yield path
                package = type(module).__module__
                is_leaf = package.startswith("torch.") and not isinstance(module, nn.Sequential)
                if is_leaf or (is_numbered and package.startswith(LIBRARY_PREFIXES)) or self.find_library_parent(path):
                    break

    def find_counting_parent(self, path: str) -> str | None:
        """Return the module around `path` whose calls give it all of their rows, so that it need not count them."""
        parent = path.rpartition(".")[0]
        is_sequence = type(self._model.get_submodule(parent)).forward is nn.Sequential.forward
        return self.find_library_parent(path) or (
            parent if is_sequence and parent not in self.experts_by_path else None
        )

    def find_library_parent(self, path: str) -> str | None:
        """Return the module around `path` that a library defines and that holds no experts."""
        paths = (ancestor for ancestor in list_ancestors(path) if ancestor not in self.experts_by_path)
        return next(
            (it for it in paths if type(self._model.get_submodule(it)).__module__.startswith(LIBRARY_PREFIXES)), None
        )

    def list_branches(self, paths: Collection[str]) -> list[Branch]:
        names_by_path: dict[str, list[str]] = {path: [] for path in paths}
        for name, tensor_path in self._shared_paths.items():
            for path in names_by_path.keys() & list_ancestors(tensor_path):
                names_by_path[path].append(name)
        return [
            Branch(path, tuple(names), self.find_counting_parent(path) is not None)
            for path, names in names_by_path.items()
            if names
        ]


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
    sizes = {module.num_embeddings for module in modules.values() if isinstance(module, nn.Embedding | nn.EmbeddingBag)}
    hidden_widths = {linear.in_features for linear in linears.values()}
    named_layers = [it.get_output_embeddings() for it in modules.values() if hasattr(it, "get_output_embeddings")]
    named_layers += list(linears.values())[-1:]
    for path, linear in linears.items():
        may_be_hidden = linear.out_features in hidden_widths or REPEATED_LAYER_PATH.search(path)
        is_padded = linear in named_layers and any(_is_padded_size(linear.out_features, size) for size in sizes)
        if is_padded or (linear.out_features in sizes and not may_be_hidden):
            yield path


def _is_padded_size(output_size: int, embedding_size: int) -> bool:
    """Return whether the sizes are equal, or differ only by special tokens or by an alignment of the output layer."""
    if min(output_size, embedding_size) < MIN_VOCABULARY_SIZE:
        return output_size == embedding_size
    alignment = min(output_size & -output_size, MAX_PADDING_COUNT)
    return abs(output_size - embedding_size) <= embedding_size // 10 or 0 < output_size - embedding_size < alignment


def _find_output_size(module: nn.Module | None) -> int:
    if isinstance(module, nn.Conv1d):
        return module.out_channels
    return module.out_features if isinstance(module, nn.Linear) else 0


def _is_called_by_transformers(path: str, modules: dict[str, nn.Module]) -> bool:
    """In the code of transformers, only embeddings receive words. A site's own subclass may differ."""
    packages = (type(modules[it]).__module__ for it in reversed(list_ancestors(path)) if it in modules)
    return next((it for it in packages if not it.startswith(("torch.", "peft."))), "").startswith("transformers.")


def find_vocabularies(binding: ModelBinding, description: ModelDescription) -> Iterator[tuple[Vocabulary, int]]:
    """Yield the vocabulary of each module whose input may be words, and its size."""
    layout, modules = binding.layout, dict(binding.model.named_modules())
    position_tables = set(description.position_tables or ())
    parts_by_tensor = defaultdict(list)
    for part in (part for group in (layout.gate, *layout.experts) for part in group.parts):
        if (location := binding.locations.get(part.name)) and location.row is None:
            parts_by_tensor[id(location.get_tensor())].append(part)

    def list_axes(tensor: object, axis: int) -> list[tuple[str, int]]:
        return [(part.name, axis) for part in parts_by_tensor.get(id(tensor), ())]

    def list_module_axes(module: nn.Module, axis: int, size: int) -> list[tuple[str, int]]:
        """A parametrization replaces `weight` by other parameters."""
        tensors = (tensor for tensor in module.parameters() if tensor.shape[axis : axis + 1] == (size,))
        return [entry for tensor in tensors for entry in list_axes(tensor, axis)]

    def list_parts(module: nn.Module, role: str) -> list[TensorPart]:
        return [part for it in module.parameters() for part in parts_by_tensor.get(id(it), ()) if part.role == role]

    bare_parameters = {}
    for part in layout.gate.parts:
        if (location := binding.locations.get(part.name)) and part.role == "shared":
            owner = modules.get(location.path.partition(".parametrizations.")[0], location.module)
            is_known = isinstance(owner, KNOWN_LAYERS) or _is_called_by_transformers(location.path, modules)
            if location.get_tensor().requires_grad and not is_known and location.path not in position_tables:
                bare_parameters[location.path] = part
    embeddings = {
        path: module
        for path, module in modules.items()
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and path not in position_tables
    }
    hidden_widths = {module.in_features for module in modules.values() if isinstance(module, nn.Linear)}
    output_axes: dict[int, list[tuple[str, int]]] = defaultdict(list)
    for path, module in modules.items():
        size, is_listed = _find_output_size(module), path in (description.output_layers or ())
        if not size or list_parts(module, "router"):
            continue
        axes = list_module_axes(module, 0, size)
        if size >= MIN_VOCABULARY_SIZE and size not in hidden_widths:
            axes += [(part.name, 0) for part in bare_parameters.values() if tuple(part.shape) == (size,)]
        sizes = {it.num_embeddings for it in embeddings.values() if _is_padded_size(size, it.num_embeddings)}
        for embedding_size in (sizes & {size} or sizes) if is_listed else ():
            output_axes[embedding_size] += axes
        is_possible = size not in hidden_widths and not list_parts(module, "expert")
        is_own_layer = not _is_called_by_transformers(path, modules)
        if axes and sizes and (is_listed or (is_possible and is_own_layer)):
            padding_count = min(size - it if is_own_layer and size - it > it // 10 else 0 for it in sizes)
            sorted_axes = tuple(sorted(set(axes)))
            yield Vocabulary(path, sorted_axes, "output" if is_listed else "possible output", padding_count), size
    for path, module in modules.items():
        if path in embeddings:
            size = embeddings[path].num_embeddings
            axes = list_module_axes(module, 0, size) + output_axes[size]
        elif isinstance(module, nn.Linear) and not _is_called_by_transformers(path, modules):
            size = module.in_features
            axes = [] if list_parts(module, "expert") else list_module_axes(module, 1, size)
            for part in list_parts(module, "router"):
                # Experts read what their router reads.
                experts = layout.experts[part.first_expert or 0 :][: part.shape[0]]
                locations = (binding.locations.get(other.name) for expert in experts for other in expert.parts)
                readers = {it.module for it in locations if it and isinstance(it.module, nn.Linear)}
                axes += [axis for it in readers for axis in list_module_axes(it, 1, size)]
        elif (
            not isinstance(module, SEQUENCE_LAYERS)
            or _is_called_by_transformers(path, modules)
            or list_parts(module, "expert")
        ):
            continue
        elif isinstance(module, nn.Conv1d):
            axes = list_module_axes(module, 1, size := module.in_channels)
        else:
            size, weights = module.input_size, module.named_parameters()
            axes = [axis for name, it in weights if name in INPUT_WEIGHT_NAMES for axis in list_axes(it, 1)]
        if axes:
            yield Vocabulary(path, tuple(sorted(set(axes))), "embedding" if path in embeddings else "linear"), size
    for path, part in bare_parameters.items():
        if len(part.shape) == 2 and part.shape[0] > 1:
            yield Vocabulary(path, ((part.name, 0),), "parameter"), part.shape[0]
            if (owner_path := path.rpartition(".")[0]) and owner_path in modules and has_forward(modules[owner_path]):
                yield Vocabulary(path, ((part.name, 0),), "tokenizer"), part.shape[0]
