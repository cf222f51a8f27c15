"""What the worker derives from one patient's callback: a vector for each sum. Exact tallies go only to the log."""

import math
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from typing import Any, ClassVar, NamedTuple, Protocol, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from moefed._state_files import LOGGER
from moefed.cohort import Scores
from moefed.errors import InvalidInputError
from moefed.metrics import convert_metrics
from moefed.torch import _compat
from moefed.torch.loop.fit import ErrorCounter
from moefed.torch.loop.private.bounded_sum import Segments
from moefed.torch.loop.private.clipping import ERROR_BUCKETS, build_error_vector, compute_clipped_share
from moefed.torch.loop.private.estimates import build_length_vector
from moefed.torch.loop.private.gradient_space import Floats, GradientSpace, PartView, compute_norm
from moefed.torch.loop.private.output_errors import OutputErrors
from moefed.torch.loop.private.patient_gradient import compute_gradients
from moefed.torch.loop.private.scaling import Head, Scaling, build_head_vector, compute_mean_direction
from moefed.torch.loop.private.worker_model import WorkerModel

Vectors: TypeAlias = dict[str, Segments | tuple[Segments, float]]
"""The segments of each sum, and optionally the weight that multiplies them once their norm is bounded."""
MeasurePatient: TypeAlias = Callable[[Callable[[], Any]], Vectors]

ONE = [(0, np.ones(1, np.float32))]
MIN_ERROR_NORM = 1e-6
"""A lower norm may be only the rounding error of zero."""
MAX_CLIPPED_SHARE = 0.25


class Measurement(Protocol):
    is_training: ClassVar[bool]
    """Without it, the whole model is in evaluation mode. With it, only the modules that keep statistics are."""

    def observe_model(self, model: WorkerModel, stack: ExitStack) -> MeasurePatient:
        """Return the function that runs one patient's callback and converts its result. `stack` ends with the pass."""

    def decode_counts(self, values: Floats) -> Floats:
        """Convert the sum "patients" to counts of successful passes, with the same deviation of the noise."""


@dataclass(frozen=True)
class GradientMeasurement:
    is_training: ClassVar[bool] = True
    experts: frozenset[int]
    router_names: tuple[str, ...] = ()
    """The routers whose mean input is measured."""
    heads: tuple[Head, ...] = ()
    """The heads whose inputs are measured."""
    scaling: Scaling = field(default_factory=Scaling)
    clip_norm: float = math.inf
    """A gradient's weight is the norm of its error over this, and at most 1."""

    def observe_model(self, model: WorkerModel, stack: ExitStack) -> MeasurePatient:
        binding, counter = model.binding, model.counter
        space, inputs = GradientSpace(binding, self.experts), dict[str, Segments]()
        stack.enter_context(torch.enable_grad())
        # This may replay an earlier pass, which cannot run within `avoid_reentrant_checkpoints`.
        take_counts = stack.enter_context(counter.count_passes())
        stack.enter_context(_compat.avoid_reentrant_checkpoints())
        stack.enter_context(_compat.keep_class_weights())
        output_errors = OutputErrors(model.module, stack)
        stack.enter_context(model.module.register_forward_hook((error_counter := ErrorCounter()).observe_outputs))

        def record_input(
            name: str, width: int, build_vector: Callable[[Tensor], Floats], _: Module, arguments: tuple[Any, ...]
        ) -> None:
            if arguments and isinstance(tokens := arguments[0], Tensor) and tokens.shape[-1:] == (width,):
                inputs[name] = [(0, build_vector(tokens.detach().reshape(-1, width).float()))]

        for name in self.router_names:
            hook = partial(record_input, name, binding.get_current_tensor(name).shape[1], compute_mean_direction)
            stack.enter_context(binding.locations[name].module.register_forward_pre_hook(hook))
        for head in self.heads:
            hook = partial(record_input, head.statistic_name, head.width, build_head_vector)
            stack.enter_context(model.module.get_submodule(head.module_path).register_forward_pre_hook(hook))

        def measure_loss(compute_loss: Callable[[], Any]) -> Vectors:
            # The previous patient's pass may have ended with an exception.
            take_counts()
            inputs.clear()
            output_errors.clear_outputs()
            error_counter.take_error_share()
            if not isinstance(loss := compute_loss(), Tensor) or loss.numel() != 1:
                result = f"shape {list(loss.shape)}" if isinstance(loss, Tensor) else f"type {type(loss).__name__}"
                raise InvalidInputError(f"the result of compute_loss has {result}, expected a tensor with one element")
            if not loss.requires_grad:
                raise InvalidInputError("the result of compute_loss has no gradient; check that it is not detached")
            gradients, errors = compute_gradients(loss, output_errors.take_edges(loss), space)
            error_norm = compute_norm(errors or gradients.values())
            self.scaling.scale_gradients(binding, gradients)
            error_counts[:] += (error_vector := build_error_vector(error_norm))
            vectors: Vectors = {"patients": ONE, "errors": [(0, error_vector)]}
            vectors["gradient"] = space.list_segments(gradients), error_norm / self.clip_norm
            if token_count := int((counts := take_counts()).sum()):
                vectors["routing"] = [(0, counts.astype(np.float32))]
                vectors["lengths"] = [(0, build_length_vector(token_count))]
            if (error_share := error_counter.take_error_share()) is not None:
                vectors["fit"] = [(0, np.array([2 * error_share - 1], np.float32))]
            vectors |= inputs
            tallies[:] += 1, token_count > 0, not np.isfinite(loss.item()), error_norm < MIN_ERROR_NORM
            return vectors

        def log_tallies(error_type: object, *_: object) -> None:
            patient_count, routed_count, nonfinite_count, zero_count = tallies
            if nonfinite_count:
                LOGGER.warning("%d of %d patients have a loss that is not finite", nonfinite_count, patient_count)
            elif 2 * zero_count > patient_count:
                LOGGER.warning(
                    "%d of %d patients have a zero gradient, and spend budget on noise. compute_loss sees one patient, "
                    "so a loss that compares patients, such as Cox's or a contrastive one, cannot train",
                    zero_count,
                    patient_count,
                )
            elif error_type is None and patient_count > 1 and not routed_count:
                LOGGER.warning("no patient's loss has a gradient through an expert, so the experts get only noise")
            elif (clipped_share := compute_clipped_share(error_counts, self.clip_norm)) > MAX_CLIPPED_SHARE:
                LOGGER.warning(
                    "clipping removed %.0f%% of the sum of the patients' errors, which weakens class weights and "
                    "calibration. If this recurs, too few patients have large errors to detect them under the noise",
                    100 * clipped_share,
                )

        tallies, error_counts = np.zeros(4, int), np.zeros(len(ERROR_BUCKETS))
        stack.push(log_tallies)
        return measure_loss

    def decode_counts(self, values: Floats) -> Floats:
        return values


@dataclass(frozen=True)
class MetricMeasurement:
    is_training: ClassVar[bool] = False
    bounds: Mapping[str, tuple[float, float]]
    scores: Mapping[str, Scores] = field(default_factory=dict)
    """Each has the sum scores/NAME, and the metric NAME/brier in `bounds`."""

    def observe_model(self, model: WorkerModel, stack: ExitStack) -> MeasurePatient:
        stack.enter_context(torch.no_grad())
        lows, highs = np.array(list(self.bounds.values())).T
        nan_counts = np.zeros(len(lows), int)

        def measure_metrics(compute_metrics: Callable[[], Any]) -> Vectors:
            results, vectors = compute_metrics(), Vectors()
            for name, scores in self.scores.items():
                vector, brier_score = scores._encode_records((results := dict(results)).pop(name, None))
                vectors[f"scores/{name}"], results[f"{name}/brier"] = [(0, vector)], brier_score
            if (metrics := convert_metrics(results)).keys() != self.bounds.keys():
                raise InvalidInputError(f"compute_metrics returned {list(metrics)}, but bounds has {list(self.bounds)}")
            values = np.array([metrics[name] for name in self.bounds]).clip(lows, highs)
            centered_values = np.nan_to_num(2 * (values - lows) / (highs - lows) - 1) / np.sqrt(len(values))
            nan_counts[:] += (is_nan := np.isnan(values))
            # One mark for each missing value, or one for a complete patient, takes the norm that the values leave.
            is_marked = np.append(is_nan, not is_nan.any())
            marks = is_marked * math.sqrt(max(0, 1 - centered_values @ centered_values) / is_marked.sum())
            vector = np.concatenate([centered_values, marks]).astype(np.float32)
            return vectors | {"patients": [(0, self.encode_counts(is_nan))], "metrics": [(0, vector)]}

        @stack.callback
        def log_nan_counts() -> None:
            for name, count in zip(self.bounds, nan_counts, strict=True):
                if count:
                    LOGGER.warning("metric %r is NaN for %d patients, whom its mean leaves out", name, count)

        return measure_metrics

    @property
    def count_weight(self) -> float:
        """What a patient adds to one of the results of `decode_counts`."""
        return 2 / (1 + math.sqrt(len(self.bounds)))

    def encode_counts(self, is_nan: NDArray[np.bool_]) -> Floats:
        """Return a unit vector: a sign for each metric, and a constant. Their ratio minimizes the counts' noise."""
        signs = np.where(is_nan, -1, 1) * len(self.bounds) ** -0.25
        return np.array([*signs, 1], np.float32) * np.float32(math.sqrt(self.count_weight / 2))

    def decode_counts(self, values: Floats) -> Floats:
        """Return two rows: for each metric, the patients with a value and those without."""
        differences = values[:-1] * len(self.bounds) ** 0.25
        counts: Floats = (values[-1] + np.stack([differences, -differences])) * math.sqrt(self.count_weight / 2)
        return counts


class VectorLayout(NamedTuple):
    length: int
    views: dict[str, PartView]
    noise_fractions: dict[str, float]
    """Of every part that the vector changes."""


def describe_vector(model: WorkerModel, experts: frozenset[int]) -> VectorLayout:
    space = GradientSpace(model.binding, experts)
    noise_fractions = {name: space.get_noise_fraction(name) for name in space.part_names}
    return VectorLayout(space.length, space.locate_parts(), noise_fractions)


def convert_to_parts(model: WorkerModel, experts: frozenset[int], names: set[str], vector: Floats) -> dict[str, Floats]:
    return dict(GradientSpace(model.binding, experts).iterate_parts(names, vector))
