"""What each rank's training keeps from round to round: local tensors, adapters' factors and optimizers' state.

No load overwrites these, so without a rollback one NaN would spoil every later round.
"""

import threading
import weakref

from torch import Tensor
from torch.optim import Optimizer

from moefed.torch.model.optimizer_state import InitialOptimizerState
from moefed.torch.model.optimizer_steps import add_step_observer, remove_step_observer
from moefed.torch.model.ranks import RankGroup
from moefed.torch.model.sharding import get_local_shard
from moefed.torch.model.tensors import ModelTensors


class LocalState:
    """Every rank builds one. The first rank calls the operations, which act on all ranks."""

    def __init__(self, tensors: ModelTensors, ranks: RankGroup) -> None:
        self._tensors = tensors
        self._saved_tensors: dict[str, Tensor] = {}
        self._optimizers = weakref.WeakKeyDictionary[Optimizer, InitialOptimizerState]()
        """Those that have stepped the model's parameters."""
        self._has_ever_stepped = False
        self._resets_new_optimizers = False
        """Set by a reset before any step, because an optimizer may have loaded the state of an earlier process."""
        self._resets_torch_optimizers = False
        """Set from a reset until a round has stepped. Another optimizer may need its constructor's state."""
        self._has_stepped_since_reset = False
        self._thread = threading.current_thread()
        self.has_stepped = False
        """Whether one of them has since `save_tensors`."""
        self._examined_optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()
        self.save_tensors = ranks.register_operation(self._save_tensors)
        self.restore_tensors = ranks.register_operation(self._restore_tensors)
        self.reset_optimizers = ranks.register_operation(self._reset_optimizers)
        self.stop_observing = ranks.register_operation(lambda: remove_step_observer(self))
        self._find_on_every_rank = ranks.register_operation(self._find_own_nan_tensor)

    def _save_tensors(self) -> None:
        tensors = self._tensors.get_local_tensors()
        self._saved_tensors = {name: get_local_shard(tensor).to("cpu", copy=True) for name, tensor in tensors.items()}
        self._examined_optimizers.clear()
        self.has_stepped, self._thread = False, threading.current_thread()
        self._resets_new_optimizers &= not self._has_ever_stepped
        self._resets_torch_optimizers &= not self._has_stepped_since_reset
        add_step_observer(self, observes_all_threads=True)

    def observe_step(self, optimizer: Optimizer, has_stepped: bool) -> None:
        if optimizer not in self._examined_optimizers:
            self._examined_optimizers.add(optimizer)
            parameter_ids = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
            if is_own := not parameter_ids.isdisjoint(map(id, self._tensors.model.parameters())):
                self.has_stepped = self._has_ever_stepped = self._has_stepped_since_reset = True
                if is_new := optimizer not in self._optimizers:
                    self._optimizers[optimizer] = InitialOptimizerState(optimizer)
                is_torch = type(optimizer).__module__.startswith("torch.optim.")
                if (self._resets_new_optimizers and is_new) or (self._resets_torch_optimizers and is_torch):
                    self._optimizers[optimizer].reset_optimizer(optimizer)
            # An optimizer of master weights has none of the model's parameters.
            if is_own or self._thread is threading.current_thread():
                self._tensors.adapter_set.record_start()

    def _restore_tensors(self) -> None:
        self._tensors.adapter_set.restore_new_adapters()
        tensors = self._tensors.get_local_tensors()
        for name in tensors.keys() & self._saved_tensors.keys():
            # The shapes differ if the model was sharded during the round.
            if (shard := get_local_shard(tensors[name])).shape == self._saved_tensors[name].shape:
                shard.copy_(self._saved_tensors[name])

    def _reset_optimizers(self) -> None:
        self._tensors.model.zero_grad()
        self._resets_new_optimizers = not self._has_ever_stepped
        self._resets_torch_optimizers, self._has_stepped_since_reset = True, False
        for optimizer, initial_state in self._optimizers.items():
            initial_state.reset_optimizer(optimizer)

    def find_nan_tensor(self) -> str | None:
        """Return the name of a tensor that can train and has a NaN."""
        return next(filter(None, self._find_on_every_rank()), None)

    def _find_own_nan_tensor(self) -> str | None:
        tensors = self._tensors.get_trainable_tensors()
        sums = {name: get_local_shard(tensor).sum() for name, tensor in tensors.items() if tensor.is_floating_point()}
        # Infinities of both signs also sum to a NaN.
        return next((it for it in sums if sums[it].isnan() and get_local_shard(tensors[it]).isnan().any()), None)
