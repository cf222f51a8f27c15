"""Runs one patient's backward pass, and computes weight gradients only for the experts that the step can send.

Autograd computes only what leads to the edges that it is asked for. A fused tensor's gradient would be dense, so this
asks for the gradients of the operations that read its rows instead. Any other use of it gets the dense gradient.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple, TypeAlias

import torch
from torch import Tensor
from torch.autograd.graph import GradientEdge, get_gradient_edge

from moefed.torch import _compat
from moefed.torch.loop.private.gradient_space import Gradients, GradientSpace

Receiver: TypeAlias = Callable[[Tensor], object]


class _Use(NamedTuple):
    """An operation that reads a weight, or a cast of it, as its input `input_index`."""

    node: Any
    input_index: int
    is_transposed: bool


class _BackwardPass:
    def __init__(self, loss: Tensor, output_edges: list[GradientEdge], space: GradientSpace) -> None:
        pending: list[Any] = [get_gradient_edge(loss).node]
        self._consumers: dict[Any, list[tuple[Any, int]]] = {pending[0]: []}
        leaves = []
        while pending:
            if not (children := (node := pending.pop()).next_functions) and hasattr(node, "variable"):
                leaves.append(node)
            for index, (child, _) in enumerate(children):
                if child in self._consumers:
                    self._consumers[child].append((node, index))
                elif child is not None:
                    self._consumers[child] = [(node, index)]
                    pending.append(child)
        self._space, self._output_nodes = space, {edge.node for edge in output_edges} & self._consumers.keys()
        self.gradients: Gradients = {}
        self.errors: list[Tensor] = []
        self.requests: list[tuple[Tensor | GradientEdge, Receiver]] = [(it, self.errors.append) for it in output_edges]
        for leaf in leaves:
            if leaf.variable in space.parameters:
                self._request_parameter(leaf, leaf.variable)

    def _is_needed(self, parameter: Tensor, row: int | None) -> bool:
        """Without an error in the outputs, a patient's weight follows from the whole gradient."""
        return not self._output_nodes or (parameter, row) in self._space.offsets

    def _iterate_uses(self, node: Any, axis_count: int, is_transposed: bool = False) -> Iterator[_Use]:
        for consumer, index in self._consumers[node]:
            swaps_axes = (name := consumer.name()) == "TBackward0" or (
                name == "TransposeBackward0"
                and axis_count == 3
                and {_compat.read_saved_integer(consumer, it) % 3 for it in ("dim0", "dim1")} == {1, 2}
            )
            if swaps_axes or name == "ToCopyBackward0":
                yield from self._iterate_uses(consumer, axis_count, is_transposed != swaps_axes)
            else:
                yield _Use(consumer, index, is_transposed)

    def _request_parameter(self, leaf: Any, parameter: Tensor) -> None:
        if parameter not in self._space.fused_parameters:
            return self._request_weight(leaf, parameter, partial(self._add_gradient, parameter, None, False), None)
        uses = list(self._iterate_uses(leaf, parameter.ndim))
        if _compat.has_gradient_hooks(parameter) or not all(_reads_rows(use, parameter.ndim) for use in uses):
            return self.requests.append((parameter, partial(self._add_rows, parameter)))
        for node, _, is_transposed in uses:
            edge = GradientEdge(node, 0)
            if node.name() == "SelectBackward0":
                row = _compat.read_saved_integer(node, "index") % len(parameter)
                self._request_weight(node, parameter, partial(self._add_gradient, parameter, row, is_transposed), row)
            else:
                self.requests.append((edge, partial(self._add_products, parameter, is_transposed, *_read_groups(node))))
                # The output's own hooks run only if its node does.
                self.requests += [(parameter, id)] if node in self._output_nodes else []

    def _request_weight(self, node: Any, parameter: Tensor, receive: Receiver, row: int | None) -> None:
        """The tokens of an expert that is not sent count too, so the backward pass must still reach its operations."""
        edge = parameter if row is None else GradientEdge(node, 0)
        if self._is_needed(parameter, row):
            return self.requests.append((edge, receive))
        for use in self._iterate_uses(node, 0):
            # A hook may run within a compiled or custom function.
            must_run = use.node in self._output_nodes or isinstance(use.node, torch.autograd.function.FunctionCtx)
            self.requests.append((edge if must_run else GradientEdge(use.node, 0), id))

    def _add_gradient(self, parameter: Tensor, row: int | None, is_transposed: bool, gradient: Tensor) -> None:
        gradient = self._space.remove_adapter_scale(parameter, gradient.mT if is_transposed else gradient.to_dense())
        previous = self.gradients.get((parameter, row))
        self.gradients[parameter, row] = gradient if previous is None else previous + gradient

    def _add_rows(self, parameter: Tensor, gradient: Tensor) -> None:
        for row, values in enumerate(gradient.to_dense()):
            self._add_gradient(parameter, row, False, values)

    def _add_products(
        self, parameter: Tensor, is_transposed: bool, inputs: Tensor, ends: Tensor, gradient: Tensor
    ) -> None:
        left, right = (gradient, inputs) if is_transposed else (inputs, gradient)
        for row, (start, end) in enumerate(pairwise([0, *ends.tolist()])):
            if start < end and self._is_needed(parameter, row):
                self._add_gradient(parameter, row, False, left[start:end].T @ right[start:end].to(left.dtype))


def _read_groups(node: Any) -> list[Any]:
    """Return a grouped product's rows and the end of each expert's, or less under checkpointing."""
    return [it for name in ("self", "offs") for it in _compat.read_saved_tensors(node, name) if it is not None]


def _reads_rows(use: _Use, axis_count: int) -> bool:
    if use.node.name() == "SelectBackward0":
        return _compat.read_saved_integer(use.node, "dim") == 0 and (axis_count == 3 or not use.is_transposed)
    is_grouped = use.node.name() == "GroupedMmBackward0" and use.input_index == 1 and axis_count == 3
    return is_grouped and [tensor.ndim for tensor in _read_groups(use.node)] == [2, 1]


def compute_gradients(
    loss: Tensor, output_edges: list[GradientEdge], space: GradientSpace
) -> tuple[Gradients, list[Tensor]]:
    """Return the gradients in `space` of the weights that `loss` used, and those in `output_edges`.

    If `loss` depends on none of `output_edges`, the first include those of every other expert.
    """
    backward_pass = _BackwardPass(loss, output_edges, space)
    requests, backward_pass.requests = backward_pass.requests, []  # They would form a cycle with the gradients.
    if requests:
        edges: Any = [edge for edge, _ in requests]
        gradients = torch.autograd.grad(loss, edges, allow_unused=True)
        with torch.no_grad():
            for (_, receive), gradient in zip(requests, gradients, strict=True):
                if gradient is not None:
                    receive(gradient)
    return backward_pass.gradients, backward_pass.errors
