"""The largest weight of one record in each running statistic, which also changes in passes without gradients."""

from collections import defaultdict, deque
from functools import partial
from typing import Any

import torch
from torch.nn import Module

from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.hooks import HookSet
from moefed.torch.observe.updates import UpdateTracker

DEFAULT_MOMENTUM = 0.1
MAX_PASS_COUNT = 256
UNKNOWN_RECORDS = frozenset({-1})
"""All passes without identifiers may have the same patient."""


class StatisticShares:
    def __init__(self, binding: ModelBinding, hooks: HookSet, updates: UpdateTracker) -> None:
        self._updates = updates
        parts = (part for group in (binding.layout.gate, *binding.layout.experts) for part in group.parts)
        names = {part.name for part in parts if part.is_statistic} & binding.locations.keys()
        self._modules = {name: binding.locations[name].module for name in names if updates.log.record_limit}
        for module in set(self._modules.values()):
            hooks.observe_training_calls(module, _select_gradient_mode, partial(self._observe_call, module))
        self.reset_round()

    def reset_round(self) -> None:
        self._passes: dict[Module, deque[frozenset[int]]] = defaultdict(lambda: deque(maxlen=MAX_PASS_COUNT))
        self._previous_keys: dict[Module, frozenset[int]] = {}

    def _observe_call(self, module: Module, is_gradient_enabled: bool) -> None:
        """One pass after a step, as for its accuracy, is taken to repeat that step's batch."""
        rows = self._updates.backward_rows
        if rows.declarations and self._updates.batches.has_records and (is_gradient_enabled or not rows.has_gradient):
            keys = self._previous_keys[module] = frozenset(rows.declarations[-1].keys.reshape(-1).tolist())
        else:
            keys = self._previous_keys.pop(module, UNKNOWN_RECORDS)
        self._passes[module].append(keys)

    def read_shares(self) -> dict[str, float]:
        """Return them by part name."""
        shares: dict[Module, float] = {}
        for module, passes in self._passes.items():
            momentum = vars(module).get("momentum") if type(module).__module__.startswith("torch.") else None
            momentum = momentum or DEFAULT_MOMENTUM
            weights: dict[int, float] = defaultdict(float)
            for age, keys in enumerate(reversed(passes)):
                for key in keys:
                    weights[key] += momentum * (1 - momentum) ** age / len(keys)
            shares[module] = max(weights.values(), default=0)
        return {name: shares.get(module, 0) for name, module in self._modules.items()}


def _select_gradient_mode(*_: Any) -> list[bool]:
    return [torch.is_grad_enabled()]
