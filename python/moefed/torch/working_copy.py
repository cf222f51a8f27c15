"""The model as a working copy of one version, with the tokens that it has trained on since.

Invariant: every expert in `loaded_experts` was loaded from `snapshot`. An expert is loaded before it runs.
"""

from collections import Counter
from collections.abc import Iterable

import numpy as np
import torch
from numpy.typing import NDArray

from moefed.snapshot import Snapshot
from moefed.torch.binding import ModelBinding


class WorkingCopy:
    def __init__(self, binding: ModelBinding, keep_local: bool) -> None:
        self.binding = binding
        self.snapshot: Snapshot | None = None
        self.loaded_experts: set[int] = set()
        self.token_counts: Counter[int] = Counter()
        frozen_parts = binding.layout.frozen.parts
        self._unloaded_names = [part.name for part in frozen_parts if part.role == "frozen" or not keep_local]
        self._frozen_buffers: dict[str, NDArray[np.generic]] = {}
        self._frozen_buffer_names: list[str] = []
        for part in frozen_parts:
            tensor = binding.locations[part.name].get_tensor()
            if part.role == "frozen" and isinstance(tensor, torch.nn.Parameter):
                tensor.requires_grad_(False)
                tensor.grad = None
            elif part.role == "frozen":
                self._frozen_buffer_names.append(part.name)

    def switch_version(self, snapshot: Snapshot) -> None:
        """Load the gate of `snapshot`, mark every expert as outdated, and reset the counts."""
        self.snapshot, self.loaded_experts, self.token_counts = snapshot, set(), Counter()
        if self._unloaded_names:
            arrays = snapshot.read_frozen()
            self.binding.load_arrays({name: arrays[name] for name in self._unloaded_names})
            self._frozen_buffers = {name: arrays[name].copy() for name in self._frozen_buffer_names}
            self._unloaded_names = []
        # A forward pass changes buffers such as BatchNorm's statistics even if they are frozen.
        self.binding.load_arrays(self._frozen_buffers)
        self.binding.load_arrays(snapshot.read_gate())

    def load_experts(self, experts: Iterable[int]) -> None:
        missing_experts = sorted(set(experts) - self.loaded_experts)
        if self.snapshot is None or not missing_experts:
            return
        self.snapshot.fetch_experts(missing_experts)
        for expert in missing_experts:
            self.binding.load_arrays(self.snapshot.read_expert(expert))
            self.loaded_experts.add(expert)
