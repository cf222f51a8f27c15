"""Messages between a site and its worker. Large arrays travel in shared memory that has no name to outlive them."""

import ctypes
import io
import mmap
import os
import pickle
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.reduction import recv_handle, send_handle
from typing import Any, BinaryIO, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from moefed.errors import MoefedError

MIN_SHARED_BYTES = 1 << 16
ALIGNMENT_BYTES = 64
MFD_CLOEXEC = 1
C_LIBRARY = ctypes.CDLL(None, use_errno=True)


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """PyTorch would pickle a view's whole storage, such as the cohort of which one patient is a row."""
        if type(value) is torch.Tensor and not value.requires_grad:
            with suppress(TypeError, RuntimeError):  # NumPy lacks its dtype, layout or device.
                return torch.from_numpy, (value.numpy(),)
        if isinstance(value, torch.Tensor) and not isinstance(value, torch.nn.Parameter):
            copy: object = value.detach().clone().requires_grad_(value.requires_grad)
            return copy.__reduce_ex__(5)
        return NotImplemented


class Encoded(NamedTuple):
    """A pickled value whose large arrays are not copied."""

    body: bytes
    buffers: list[Any]

    def decode(self) -> Any:
        return pickle.loads(self.body, buffers=self.buffers)


def encode_value(value: object) -> Encoded:
    body, buffers = io.BytesIO(), list[pickle.PickleBuffer]()

    def keep_in_band(buffer: pickle.PickleBuffer) -> bool:
        if not (is_small := buffer.raw().nbytes < MIN_SHARED_BYTES):
            buffers.append(buffer)
        return is_small

    _Pickler(body, 5, buffer_callback=keep_in_band).dump(value)
    return Encoded(body.getvalue(), buffers)


def _create_memory() -> BinaryIO:
    """The interpreters of conda are built for an old C library, and lack `os.memfd_create`."""
    if (descriptor := C_LIBRARY.memfd_create(b"moefed", MFD_CLOEXEC)) < 0:
        raise OSError(code := ctypes.get_errno(), f"memfd_create failed: {os.strerror(code)}")
    return os.fdopen(descriptor, "r+b")


def send_message(connection: Connection, value: object) -> None:
    body, buffers = encode_value(value)
    if not buffers:
        return connection.send((body, []))
    with _create_memory() as memory:
        spans = []
        for buffer in buffers:
            start = memory.seek(-memory.tell() % ALIGNMENT_BYTES, os.SEEK_CUR)
            spans.append(slice(start, start + memory.write(buffer.raw())))
        memory.flush()
        connection.send((body, spans))
        send_handle(connection, memory.fileno(), None)


def receive_message(connection: Connection) -> Any:
    body, spans = connection.recv()
    if not spans:
        return pickle.loads(body)
    view = memoryview(_receive_memory(connection))
    return pickle.loads(body, buffers=[view[span] for span in spans])


def create_slots(connection: Connection, slot_bytes: int) -> NDArray[np.uint8]:
    """Return two buffers that both processes keep mapped, for streams: one is filled while the other is read."""
    with _create_memory() as memory, suppress(ConnectionError):
        memory.truncate(2 * (slot_bytes + -slot_bytes % ALIGNMENT_BYTES))
        slots = np.frombuffer(mmap.mmap(memory.fileno(), 0), np.uint8).reshape(2, -1)
        send_handle(connection, memory.fileno(), None)
    return slots


def receive_slots(connection: Connection) -> NDArray[np.uint8]:
    return np.frombuffer(_receive_memory(connection), np.uint8).reshape(2, -1)


def _receive_memory(connection: Connection) -> mmap.mmap:
    with os.fdopen(recv_handle(connection), "r+b") as memory:
        return mmap.mmap(memory.fileno(), 0)


class EncodedError(NamedTuple):
    """An exception without its frames, which would keep a patient's activations."""

    summary: str
    stack_trace: str
    pickled_error: bytes

    def decode(self) -> Exception:
        error: Exception = MoefedError(self.summary)
        with suppress(Exception):  # Its class may exist only in the worker, or need other arguments.
            error = pickle.loads(self.pickled_error)
        error.add_note(self.stack_trace)
        return error


def encode_error(error: Exception) -> EncodedError:
    pickled_error = b""
    with suppress(Exception):
        pickled_error = pickle.dumps(error)
    return EncodedError(repr(error), "".join(traceback.format_exception(error)), pickled_error)
