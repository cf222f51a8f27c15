"""Clipping and Gaussian noise, applied before deltas reach the spool. No privacy guarantee is computed."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from moefed._arguments import check_positive
from moefed.errors import InvalidInputError

BLOCK_ELEMENT_COUNT = 1 << 20
"""Bounds the temporary arrays."""


@dataclass(frozen=True)
class Privacy:
    """Scales a submission to an L2 norm of at most `clip_norm`, over all of its deltas together, then adds noise of
    standard deviation `noise_multiplier * clip_norm` to every element. Token counts are not changed.

    It bounds one site's influence and masks its deltas. It is off by default because both steps cost accuracy and no
    norm suits every model. Turn it on where a site's policy requires it; see journal/python-package.md.
    """

    clip_norm: float
    noise_multiplier: float = 0.0

    def __post_init__(self) -> None:
        check_positive("clip_norm", self.clip_norm)
        if not 0 <= self.noise_multiplier < math.inf:
            raise InvalidInputError(f"noise_multiplier is {self.noise_multiplier!r}, expected a finite number >= 0")

    def apply_in_place(self, deltas: Iterable[NDArray[np.float32]]) -> None:
        """Clip and perturb `deltas`, which must be C-contiguous."""
        blocks = [
            delta.reshape(-1)[start : start + BLOCK_ELEMENT_COUNT]
            for delta in deltas
            for start in range(0, delta.size, BLOCK_ELEMENT_COUNT)
        ]
        norm = math.sqrt(sum(float(np.square(block, dtype=np.float64).sum()) for block in blocks))
        if not math.isfinite(norm):
            return  # The submission's validation then names the tensor that is not finite.
        generator = np.random.default_rng()
        for block in blocks:
            if norm > self.clip_norm:
                block *= np.float32(self.clip_norm / norm)
            if self.noise_multiplier > 0:
                block += generator.standard_normal(block.size, np.float32) * (self.noise_multiplier * self.clip_norm)
