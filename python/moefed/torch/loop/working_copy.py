"""The caller's model as a working copy of the cluster's weights. Nothing here talks to the cluster."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from numpy.typing import NDArray
from torch.nn import Parameter

from moefed.errors import InvalidInputError
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.local_state import LocalState
from moefed.torch.model.unsent_tensors import UnsentTensors
from moefed.torch.observe.routing import TokenCounter

Arrays = Mapping[str, NDArray[Any]]


class WorkingCopy:
    def __init__(self, binding: ModelBinding, counter: TokenCounter, local_state: LocalState, keep_local: bool) -> None:
        self.binding = binding
        self.counter = counter
        self.local_state = local_state
        self.unsent_tensors = UnsentTensors(binding)
        self.has_diverged = False
        """Makes the next `reset_model` roll the local state back."""
        local_parts = (part for part in binding.layout.frozen.parts if part.role == "local")
        self._unloaded_local_parts = [] if keep_local else [part.name for part in local_parts]
        binding.tensors.freeze_on_every_rank()

    def get_merged_parameters(self) -> dict[str, Parameter]:
        """Return the parameters of the gate and the experts, by path."""
        layout, locations = self.binding.layout, self.binding.locations
        names = (part.name for group in (layout.gate, *layout.experts) for part in group.parts)
        with self.binding.cache_reads():
            tensors = {locations[name].path: locations[name].get_tensor() for name in names if name in locations}
        return {path: tensor for path, tensor in tensors.items() if isinstance(tensor, Parameter)}

    def discard_local_training(self) -> None:
        """Roll the local state back now, because the caller may save it, and again at the next load."""
        self.has_diverged = True
        with self.binding.cache_reads():
            self.local_state.restore_tensors()
            self.local_state.reset_optimizers()

    def check_residual_weights(self, experts: Iterable[int]) -> None:
        """Require that a load of `experts` would leave no adapter's initial product in their deltas."""
        binding = self.binding
        names = (part.name for expert in experts for part in binding.layout.experts[expert].parts)
        with binding.cache_reads():
            weight_ids = {id(binding.get_current_tensor(name)) for name in names if name in binding.locations}
        if adapter := binding.tensors.adapter_set.find_residual_adapter(weight_ids):
            raise InvalidInputError(
                f"the initialization of adapter {adapter.name!r} has subtracted its product from the weight of "
                f"{adapter.path}, which load_experts would overwrite; call load_experts before you add a PiSSA, OLoRA "
                "or CorDA adapter"
            )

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
