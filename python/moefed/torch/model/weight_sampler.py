"""Samples a model's parameters cheaply enough to do so around each optimizer step."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from moefed.torch.model.sharding import get_local_shard, is_sharded

MIN_SAMPLE_COUNT = 128
MAX_SAMPLE_STRIDE = 16381


class WeightSampler:
    """Reads evenly spaced elements of all `parameters` as one vector, with one concatenation."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self.parameters = parameters
        self._create_views()

    def _list_local_tensors(self) -> list[Tensor]:
        """A distributed parameter is sampled from this rank's shard."""
        return [get_local_shard(tensor) if is_sharded(tensor) else tensor for tensor in self.parameters]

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

    def list_lengths(self) -> list[int]:
        """Return the number of each parameter's elements in the last sample."""
        return list(map(len, self._views))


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
