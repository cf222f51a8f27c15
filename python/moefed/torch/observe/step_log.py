"""Stores the token counts after each step of a round, so that a restarted process finds those of its checkpoint.

Each rank's file has a header with the base version and the number of counts. Each entry is the hash of a sample of the
weights, followed by the counts.
"""

import os
import struct
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from moefed._state_files import LOGGER
from moefed.usage import Indexes

FILE_STEM = "step-tokens-1"
"""The name includes the version of the file format."""
HASH_SIZE = 32
COUNT_DTYPE = np.dtype("<i8")


class StepLog:
    def __init__(self, state_directory: Path, base_version: int, count_length: int, rank_index: int) -> None:
        self._path = state_directory / (f"{FILE_STEM}.rank-{rank_index}.bin" if rank_index else f"{FILE_STEM}.bin")
        self._header = struct.pack("<QQ", base_version, count_length)
        self._entry_size = HASH_SIZE + count_length * COUNT_DTYPE.itemsize
        self._end_offset = 0
        """The end of the last complete entry, or 0 if the file is of another version."""
        self._has_warned = False
        self._offsets: dict[bytes, int] = {}
        with suppress(OSError), self._path.open("rb") as file:
            if file.read(len(self._header)) == self._header:
                size = file.seek(0, os.SEEK_END)
                self._end_offset = size - (size - len(self._header)) % self._entry_size
                for offset in range(len(self._header), self._end_offset, self._entry_size):
                    file.seek(offset)
                    self._offsets[file.read(HASH_SIZE)] = offset

    @property
    def has_entries(self) -> bool:
        """Whether the file had any when this object was created."""
        return bool(self._offsets)

    def find_counts(self, sample_hash: bytes) -> Indexes | None:
        """Search the entries that the file had when this object was created."""
        if sample_hash in self._offsets:
            with suppress(OSError), self._path.open("rb") as file:
                file.seek(self._offsets[sample_hash])
                if (entry := file.read(self._entry_size)).startswith(sample_hash):
                    return np.frombuffer(entry, COUNT_DTYPE, offset=HASH_SIZE)
        return None

    def append_counts(self, sample_hash: bytes, counts: Indexes) -> None:
        """A failed write does not interrupt the training."""
        data = (b"" if self._end_offset else self._header) + sample_hash + counts.astype(COUNT_DTYPE).tobytes()
        try:
            if not self._end_offset:
                # Only the first rank's host has opened the site.
                self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with open(self._path, "ab", opener=partial(os.open, mode=0o600)) as file:
                if file.tell() != self._end_offset:
                    file.truncate(self._end_offset)
                file.write(data)
            self._end_offset += len(data)
        except OSError as error:
            if not self._has_warned:
                LOGGER.warning("cannot write %s, so a restart would lose a checkpoint's tokens: %s", self._path, error)
            self._has_warned = True
