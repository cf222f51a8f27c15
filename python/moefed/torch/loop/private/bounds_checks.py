"""Raises an exception for an out-of-range label or token index before a CUDA kernel reads it, as a CPU kernel does.

The kernel's own assertion would invalidate the process's CUDA context, and so fail every later patient's pass.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from threading import Lock

import torch
from torch import Tensor

from moefed.torch import _compat

_CHECKED_BACKEND: ContextVar[str | None] = ContextVar("checked_backend", default=None)
_REGISTRATION_LOCK = Lock()


@contextmanager
def enable_bounds_checks(backend: str) -> Iterator[None]:
    """Check this thread's operators on `backend`, such as "CUDA". Each check synchronizes with the device."""
    with _REGISTRATION_LOCK:
        _register_checks()
    token = _CHECKED_BACKEND.set(backend)
    try:
        yield
    finally:
        _CHECKED_BACKEND.reset(token)


@cache
def _register_checks() -> object:
    """The hooks are permanent, because removing a kernel is unsafe while another thread runs it."""
    checks: dict[str, Callable[..., None]] = {
        "embedding.default": lambda weight, indexes, *_: _check_indexes(weight, 0, indexes),
        "gather.default": _check_indexes,
        "scatter_.value": _check_indexes,
        "nll_loss_forward.default": _check_labels,
        "nll_loss2d_forward.default": _check_labels,
        "binary_cross_entropy.default": _check_probabilities,
    }
    return _compat.register_kernel_pre_hooks(checks, _is_checked)


def _is_checked(backend: str) -> bool:
    # The capture of a CUDA graph forbids synchronization.
    return backend == _CHECKED_BACKEND.get() and not (backend == "CUDA" and torch.cuda.is_current_stream_capturing())


def _check_indexes(
    source: Tensor, dimension: int, indexes: Tensor, *_: object, ignore_index: int | None = None
) -> None:
    size, indexes = source.size(dimension) if source.ndim else 1, indexes.long()
    is_invalid = (indexes < 0) | (indexes >= size)
    if ignore_index is not None:
        is_invalid &= indexes != ignore_index
    if is_invalid.any():
        raise IndexError(f"a label or index is outside the range 0 to {size - 1} of dimension {dimension}")


def _check_labels(scores: Tensor, labels: Tensor, weight: object, reduction: int, ignore_index: int) -> None:
    _check_indexes(scores, int(scores.ndim > 1), labels, ignore_index=ignore_index)


def _check_probabilities(predictions: Tensor, targets: Tensor, *_: object) -> None:
    for name, values in ("input", predictions), ("target", targets):
        if not ((values >= 0) & (values <= 1)).all():
            raise ValueError(f"the {name} of binary_cross_entropy has a value outside the range 0 to 1")
