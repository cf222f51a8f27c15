"""Follows the factor by which a `GradScaler` has multiplied the loss, from its `scale` until its `update`."""

import functools
import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler


class LossScale:
    def __init__(self) -> None:
        self.factor = torch.ones((), device="cpu")
        self._thread_id: int | None = None

    def start_observing(self) -> None:
        """Observe the scalers of this thread. Another thread's may train another model."""
        _wrap_class(GradScaler)
        self._thread_id = threading.get_ident()
        with _LOCK:
            _OBSERVERS.add(self)

    def stop_observing(self) -> None:
        self._thread_id = None
        self.factor.data.fill_(1)

    def observe_call(self, scaler: GradScaler, method_name: str) -> None:
        if threading.get_ident() == self._thread_id:
            # A forward pass has saved `factor` by now, and autograd does not check writes through `data`.
            self.factor.data.fill_(scaler.get_scale() if method_name == "scale" else 1)


_LOCK = threading.RLock()
_OBSERVERS = weakref.WeakSet[LossScale]()


def _wrap_class(scaler_class: type) -> None:
    for name in vars(scaler_class).keys() & {"scale", "update"}:
        _wrap_method(scaler_class, name)
    for subclass in list[type](scaler_class.__subclasses__()):
        _wrap_class(subclass)


@functools.cache
def _wrap_method(scaler_class: type, name: str) -> None:
    """The wrapper stays, because another library may have wrapped it in turn."""
    method: Callable[..., Any] = vars(scaler_class)[name]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def notify_observers(scaler: GradScaler) -> None:
        with _LOCK:
            for observer in _OBSERVERS:
                observer.observe_call(scaler, name)

    @functools.wraps(method)
    def observe_call(scaler: GradScaler, /, *arguments: Any, **keywords: Any) -> Any:
        result = method(scaler, *arguments, **keywords)
        notify_observers(scaler)
        return result

    setattr(scaler_class, name, observe_call)
