"""The own loop's measurement for fit.py. It runs on the site's first rank."""

import math
from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.site import Site
from moefed.torch.loop.fit import ErrorCounter, build_fit_report
from moefed.torch.observe.routing import TokenCounter

MIN_MEASURED_ROW_COUNT = 128
"""The own loop measures its first batches, until it has this many rows and the floor's records."""
MIN_BATCH_DECAY, DECAY_ROW_COUNT = 0.75, 28
"""Later batches weigh less, because five steps fit the model to the site. No row has over 1/28 of the weight."""


class RoundFit(ErrorCounter):
    """A model that runs compiled, or only in parts, has none."""

    def __init__(self, model: Module, counter: TokenCounter) -> None:
        super().__init__()
        self._counter, self._min_record_count, self._is_active = counter, 0, False
        self._row_count = self._record_count = 0
        self._weight, self._weight_sums = 1.0, np.zeros(2)
        """The next batch's, and the sums of the rows' weights and of their squares."""
        self._token_counts: Mapping[int, int] = {}
        counter.hooks.enclose_calls(model, self._begin_call, self._end_call)

    def start_round(self, is_needed: bool, min_record_count: int) -> None:
        self._counts, self._min_record_count, self._is_active = [], min_record_count, is_needed
        self._row_count = self._record_count = 0
        self._weight, self._weight_sums = 1.0, np.zeros(2)

    def _begin_call(self, *_: object) -> None:
        if not torch.compiler.is_compiling() and self._is_active and torch.is_grad_enabled():
            self._stop_measuring(MIN_MEASURED_ROW_COUNT)

    def _end_call(self, module: Module, arguments: object, result: object) -> None:
        if not torch.compiler.is_compiling() and self._is_active:
            self.observe_outputs(module, arguments, result)

    def _count_errors(self, products: Tensor) -> None:
        super()._count_errors(products)
        self._counts[-1] = self._weight * self._counts[-1]
        self._weight_sums += len(products) * self._weight, len(products) * self._weight**2
        self._weight *= max(MIN_BATCH_DECAY, math.exp(-len(products) / DECAY_ROW_COUNT))
        self._row_count += len(products)
        self._record_count = len(self._counter.declared_records)

    def _stop_measuring(self, min_row_count: int) -> None:
        if self._is_active and self._row_count >= min_row_count and self._record_count >= self._min_record_count:
            self._token_counts, self._is_active = self._counter.read_counts(), False

    def send_report(self, client: Site, version: int, dataset_size: int) -> None:
        """`dataset_size` is 0 if the site does not know it. Nothing is sent for fewer records than the floor."""
        self._stop_measuring(1)
        if self._is_active or (share := self.take_error_share()) is None or not self._token_counts:
            return
        routing = np.array([self._token_counts.get(expert, 0) for expert in range(len(client.layout.experts))])
        sample_size = min(self._weight_sums[0] ** 2 / self._weight_sums[1], self._record_count or self._row_count)
        error = share, 0.5 / math.sqrt(sample_size)
        routing_deviation = routing.sum() / math.sqrt(2 * self._row_count * len(routing))
        site_size = dataset_size or len(self._counter.declared_records) or self._row_count
        client._start_fit_report(
            build_fit_report(version, site_size, error, routing, routing_deviation), self._record_count
        )
