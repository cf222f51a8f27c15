"""Finds a patient's error: the gradient of the loss in the model's outputs.

It has the class weights and the residuals, but not the model's Jacobian, whose heavy tail makes clipping expensive.
"""

import dataclasses
from collections.abc import Iterator, Mapping
from contextlib import ExitStack

from torch import Tensor
from torch.autograd.graph import GradientEdge, get_gradient_edge
from torch.nn import Module

SKIPPED_OPERATIONS = ("Sigmoid", "LogSigmoid", "Softmax", "LogSoftmax", "Squeeze", "View", "ToCopy")
"""The error is taken before these. In a log-probability, every patient's error would have the same norm."""


def iterate_outputs(result: object) -> Iterator[Tensor]:
    """Yield the predictions in a model's result: its logits if it names them, and no scalar or named loss."""
    if dataclasses.is_dataclass(result):
        result = {field.name: getattr(result, field.name) for field in dataclasses.fields(result)}
    elif isinstance(result, tuple) and hasattr(result, "_asdict"):
        result = result._asdict()
    if isinstance(result, Mapping):
        names = ["logits"] if "logits" in result else [name for name in result if not str(name).endswith("loss")]
        result = [result[name] for name in names]
    if isinstance(result, list | tuple):
        for element in result:
            yield from iterate_outputs(element)
    elif isinstance(result, Tensor) and result.requires_grad and result.ndim > 0:
        yield result


def find_logits(output: Tensor) -> tuple[GradientEdge, list[str]]:
    """Return the edge before the last operations of `SKIPPED_OPERATIONS`, and their names."""
    edge, operations = get_gradient_edge(output), []
    while (name := edge.node.name().removesuffix("Backward0").removesuffix("Backward1")) in SKIPPED_OPERATIONS:
        node, index = edge.node.next_functions[0]
        assert node is not None
        edge = GradientEdge(node, index)
        operations.append(name)
    return edge, operations


class OutputErrors:
    """Observes the calls of `model` until `stack` ends."""

    def __init__(self, model: Module, stack: ExitStack) -> None:
        self._edges: dict[object, GradientEdge] = {}
        stack.enter_context(model.register_forward_hook(self._record_outputs))

    def _record_outputs(self, module: Module, arguments: object, result: object) -> None:
        self._edges |= {edge[:2]: edge for edge, _ in map(find_logits, iterate_outputs(result))}

    def clear_outputs(self) -> None:
        self._edges.clear()

    def take_edges(self, loss: Tensor) -> list[GradientEdge]:
        """Return the outputs of the calls since `clear_outputs`.

        There are none if the model returns only its loss, or if only its submodules were called.
        """
        edges, self._edges = self._edges, {}
        edges.pop(find_logits(loss)[0][:2], None)
        return list(edges.values())
