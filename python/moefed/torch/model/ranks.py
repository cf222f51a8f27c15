"""The processes of a `torch.distributed` job that are one site.

Every rank makes the same calls in the same order. The first rank executes each call, and all ranks return its result
or raise its exception. Until then, the others run the operations that it requests, such as a read of their counts.

Messages have their own gloo connections, because a wait for the next version outlasts the timeout of the caller's
process group, and a message through NCCL would synchronize the device.
"""

import os
import pickle
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from typing import Any, TypeVar

import torch
from torch import Tensor

from moefed.errors import InvalidInputError, MoefedError
from moefed.torch import _compat

T = TypeVar("T")
distributed: Any = torch.distributed
"""Its stores and backends have no public type declarations."""

RENDEZVOUS_SECONDS = 30.0
RENDEZVOUS_POLL_SECONDS = 0.02
UNLIMITED_TIMEOUT = timedelta(days=3650)
LENGTH_BYTES = 8
FIRST_TRANSFER_BYTES = 16384
"""gloo needs a transfer's size in advance. The token counts of 1,024 experts fit into one transfer of this size."""
CLOSED_MESSAGE = b"closed"

_CLOSED_CONNECTIONS: dict[tuple[int, ...], object] = {}
"""Those of the last closed group of these ranks, with its pending sends. gloo sends only once the receiver waits."""


class RankGroup:
    """`process_group` defaults to all ranks, or to this process alone if `torch.distributed` is not initialized."""

    def __init__(
        self, process_group: "torch.distributed.ProcessGroup | None" = None, timeout_seconds: float = 600
    ) -> None:
        self.global_ranks, self.index = [0], 0
        self._timeout = timedelta(seconds=timeout_seconds)
        self._operations: list[Callable[..., Any]] = []
        self._connections: Any = None
        self._is_in_call = False
        self._process_id = os.getpid()
        if distributed.is_available() and distributed.is_initialized():
            self._group: Any = process_group or distributed.group.WORLD
            if (index := distributed.get_rank(self._group)) < 0:
                raise InvalidInputError(f"rank {distributed.get_rank()} is not a member of process_group")
            self.global_ranks, self.index = distributed.get_process_group_ranks(self._group), index
        self._other_indexes = range(1, len(self.global_ranks))
        self.is_distributed = bool(self._other_indexes)
        if self.is_distributed:
            store = self._wait_for_ranks(min(timeout_seconds, RENDEZVOUS_SECONDS))
            rank_count, timeout = len(self.global_ranks), timedelta(seconds=max(timeout_seconds, RENDEZVOUS_SECONDS))
            self._connections = distributed.ProcessGroupGloo(store, self.index, rank_count, timeout)

    def _wait_for_ranks(self, timeout_seconds: float) -> Any:
        """Return an unused part of the job's store. A collective would pair up with the caller's on an absent rank."""
        store = distributed.PrefixStore(f"moefed/{self.global_ranks}", _compat.get_default_store())
        site_number, deadline = store.add(str(distributed.get_rank()), 1), time.monotonic() + timeout_seconds
        while absent_ranks := [rank for rank in self.global_ranks if store.add(str(rank), 0) < site_number]:
            if time.monotonic() > deadline:
                store.add(str(distributed.get_rank()), -1)
                raise InvalidInputError(
                    f"ranks {absent_ranks} did not open a Site within {timeout_seconds:g} s of this rank. Open it on "
                    "every rank, after torch.distributed.barrier() if they arrive far apart, or pass process_group "
                    "with the ranks that train this site's model"
                )
            time.sleep(RENDEZVOUS_POLL_SECONDS)
        return distributed.PrefixStore(f"site-{site_number}", store)

    def close(self) -> None:
        """End the wait or the next call of every other rank with an error.

        Closing the sockets would not do that while forked processes, such as a DataLoader's workers, have them too.
        """
        connections, self._connections = self._connections, None
        if connections is not None and not self._is_in_call and self._process_id == os.getpid():
            sends = []
            for index in [0] if self.index else self._other_indexes:
                with suppress(RuntimeError):  # That rank has exited.
                    sends.append(connections.send([_encode_message(CLOSED_MESSAGE)], index, 0))
            _CLOSED_CONNECTIONS[tuple(self.global_ranks)] = connections, sends

    def _create_rank_error(self) -> MoefedError:
        return MoefedError(
            "another rank of this site exited, closed its Site, or did not make this call within "
            f"timeout_seconds={self._timeout.total_seconds():g}; every rank must make the same calls"
        )

    def _run_transfer(self, transfer: Callable[[], object]) -> None:
        if self._connections is None:
            raise MoefedError("the site is closed")
        try:
            transfer()
        except RuntimeError as error:
            self._connections = None
            raise self._create_rank_error() from error

    def _send_message(self, index: int, message: object) -> None:
        data = _encode_message(message)
        self._run_transfer(
            lambda: self._connections.send([data[:FIRST_TRANSFER_BYTES]], index, 0).wait(UNLIMITED_TIMEOUT)
        )
        if len(data) > FIRST_TRANSFER_BYTES:
            self._run_transfer(lambda: self._connections.send([data[FIRST_TRANSFER_BYTES:]], index, 0).wait())

    def _post_message(self, message: object) -> list[object]:
        """Send to the first rank without waiting, because a closed rank receives nothing.

        The result must stay referenced until that rank's next message.
        """
        sends: list[object] = []
        data = _encode_message(message)
        transfers = filter(len, (data[:FIRST_TRANSFER_BYTES], data[FIRST_TRANSFER_BYTES:]))
        self._run_transfer(lambda: sends.extend(self._connections.send([it], 0, 0) for it in transfers))
        return sends

    def _receive_message(self, index: int, timeout: timedelta = UNLIMITED_TIMEOUT) -> Any:
        def receive_bytes(byte_count: int) -> bytes:
            data = torch.empty(byte_count, dtype=torch.uint8, device="cpu")
            self._run_transfer(lambda: self._connections.recv([data], index, 0).wait(timeout))
            return data.numpy().tobytes()

        frame = receive_bytes(FIRST_TRANSFER_BYTES)
        if (missing_count := LENGTH_BYTES + int.from_bytes(frame[:LENGTH_BYTES]) - len(frame)) > 0:
            frame += receive_bytes(missing_count)
        message = pickle.loads(frame[LENGTH_BYTES:])
        if isinstance(message, bytes) and message == CLOSED_MESSAGE:
            self._is_in_call &= self.index > 0  # The first rank forwards the message to the remaining ranks.
            self.close()
            raise self._create_rank_error()
        return message

    def _send_to_others(self, message: object) -> None:
        for index in self._other_indexes:
            self._send_message(index, message)

    def run_call(self, name: str, execute: Callable[[], T]) -> T:
        """Run `execute` on the first rank. Every rank must call this with the same `name`."""
        if not self.is_distributed:
            return execute()
        if self.index > 0:
            result: T = self._serve_call(name)
            return result
        names = [name, *(self._receive_message(index, self._timeout) for index in self._other_indexes)]
        try:
            if len(set(names)) > 1:
                calls = dict(zip(self.global_ranks, names, strict=True))
                raise InvalidInputError(f"every rank of a site must make the same calls, but the ranks called {calls}")
            self._is_in_call = True
            result = execute()
        except BaseException as error:
            if self._connections is not None:
                self._send_to_others(_convert_error(error, self.global_ranks[0]))
            raise
        finally:
            self._is_in_call = False
        self._send_to_others((None, result))
        return result

    def _serve_call(self, name: str) -> Any:
        sends = self._post_message(name)
        while True:
            self._is_in_call = True
            message = self._receive_message(0)
            sends.clear()
            self._is_in_call = not isinstance(message, BaseException) and message[0] is not None
            operation_index, value = _raise_if_error(message)
            if operation_index is None:
                return value
            sends = self._post_message(self._run_operation(self._operations[operation_index], *value))

    def _run_operation(self, operation: Callable[..., T], *arguments: Any, **keywords: Any) -> T | MoefedError:
        try:
            return operation(*arguments, **keywords)
        except MoefedError as error:
            return error
        except BaseException:
            # The ranks may now be at different messages.
            self._is_in_call = False
            self.close()
            raise

    def register_operation(self, operation: Callable[..., T]) -> Callable[..., list[T]]:
        """Return a function with which the first rank, during a call, runs `operation` on every rank.

        Every rank must register its operations in the same order. Keyword arguments stay on the first rank.
        """
        operation_index = len(self._operations)
        self._operations.append(operation)

        def run_on_every_rank(*arguments: Any, **keywords: Any) -> list[T]:
            assert self._is_in_call or not self.is_distributed, "the other ranks serve operations only during a call"
            self._send_to_others((operation_index, arguments))
            results = [self._run_operation(operation, *arguments, **keywords)]
            results += map(self._receive_message, self._other_indexes)
            return [_raise_if_error(result) for result in results]

        return run_on_every_rank

    def broadcast_tensor(self, tensor: Tensor) -> None:
        """Overwrite the contiguous `tensor` with the first rank's. Every rank calls this, within an operation."""
        data = tensor.view(-1).view(torch.uint8)
        if tensor.is_cpu:
            self._run_transfer(lambda: self._connections.broadcast(data, 0).wait())
        else:
            distributed.broadcast(data, self.global_ranks[0], self._group)


def _encode_message(message: object) -> Tensor:
    payload = pickle.dumps(message)
    frame = (len(payload).to_bytes(LENGTH_BYTES) + payload).ljust(FIRST_TRANSFER_BYTES)
    return torch.frombuffer(bytearray(frame), dtype=torch.uint8)


def _convert_error(error: BaseException, rank: int) -> BaseException:
    """Return an exception that can be pickled."""
    return error if isinstance(error, MoefedError | KeyboardInterrupt) else MoefedError(f"rank {rank} raised {error!r}")


def _raise_if_error(value: T | BaseException) -> T:
    if isinstance(value, BaseException):
        raise value
    return value
