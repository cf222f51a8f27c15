"""Chooses the error above which a patient's gradient has its whole weight, from noisy histograms of the errors' norms.

journal/private-step-rule.md compares this rule with its alternatives.
"""

import math
from collections.abc import Iterable

import numpy as np

from moefed.torch.loop.private.estimates import Doubles, NoisySum, remove_noise_buckets
from moefed.torch.loop.private.gradient_space import Floats

MIN_EXPONENT, MAX_EXPONENT = -30, 20
ERROR_BUCKETS = 2.0 ** np.arange(MIN_EXPONENT, MAX_EXPONENT + 1)
RETAINED_SHARE = 0.9
"""Of the sum of the norms. A quantile of the patients would clip a rare outcome's."""
_CANDIDATE_NORMS = 2.0 ** np.arange(MIN_EXPONENT, MAX_EXPONENT + 0.1, 0.125)
_CLIPPED_BUCKETS = np.minimum(ERROR_BUCKETS, _CANDIDATE_NORMS[:, None])


def build_error_vector(error_norm: float) -> Floats:
    """Return 1 in the nearest bucket, or zeros for a norm that is not finite."""
    vector = np.zeros(len(ERROR_BUCKETS), np.float32)
    if math.isfinite(error_norm):
        vector[round(math.log2(min(max(error_norm, ERROR_BUCKETS[0]), ERROR_BUCKETS[-1]))) - MIN_EXPONENT] = 1
    return vector


def compute_clipped_share(counts: Doubles, clip_norm: float) -> float:
    return float(np.maximum(0, ERROR_BUCKETS - clip_norm) @ counts / max(ERROR_BUCKETS @ counts, ERROR_BUCKETS[0]))


def find_clip_norm(histograms: Iterable[NoisySum]) -> float:
    """Return the least norm that retains `RETAINED_SHARE` of each histogram. Noise alone gives all the same weight."""
    index = 0
    for counts in (remove_noise_buckets(*histogram) for histogram in histograms):
        index = max(index, int(np.argmax(_CLIPPED_BUCKETS @ counts >= RETAINED_SHARE * (ERROR_BUCKETS @ counts))))
    return float(_CANDIDATE_NORMS[index])
