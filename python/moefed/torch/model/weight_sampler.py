"""Samples a model's parameters cheaply enough to do so around each optimizer step."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import torch
from torch import Tensor

from moefed.torch.model.sharding import get_local_shard, is_sharded

MIN_SAMPLE_COUNT = 128
MAX_SAMPLE_STRIDE = 16381


class WeightSampler:
    """Reads evenly spaced elements of all `parameters` as one vector, with one concatenation."""

    def __init__(self, parameters: Mapping[str, Tensor]) -> None:
        self.parameters = parameters
        self.parameter_ids = set(map(id, parameters.values()))
        self._create_views()

    def _list_local_tensors(self) -> list[Tensor]:
        """A distributed parameter is sampled from this rank's shard."""
        return [get_local_shard(it) if is_sharded(it) else it for it in self.parameters.values()]

    def _create_views(self) -> None:
        tensors = self._list_local_tensors()
        self._addresses = [tensor.data_ptr() for tensor in tensors]
        self._views = [sample_tensor(tensor) for tensor in tensors]
        self._strided_tensors = {index: it for index, it in enumerate(tensors) if not it.is_contiguous()}
        """Their samples are no views."""
        self._device_count = len({view.device for view in self._views})

    def read_sample(self) -> Tensor:
        # `Module.to` and optimizers that flatten the parameters replace their memory.
        if self._addresses != [tensor.data_ptr() for tensor in self._list_local_tensors()]:
            self._create_views()
        for index, tensor in self._strided_tensors.items():
            self._views[index] = sample_tensor(tensor)
        views = self._views if self._device_count <= 1 else [view.to(self._views[0].device) for view in self._views]
        return torch.cat(views or [torch.zeros(0)]).float()

    def iterate_slices(self) -> Iterator[tuple[str, slice]]:
        """Yield each parameter's name and its range in a sample."""
        start = 0
        for name, view in zip(self.parameters, self._views, strict=True):
            yield name, slice(start, start := start + len(view))

    def select_rows(self, rows: Iterable[tuple[str, int | None]]) -> Tensor:
        """Return a mask of a sample. Each of `rows` is a parameter's name, with an index on axis 0 or None for all."""
        rows_by_name = defaultdict(list)
        for name, row in rows:
            rows_by_name[name].append(row)
        mask = torch.zeros(sum(map(len, self._views)), dtype=torch.bool, device="cpu")
        for (name, elements), tensor in zip(self.iterate_slices(), self._list_local_tensors(), strict=True):
            if None in rows_by_name[name]:
                mask[elements] = True
            elif rows_by_name[name]:
                offsets = torch.arange(0, tensor.numel(), _choose_stride(tensor), device="cpu")
                indexes = offsets // math.prod(tensor.shape[1:])
                mask[elements] = torch.isin(indexes, indexes.new_tensor(rows_by_name[name]))
        return mask


def _choose_stride(tensor: Tensor) -> int:
    stride = min(MAX_SAMPLE_STRIDE, max(1, tensor.numel() // MIN_SAMPLE_COUNT))
    # A stride that shares a factor with the shape would visit few columns.
    while math.gcd(stride, tensor.numel()) > 1:
        stride -= 1
    return stride


def sample_tensor(tensor: Tensor) -> Tensor:
    """Return the same elements of this rank's shard in any memory format. It is a view of a contiguous tensor."""
    stride = _choose_stride(data := get_local_shard(tensor))
    if data.is_contiguous():
        return data.view(-1)[::stride]
    return data.take(torch.arange(0, data.numel(), stride, device=data.device))
