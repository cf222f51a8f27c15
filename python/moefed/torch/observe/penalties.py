"""Tells the gradient of a penalty from one of data. Sent as trained, a head that only a penalty reaches would dilute
the sites that train it.

The gradient of L2, L1 and proximal terms is a linear combination of the parameter, its sign and its change.
"""

import numpy as np
import torch
from torch import Tensor

MIN_FITTED_ELEMENT_COUNT = 16
"""A smaller gradient could fit by chance."""
SAMPLED_ELEMENT_COUNT = 256
MIN_RELATIVE_TOLERANCE = 1e-4


def can_fit_penalty(gradient: Tensor) -> bool:
    return type(gradient) is Tensor and not gradient.is_sparse and gradient.numel() >= MIN_FITTED_ELEMENT_COUNT


def is_penalty_gradient(gradient: Tensor, values: Tensor, initial_values: Tensor) -> bool:
    """A zero gradient is one too. It waits for the device."""
    terms, gradient = [values, values.sign(), values - initial_values], gradient.detach()
    columns = [tensor.flatten()[:SAMPLED_ELEMENT_COUNT].cpu().double() for tensor in (*terms, gradient)]
    matrix = torch.stack(columns, 1).nan_to_num(0, 0, 0).numpy()
    coefficients = np.linalg.lstsq(matrix[:, :-1], matrix[:, -1], rcond=None)[0].tolist()
    penalty = torch.zeros_like(gradient)
    for coefficient, term in zip(coefficients, terms, strict=True):
        penalty.add_(term, alpha=coefficient)
    tolerance = max(MIN_RELATIVE_TOLERANCE, 4 * torch.finfo(gradient.dtype).eps)
    return bool((gradient - penalty).abs().max() <= tolerance * penalty.abs().max())
