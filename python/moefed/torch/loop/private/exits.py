"""Distinguishes a script's normal end, which waits for a release time, from an error or a signal, which must not."""

import inspect
import traceback
from types import FrameType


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
