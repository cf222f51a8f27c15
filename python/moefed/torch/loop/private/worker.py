"""The script's handle on the process that has the model.

Invariant: a restarted worker holds the same model, weights and routing, which it gets without a download.
"""

import multiprocessing
import os
import secrets
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from multiprocessing.connection import Connection, wait
from multiprocessing.context import ForkServerContext
from multiprocessing.process import BaseProcess
from types import MappingProxyType
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

import numpy as np
import torch

from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, ModelMismatchError, MoefedError
from moefed.torch.loop.private import worker_model
from moefed.torch.loop.private.channel import Encoded, create_slots, encode_value, receive_message, send_message
from moefed.torch.loop.private.gradient_space import Floats
from moefed.torch.loop.private.worker_model import (
    IMPORT_RULE,
    ModelSettings,
    ModelSummary,
    RoutingSettings,
    WorkerModel,
)
from moefed.torch.loop.session import Arrays

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
MIN_SLOT_BYTES, MAX_SLOT_BYTES = 1 << 24, 1 << 29


class WorkerExitError(MoefedError):
    """The worker has ended, or was ended after a timeout. The next call starts another."""


class GroupSource(NamedTuple):
    tag: object
    """Equal tags stand for equal values."""
    read_words: Callable[[Floats], object]
    """Fills an array of the group's `word_count`. It sends no request, and has the same values until the next load."""


class Weights(NamedTuple):
    """Reads a version from the site's cache, again after each restart."""

    read_frozen: Callable[[], Arrays] = dict
    groups: Mapping[int | None, GroupSource] = MappingProxyType({})
    """The gate, as None, and every expert."""


def encode_function(name: str, function: object) -> Encoded:
    try:
        return encode_value(function)
    except Exception as error:
        raise InvalidInputError(f"{name} cannot be sent to the worker process ({error}). {IMPORT_RULE}") from error


def prepare_process_context() -> ForkServerContext:
    """The fork server imports PyTorch once, and sees no model, patient or device."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["moefed._fork_server"])
    return context


@contextmanager
def _permit_child_process() -> Iterator[None]:
    """A daemon, such as a process of a `Pool`, may have no children lest it orphan them. The worker ends with it."""
    if not (process := multiprocessing.current_process()).daemon:
        yield
        return
    process.daemon = False
    try:
        yield
    finally:
        process.daemon = True


class Worker:
    def __init__(self, settings: ModelSettings) -> None:
        self._settings = replace(settings, adapter_seed=secrets.randbits(32))
        self._process: BaseProcess | None = None
        self._connection: Connection
        self._weights, self._routing = Weights(), RoutingSettings()
        self.copies_parameters = False
        """Set once a pass has written to a large parameter."""
        self.summary = self._start_process(fills_empty_tensors=True)
        if self.summary.unpublished_digests:
            self.stop()
            self._restore_process()

    def _start_process(self, *, fills_empty_tensors: bool) -> ModelSummary:
        context = prepare_process_context()
        self._connection, child_connection = context.Pipe()
        arguments = child_connection, dict(os.environ), torch.get_num_threads()
        process = context.Process(target=worker_model.serve_requests, args=arguments, name="moefed-worker", daemon=True)
        with child_connection, _permit_child_process():
            process.start()
        self._process, self._has_frozen_tensors, self._loaded_tags = process, False, dict[int | None, object]()
        with self.stop_on_error():
            expert_bytes = 4 * max(group.word_count for group in self._settings.layout.experts)
            self.slots = create_slots(self._connection, min(max(MIN_SLOT_BYTES, expert_bytes), MAX_SLOT_BYTES))
            try:
                self.receive()
            except WorkerExitError as error:
                message = f"{error} while it imported the main script; its error is on standard error. {IMPORT_RULE}"
                raise InvalidInputError(message) from None
            summary: ModelSummary = self.exchange((self._settings, fills_empty_tensors))
        return summary

    def _restore_process(self) -> None:
        if self._process is not None and self._process.is_alive():
            return
        self.stop()
        with self.stop_on_error():
            digests = self._start_process(fills_empty_tensors=False).unpublished_digests
            if names := sorted(name for name, _ in digests.items() ^ self.summary.unpublished_digests.items()):
                raise ModelMismatchError(
                    f"tensor {names[0]} is not in the cluster's model, and has other values in each call of "
                    "create_model: it is uninitialized, as after to_empty, or random. The site would train another "
                    "function than the published one. Give it fixed values, or import it as a persistent buffer"
                )
            self._send_weights()
            self.set_routing(self._routing)

    def stop(self) -> None:
        if (process := self._process) is not None:
            self._process = None
            process.kill()
            process.join()
            self._connection.close()

    @contextmanager
    def stop_on_error(self) -> Iterator[None]:
        """After an interrupted exchange, the worker would answer the wrong request."""
        try:
            yield
        except BaseException:
            self.stop()
            raise

    def send(self, value: object) -> None:
        with suppress(ConnectionError):  # `receive` reports the exit.
            send_message(self._connection, value)

    def receive(self, timeout_seconds: float | None = None) -> Any:
        process = self._process
        assert process is not None
        ready = wait([self._connection, process.sentinel], timeout_seconds)
        try:
            reply = receive_message(self._connection) if self._connection in ready else None
        except (EOFError, ConnectionError):
            reply = None
        if reply is None:
            process.join(1 if ready else 0)
            self.stop()
            cause = f"exited with status {process.exitcode}" if ready else f"did not answer in {timeout_seconds:g} s"
            raise WorkerExitError(f"the worker process {cause}")
        result, error, log_entries = reply
        for level, message in log_entries:
            LOGGER.log(level, "%s", message)
        if error is not None:
            raise error.decode()
        return result

    def exchange(self, value: object) -> Any:
        self.send(value)
        return self.receive()

    def call(
        self,
        function: Callable[Concatenate[WorkerModel, Arguments], Result],
        *arguments: Arguments.args,
        **keywords: Arguments.kwargs,
    ) -> Result:
        """Run the importable `function` in the worker."""
        self._restore_process()
        with self.stop_on_error():
            result: Result = self.exchange((function, arguments, keywords))
        return result

    def load_weights(self, weights: Weights) -> None:
        """Send the groups whose tags differ from those that the worker holds."""
        self._weights = weights
        if self._process is None or not self._process.is_alive():
            return self._restore_process()
        with self.stop_on_error():
            self._send_weights()

    def _send_weights(self) -> None:
        """The worker's reply to a group follows the read of the next, into the other slot."""
        layout, tags = self._settings.layout, {key: source.tag for key, source in self._weights.groups.items()}
        keys = [key for key, tag in tags.items() if key not in self._loaded_tags or self._loaded_tags[key] != tag]
        self.send((WorkerModel.load_groups, (), {}))
        if not self._has_frozen_tensors and (arrays := self._weights.read_frozen()):
            self.receive()
            self.send(arrays)
            self._has_frozen_tensors, arrays = True, {}
        for index, key in enumerate(keys):
            word_count = (layout.gate if key is None else layout.experts[key]).word_count
            fits_slot = word_count <= len(slot := self.slots[index % 2].view(np.float32))
            self._weights.groups[key].read_words(words := slot[:word_count] if fits_slot else np.empty(word_count, "f"))
            self.receive()
            self.send((key, index % 2 if fits_slot else words))
        self.receive()
        self.exchange(None)
        self._loaded_tags = tags

    def set_routing(self, routing: RoutingSettings) -> None:
        self._routing = routing
        self.call(WorkerModel.set_routing, routing)
