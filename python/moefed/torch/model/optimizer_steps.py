"""Reports optimizer steps, by default those of one thread. Another thread may train another site's model.

PyTorch iterates over its global hooks without a lock, so one is registered once, and is never removed.
"""

import functools
import threading
import weakref
from collections.abc import Callable
from typing import Any, Protocol

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from moefed.torch._compat import enclose_step


class StepObserver(Protocol):
    def observe_step(self, optimizer: Optimizer, has_stepped: bool) -> None: ...


_THREADS: "weakref.WeakKeyDictionary[StepObserver, threading.Thread | None]" = weakref.WeakKeyDictionary()
_THREADS_LOCK = threading.Lock()


def _notify_observers(optimizer: Optimizer, *arguments: Any, has_stepped: bool) -> None:
    with _THREADS_LOCK:
        observers = [observer for observer, thread in _THREADS.items() if thread in (None, threading.current_thread())]
    for observer in observers:
        observer.observe_step(optimizer, has_stepped)


def _begin_step(optimizer: Optimizer, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> object:
    """torch.optim calls a closure before it writes, so the step begins again after it. LBFGS sets trial values."""
    _notify_observers(optimizer, has_stepped=False)
    closure, source = keywords.get("closure", (*arguments, None)[1]), type(optimizer).step.__module__
    if closure is None or not source.startswith("torch.optim.") or isinstance(optimizer, torch.optim.LBFGS):
        return None
    return (optimizer,), {"closure": functools.partial(_run_closure, optimizer, closure)}


def _run_closure(optimizer: Optimizer, closure: Callable[[], object]) -> object:
    loss = closure()
    torch.compiler.disable(_notify_observers)(optimizer, has_stepped=False)  # type: ignore[no-untyped-call]
    return loss


@functools.cache
def _register_hooks() -> None:
    """Global hooks would enclose the optimizer's own, whose writes would then pass as the step's."""
    disable: Any = torch.compiler.disable
    hooks = disable(_begin_step), functools.partial(disable(_notify_observers), has_stepped=True)
    register_optimizer_step_pre_hook(disable(lambda optimizer, *arguments: enclose_step(optimizer, *hooks)))


def add_step_observer(observer: StepObserver, *, observes_all_threads: bool = False) -> None:
    """Call `observer` before and after each step of any optimizer on the calling thread, or on all threads."""
    with _THREADS_LOCK:
        _register_hooks()
        _THREADS[observer] = None if observes_all_threads else threading.current_thread()


def remove_step_observer(observer: StepObserver) -> None:
    with _THREADS_LOCK:
        _THREADS.pop(observer, None)
