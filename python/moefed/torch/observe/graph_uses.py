"""Reads from autograd's graph whether a tensor is data, and whether a matrix is used as a table."""

import math
import re
from collections import defaultdict, deque
from collections.abc import Container, Hashable, Iterator
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import torch
from torch import Tensor
from torch.nn import Parameter

from moefed.torch._compat import get_indexed_shape, get_result_shape, get_result_width, read_saved_tensors
from moefed.usage import Flags, Indexes

MatrixUse: TypeAlias = Literal["product", "lookup", "unknown"]
"""In a product, each row belongs to an output or to a trained activation, so no row is a word."""

LOOKUP_NODE = re.compile("(Index|IndexSelect|Embedding|EmbeddingBag|Gather|Take)Backward")
PRODUCT_NODE = re.compile("(Mm|Addmm)Backward")
CONVOLUTION_NODE = re.compile("ConvolutionBackward")
LAYER_NODE = re.compile("(Mm|Addmm|Bmm|Baddbmm|Convolution|Embedding|EmbeddingBag)Backward|.*Rnn")
TRANSPOSING_NODE = re.compile("(T|Transpose|Permute)Backward")
REPEATING_NODE = re.compile("(Expand|Repeat|View|Unsqueeze|Transpose|Permute|Clone|ToCopy)Backward")
ELEMENTWISE_NODE = re.compile("(ToCopy|Clone|Mul|Div|Expand|ClampMin|LinalgVectorNorm|WeightNormInterface)Backward")
ORDER_PRESERVING_NODE = re.compile("(View|UnsafeView|ReshapeAlias|Unsqueeze|Squeeze|Clone|ToCopy)Backward")
ACTIVATION_NAMES = (
    "Relu|LeakyRelu|Elu|Celu|Gelu|Silu|Mish|Hardswish|Tanh|Hardtanh|Clamp|ClampMin|ClampMax|Abs|Neg|Sqrt|Pow|Log1P"
)
"""Elementwise functions that can map zero to zero."""
ZERO_PRESERVING_NODE = re.compile(
    f"({ACTIVATION_NAMES}|PreluKernel|ToCopy|Clone|Mul|Div|NativeDropout|FusedRmsNorm|View|Unsqueeze|Squeeze)Backward"
)


class RowSelection(NamedTuple):
    """A tensor has the elements of `source.reshape(shape)[indexes]`, where `identify_result(source)` is `source_id`."""

    source_id: Hashable
    shape: list[int]
    indexes: list[Tensor | None]


def _iterate_nodes(root: Any) -> Iterator[Any]:
    queue, visited_nodes = deque([root] if root is not None else []), {root, None}
    while queue:
        yield (node := queue.popleft())
        for child, _ in node.next_functions:
            if child not in visited_nodes:
                visited_nodes.add(child)
                queue.append(child)


def _has_parameter(root: Any) -> bool:
    return any(isinstance(getattr(node, "variable", None), Parameter) for node in _iterate_nodes(root))


def depends_on_parameter(tensor: Tensor) -> bool:
    return isinstance(tensor, Parameter) or _has_parameter(tensor.grad_fn)


def depends_on_node(tensor: Tensor, node: Any) -> bool:
    return node in _iterate_nodes(tensor.grad_fn)


def find_data_columns(features: Tensor, axis: int) -> Flags:
    """Return flags for the negative `axis` of `features`. A column that is data times a parameter is data too."""
    if features.grad_fn is None or features.is_nested:
        return np.full(features.size(axis), not depends_on_parameter(features))
    is_data = np.ones(features.size(axis), bool)
    queue: deque[tuple[Any, int, Indexes]] = deque([(features.grad_fn, axis, np.arange(len(is_data)))])
    visited_operands: set[tuple[Any, int, bytes]] = set()
    while queue:
        node, axis, columns = queue.popleft()
        if (key := (node, axis, columns.tobytes())) in visited_operands or not is_data[columns].any():
            continue
        visited_operands.add(key)
        if _has_parameter(node):
            if not (operands := _list_column_operands(node, axis, columns)):
                is_data[columns] = False
            queue.extend(operands)
    return is_data


def _list_column_operands(node: Any, axis: int, columns: Indexes) -> list[tuple[Any, int, Indexes]]:
    """Return the operands whose zeros `node` preserves, each with its axis and its part of the result's `columns`."""
    name, children = node.name(), [it for it, _ in node.next_functions]
    is_move = name.startswith("CatBackward") or TRANSPOSING_NODE.match(name)
    if not (is_move or ZERO_PRESERVING_NODE.match(name)) or get_result_width(node, axis) != len(columns):
        return []
    if not is_move:
        return [(child, axis, columns) for child in children if not _repeats_parameter(child)]
    # The backward function splits or transposes its argument, which gives the column indexes of each operand.
    indexes = torch.arange(len(columns), device="cpu").view(len(columns), *[1] * (-1 - axis))
    slices = node(indexes.expand(get_result_shape(node)))
    if TRANSPOSING_NODE.match(name):
        axes = [it for it in range(-slices.ndim, 0) if slices.size(it) > 1 and slices.stride(it)]
        return [(children[0], it, columns) for it in axes]
    return [
        (child, axis, columns[it.movedim(axis, -1)[(0,) * (it.ndim - 1)].numpy()] if it.numel() else columns[:0])
        for child, it in zip(children, slices if isinstance(slices, tuple) else [slices], strict=True)
        if child is not None
    ]


def _skip_reshapes(node: Any, result_index: int) -> tuple[Any, int]:
    while node is not None and ORDER_PRESERVING_NODE.match(node.name()):
        node, result_index = node.next_functions[0]
    return node, result_index


def _identify_edge(node: Any, result_index: int) -> Hashable:
    node, result_index = _skip_reshapes(node, result_index)
    return None if node is None else (node.metadata.setdefault("moefed_node_id", object()), result_index)


def identify_result(tensor: Tensor) -> Hashable:
    """Return a value that `tensor` shares only with its reshapes and copies, or None. It does not retain the graph."""
    return _identify_edge(tensor.grad_fn, tensor.output_nr)


def find_row_selection(tensor: Tensor) -> RowSelection | None:
    """Return the indexing of leading axes that computed `tensor`, if autograd has recorded one."""
    node, _ = _skip_reshapes(tensor.grad_fn, tensor.output_nr)
    indexes: list[Tensor | None] = []
    if node is not None and node.name() == "IndexBackward0":
        indexes = read_saved_tensors(node, "indices")
    if not indexes:
        return None
    shape = get_indexed_shape(node)
    axis_count = sum(it.ndim if it is not None and it.itemsize == 1 else 1 for it in indexes)
    return RowSelection(_identify_edge(*node.next_functions[0]), shape, indexes) if axis_count < len(shape) else None


def scales_matrix_rows(output: Tensor, features: Tensor, matrix: Tensor) -> bool:
    """Return whether `output` depends on `features[..., None] * matrix`, where `features` is not differentiable."""
    expected_view = features.data_ptr(), (*features.shape, 1), features.stride()
    for node in (it for it in _iterate_nodes(output.grad_fn) if it.name() == "MulBackward0"):
        for edge, factor_name in zip(node.next_functions, ("other", "self"), strict=True):
            if getattr(_skip_reshapes(*edge)[0], "variable", None) is not matrix:
                continue
            factors = (it for it in read_saved_tensors(node, factor_name) if it is not None)
            if get_result_shape(edge[0])[-2:] == list(matrix.shape):
                return any((it.data_ptr(), it.shape, it.stride()[:-1]) == expected_view for it in factors)
    return False


def sums_matrix_rows(output: Tensor, features: Tensor, matrix: Tensor) -> bool:
    """Return whether `output` depends on `data @ matrix`, where `data` is non-zero exactly where `features` is."""
    for node in (it for it in _iterate_nodes(output.grad_fn) if PRODUCT_NODE.match(it.name())):
        if getattr(_skip_reshapes(*node.next_functions[-1])[0], "variable", None) is not matrix:
            continue
        rows = features.flatten(0, -2)
        for data in read_saved_tensors(node, "self" if node.name().startswith("Mm") else "mat1"):
            if data is None or data.requires_grad or data.layout != torch.strided or data.shape != rows.shape:
                continue
            is_same_view = (data.data_ptr(), data.stride()) == (rows.data_ptr(), rows.stride())
            if is_same_view or torch.equal(data != 0, rows.to(data.device) != 0):
                return True
    return False


def list_node_metadata(tensor: Tensor, key: str) -> list[Any]:
    """Return the values of `key` in the metadata of the nodes that computed `tensor`."""
    return [node.metadata[key] for node in _iterate_nodes(tensor.grad_fn) if key in node.metadata]


def is_repeated_parameter(tensor: Tensor) -> bool:
    return isinstance(tensor, Parameter) or _repeats_parameter(tensor.grad_fn)


def _repeats_parameter(node: Any) -> bool:
    while node is not None and REPEATING_NODE.match(node.name()):
        node = node.next_functions[0][0]
    return isinstance(getattr(node, "variable", None), Parameter)


def iterate_matrix_uses(root: Any, matrices: Container[Tensor]) -> Iterator[tuple[Tensor, MatrixUse, float]]:
    """Yield each use of one of `matrices` below the node `root`, with the rows of data that it reads, or infinity."""
    consumers: dict[Any, list[tuple[Any, int]]] = defaultdict(list)
    for node in _iterate_nodes(root):
        for index, (child, _) in enumerate(node.next_functions):
            consumers[child].append((node, index))

    def iterate_uses(source: Any, is_transposed: bool) -> Iterator[tuple[MatrixUse, float]]:
        for node, index in consumers.get(source, ()):
            name, operands = node.name(), node.next_functions
            if TRANSPOSING_NODE.match(name) or ELEMENTWISE_NODE.match(name):
                yield from iterate_uses(node, is_transposed != bool(TRANSPOSING_NODE.match(name)))
            elif PRODUCT_NODE.match(name) and index == len(operands) - 1:
                if _has_parameter(operands[-2][0]):
                    # A learned scale keeps the zeros of word counts, whereas a layer does not.
                    has_layer = any(LAYER_NODE.match(it.name()) for it in _iterate_nodes(operands[-2][0]))
                    yield "product" if is_transposed or has_layer else "unknown", math.inf
                else:
                    yield "product" if is_transposed else "unknown", get_result_shape(node)[0]
            elif CONVOLUTION_NODE.match(name) and index == 1 and not _has_parameter(operands[0][0]):
                shape = get_result_shape(node)
                yield "unknown", shape[0] if len(shape) > 3 else math.inf  # A sequence may pack several records.
            else:
                yield "lookup" if LOOKUP_NODE.match(name) else "unknown", math.inf

    for node in consumers:
        if (matrix := getattr(node, "variable", None)) is not None and matrix in matrices:
            yield from ((matrix, *use) for use in iterate_uses(node, False))
