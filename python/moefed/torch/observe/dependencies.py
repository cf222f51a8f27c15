"""Makes autograd follow all of the data flow of a shadow's forward pass, not only the part that trains.

The values are those of the real pass. The graph differs:
- `no_grad` and `detach` do not cut it. Nor does a coefficient of zero for the whole batch, as in a step that mixup
  skips, because the next step may have another.
- An integer tensor, such as token ids, has a *surrogate*: zeros of its shape that undergo the same indexing, and that
  are added to the first floating-point result, such as the embeddings.
- A *choice*, an integer that is computed from floats, passes its dependencies on only to the rows of a table. As a
  one-hot matrix, it would tie each token to all of the others.
- Statistics of the whole batch are constants: those of batch normalization, those over the rows of data that no
  parameter has touched, and any reduction to one number.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from numbers import Real
from typing import Any

import torch
from torch import Tensor
from torch.autograd.graph import GradientEdge, get_gradient_edge
from torch.nn import Parameter, functional
from torch.overrides import TorchFunctionMode

from moefed.torch import _compat
from moefed.torch.observe.calls import list_tensors
from moefed.torch.observe.shadow import Shadow, get_address, save_tensors_directly

# fmt: off
MOVING_FUNCTIONS = frozenset({
    "T", "__getitem__", "broadcast_to", "cat", "chunk", "column_stack", "concat", "concatenate", "expand", "expand_as",
    "flatten", "flip", "fliplr", "flipud", "gather", "hstack", "index_select", "mT", "masked_select", "moveaxis",
    "movedim", "narrow", "pad", "pad_sequence", "permute", "ravel", "repeat", "repeat_interleave", "reshape",
    "reshape_as", "roll", "select", "split", "split_with_sizes", "squeeze", "stack", "swapaxes", "swapdims", "t",
    "take", "take_along_dim", "tensor_split", "tile", "transpose", "unbind", "unflatten", "unfold", "unsqueeze", "view",
    "view_as", "vstack",
})
"""They rearrange the elements of their first argument."""
UNALIGNED_FUNCTIONS = frozenset({
    "argsort", "argwhere", "bincount", "histc", "index_add", "index_copy", "nonzero", "scatter", "scatter_add", "sort",
    "unique", "unique_consecutive",
})
"""Their result may have the shape of an argument without corresponding to it."""
STATISTICS = frozenset({"amax", "amin", "aminmax", "max", "mean", "median", "min", "nanmean", "std", "std_mean", "var"})
EXPORTING_FUNCTIONS = frozenset({"__array__", "numpy", "tolist"})
WRITING_OPERATORS = frozenset({"__iadd__", "__imul__", "__isub__", "__itruediv__", "__setitem__"})
# fmt: on
DISABLING_ARGUMENTS = {
    **dict.fromkeys(("mul", "__mul__", "__rmul__"), ((0, 1, 0), (1, 0, 0))),
    **dict.fromkeys(("lerp", "lerp_"), ((0, 2, 1), (1, 2, 0))),
    "where": ((1, 0, 0), (2, 0, 1)),
}
"""For each function, the position of an operand, and the position and value of the argument that leaves it out."""


class DependencyMode(TorchFunctionMode):
    def __init__(self, shadow: Shadow, row_count: int = 0) -> None:
        self._shadow, self._row_count = shadow, row_count
        self.measures_values = False
        """Whether projections have the values of any tensor, without dropout, so that two replays can be compared."""
        self._has_used_parameter = False
        self._surrogates: dict[int, tuple[Tensor, Tensor]] = {}
        self._directions: dict[tuple[int, torch.device], Tensor] = {}
        self.edges: dict[Tensor, GradientEdge] = {}
        """For each projection, where the graph has the gradient of the projected tensor."""
        self._has_exported_data = False
        self.untraced_projections: set[Tensor] = set()
        """Those made after data left PyTorch, as to NumPy, so that the graph may lack some of their dependencies."""
        self._choice_ids: set[int] = set()
        self.reduced_tensors: list[Tensor] = []
        """The projections of the tensors that were reduced to one number, such as the terms of a loss."""
        self._generator = torch.Generator().manual_seed(0)

    @contextmanager
    def suspend(self) -> Iterator[None]:
        """Return a context for operations that are not the model's."""
        with _compat.disable_function_modes(), torch.enable_grad(), save_tensors_directly():
            yield

    def draw_values(self, count: int, device: torch.device) -> Tensor:
        """Return normal values, without using the global random state."""
        return torch.randn(count, generator=self._generator, device="cpu", dtype=torch.float32).to(device)

    def _get_direction(self, width: int, device: torch.device) -> Tensor:
        """A plain sum over the features would have no gradient through a normalization or a softmax."""
        if (width, device) not in self._directions:
            self._directions[width, device] = self.draw_values(width, device)
        return self._directions[width, device]

    def attach_leaf(self, tensor: Tensor, leaf: Tensor) -> Tensor:
        """Return `tensor`, dependent on the zeros `leaf`, whose shape can be broadcast to its leading axes."""
        leaf = leaf.reshape(*leaf.shape, *[1] * (tensor.ndim - leaf.ndim)).to(tensor.device)
        if not tensor.is_floating_point():
            self._surrogates[id(tensor)] = tensor, leaf.expand(tensor.shape).clone()
            return tensor
        return tensor + (leaf * self._get_direction(tensor.shape[-1], tensor.device)).to(tensor.dtype)

    def _find_carrier(self, tensor: Tensor) -> Tensor | None:
        """Return the tensor that has the dependencies of `tensor`: itself, its surrogate, or none."""
        return tensor if tensor.requires_grad else self._surrogates.get(id(tensor), (None, None))[1]

    def project_tensor(self, tensor: Tensor, has_features: bool = True) -> Tensor | None:
        """Return a differentiable value for each feature vector or each element, or None for a constant."""
        with self.suspend(), torch.autocast(tensor.device.type, enabled=False):
            carrier = self._find_carrier(tensor)
            if self.measures_values and tensor.is_floating_point():
                carrier = tensor.detach().float().requires_grad_()
                self._generator.manual_seed(0)
            if carrier is None or carrier.layout != torch.strided or not carrier.is_floating_point():
                return None
            if carrier.ndim < 2 or not has_features:
                projection = carrier.float().clone()
            else:
                projection = (
                    carrier @ self._get_direction(carrier.shape[-1], carrier.device).to(carrier.dtype)
                ).float()
            self.edges[projection] = get_gradient_edge(carrier)
            if self._has_exported_data:
                self.untraced_projections.add(projection)
            return projection

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        name, keywords = getattr(function, "__name__", ""), dict(keywords or {})
        if name == "__get__" and (name := getattr(function.__self__, "__name__", "")) not in ("T", "mT", "data"):
            return function(*arguments, **keywords)
        if keywords.get("generator") is not None:
            keywords["generator"] = self._shadow.copy_value(keywords["generator"])
        if not (tensors := list_tensors([arguments, keywords])):
            return function(*arguments, **keywords)
        if any(self._shadow.find_copy(tensor) is not tensor for tensor in tensors):
            # The model was reached through a global variable.
            arguments, keywords = _map_tensors(self._shadow.find_copy, (arguments, keywords))
            tensors = list_tensors([arguments, keywords])
        if name in EXPORTING_FUNCTIONS and tensors[0].ndim > 1 and self._find_carrier(tensors[0]) is not None:
            self._has_exported_data = True
        is_write = name in WRITING_OPERATORS or (name.endswith("_") and not name.endswith(("__", "requires_grad_")))
        target = tensors[0] if is_write else keywords.get("out")
        if isinstance(target, Tensor) and get_address(target) in self._shadow.shared_addresses and target.numel():
            return target
        if name in ("detach", "detach_", "data") and tensors[0].requires_grad:
            return tensors[0]
        if self.measures_values and "dropout" in name and "training" in keywords:
            keywords["training"] = False
        if function is functional.batch_norm:
            function = _normalize_with_constants
        elif function in (functional.embedding, functional.embedding_bag):
            keywords["max_norm"] = None  # It would write to the weight.
        disabled_terms = self._list_disabled_terms(name, arguments) if name in DISABLING_ARGUMENTS else []
        output = _call_with_gradient(function, arguments, keywords)
        for zeros in disabled_terms:
            with self.suspend():
                output = output.add_(zeros) if is_write else output + zeros.to(output.dtype)
        self._has_used_parameter = self._has_used_parameter or any(isinstance(it, Parameter) for it in tensors)
        if self._is_batch_statistic(name, tensors[0], (arguments, keywords), output):
            self.reduced_tensors += [it for it in [self.project_tensor(tensors[0])] if it is not None]
            # It stays in the graph, because the model may differentiate it.
            return _map_tensors(lambda it: it.where(it.new_zeros((), dtype=torch.bool), it.detach()), output)
        results = [tensors[0]] if name == "__setitem__" else list_tensors(output)
        if any(not it.requires_grad for it in results) and any(self._find_carrier(it) is not None for it in tensors):
            is_choice = any(tensor.requires_grad or id(tensor) in self._choice_ids for tensor in tensors)
            is_lookup = name in ("embedding", "embedding_bag", "__getitem__") and all(
                tensor.ndim == 2 for tensor in tensors if tensor.is_floating_point()
            )
            if is_lookup or not (is_choice and all(result.is_floating_point() for result in results)):
                try:
                    with self.suspend():
                        self._propagate_surrogates(name, function, arguments, keywords, results)
                except torch.OutOfMemoryError:
                    raise
                except (RuntimeError, TypeError, IndexError):
                    pass  # A surrogate that cannot follow an operation ends there.
            self._choice_ids.update(id(it) for it in results if is_choice and id(it) in self._surrogates)
        return output

    def _list_disabled_terms(self, name: str, arguments: Any) -> list[Tensor]:
        """Return zeros with the dependencies of each operand that a coefficient leaves out of every row."""
        with self.suspend():
            return [
                _subtract_values(operand)
                for operand_position, position, value in DISABLING_ARGUMENTS[name]
                if self._row_count and max(operand_position, position) < len(arguments)
                if isinstance(operand := arguments[operand_position], Tensor) and operand.requires_grad
                if operand.shape[:1] == (self._row_count,) and _is_constant(arguments[position], value, self._row_count)
            ]

    def _is_batch_statistic(self, name: str, tensor: Tensor, call: tuple[Any, Any], output: Any) -> bool:
        if isinstance(output, Tensor) and output.requires_grad and output.numel() == 1 < tensor.numel():
            return True
        if name not in STATISTICS or self._has_used_parameter or not (self._row_count and tensor.ndim):
            return False
        axes = call[0][1] if len(call[0]) > 1 else call[1].get("dim")
        axes = axes if isinstance(axes, tuple | list) else [axes] if type(axes) is int else []
        return 0 in axes and len(tensor) % self._row_count == 0

    def _propagate_surrogates(self, name: str, function: Any, arguments: Any, keywords: Any, results: Any) -> None:
        def get_surrogate(tensor: Tensor) -> Tensor:
            carrier = self._find_carrier(tensor)
            return torch.zeros(tensor.shape, device=tensor.device) if carrier is None else carrier

        def has_carrier(value: Any) -> bool:
            return any(self._find_carrier(tensor) is not None for tensor in list_tensors(value))

        if name == "__setitem__":
            if has_carrier(arguments[2]):
                surrogate = get_surrogate(arguments[0]).clone()
                surrogate[arguments[1]] = _subtract_values(get_surrogate(arguments[2]))
                self._set_dependency(arguments[0], surrogate)
        elif name in MOVING_FUNCTIONS and has_carrier(arguments[0]):
            moved = function(_map_tensors(get_surrogate, arguments[0]), *arguments[1:], **keywords)
            for result, surrogate in zip(results, list_tensors(moved), strict=True):
                self._set_dependency(result, _subtract_values(surrogate))
        elif not (name.rstrip("_") in UNALIGNED_FUNCTIONS or name.startswith("new_") or name.endswith("_like")):
            tensors = list_tensors(arguments[0] if name == "to" or name.endswith("_as") else [arguments, keywords])
            if function is functional.embedding_bag and arguments[0].ndim == 1 and has_carrier(arguments[0]):
                words = get_surrogate(arguments[0])[:, None]
                options = {key: keywords[key] for key in ("offsets", "include_last_offset")}
                indexes = torch.arange(len(words), device=words.device, dtype=arguments[0].dtype)
                tensors = [function(indexes, words, mode="sum", **options), *tensors[1:]]
            for result in results:
                # A mask is no data: following it would make attention differentiate its bias.
                if not result.requires_grad and result.dtype != torch.bool and (name != "where" or len(arguments) > 1):
                    self._align_dependencies(tensors, result)

    def _align_dependencies(self, tensors: list[Tensor], result: Tensor) -> None:
        """Make `result` depend on each of `tensors` that has its leading axes, apart from a reduced last axis."""
        terms = []
        for tensor in tensors:
            carrier = self._find_carrier(tensor) if tensor.ndim else None
            if carrier is not None and tensor.shape != result.shape[: tensor.ndim]:
                is_reduced = tensor.ndim > 1 and tensor.shape[:-1] == result.shape[: tensor.ndim - 1]
                carrier = self.project_tensor(tensor) if is_reduced else None
            if carrier is not None:
                terms.append(_subtract_values(carrier).reshape(*carrier.shape, *[1] * (result.ndim - carrier.ndim)))
        if terms:
            self._set_dependency(result, sum(terms[1:], terms[0]))

    def _set_dependency(self, result: Tensor, zeros: Tensor) -> None:
        if result.is_floating_point() and result.ndim and get_address(result) not in self._shadow.shared_addresses:
            result.copy_(self.attach_leaf(result, zeros))
        elif not result.is_floating_point():
            self.attach_leaf(result, zeros)


def _is_constant(coefficient: Any, value: int, row_count: int) -> bool:
    if isinstance(coefficient, Tensor):
        return coefficient.numel() in (1, row_count) and bool((coefficient == value).all())
    return isinstance(coefficient, Real) and coefficient == value


def _subtract_values(tensor: Tensor) -> Tensor:
    """Return zeros with the dependencies of `tensor`."""
    return (tensor - tensor.detach()).float().nan_to_num()


def _map_tensors(function: Callable[[Tensor], Tensor], tree: Any) -> Any:
    return _compat.map_leaves(lambda leaf: function(leaf) if isinstance(leaf, Tensor) else leaf, tree)


def _call_with_gradient(function: Any, arguments: Any, keywords: Any) -> Any:
    """An operation that refuses differentiable arguments, such as `numpy`, or has no derivative, gets constants."""
    was_enabled = torch.is_grad_enabled()
    try:
        torch.set_grad_enabled(True)
        output = function(*arguments, **keywords)
        if not isinstance(output, Tensor) or type(output.grad_fn).__name__ != _compat.MISSING_DERIVATIVE_NODE:
            return output
        return output.detach()
    except torch.OutOfMemoryError:
        raise
    except RuntimeError:
        arguments, keywords = _map_tensors(Tensor.detach, (arguments, keywords))
        return function(*arguments, **keywords)
    finally:
        torch.set_grad_enabled(was_enabled)


def _normalize_with_constants(features: Tensor, mean: Tensor | None, variance: Tensor | None, **options: Any) -> Tensor:
    if options["training"]:
        dtype = next(it.dtype for it in (mean, options["weight"], features) if it is not None)
        statistics = torch.var_mean(features.detach().float(), [0, *range(2, features.ndim)], correction=0)
        variance, mean = (statistic.to(dtype) for statistic in statistics)
    options["training"] = False
    return functional.batch_norm(features, mean, variance, **options)
