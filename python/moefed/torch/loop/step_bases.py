"""Stores the loaded weights from which each step was trained, so that a checkpoint of other weights is recognized.

The difference between two loads would otherwise be sent as training. They differ between versions, and within one
version by the working set and the weights format. Each entry of the file is the hash of a step and that of its base.
"""

import hashlib
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from torch import Tensor

from moefed._arguments import WeightsFormat
from moefed._state_files import read_record, replace_file, write_record
from moefed.errors import StorageError
from moefed.torch.loop.working_copy import Arrays
from moefed.torch.model.stale_copy import StaleCopyDetector
from moefed.torch.model.weight_sampler import WeightSampler

FILE_NAME = "step-bases-1.bin"
"""The name includes the version of the file format."""
FORMAT_FILE_NAME = "weights-format.json"
FORMAT_VERSION = 1
HASH_SIZE = 8
MAX_FILE_SIZE = 2**23
"""A load removes the older half of a larger file."""
SINGLE_PARAMETER_COUNT = 2
"""This many of the first and of the last sampled parameters have hashes of their own."""
SAMPLE_LENGTH = 256
"""About this many elements of each loaded array are hashed."""


class StepBases:
    def __init__(self, state_directory: Path, detector: StaleCopyDetector) -> None:
        self._path, self._detector = state_directory / FILE_NAME, detector
        self._group_hashes: dict[int | None, bytes] = {}
        """By the expert's index, or None for the gate."""
        self._loaded_base = self._trained_base = b""
        self._last_hashes: set[bytes] = set()
        """Those of the last sample. A parameter that a step has not changed gets no entry."""
        self.is_resumed = False
        """Whether this round continues a stored step that was trained from the loaded weights."""
        self._format_path = state_directory / FORMAT_FILE_NAME
        self.weights_format: WeightsFormat | None = read_record(self._format_path, FORMAT_VERSION).get("weights_format")
        """That of the last load for training, by this process or an earlier one."""

    def record_weights_format(self, weights_format: WeightsFormat) -> None:
        if weights_format != self.weights_format:
            with suppress(StorageError):
                write_record(self._format_path, FORMAT_VERSION, {"weights_format": weights_format})
                self.weights_format = weights_format

    def record_groups(self, groups: Iterable[tuple[int | None, Arrays]]) -> Iterator[Arrays]:
        """Yield the arrays of `groups` for a load. They are hashed before the model rounds or shards them."""
        for key, arrays in groups:
            samples = (it.reshape(-1)[:: it.size // SAMPLE_LENGTH | 1].tobytes() for it in arrays.values())
            self._group_hashes[key] = _hash_bytes(samples)
            yield arrays
        self._loaded_base = self._trained_base = _hash_bytes(self._group_hashes.values())
        self.is_resumed = False
        with suppress(OSError, StorageError):
            if self._path.stat().st_size > MAX_FILE_SIZE:
                entries = self._path.read_bytes()[-MAX_FILE_SIZE // 2 :]
                with replace_file(self._path) as file:
                    file.write(entries)

    @property
    def has_other_base(self) -> bool:
        """Whether this round continues a step that was trained from other weights than the loaded ones."""
        return self._trained_base != self._loaded_base

    def observe_start(self, sampler: WeightSampler, sample: Tensor) -> None:
        """The round's steps inherit the base of its checkpoint, so that their own checkpoints are recognized too."""
        entries, parameter_ids = b"", _hash_parameters(sampler, sample)
        with suppress(OSError):
            entries = self._path.read_bytes()
        self._last_hashes, self._trained_base, self.is_resumed = set(parameter_ids), self._loaded_base, False
        for step_hash, ids in parameter_ids.items():
            # An incomplete entry shifts the later ones, so the search assumes no alignment.
            bases = [it[:HASH_SIZE] for it in entries.split(step_hash)[1:] if len(it) >= HASH_SIZE]
            if self._loaded_base in bases:
                # A local tensor or an adapter's A matrix keeps its last step's values through a load.
                is_evidence = len(ids) > 1 or ids <= self._detector.loaded_parameter_ids
                self.is_resumed |= is_evidence or self._detector.has_written_parameter(sampler, sample, ids)
            # A sole contributor's last step equals the next version, without any write.
            elif bases and self._detector.has_written_parameter(sampler, sample, ids):
                self._trained_base = bases[0]

    def record_step(self, sampler: WeightSampler, sample: Tensor) -> None:
        """A failed write does not interrupt the training."""
        previous_hashes, self._last_hashes = self._last_hashes, set(_hash_parameters(sampler, sample))
        with suppress(OSError), open(self._path, "ab", opener=partial(os.open, mode=0o600)) as file:
            file.write(b"".join(it + self._trained_base for it in self._last_hashes - previous_hashes))


def _hash_parameters(sampler: WeightSampler, sample: Tensor) -> dict[bytes, set[int]]:
    """Return the hashes of `sample` and of some of its parameters, each with the ids of the parameters in it.

    A checkpoint may restore only some parameters, as the transformers `Trainer` does for a model with fused experts.
    """
    values, slices = sample.numpy(), list(sampler.iterate_slices())
    parameter_ids = {_hash_bytes([values.tobytes()]): sampler.parameter_ids}
    for name, elements in (*slices[:SINGLE_PARAMETER_COUNT], *slices[-SINGLE_PARAMETER_COUNT:]):
        parameter_ids[_hash_bytes([name.encode(), values[elements].tobytes()])] = {id(sampler.parameters[name])}
    return parameter_ids


def _hash_bytes(parts: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()[:HASH_SIZE]
