"""Finds changes of the tensors that are neither sent nor local: frozen ones, and buffers that the layout lacks.

The rest of the model would be trained for values that no version has. A frozen backbone is too large to copy, so it is
compared with the cluster's only where a fingerprint has changed, as it also does with the dtype or the device.
"""

import re
from collections.abc import Callable, Collection, Mapping
from fnmatch import fnmatchcase
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from moefed.errors import ModelMismatchError
from moefed.torch.model.binding import ModelBinding
from moefed.torch.model.computed_buffers import list_computed_buffers
from moefed.torch.model.sharding import get_local_shard

INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
LAYER_INDEX = re.compile(r"(?<=\.)[0-9]+(?=\.)")
REMEDY = (
    "so the published model would not be the one that this site trained; nothing was sent. Keep it constant: call "
    "eval() on a frozen BatchNorm after each model.train(). Or have the operator give it the role shared or local"
)


class UnsentTensors:
    """Examines the first rank's tensors. Call the methods within `binding.cache_reads`."""

    def __init__(self, binding: ModelBinding, transient_patterns: Collection[str]) -> None:
        self._binding, self._transient_patterns = binding, transient_patterns
        self._fingerprints: dict[str, object] = {}
        self._buffers: dict[str, Tensor] | None = None

    def _compute_fingerprints(self) -> dict[str, object]:
        tensors = self._binding.tensors
        return {name: _compute_fingerprint(tensors.tensors[name]) for name in tensors.frozen_names}

    def record_frozen_tensors(self) -> None:
        self._fingerprints = self._compute_fingerprints()

    def _read_constant_buffers(self) -> dict[str, Tensor]:
        computed_ids = set(map(id, list_computed_buffers(self._binding.model)))
        return {
            name: get_local_shard(buffer).to("cpu", copy=True)
            for name, buffer in self._binding.tensors.get_unbound_buffers().items()
            if id(buffer) not in computed_ids and not any(fnmatchcase(name, it) for it in self._transient_patterns)
        }

    def record_buffers(self) -> None:
        """Only the first call counts: no load undoes a change, so it would also spoil every later round."""
        if self._buffers is None:
            self._buffers = self._read_constant_buffers()

    def list_suspect_parts(self) -> list[str]:
        """Return the frozen parts that may have changed since `record_frozen_tensors`."""
        fingerprints = self._compute_fingerprints()
        return self._binding.list_parts({it for it in fingerprints if fingerprints[it] != self._fingerprints.get(it)})

    def check_tensors(self, read_frozen: Callable[[], Mapping[str, NDArray[Any]]]) -> None:
        if names := self.list_suspect_parts():
            arrays = read_frozen()
            for name, values in self._binding.read_parts(names).items():
                if has_changed(values, torch.from_numpy(arrays[name]).to(self._binding.loaded_dtypes[name])):
                    raise ModelMismatchError(f"tensor {name} changed in this round, but it is frozen, {REMEDY}")
            self.record_frozen_tensors()
        assert self._buffers is not None
        buffers = self._read_constant_buffers()
        if names := [name for name, values in buffers.items() if not _is_converted(values, self._buffers.get(name))]:
            patterns = list(dict.fromkeys([*self._transient_patterns, *(LAYER_INDEX.sub("*", it) for it in names)]))
            raise ModelMismatchError(
                f"tensor {names[0]} changed after the first load, but it is not in the cluster's model, {REMEDY}, as a "
                "persistent buffer. If no evaluation depends on its earlier values, as with a cache or a counter, pass "
                f"description=moefed.torch.ModelDescription(transient_buffers={patterns}) to Site"
            )


def view_as_integers(tensor: Tensor) -> Tensor:
    return tensor.view(INTEGER_DTYPES[tensor.element_size()])


def _compute_fingerprint(tensor: Tensor) -> object:
    """The sum of the bit patterns shows a small change, and the sum of the values one that overflows it.

    The former is taken for each row and each column, so that it also shows a permutation.
    """
    values = get_local_shard(tensor)
    words = view_as_integers(values)
    total = float(values.sum().nan_to_num()) if values.is_floating_point() else 0.0
    matrix = words.reshape(-1, words.shape[-1]) if words.ndim and words.numel() else words.reshape(-1, 1)
    return total, *(hash(matrix.sum(axis, dtype=words.dtype).cpu().numpy().tobytes()) for axis in (0, 1))


def has_changed(values: Tensor, loaded: Tensor) -> bool:
    """A conversion of the dtype is no change."""
    if values.shape != loaded.shape:
        return True
    return not ((values == loaded.to(values.dtype)) | (values.isnan() & loaded.isnan())).all()


def _is_converted(values: Tensor, saved: Tensor | None) -> bool:
    """Return whether `values` are `saved`, which may have been in half precision meanwhile."""
    if saved is None or not saved.is_floating_point():
        return saved is not None and not has_changed(values, saved)
    return any(not has_changed(values, saved.to(dtype)) for dtype in (saved.dtype, torch.bfloat16, torch.float16))
