"""Measures how often the model fails on a site's records, from which the cluster reserves experts for small sites.

A prediction counts as an error if its loss would fall when the model's output shrank towards zero. For a classifier or
a language model, the label is then less probable than the model expects. The test needs no label and no loss function,
and no factor of the loss changes it. journal/automatic-reservations.md compares it with other statistics.
"""

import math
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from moefed.torch.loop.private.output_errors import find_logits, iterate_outputs


def _recover_logits(output: Tensor, operations: list[str]) -> Tensor:
    """Invert `operations`. A softmax loses a constant, which no gradient in its logits has a component along."""
    if "Softmax" in operations:
        return output.clamp(min=1e-30).log()
    if "Sigmoid" in operations or "LogSigmoid" in operations:
        return (output.exp() if "LogSigmoid" in operations else output).logit(1e-7)
    return output


class ErrorCounter:
    """`observe_outputs` is a forward hook of the whole model. A prediction without a gradient does not count."""

    def __init__(self) -> None:
        self._counts: list[Tensor] = []

    def observe_outputs(self, module: Module, arguments: object, result: object) -> None:
        for output in iterate_outputs(result):
            edge, operations = find_logits(output)
            edge.node.register_prehook(partial(self._receive_gradients, [output.detach()], operations, edge.output_nr))

    def _receive_gradients(self, outputs: list[Tensor], operations: list[str], index: int, gradients: Any) -> None:
        """It empties `outputs`, because a loss that the script keeps would otherwise keep the output."""
        if outputs and gradients[index] is not None:
            logits = _recover_logits(outputs.pop().float(), operations)
            self._count_errors(logits * gradients[index].detach().to(logits).reshape(logits.shape))

    def _count_errors(self, products: Tensor) -> None:
        alignments = products.nansum(-1) if products.ndim > 1 else products
        self._counts.append(torch.stack([(alignments > 0).sum(), (alignments != 0).sum()]))

    def take_error_share(self) -> float | None:
        """Return the share since the last call, if there were any predictions."""
        counts, self._counts = self._counts, []
        error_count, total = np.sum([count.tolist() for count in counts] or [[0, 0]], 0)
        return float(error_count / total) if total else None


def build_fit_report(
    version: int, record_count: float, error: tuple[float, float], routing: NDArray[Any], routing_deviation: float
) -> dict[str, Any]:
    """`error` is the share and its deviation. `routing` and its deviation may have any unit."""
    total = max(float(routing.sum()), routing_deviation * math.sqrt(len(routing)))
    return {
        "version": version,
        "record_count": max(1, round(record_count)),
        "error_share": error[0],
        "error_deviation": max(error[1], 1e-3),
        "routing": (routing / total).tolist(),
        "routing_deviation": routing_deviation / total,
    }
