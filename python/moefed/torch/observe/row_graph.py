"""Follows rows through the operations of autograd's graph that compute each row from the same row of their operands."""

import re
from typing import Any

import torch
from torch import Tensor
from torch.nn import Parameter

from moefed.torch._compat import call_after_backward, get_running_node, is_transformed, read_saved_tensors
from moefed.torch.observe.graph_uses import ACTIVATION_NAMES, LAYER_NODE, ORDER_PRESERVING_NODE

ROW_WISE_NODE = re.compile(
    f"({ACTIVATION_NAMES}|Sigmoid|Hardsigmoid|Softplus|Softmax|LogSoftmax|Exp|Rsqrt|LinalgVectorNorm|NativeDropout|"
    "Add|Sub|Rsub|Mul|Div|Bmm|Cat|Stack|Mean|Sum|Amax|Max|(Adaptive)?(Avg|Max)Pool[23]D(WithIndices)?|"
    "View|UnsafeView|ReshapeAlias|Unsqueeze|Squeeze|Clone|ToCopy|Expand|T|Transpose|Permute|Slice|Select)Backward"
)
WEIGHTED_NODE = re.compile("(Mm|Addmm|Convolution|PreluKernel|.*(Batch|Layer|Group|Rms)Norm)Backward")
"""One operand has the rows, and the others are weights."""


def _list_row_operands(node: Any) -> list[int]:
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
        indexes, children = _list_row_operands(node), [child for child, _ in node.next_functions]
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


class StatisticGradients:
    """Tracks the gradient that a BatchNorm's statistics spread to the rows that have none from the loss."""

    def __init__(self) -> None:
        self._gradients: dict[Any, Tensor] = {}
        """By node, that part of the gradient of its first result, in the running backward pass."""

    def watch_graph(self, output: Tensor) -> None:
        """Hook each BatchNorm that computed `output`, and the row-wise operations before it."""
        stack: list[tuple[Any, bool]] = [(output.grad_fn, False)]
        while stack:
            node, is_normalized = stack.pop()
            if node is None or not (indexes := _list_row_operands(node)):
                continue
            is_normalized = is_normalized or "BatchNorm" in node.name()
            if node.metadata.get("moefed.is_normalized") not in (True, is_normalized):
                node.metadata["moefed.is_normalized"] = is_normalized
                if is_normalized:
                    node.register_hook(self._propagate_gradient)
                stack += ((node.next_functions[index][0], is_normalized) for index in indexes)

    def exclude_statistics(self, gradient: Tensor) -> Tensor:
        """Return the running node's `gradient`, with zeros where it comes from batch statistics alone."""
        spread = self._gradients.get(get_running_node()) if self._gradients else None
        if spread is None or not is_plain(gradient) or spread.shape != gradient.shape:
            return gradient
        return gradient.detach().masked_fill(gradient == spread, 0)

    def _propagate_gradient(self, inputs: tuple[Tensor | None, ...], outputs: tuple[Tensor | None, ...]) -> None:
        if (node := get_running_node()) is None or not (node in self._gradients or "BatchNorm" in node.name()):
            return
        if outputs[0] is None or not (is_plain(outputs[0]) and outputs[0].ndim and outputs[0].numel()):
            return
        is_spread = self.exclude_statistics(outputs[0]) == 0
        self._gradients.pop(node, None)
        if not (is_elementwise := "BatchNorm" in node.name() or ORDER_PRESERVING_NODE.match(node.name())):
            is_spread = is_spread.reshape(len(is_spread), -1).all(1)
        if is_spread.is_cpu and not is_spread.any():
            return
        call_after_backward(self._gradients.clear)
        for index in _list_row_operands(node):
            gradient, (child, result_index) = inputs[index], node.next_functions[index]
            if gradient is None or result_index or not (is_elementwise or gradient.shape[:1] == is_spread.shape):
                continue
            shape = gradient.shape if is_elementwise else (len(gradient), *[1] * (gradient.ndim - 1))
            spread = torch.where(is_spread.to(gradient.device).reshape(shape), gradient.detach(), 0)
            self._gradients[child] = self._gradients[child] + spread if child in self._gradients else spread


def is_plain(tensor: Tensor) -> bool:
    is_dense = type(tensor) is Tensor and tensor.layout == torch.strided and not tensor.is_nested
    return is_dense and not (tensor.is_complex() or is_transformed(tensor))
