"""Selects the parameters whose sample identifies a step. A phase of a round begins when new parameters are trained.

A frozen parameter is not sampled: a weight average changes in each step, and would hide a rollback of the others.
"""

import hashlib
from collections.abc import Container, Sequence

from torch import Tensor
from torch.nn import Module
from torch.nn.parameter import is_lazy
from torch.optim import Optimizer

from moefed.torch.model.weight_sampler import WeightSampler
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.host_queue import HostQueue

MAX_SAMPLED_PARAMETER_COUNT = 64


class LaterPhases:
    """Samples the parameters of `model` that become trainable after this object is created."""

    def __init__(self, model: Module) -> None:
        self._model = model
        self._known_ids: set[int] = set()
        self._known_names: set[str] = set()
        """A parameter that replaces another gets no sampler, since each sampler keeps its parameters in memory."""
        self._take_new_parameters()
        self.samplers: list[WeightSampler] = []
        self._start_hashes: dict[int, bytes] = {}
        """By the index of the sampler."""

    def _take_new_parameters(self) -> list[tuple[str, Tensor]]:
        trainable = _list_trainable_parameters(self._model)
        items = [
            (name, it) for name, it in trainable if id(it) not in self._known_ids and name not in self._known_names
        ]
        self._known_ids.update(id(it) for _, it in trainable)
        self._known_names.update(name for name, _ in trainable)
        return items

    def detect_phase(self, optimizer: Optimizer) -> bool:
        """Return whether a sampler was added."""
        if (ids := collect_trainable_ids(optimizer)) <= self._known_ids:
            return False
        items = self._take_new_parameters()
        self._known_ids |= ids
        if items := _limit_parameters([(name, it) for name, it in items if _has_dense_values(it)]):
            self.samplers.append(WeightSampler(dict(items)))
        return bool(items)

    def read_samples(self, queue: HostQueue) -> list[Tensor]:
        """Start to copy one sample for each of `samplers` to the host. The later tasks of `queue` may read them."""
        samples = [it.read_sample() for it in self.samplers]
        for device in {it.device for it in samples}:
            queue.add_task(lambda: None, device)
        return [copy_to_host(it) for it in samples]

    def extend_hash(self, first_hash: bytes, samples: Sequence[Tensor]) -> bytes:
        """A sample that equals its phase's first one is left out, so the steps of earlier phases keep their hashes."""
        for index, sample_hash in enumerate(map(hash_sample, samples)):
            if sample_hash != self._start_hashes.setdefault(index, sample_hash):
                first_hash = hashlib.sha256(first_hash + index.to_bytes(4) + sample_hash).digest()
        return first_hash


def create_sampler(model: Module, optimized_ids: Container[int]) -> WeightSampler | None:
    """Return None if no trainable parameter is in `optimized_ids`."""
    trainable = [(name, it) for name, it in _list_trainable_parameters(model) if _has_dense_values(it)]
    if not (items := [(name, it) for name, it in trainable if id(it) in optimized_ids]):
        return None
    others = [(name, it) for name, it in trainable if id(it) not in optimized_ids]
    return WeightSampler(dict(_limit_parameters(items) + _limit_parameters(others)))


def _limit_parameters(items: list[tuple[str, Tensor]]) -> list[tuple[str, Tensor]]:
    return items[:: len(items) // MAX_SAMPLED_PARAMETER_COUNT + 1]


def _list_trainable_parameters(model: Module) -> list[tuple[str, Tensor]]:
    return [(name, it) for name, it in model.named_parameters() if it.requires_grad]


def collect_trainable_ids(optimizer: Optimizer) -> set[int]:
    return {id(it) for group in optimizer.param_groups for it in group["params"] if it.requires_grad}


def _has_dense_values(parameter: Tensor) -> bool:
    return not (is_lazy(parameter) or parameter.is_meta or parameter.is_sparse)


def hash_sample(sample: Tensor) -> bytes:
    return hashlib.sha256(sample.numpy().tobytes()).digest()
