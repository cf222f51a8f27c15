"""Clipping and Gaussian noise, applied before deltas reach the spool. No privacy guarantee is computed."""

import math
from dataclasses import dataclass

from moefed._arguments import check_positive
from moefed.errors import InvalidInputError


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
