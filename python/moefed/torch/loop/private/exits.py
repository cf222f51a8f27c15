"""Distinguishes a script's normal end, which waits for a release time, from an error or a signal, which must not."""

import atexit
import dis
import functools
import inspect
import itertools
import multiprocessing
import os
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.util import Finalize
from types import FrameType, TracebackType
from typing import Any, NoReturn


def find_main_frame() -> FrameType | None:
    """Return the outermost frame of the main thread, or that of a worker, whose return leads to `sys.exit`."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None and frame.f_back is not None and not _is_worker_frame(frame):
        frame = frame.f_back
    return frame


def _is_worker_frame(frame: FrameType) -> bool:
    caller = frame.f_back
    return caller is not None and (caller.f_code.co_qualname == "BaseProcess._bootstrap" or _is_torch_worker(frame))


def _is_torch_worker(frame: FrameType | None) -> bool:
    """torch's `_wrap` returns after a `KeyboardInterrupt`, so only the frame that it calls shows that signal."""
    if frame is None or (caller := frame.f_back) is None:
        return False
    return (caller.f_globals.get("__name__"), caller.f_code.co_qualname) == ("torch.multiprocessing.spawn", "_wrap")


def find_torch_parent_id() -> int | None:
    """In a worker of `torch.multiprocessing`, return the id of the process whose end sends it SIGINT.

    `parent_process().is_alive()` would miss that end while a forked sibling holds the parent's pipe.
    """
    return os.getppid() if _is_torch_worker(find_main_frame()) else None


@contextmanager
def call_at_exit(handler: Callable[[BaseException | None], None], *, wraps_exit: bool) -> Iterator[None]:
    """If the process ends within the block, call `handler` once or twice with the exception that has ended it."""
    main_frame, original_exit, exit_exceptions = find_main_frame(), sys.exit, deque[SystemExit](maxlen=1)

    @functools.wraps(original_exit)
    def record_exit(*arguments: Any) -> NoReturn:
        """Python discards a `SystemExit` before the `atexit` handlers run."""
        try:
            original_exit(*arguments)
        except SystemExit as exception:
            if threading.current_thread() is threading.main_thread():
                exit_exceptions.append(_copy_with_stack(exception))
            raise

    def restore_exit() -> None:
        if sys.exit is record_exit:
            sys.exit = original_exit

    def call_handler() -> None:
        handler(find_exit_exception(main_frame, exit_exceptions.pop() if exit_exceptions else None))

    def finalize_worker() -> None:
        """A forked worker runs no `atexit` handlers. It runs its finalizers before it joins its other threads."""
        if all(it.daemon or it is threading.current_thread() for it in threading.enumerate()):
            call_handler()

    with ExitStack() as stack:
        if wraps_exit:
            sys.exit = record_exit
            stack.callback(restore_exit)
        stack.callback(atexit.unregister, atexit.register(call_handler))
        if multiprocessing.parent_process() is not None:
            stack.callback(Finalize(None, finalize_worker, exitpriority=0).cancel)
        yield


def _copy_with_stack(exception: SystemExit) -> SystemExit:
    """Python completes the traceback of an exception only if it is caught."""
    copy = SystemExit(exception.code)
    copy.__context__ = exception.__context__
    for frame, line_number in traceback.walk_stack(sys._getframe(1).f_back):
        copy.__traceback__ = TracebackType(copy.__traceback__, frame, frame.f_lasti, line_number or 0)
    return copy


def _get_last_operation(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]


def find_exit_exception(main_frame: FrameType | None, last_exit: SystemExit | None) -> BaseException | None:
    """`last_exit` is that of the last `sys.exit`. After any other `SystemExit`, the frame has merely not returned."""
    if (exception := getattr(sys, "last_value", None)) is not None or main_frame is None:
        return exception
    if _get_last_operation(main_frame).startswith("RETURN_"):
        return None
    # Each frame that an uncaught exception has passed ends at the same line, or after a `finally` block.
    entries = traceback.walk_tb(last_exit.__traceback__ if last_exit else None)
    is_uncaught = all(
        frame.f_lineno == line_number or _get_last_operation(frame) == "RERAISE"
        for frame, line_number in itertools.dropwhile(lambda it: it[0] is not main_frame, entries)
    )
    return last_exit if last_exit is not None and is_uncaught else SystemExit("unknown exit status")


def is_normal_exit(exception: BaseException | None) -> bool:
    if isinstance(exception, SystemExit) and exception.code in (None, 0):
        is_handling_signal = any(_is_signal_handler(it) for it, _ in traceback.walk_tb(exception.__traceback__))
        return not (is_handling_signal or isinstance(exception.__context__, KeyboardInterrupt))
    return exception is None or isinstance(exception, GeneratorExit)


def _is_signal_handler(frame: FrameType) -> bool:
    """A handler receives the interrupted frame, which is also its caller's."""
    names, variadic_name, _, values = inspect.getargvalues(frame)
    variadic_values = values.get(variadic_name or "")
    arguments = *map(values.get, names), *(variadic_values if isinstance(variadic_values, tuple) else ())
    return frame.f_back is not None and any(it is frame.f_back for it in arguments)
