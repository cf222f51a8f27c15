"""Finds the tensors that hold a copy of a model's weights, in the process or in an optimizer, by their samples."""

import gc
import weakref
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import accumulate, pairwise
from types import ModuleType

import torch
from torch import Tensor, UntypedStorage
from torch.nn import Parameter
from torch.optim import Optimizer

from moefed.torch.model.sharding import get_local_shard, is_sharded
from moefed.torch.model.weight_sampler import WeightSampler, sample_tensor

MIN_DISTINCT_VALUE_COUNT = 8
RELATIVE_TOLERANCE = 1e-5
"""Weights that differ by less are the same, as a sole contributor's are before and after the merge."""


class OutdatedCopy:
    """A tensor that had exactly the earlier values `sample` of parameter `name`. It does not keep the tensor alive."""

    def __init__(self, name: str, tensor: Tensor, sample: Tensor) -> None:
        self.name, self._dtype = name, tensor.dtype
        self._sample_bytes = _view_as_bytes(sample).clone()
        """The next search would take floating-point values for another copy."""
        self.get_storage = weakref.ref(storage := tensor.untyped_storage())
        self._byte_count, self._geometry = storage.nbytes(), (tensor.storage_offset(), tensor.shape, tensor.stride())

    def compare_values(self) -> Tensor:
        """Return whether the tensor is unchanged or freed, without waiting for the device."""
        if (storage := self.get_storage()) is None or storage.nbytes() != self._byte_count:
            return self._sample_bytes.new_ones((), dtype=torch.bool)
        tensor = self._sample_bytes.new_empty(0, dtype=self._dtype).set_(storage, *self._geometry)
        return (_view_as_bytes(sample_tensor(tensor)) == self._sample_bytes).all()


def read_sample_bytes(tensor: Tensor) -> Tensor:
    return _view_as_bytes(sample_tensor(tensor)).clone()


def _view_as_bytes(sample: Tensor) -> Tensor:
    return sample.contiguous().view(torch.uint8)


def _is_distinctive(sample: Tensor) -> bool:
    """A constant tensor, such as a new bias, equals others without being their copy."""
    return len(set(sample.tolist())) >= MIN_DISTINCT_VALUE_COUNT


def is_outdated(sample: Tensor, loaded: Tensor) -> bool:
    is_loaded = torch.dist(sample, loaded) <= RELATIVE_TOLERANCE * sample.square().sum().sqrt()
    return not is_loaded and _is_distinctive(sample)


def get_storage(tensor: Tensor) -> UntypedStorage | None:
    """FSDP frees the memory of a live tensor, and a sparse or meta tensor, or one of `torch.func`, has none."""
    with suppress(RuntimeError):
        data = tensor if type(tensor) in (Tensor, Parameter) or not is_sharded(tensor) else get_local_shard(tensor)
        if type(data) in (Tensor, Parameter) and not data.is_nested and not data.is_meta and data.data_ptr():
            return storage if (storage := data.untyped_storage()).nbytes() else None
    return None


def _has_values(tensor: Tensor) -> bool:
    return get_storage(tensor) is not None and tensor.is_floating_point() and tensor.element_size() > 1


def _encode_sample(sample: Tensor) -> bytes:
    return sample.float().cpu().numpy().tobytes()


def find_outdated_copies(
    sampler: WeightSampler, loaded: Tensor, earlier_samples: Sequence[Tensor], model_parameters: Sequence[Tensor]
) -> list[OutdatedCopy]:
    """Search the process for tensors that equal a parameter's part of `earlier_samples`, but not of `loaded`."""
    outdated: dict[bytes, tuple[str, Tensor, Tensor]] = {}
    for earlier in earlier_samples:
        outdated |= {
            _encode_sample(earlier[it]): (name, earlier[it], loaded[it]) for name, it in sampler.iterate_slices()
        }
    for _, elements in sampler.iterate_slices():
        outdated.pop(_encode_sample(loaded[elements]), None)
    if not outdated:
        return []
    lengths = {get_local_shard(parameter).numel() for parameter in sampler.parameters.values()}
    flat_ranges = {}
    for parameters in (model_parameters, [it for it in model_parameters if it.requires_grad]):
        offsets = [0, *accumulate(parameter.numel() for parameter in parameters)]
        flat_ranges[offsets[-1]] = [slice(*pair) for pair in pairwise(offsets)]
    copies, sample_storages = [], {get_storage(it) for it in earlier_samples}
    # `isinstance` would read `__class__`, which makes a lazy object load its target.
    for tensor in [it for it in gc.get_objects() if issubclass(type(it), Tensor)]:
        if id(tensor) in sampler.parameter_ids or not _has_values(tensor) or get_storage(tensor) in sample_storages:
            continue
        length = (data := get_local_shard(tensor)).numel()
        for part in [data] if length in lengths else [data[it] for it in flat_ranges.get(length, []) if data.ndim == 1]:
            match = outdated.get(_encode_sample(sample := sample_tensor(part)))
            if match is not None and is_outdated(*match[1:]):
                copies.append(OutdatedCopy(match[0], part, sample))
    return copies


def find_present_copies(sampler: WeightSampler, tensors: Iterable[Tensor]) -> dict[str, list[Tensor]]:
    """Return, by name, those of `tensors` that equal a parameter now."""
    by_sample = defaultdict(list)
    for tensor in filter(_has_values, tensors):
        by_sample[_encode_sample(sample_tensor(tensor))].append(tensor)
    present = sampler.read_sample().cpu()
    return {name: it for name, part in sampler.iterate_slices() if (it := by_sample.get(_encode_sample(present[part])))}


def _iterate_held_tensors(optimizer: Optimizer) -> Iterator[Tensor]:
    pending: list[object] = [optimizer]
    visited: dict[int, object] = {}
    while pending:
        value = pending.pop()
        if id(value) in visited or isinstance(value, type | ModuleType) or type(value).__module__.startswith("moefed."):
            continue
        visited[id(value)] = value
        if isinstance(value, Tensor):
            yield value
        elif isinstance(value, dict | list | tuple | set | deque):
            pending += value.values() if isinstance(value, Mapping) else value
        pending += getattr(value, "__dict__", {}).values()


def may_hold_outdated_copy(optimizer: Optimizer, sampler: WeightSampler, earlier_samples: Sequence[Tensor]) -> bool:
    """Return whether `optimizer` refers to weights that are not the model's present ones. It waits for the device.

    Slow or master weights are nearer to the model's than either is to zero. Moments of gradients are not.
    """
    samples = torch.stack([sampler.read_sample().cpu(), *earlier_samples])
    references, present_values = defaultdict(list), set()
    for name, elements in sampler.iterate_slices():
        references[get_local_shard(sampler.parameters[name]).numel()].append(samples[:, elements])
        present_values.add(_encode_sample(samples[0, elements]))
    matrices = {length: torch.cat(rows) for length, rows in references.items()}
    squared_norms = {length: matrix.square().sum(1) for length, matrix in matrices.items()}
    dtypes = {parameter.dtype for parameter in sampler.parameters.values()}
    for tensor in _iterate_held_tensors(optimizer):
        if id(tensor) in sampler.parameter_ids or not _has_values(tensor):
            continue
        if (length := get_local_shard(tensor).numel()) not in matrices:
            if tensor.ndim == 1 and length > max(matrices, default=0):
                return True  # It may concatenate the weights in any order.
            continue
        sample = sample_tensor(tensor).float().cpu()
        is_present = any(_encode_sample(sample.to(dtype)) in present_values for dtype in dtypes)
        is_near = 2 * (matrices[length] * sample).sum(1) > squared_norms[length].clamp(min=sample.square().sum())
        if not is_present and is_near.any() and _is_distinctive(sample):
            return True
    return False
