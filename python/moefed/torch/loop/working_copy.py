"""The caller's model as a working copy of the cluster's weights. Nothing here talks to the cluster."""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

from numpy.typing import NDArray

from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.local_state import LocalState
from moefed.torch.model.unsent_tensors import UnsentTensors
from moefed.torch.observe.routing import TokenCounter

Arrays = Mapping[str, NDArray[Any]]


class WorkingCopy:
    def __init__(
        self,
        binding: ModelBinding,
        counter: TokenCounter,
        local_state: LocalState,
        keep_local: bool,
        transient_buffers: Collection[str],
    ) -> None:
        self.binding = binding
        self.counter = counter
        self.local_state = local_state
        self.unsent_tensors = UnsentTensors(binding, transient_buffers)
        self.has_diverged = False
        """Makes the next `reset_model` roll the local state back."""
        local_parts = (part for part in binding.layout.frozen.parts if part.role == "local")
        self._unloaded_local_parts = [] if keep_local else [part.name for part in local_parts]
        binding.tensors.freeze_on_every_rank()

    def discard_local_training(self) -> None:
        """Roll the local state back now, because the caller may save it, and again at the next load."""
        self.has_diverged = True
        with self.binding.cache_reads():
            self.local_state.restore_tensors()
            self.local_state.reset_optimizers()

    def may_have_scored_adapter(self) -> bool:
        """Return whether an adapter has a non-zero product, unless every pass since the load has disabled it."""
        return not self.counter.has_only_base_passes() and any(self.binding.tensors.check_adapter_products())

    def reset_model(self, read_frozen: Callable[[], Arrays]) -> None:
        """Prepare everything but the gate and the experts for a version. Local tensors are loaded only once."""
        with self.binding.cache_reads():
            if self.has_diverged or self.local_state.find_nan_tensor():
                self.discard_local_training()
            self.has_diverged = False
            self.binding.tensors.reset_adapters()
            names = self.unsent_tensors.list_suspect_parts() + self._unloaded_local_parts
        if names:
            arrays = read_frozen()
            self.binding.load_arrays({name: arrays[name] for name in names})
            self.unsent_tensors.record_frozen_tensors()
            self._unloaded_local_parts = []
        self.unsent_tensors.record_buffers()
        self.local_state.save_tensors()

    def load_groups(self, groups: Iterable[Arrays]) -> None:
        """Load `groups`, one at a time, and reset the counts."""
        self.binding.load_groups(groups)
        self.counter.reset_counts()
