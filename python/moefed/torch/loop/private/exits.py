"""Distinguishes a script's normal end, which waits for a release time, from an error or a signal, which must not."""

import dis
import inspect
import sys
import threading
import traceback
from types import FrameType


def find_main_frame() -> FrameType | None:
    """Return the outermost frame of the main thread."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None and frame.f_back is not None:
        frame = frame.f_back
    return frame


def find_exit_exception(main_frame: FrameType | None) -> BaseException | None:
    """For `atexit` handlers. Python has discarded any `SystemExit`, but the frame's last instruction is no return."""
    if (exception := getattr(sys, "last_value", None)) is not None or main_frame is None:
        return exception
    has_returned = dis.opname[main_frame.f_code.co_code[main_frame.f_lasti]].startswith("RETURN_")
    return None if has_returned else SystemExit("unknown exit status")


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
