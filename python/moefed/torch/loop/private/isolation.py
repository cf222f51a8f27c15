"""Gives every patient's pass the same model, so that no patient affects another's result."""

import hashlib
import os
import random
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import NamedTuple, NoReturn

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel

from moefed.errors import ModelMismatchError
from moefed.torch import _compat
from moefed.torch.loop.private.bounds_checks import enable_bounds_checks
from moefed.torch.loop.private.model_state import ModelState
from moefed.torch.model.adapters import Adapter
from moefed.torch.model.tensors import ModelTensors
from moefed.torch.model.unsent_tensors import has_changed


class Isolation(NamedTuple):
    begin_patient: Callable[[bytes], None]
    """Prepares the model for the patient with an identifier."""
    detect_untracked_writes: Callable[[], bool]
    """Returns whether the passes so far must be discarded and repeated."""


@contextmanager
def isolate_patients(model: Module, callback: object) -> Iterator[Isolation]:
    """The model is restored at the end."""
    state, salt = ModelState(model, callback), os.urandom(16)
    devices = {parameter.device.index for parameter in model.parameters() if parameter.is_cuda}
    generators = [torch.default_generator, *(torch.cuda.default_generators[index] for index in devices)]

    def begin_patient(identifier: bytes) -> None:
        state.restore_model()
        # One stream of random numbers would make a patient's dropout depend on the patients before.
        seed = int.from_bytes(hashlib.blake2b(identifier, digest_size=8, key=salt).digest())
        for generator in generators:
            generator.manual_seed(seed)
        random.seed(seed)
        np.random.seed(seed >> 32)

    with ExitStack() as stack:
        stack.enter_context(torch.random.fork_rng(devices))
        stack.callback(random.setstate, random.getstate())
        stack.callback(np.random.set_state, np.random.get_state())
        for module in model.modules():
            if isinstance(module, DistributedDataParallel):
                stack.enter_context(_compat.disable_synchronization(module))
        stack.enter_context(_compat.intercept_collectives(_refuse_collective))
        if devices:
            stack.enter_context(enable_bounds_checks("CUDA"))
        stack.callback(state.restore_model)
        yield Isolation(begin_patient, state.detect_untracked_writes)


def _refuse_collective(name: str) -> NoReturn:
    raise ModelMismatchError(
        f"a patient's pass called the collective operation {name}, which would mix the ranks' patients; "
        "compute each patient's result on one rank"
    )


def initialize_adapters(adapters: Iterable[Adapter], seed: int) -> None:
    """A delta is a noisy B times A, which reveals A's row space without noise. So A must not come from data."""
    generator = torch.Generator().manual_seed(seed)
    for adapter in (it for it in adapters if it.is_applied):
        a_matrix, b_matrix = (factor.weight.data for factor in adapter.list_factors())
        bound = a_matrix[0].numel() ** -0.5
        a_matrix.copy_(torch.empty(a_matrix.shape, device="cpu").uniform_(-bound, bound, generator=generator))
        b_matrix.zero_()


class UnboundBuffers:
    """The buffers that the layout lacks. No load overwrites what a pass outside `isolate_patients` writes to them."""

    def __init__(self, tensors: ModelTensors) -> None:
        bound_ids = set(map(id, tensors.tensors.values())) - set(map(id, tensors.get_unbound_buffers().values()))
        self._buffers = [
            (module, name, buffer.detach().to("cpu", copy=True))
            for module in tensors.model.modules()
            for name, buffer in module.named_buffers(recurse=False)
            if id(buffer) not in bound_ids and type(buffer) is Tensor and not (buffer.is_meta or buffer.is_sparse)
        ]

    def check_values(self) -> None:
        for module, name, saved in self._buffers:
            if (buffer := getattr(module, name, None)) is not None and has_changed(buffer.detach().cpu(), saved):
                raise ModelMismatchError(
                    f"buffer {name} of {type(module).__name__} changed since the Site was opened, so one patient could "
                    "affect another's result; nothing was charged or sent. Run other passes on a copy of the model"
                )
