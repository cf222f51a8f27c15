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


def _measure_alignments(output: Tensor, gradient: Tensor, operations: list[str]) -> Tensor:
    """Return, for each prediction, the product of its logits with the loss's gradient in them."""
    output, gradient = (tensor.float() if tensor.ndim > 1 else tensor.float()[:, None] for tensor in (output, gradient))
    if "Softmax" in operations:
        output, gradient = output.clamp(min=1e-30).log(), gradient * output
    elif "Sigmoid" in operations:
        output, gradient = output.logit(1e-7), gradient * output * (1 - output)
    if "Softmax" in operations or "LogSoftmax" in operations:
        gradient = gradient - output.exp() * gradient.sum(-1, keepdim=True)
    return (gradient * output).nansum(-1)


class ErrorCounter:
    """`observe_outputs` is a forward hook of the whole model. A prediction without a gradient does not count."""

    def __init__(self) -> None:
        self._counts: list[Tensor] = []

    def observe_outputs(self, module: Module, arguments: object, result: object) -> None:
        for output in iterate_outputs(result):
            output.register_hook(partial(self._count_errors, output.detach(), find_logits(output)[1]))  # type: ignore[no-untyped-call]

    def _count_errors(self, output: Tensor, operations: list[str], gradient: Tensor | None) -> None:
        if gradient is not None:
            alignments = _measure_alignments(output, gradient.detach(), operations)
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
