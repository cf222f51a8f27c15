"""Saves and restores the state that one object holds. Each `restore_` function returns whether it found a change."""

from collections.abc import Iterator, Mapping
from functools import cache
from itertools import chain
from operator import is_, methodcaller
from types import CellType, ModuleType
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Parameter

from moefed.errors import MoefedError
from moefed.torch import _compat
from moefed.torch.loop.private.bounded_sum import get_chunk_length

MAX_COPIED_BYTES = 2**20
"""A larger tensor or array is copied back only after a change was detected."""
MAX_COPIED_PARAMETER_LENGTH = 4096
"""The same for a parameter without a gradient, such as a router's balancing bias."""
MAX_COPIED_PARAMETER_BYTES = 2**16
"""A larger parameter has no copy until a pass has written to one."""
MISSING = object()
HOOKS_INSTALLED_FLAG = "_output_capturing_hooks_installed"
"""transformers sets this attribute once it has installed hooks, which stay."""


class ParameterWriteError(MoefedError):
    """A pass has changed a parameter that has no copy. Only a new worker has the model again."""


class SavedTensor:
    """Without `copies_parameters`, it keeps only the fingerprint of a large parameter."""

    def __init__(self, tensor: Tensor, copies_parameters: bool) -> None:
        self._tensor, self._data, self._version = tensor, tensor.data, _get_version(tensor)
        if isinstance(tensor, Parameter):
            self.is_always_copied = not tensor.requires_grad and tensor.numel() <= MAX_COPIED_PARAMETER_LENGTH
        else:
            self.is_always_copied = tensor.layout != torch.strided or tensor.nbytes <= MAX_COPIED_BYTES
        self._target, self._requires_grad = self._data, tensor.requires_grad
        if tensor.layout == torch.strided and 0 in tensor.stride():
            # An expanded tensor cannot be written.
            self._target = self._data[tuple(slice(None if stride else 1) for stride in tensor.stride())]
        # A quantized parameter's class may convert its values when it changes the device.
        stays_on_device = self.is_always_copied or type(self._target) is not Tensor
        self._fingerprint = None
        if stays_on_device:
            self._values = self._target.clone()
        elif isinstance(tensor, Parameter) and not copies_parameters and _can_fingerprint(self._target):
            self._fingerprint = compute_fingerprint(self._target)
        else:
            self._values = self._target.to("cpu", copy=True)

    def restore_values(self) -> None:
        if self.is_always_copied or _get_version(self._tensor) != self._version:
            self.write_values()
        self._tensor.data = self._data
        if self._tensor.grad_fn is not None and not self._requires_grad and not _compat.is_view(self._tensor):
            self._tensor.detach_()  # A write in place has attached the patient's graph.
        if self._tensor.is_leaf:
            self._tensor.requires_grad, self._tensor.grad = self._requires_grad, None

    def write_values(self) -> None:
        if self._fingerprint is not None:
            raise ParameterWriteError(
                f"a patient's pass wrote to a parameter of shape {list(self._data.shape)}. The passes start again, and "
                "the worker now keeps a copy of the model in host memory"
            )
        with torch.inference_mode(self._target.is_inference()):
            self._target.copy_(self._values)
        self._tensor.data, self._version = self._data, _get_version(self._tensor)

    def has_changed(self) -> bool:
        if type(self._target) is not Tensor or self._target.layout != torch.strided:
            return False
        if self._fingerprint is not None:
            has_same_values = torch.equal(compute_fingerprint(self._target), self._fingerprint)
        else:
            has_same_values = torch.equal(_view_bytes(self._target.cpu()), _view_bytes(self._values.cpu()))
        return not has_same_values or self._tensor.data_ptr() != self._data.data_ptr()


def _can_fingerprint(tensor: Tensor) -> bool:
    is_dense = tensor.layout == torch.strided and not tensor.is_quantized
    return is_dense and tensor.nbytes > MAX_COPIED_PARAMETER_BYTES


@cache
def _allocate_keys(device: torch.device) -> tuple[Tensor, Tensor]:
    """Return random keys, and a buffer for their products."""
    keys = np.random.default_rng().integers(-(2**63), 2**63, min(get_chunk_length(device), 1 << 22))
    return torch.from_numpy(keys).to(device), torch.empty(len(keys), dtype=torch.int64, device=device)


def compute_fingerprint(tensor: Tensor) -> Tensor:
    """Return each chunk's inner product with random keys, modulo 2^64, on the tensor's device.

    The elements have at most 32 bits, so any change that is independent of the keys is missed with probability 2^-33.
    """
    words, (keys, products) = _view_bytes(tensor), _allocate_keys(tensor.device)
    words = words if (len(words) | int(words.storage_offset())) % 4 else words.view(torch.int32)
    chunks = torch.split(words, len(keys))
    return torch.stack([products[: it.numel()].copy_(it).mul_(keys[: it.numel()]).sum() for it in chunks])


def _get_version(tensor: Tensor) -> int:
    return 0 if tensor.is_inference() else _compat.get_version(tensor)


def _view_bytes(tensor: Tensor) -> Tensor:
    return tensor.resolve_conj().contiguous().as_strided((tensor.numel(),), (1,)).view(torch.uint8)


class SavedArray:
    def __init__(self, values: np.ndarray[Any, Any]) -> None:
        self._target, self._values = values, values.copy()
        self.is_always_copied = values.nbytes <= MAX_COPIED_BYTES

    def restore_values(self) -> None:
        if self.is_always_copied:
            np.copyto(self._target, self._values)

    def has_changed(self) -> bool:
        return self._target.tobytes() != self._values.tobytes()


def restore_globals(namespace: dict[str, Any], entries: Mapping[str, object]) -> bool:
    changed_names = [name for name, value in entries.items() if namespace.get(name, MISSING) is not value]
    for name in changed_names:
        if entries[name] is MISSING:
            del namespace[name]
        else:
            namespace[name] = entries[name]
    return bool(changed_names)


def restore_members(owner: object, members: Mapping[str, object]) -> bool:
    # Imports and torch.compile add members, which must stay.
    new_names = [
        it
        for it in vars(owner).keys() - members.keys()
        if not it.startswith("__") and not isinstance(vars(owner)[it], ModuleType)
    ]
    changed_names = [name for name, value in members.items() if vars(owner).get(name, MISSING) is not value]
    for name in new_names:
        delattr(owner, name)
    for name in changed_names:
        setattr(owner, name, members[name])
    return bool(new_names or changed_names)


def read_slot(owner: object, descriptor: Any) -> object:
    try:
        return descriptor.__get__(owner)
    except (AttributeError, ValueError):  # An empty slot, and an empty cell.
        return MISSING


def get_cell_contents(cell: CellType) -> object:
    return read_slot(cell, vars(CellType)["cell_contents"])


def restore_slot(owner: object, descriptor: Any, value: object) -> bool:
    if read_slot(owner, descriptor) is value:
        return False
    if value is MISSING:
        descriptor.__delete__(owner)
    else:
        descriptor.__set__(owner, value)
    return True


class SavedContainers:
    """Compares all containers in one loop of the interpreter's own, since a pass seldom changes one."""

    def __init__(self, containers: list[Any]) -> None:
        self._containers, self._dictionaries = containers, [it for it in containers if isinstance(it, dict)]
        self._contents = list(map(list_contents, containers))
        self._lengths, self._elements = list(map(len, containers)), list(self._iterate_elements())

    def _iterate_elements(self) -> Iterator[Any]:
        return chain.from_iterable(chain(self._containers, map(methodcaller("values"), self._dictionaries)))

    def restore_all(self) -> bool:
        if list(map(len, self._containers)) == self._lengths and all(
            map(is_, self._iterate_elements(), self._elements)
        ):
            return False
        return any(list(map(restore_contents, self._containers, self._contents)))


def list_contents(container: Any) -> list[Any]:
    return [*container, *container.values()] if isinstance(container, dict) else list(container)


def restore_contents(container: Any, contents: list[Any]) -> bool:
    current_contents = list_contents(container)
    if len(current_contents) == len(contents) and all(map(is_, current_contents, contents)):
        return False
    if not isinstance(container, dict):
        container.clear()
        (container.update if isinstance(container, set) else container.extend)(contents)
        return True
    flags = [(name, True) for name, value in container.items() if value is True and name == HOOKS_INSTALLED_FLAG]
    key_count = len(contents) // 2
    container.clear()
    for key, value in (*zip(contents[:key_count], contents[key_count:], strict=True), *flags):
        container[key] = value
    return True
