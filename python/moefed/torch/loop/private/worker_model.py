"""The worker process: it builds the site's model, to which the script has no reference, and serves `worker.Worker`."""

import hashlib
import inspect
import logging
import multiprocessing
import os
import secrets
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.layout import Layout
from moefed.rounds import NO_INSTRUCTIONS, RoutingInstructions
from moefed.snapshot import decode_group
from moefed.torch.loop.private.channel import (
    C_LIBRARY,
    Encoded,
    EncodedError,
    encode_error,
    receive_message,
    receive_slots,
    send_message,
)
from moefed.torch.loop.private.gradient_space import Floats, GradientSpace
from moefed.torch.loop.private.isolation import initialize_adapters, seed_generators
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.description import ModelDescription
from moefed.torch.observe.routing import TokenCounter

IMPORT_RULE = (
    "The worker imports create_model, compute_loss and compute_metrics by name. Define them at the top level of a "
    "module or script: not as a lambda, inside a function, in a notebook or in a package's __main__.py. "
    'functools.partial may add arguments. Put the rest of the script under `if __name__ == "__main__":`. Nothing was '
    "charged"
)


@dataclass(frozen=True)
class ModelSettings:
    create_model: Encoded
    layout: Layout
    description: ModelDescription | None
    is_manual: bool
    adapter_seed: int = 0


@dataclass(frozen=True)
class RoutingSettings:
    reserved_experts: frozenset[int] = frozenset()
    loss_weight: float = 1.0
    instructions: RoutingInstructions = NO_INSTRUCTIONS


class ModelSummary(NamedTuple):
    part_names: frozenset[str]
    """The parts of the layout that the model has."""
    trainable_experts: frozenset[int]
    unpublished_digests: dict[str, bytes]
    """Those of the buffers and tensor attributes that no load overwrites."""


class _Server(logging.Handler):
    """Adds the package's log entries to the next reply."""

    def __init__(self, connection: Connection) -> None:
        super().__init__()
        self._connection, self._log_entries = connection, list[tuple[int, str]]()

    def emit(self, record: logging.LogRecord) -> None:
        self._log_entries.append((record.levelno, record.getMessage()))

    def exchange(self, result: object = None, error: EncodedError | None = None) -> Any:
        """Send a reply, and return the next message."""
        send_message(self._connection, (result, error, self._log_entries))
        self._log_entries, result = [], None
        return receive_message(self._connection)


def decode_function(name: str, encoded: Encoded, *parameter_names: str) -> Callable[..., Any]:
    try:
        function: Callable[..., Any] = encoded.decode()
    except Exception as error:
        raise InvalidInputError(f"the worker process cannot import {name} ({error}). {IMPORT_RULE}") from error
    try:
        with suppress(ValueError):  # A native function may have no signature.
            inspect.signature(function).bind(*parameter_names)
    except TypeError as error:
        raise InvalidInputError(f"{name} must accept the arguments ({', '.join(parameter_names)}): {error}") from None
    return function


@contextmanager
def _fill_empty_tensors(is_enabled: bool) -> Iterator[None]:
    """In deterministic mode, `torch.empty` and `to_empty` return NaN or the greatest integer."""
    if is_enabled := is_enabled and torch.get_deterministic_debug_mode() == 0:
        torch.set_deterministic_debug_mode("warn")
    yield
    if is_enabled and torch.get_deterministic_debug_mode() == 1:
        torch.set_deterministic_debug_mode("default")


class WorkerModel:
    manual_counter: TokenCounter | None = None

    def __init__(
        self, settings: ModelSettings, fills_empty_tensors: bool, slots: NDArray[np.uint8], exchange: Callable[..., Any]
    ) -> None:
        self.slots, self.exchange = slots, exchange
        """Sends an intermediate result of a call, and returns the site's next message."""
        create_model = decode_function("create_model", settings.create_model)
        seed_generators(secrets.randbits(64))
        with _fill_empty_tensors(fills_empty_tensors):
            self.module: Module = create_model()
        if not isinstance(self.module, Module):
            raise InvalidInputError(f"create_model returned {type(self.module).__name__}, expected a torch.nn.Module")
        self.binding = binding = ModelBinding(self.module, settings.layout)
        binding.tensors.freeze_on_every_rank()
        binding.tensors.reset_adapters()
        initialize_adapters(binding.tensors.adapter_set.adapters, settings.adapter_seed)
        self.summary = ModelSummary(
            frozenset(binding.locations),
            frozenset(GradientSpace(binding, ()).trainable_experts),
            self._hash_unpublished_tensors(),
        )
        self.counter = TokenCounter(binding, 0, 0, settings.description, settings.is_manual)
        self.routing = ReservedRouting(self.module, binding, self.counter.hooks)
        WorkerModel.manual_counter = self.counter if settings.is_manual else None

    def _hash_unpublished_tensors(self) -> dict[str, bytes]:
        published_ids, digests = {id(self.binding.get_current_tensor(name)) for name in self.binding.locations}, {}
        for path, module in self.module.named_modules():
            for name, value in (*module.named_buffers(recurse=False), *vars(module).items()):
                # An attribute with a gradient is derived from the parameters, as by weight_norm.
                is_plain = type(value) is Tensor and value.layout == torch.strided and not value.requires_grad
                if is_plain and not value.is_meta and id(value) not in published_ids:
                    data = value.cpu().resolve_conj().reshape(-1).contiguous().view(torch.uint8).numpy()
                    digests[f"{path}.{name}".lstrip(".")] = hashlib.blake2b(data).digest()
        return digests

    def load_groups(self) -> None:
        self.binding.load_groups(map(self._decode_group, iter(self.exchange, None)))

    def _decode_group(self, message: dict[str, Any] | tuple[int | None, int | Floats]) -> dict[str, Any]:
        """`message` has the frozen tensors, or a group's key and its words or their slot."""
        if isinstance(message, dict):
            return message
        (key, words), layout = message, self.binding.layout
        group = layout.gate if key is None else layout.experts[key]
        return decode_group(group, self.slots[words].view(np.float32) if isinstance(words, int) else words)

    def set_routing(self, settings: RoutingSettings) -> None:
        self.routing.set_loss_weight(settings.loss_weight)
        self.routing.set_experts(settings.reserved_experts, settings.instructions)

    def get_description(self) -> ModelDescription:
        return self.counter.get_description()


def record_routing(experts: Tensor, *, is_training: bool, mask: Tensor | None = None) -> None:
    """`OwnSite.record_routing` for the private loop with routing="manual". Outside its worker, this does nothing."""
    if WorkerModel.manual_counter is not None:
        WorkerModel.manual_counter.record_routing(experts, is_training, mask)


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _retain_freed_memory() -> None:
    """glibc would return each patient's gradient to the kernel, and the next pass would fault its pages in again."""
    trim_threshold_option, mmap_threshold_option = -1, -3
    C_LIBRARY.mallopt(trim_threshold_option, 1 << 30)
    C_LIBRARY.mallopt(mmap_threshold_option, 1 << 25)


def serve_requests(connection: Connection, environment: dict[str, str], thread_count: int) -> None:
    os.environ.clear()
    os.environ.update(environment)
    torch.set_num_threads(thread_count)
    _retain_freed_memory()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole process group, and is the script's.
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    server = _Server(connection)
    LOGGER.handlers, LOGGER.propagate = [server], False
    LOGGER.setLevel(logging.INFO)
    with suppress(EOFError, ConnectionError):
        try:
            slots, (settings, fills_empty_tensors) = receive_slots(connection), server.exchange()
            model = WorkerModel(settings, fills_empty_tensors, slots, server.exchange)
            function, arguments, keywords = server.exchange(model.summary)
            while True:
                results, arguments = [function(model, *arguments, **keywords)], ()  # Both may be gigabytes.
                function, arguments, keywords = server.exchange(results.pop())
        except Exception as error:
            server.exchange(error=encode_error(error))  # The site then ends this process.
