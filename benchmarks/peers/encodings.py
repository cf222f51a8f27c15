"""The encodings of a peer's tensors. Each applies to downloads and uploads alike."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Tensor = NDArray[np.float32]

BLOCK_LENGTH = 1024
MAX_LEVEL = 7
# The two levels of each byte, as one 64-bit word, so that decoding is a single lookup.
LEVEL_PAIRS = (np.array([(byte & 15, byte >> 4) for byte in range(256)], np.float32) - MAX_LEVEL).view(np.uint64)


class Encoding(NamedTuple):
    encode_tensor: Callable[[Tensor], bytes]
    # Takes the encoded bytes and the tensor's length.
    decode_tensor: Callable[[bytes, int], Tensor]


def encode_4bit(tensor: Tensor) -> bytes:
    """Returns an f32 step for each block, then two levels in each byte: 4.03 bits a parameter."""
    blocks = np.pad(tensor, (0, -len(tensor) % BLOCK_LENGTH)).reshape(-1, BLOCK_LENGTH)
    steps = np.maximum(blocks.max(axis=1), -blocks.min(axis=1)) / np.float32(MAX_LEVEL)
    blocks /= steps[:, None]
    blocks += MAX_LEVEL + 0.5
    pairs = blocks.astype(np.uint8).view("<u2")
    return bytes(steps) + bytes((pairs | pairs >> 4).astype(np.uint8))


def decode_4bit(encoded: bytes, length: int) -> Tensor:
    steps = np.frombuffer(encoded, np.float32, count=-(-length // BLOCK_LENGTH))
    levels = LEVEL_PAIRS.take(np.frombuffer(encoded, np.uint8, offset=steps.nbytes))
    blocks = levels.view(np.float32).reshape(-1, BLOCK_LENGTH)
    blocks *= steps[:, None]
    return blocks.ravel()[:length]


ENCODINGS = {
    "f32": Encoding(np.ndarray.tobytes, lambda encoded, length: np.frombuffer(encoded, np.float32, count=length)),
    "4bit": Encoding(encode_4bit, decode_4bit),
}
