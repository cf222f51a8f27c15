"""Changes the coordinates in which gradients are normalized and get their noise, and converts the result back.

Large experts get short steps, so that the noise does not erase pretrained weights. A head trains as if its inputs were
standardized. Invariant: a `Scaling` follows from the model and from earlier noisy sums alone.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from moefed.torch.loop.private.estimates import NoisySum, remove_noise_buckets
from moefed.torch.loop.private.gradient_space import Floats, Gradients, GradientSpace
from moefed.torch.loop.private.worker_model import WorkerModel
from moefed.torch.model.binding import ModelBinding

MAX_UNSCALED_EXPERT_SIZE = 1 << 14
"""In trainable parameters. The noise in a larger expert's step has the same norm as in one of this size."""
MAX_HEAD_COUNT, MAX_HEAD_SIZE, MAX_TOTAL_HEAD_WIDTH = 4, 1 << 18, 4096
"""The heads share a part of the budget, and their statistics must fit a manifest."""
INPUT_EXPONENTS = np.arange(-10, 15)
"""The base-2 logarithm of the norm of a head's input is divided between the two nearest of these."""
DIRECTION_WEIGHT, NORM_WEIGHT = math.sqrt(0.75), 0.5
MIN_CENTERED_SHARE = 0.05
"""Of the inputs' squared norm. It covers the variance of their norms, which is not measured."""


class Head(NamedTuple):
    """A trainable shared linear layer with fewer outputs than inputs, outside the list of blocks that have experts."""

    statistic_name: str
    module_path: str
    weight_name: str
    bias_name: str | None
    width: int


def list_heads(model: WorkerModel) -> tuple[Head, ...]:
    binding, names, heads = model.binding, dict[Tensor | None, str](), list[Head]()
    for part in binding.layout.gate.parts:
        if part.role == "shared" and part.name in binding.locations:
            tensor = binding.get_current_tensor(part.name)
            names |= {tensor: part.name} if tensor.requires_grad and tensor.shape == tuple(part.shape) else {}
    expert_parts = (part.name for group in binding.layout.experts for part in group.parts)
    expert_modules = {binding.locations[name].module for name in binding.locations.keys() & expert_parts}
    block_lists = (set(module.modules()) for module in model.module.modules() if isinstance(module, nn.ModuleList))
    block_modules = set[nn.Module]().union(*(modules for modules in block_lists if modules & expert_modules))
    for path, layer in reversed(list(model.module.named_modules())):
        if (
            isinstance(layer, nn.Linear)
            and layer not in block_modules
            and layer.weight in names
            and layer.out_features < layer.in_features <= MAX_TOTAL_HEAD_WIDTH - sum(head.width for head in heads)
            and layer.weight.numel() <= MAX_HEAD_SIZE
        ):
            name = f"head/{len(heads)}/{layer.in_features}"
            heads.append(Head(name, path, names.pop(layer.weight), names.get(layer.bias), layer.in_features))
    return tuple(heads[:MAX_HEAD_COUNT])


def compute_body_scale(model: WorkerModel) -> float:
    """Return the scale of every tensor but the heads'."""
    space = GradientSpace(model.binding, ())
    sizes = (
        sum(
            math.prod(part.shape) * space.get_noise_fraction(part.name)
            for part in group.parts
            if part.name in model.binding.locations
        )
        for group in model.binding.layout.experts
    )
    return math.sqrt(MAX_UNSCALED_EXPERT_SIZE / max(MAX_UNSCALED_EXPERT_SIZE, *sizes))


def compute_mean_direction(tokens: Tensor) -> Floats:
    return torch.nn.functional.normalize(tokens).mean(0).cpu().numpy()


def build_head_vector(tokens: Tensor) -> Floats:
    """Return the mean direction of a patient's inputs, and the histogram of their mean norm. Its norm is at most 1."""
    exponent = tokens.norm(dim=1).mean().log2().clamp(*map(float, INPUT_EXPONENTS[[0, -1]])).item()
    histogram = np.maximum(0, 1 - np.abs(INPUT_EXPONENTS - exponent))
    return np.concatenate(
        [DIRECTION_WEIGHT * compute_mean_direction(tokens), NORM_WEIGHT * histogram], dtype=np.float32
    )


class HeadScaling(NamedTuple):
    head: Head
    scale: float
    center: Floats

    @classmethod
    def from_statistics(cls, head: Head, statistics: Iterable[NoisySum]) -> "HeadScaling":
        """Use the first sum of `build_head_vector` that exceeds its noise."""
        for values, deviation in statistics:
            if (counts := remove_noise_buckets(values[head.width :], deviation)).any():
                norm, total = 2 ** np.average(INPUT_EXPONENTS, weights=counts), counts.sum()
                factor = NORM_WEIGHT / DIRECTION_WEIGHT / total
                mean = values[: head.width] * factor
                squared_norm = max(float(mean @ mean), 1e-12)
                # The James-Stein estimate: a mean that is mostly noise is mostly left in the inputs.
                share = float(np.clip(squared_norm - head.width * (deviation * factor) ** 2, 0, 1))
                shrinkage = share / squared_norm
                centered_share = max(MIN_CENTERED_SHARE, 1 - shrinkage * share) + 2 * deviation / total
                scale = math.sqrt(head.width / centered_share) / norm
                return cls(head, float(scale), (norm * shrinkage * mean).astype(np.float32))
        return cls(head, 1.0, np.zeros(head.width, np.float32))

    def compute_bias_direction(self) -> Floats:
        """Without a bias, the weight's component along the center acts as one, and keeps an input of about 1."""
        norm = max(float(np.linalg.norm(self.center)), 1 / self.scale)
        return self.center * np.float32((1 - 1 / (self.scale * norm)) / norm**2)


class Scaling(NamedTuple):
    body_scale: float = 1.0
    heads: tuple[HeadScaling, ...] = ()

    def scale_gradients(self, binding: ModelBinding, gradients: Gradients) -> None:
        """Convert a patient's gradients, up to a common factor."""
        for scaling in self.heads:
            if (weight_key := (binding.get_current_tensor(scaling.head.weight_name), None)) not in gradients:
                continue
            weight = gradients[weight_key].float()
            if scaling.head.bias_name is None:
                bias = weight @ weight.new_tensor(scaling.compute_bias_direction())
            else:
                bias_key = binding.get_current_tensor(scaling.head.bias_name), None
                bias = gradients[bias_key].float() if bias_key in gradients else weight.new_zeros(len(weight))
                gradients[bias_key] = bias / self.body_scale
            centered = weight - torch.outer(bias, weight.new_tensor(scaling.center))
            gradients[weight_key] = centered * (scaling.scale / self.body_scale)

    def restore_body(self, gradient: dict[str, Floats], variances: dict[str, float]) -> None:
        """Convert the noisy gradient of the tensors outside the heads, and the variances of its noise."""
        head_names = {name for head, _, _ in self.heads for name in (head.weight_name, head.bias_name)}
        for name in gradient.keys() - head_names:
            gradient[name] *= np.float32(self.body_scale)
            variances[name] *= self.body_scale**2

    def restore_heads(self, gradient: dict[str, Floats]) -> None:
        """Apply the transpose of `scale_gradients`, so that the step is one of descent."""
        for scaling in self.heads:
            (head, scale, center) = scaling
            weight_name, bias_name = head.weight_name, head.bias_name
            gradient[weight_name] = weight = gradient[weight_name] * np.float32(scale)
            if bias_name is None:
                weight -= np.outer(weight @ center, scaling.compute_bias_direction())
            else:
                gradient[bias_name] = gradient[bias_name] - weight @ center
