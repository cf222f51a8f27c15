"""Tracks the gradient that a BatchNorm's statistics spread to the rows that have none from the loss.

Such a row is no record of the modules before the BatchNorm. Below an operation that is not followed, every row counts.
"""

import re
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn

from moefed.torch._compat import call_after_backward, get_running_node, has_saved_tensor_hooks
from moefed.torch.observe.row_graph import POINTWISE_NAMES, is_plain, list_row_operands

BATCH_NORMS = (nn.BatchNorm1d, nn.BatchNorm2d, nn.BatchNorm3d, nn.SyncBatchNorm)
MOVING_NODE = re.compile(
    "(View|UnsafeView|ReshapeAlias|Unsqueeze|Squeeze|Clone|Expand|Repeat|T|Transpose|Permute|Slice|Select|Cat|Stack|"
    "Split|SplitWithSizes|Unbind|Sum|Index|IndexSelect|IndexAdd|IndexPut|IndexCopy|Gather|Scatter|ScatterAdd|Topk|Sort|"
    "Where|MaskedFill)Backward[0-9]"
)
"""Their backward functions only copy or add elements, so they map flags as they map gradients."""
POINTWISE_NODE = re.compile(f"({POINTWISE_NAMES})Backward[0-9]")
ATTENTION_NODE = re.compile("ScaledDotProduct.*Backward[0-9]")
HOOKED_KEY = "moefed.precedes_batch_norm"


class StatisticGradients:
    def __init__(self) -> None:
        self.has_consumer = False
        """Whether a module that needs records has run in this batch."""
        self._gradients: dict[tuple[Any, int], Tensor] = {}
        """By a node and the index of its result, the spread part of the gradient in the running backward pass."""

    def watch_graph(self, output: Tensor) -> None:
        """Hook each BatchNorm that computed `output`, and the operations before it."""
        stack: list[tuple[Any, bool]] = [(output.grad_fn, False)]
        while stack:
            node, is_hooked = stack.pop()
            if node is None or not (indexes := _list_operands(node)):
                continue
            is_hooked = is_hooked or is_batch_norm(node)
            if node.metadata.get(HOOKED_KEY) not in (True, is_hooked):
                node.metadata[HOOKED_KEY] = is_hooked
                if is_hooked:
                    node.register_hook(self._propagate_gradients)
                stack += ((node.next_functions[index][0], is_hooked) for index in indexes)

    def exclude_statistics(self, gradient: Tensor, result_index: int = 0) -> Tensor:
        """Return the running node's `gradient`, with zeros where it comes from batch statistics alone."""
        spread = self._gradients.get((get_running_node(), result_index)) if self._gradients else None
        if spread is None or not is_plain(gradient) or spread.shape != gradient.shape:
            return gradient
        return gradient.detach().masked_fill(gradient == spread, 0)

    def _propagate_gradients(self, inputs: Sequence[Tensor | None], outputs: Sequence[Tensor | None]) -> None:
        node = get_running_node()
        edges = [(node, index) for index in range(len(outputs)) if (node, index) in self._gradients]
        gradients = [it for it in (*inputs, *outputs) if it is not None]
        if not (edges or is_batch_norm(node)) or not all(map(is_plain, gradients)):
            return
        flags = [None if it is None else self.exclude_statistics(it, index) != 0 for index, it in enumerate(outputs)]
        for edge in edges:
            del self._gradients[edge]
        for index, is_direct in _find_direct_elements(node, inputs, outputs, flags).items():
            if (gradient := inputs[index]) is None or (is_direct.is_cpu and is_direct.all()):
                continue
            spread, edge = gradient.detach().masked_fill(is_direct.to(gradient.device), 0), node.next_functions[index]
            self._gradients[edge] = self._gradients[edge] + spread if edge in self._gradients else spread
            call_after_backward(self._gradients.clear)


def is_batch_norm(node: Any) -> bool:
    return node is not None and "BatchNorm" in node.name()


def _list_operands(node: Any) -> Sequence[int]:
    if MOVING_NODE.match(node.name()):
        return range(len(node.next_functions))
    return range(3) if ATTENTION_NODE.match(node.name()) else list_row_operands(node)


def _find_direct_elements(
    node: Any, inputs: Sequence[Tensor | None], outputs: Sequence[Tensor | None], flags: Sequence[Tensor | None]
) -> dict[int, Tensor]:
    """Map the `flags` of the elements of `outputs` that the loss reaches directly to flags for some of `inputs`."""
    shapes = {index: it.shape for index in _list_operands(node) if (it := inputs[index]) is not None}
    if not shapes:
        return {}
    if MOVING_NODE.match(node.name()):
        if has_saved_tensor_hooks(node):
            return {}
        dtype = next(it.dtype for it in (*outputs, *inputs) if it is not None)
        with torch.no_grad():
            results = node(*(None if it is None else it.to(dtype) for it in flags))
        results = results if isinstance(results, tuple) else [results]
        return {index: results[index].sum_to_size(shape) != 0 for index, shape in shapes.items()}
    if (is_direct := flags[0]) is None or not (is_direct.ndim and is_direct.numel()):
        return {}
    if POINTWISE_NODE.match(node.name()):
        return {index: is_direct.sum_to_size(shape).bool() for index, shape in shapes.items()}
    if is_batch_norm(node):
        return {0: is_direct} if shapes.get(0) == is_direct.shape else {}
    rows = is_direct.reshape(len(is_direct), -1).any(1)
    row_flags = {index: rows.view(-1, *[1] * (len(it) - 1)) for index, it in shapes.items() if it[:1] == rows.shape}
    return row_flags | ({0: is_direct.any(2, keepdim=True)} if node.name() == "BmmBackward0" else {})
