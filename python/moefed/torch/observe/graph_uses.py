"""Reads from autograd's graph whether a tensor is data, and whether a matrix is used as a table."""

import math
import re
from collections import defaultdict, deque
from collections.abc import Container, Iterator
from typing import Any, Literal, TypeAlias

from torch import Tensor
from torch.nn import Parameter

from moefed.torch._compat import get_result_shape

MatrixUse: TypeAlias = Literal["product", "lookup", "unknown"]
"""In a product, each row belongs to an output or to a trained activation, so no row is a word."""

LOOKUP_NODE = re.compile("(Index|IndexSelect|Embedding|EmbeddingBag|Gather|Take)Backward")
PRODUCT_NODE = re.compile("(Mm|Addmm)Backward")
CONVOLUTION_NODE = re.compile("ConvolutionBackward")
LAYER_NODE = re.compile("(Mm|Addmm|Bmm|Baddbmm|Convolution|Embedding|EmbeddingBag)Backward|.*Rnn")
TRANSPOSING_NODE = re.compile("(T|Transpose|Permute)Backward")
REPEATING_NODE = re.compile("(Expand|Repeat|View|Unsqueeze|Transpose|Permute|Clone|ToCopy)Backward")
ELEMENTWISE_NODE = re.compile("(ToCopy|Clone|Mul|Div|Expand|ClampMin|LinalgVectorNorm|WeightNormInterface)Backward")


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


def list_node_metadata(tensor: Tensor, key: str) -> list[Any]:
    """Return the values of `key` in the metadata of the nodes that computed `tensor`."""
    return [node.metadata[key] for node in _iterate_nodes(tensor.grad_fn) if key in node.metadata]


def is_repeated_parameter(tensor: Tensor) -> bool:
    node: Any = tensor.grad_fn
    while node is not None and REPEATING_NODE.match(node.name()):
        node = node.next_functions[0][0]
    return isinstance(getattr(node, "variable", tensor), Parameter)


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
