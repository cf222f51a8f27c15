"""Follows rows through the operations of autograd's graph that compute each row from the same row of their operands."""

import re
from typing import Any

import torch
from torch import Tensor
from torch.nn import Parameter

from moefed.torch._compat import is_transformed, read_saved_tensors
from moefed.torch.observe.graph_uses import ACTIVATION_NAMES, LAYER_NODE

POINTWISE_NAMES = f"{ACTIVATION_NAMES}|Sigmoid|Hardsigmoid|Softplus|Exp|Rsqrt|NativeDropout|Add|Sub|Rsub|Mul|Div|ToCopy"
ROW_WISE_NODE = re.compile(
    f"({POINTWISE_NAMES}|Softmax|SafeSoftmax|LogSoftmax|LinalgVectorNorm|Bmm|Cat|Stack|Mean|Sum|Amax|Max|"
    "(Adaptive)?(Avg|Max)Pool[23]D(WithIndices)?|"
    "View|UnsafeView|ReshapeAlias|Unsqueeze|Squeeze|Clone|Expand|T|Transpose|Permute|Slice|Select)Backward[0-9]"
)
WEIGHTED_NODE = re.compile("(Mm|Addmm|Convolution|PreluKernel)Backward[0-9]|.*(Batch|Layer|Group|Rms)Norm")
"""One operand has the rows, and the others are weights."""


def list_row_operands(node: Any) -> list[int]:
    """Return indexes into `node.next_functions`, or nothing if the operation may reorder rows."""
    if WEIGHTED_NODE.match(name := node.name()):
        return [int(name.startswith("Addmm"))]
    return list(range(len(node.next_functions))) if ROW_WISE_NODE.match(name) else []


def list_row_sources(tensor: Tensor, key: str) -> list[Any]:
    """Return `metadata[key]` of the nearest nodes that have it, or nothing if other data may have reached `tensor`."""
    sources, factors, visited_nodes = [], [], set()
    stack: list[Any] = [] if tensor.grad_fn is None else [tensor.grad_fn]
    while stack:
        if (node := stack.pop()) in visited_nodes or isinstance(getattr(node, "variable", None), Parameter):
            continue
        visited_nodes.add(node)
        if key in node.metadata:
            sources.append(node.metadata[key])
            continue
        indexes, children = list_row_operands(node), [child for child, _ in node.next_functions]
        if not indexes or children[indexes[0]] is None:
            return []
        if LAYER_NODE.match(node.name()) and children[indexes[0] + 1] is None:
            return []  # The second factor may be data rather than a frozen weight.
        if any(children[index] is None for index in indexes):
            is_product = node.name() in ("MulBackward0", "DivBackward0")
            if not (operands := read_saved_tensors(node, "other") if is_product else []):
                return []
            factors += operands
        stack += (child for child in children if child is not None)
    return sources if sources and all(map(_is_scalar_or_dropout_mask, factors)) else []


def _is_scalar_or_dropout_mask(factor: Tensor | None) -> bool:
    """An unfused dropout multiplies by 0 or by 1 / (1 - p). Reading those values waits for the device."""
    if factor is None or not (is_plain(factor) and factor.numel()):
        return False
    return factor.ndim == 0 or bool(((scale := factor.max()) > 1) & ((factor == 0) | (factor == scale)).all())


def is_plain(tensor: Tensor) -> bool:
    is_dense = type(tensor) is Tensor and tensor.layout == torch.strided and not tensor.is_nested
    return is_dense and not (tensor.is_complex() or is_transformed(tensor))
