"""Runs the caller's function once for each patient, on the site's ranks, and adds the results to bounded sums.

Invariants:
- A patient adds at most one vector to each sum, on one rank. It depends only on that patient's records and the model.
- Only the first rank adds noise, once, to the sum over all ranks.
- A patient whose pass raises an exception adds nothing. The site's absence from the round would reveal that patient.
"""

import math
import secrets
import traceback
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from moefed import _native
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.metrics import convert_metrics
from moefed.torch import _compat
from moefed.torch.loop.private.estimates import NoisySum, build_length_vector, build_norm_vector
from moefed.torch.loop.private.gradient_space import Floats, GradientSpace
from moefed.torch.loop.private.isolation import Isolation, UnboundBuffers, initialize_adapters, isolate_patients
from moefed.torch.loop.private.outside_passes import OutsidePasses
from moefed.torch.model.adapters import list_saved_modules
from moefed.torch.model.binding import DTYPE_NAMES, ModelBinding
from moefed.torch.model.ranks import RankGroup
from moefed.torch.model.sharding import is_sharded
from moefed.torch.observe.routing import TokenCounter
from moefed.usage import encode_identifier

Vectors: TypeAlias = dict[str, list[tuple[int, Floats]]]
"""For each sum, one patient's values with their offsets."""
Callback: TypeAlias = Callable[[Any], Any]
MeasurePatient: TypeAlias = Callable[[Callable[[], Any]], Vectors]

ONE = [(0, np.ones(1, np.float32))]
FAILURE_SUM_NAMES = frozenset({"routing", "metrics"})
"""Every pass has one of these sums. A failed pass adds nothing else, so one more element counts those at no cost."""
MIN_FAILURE_DEVIATIONS, MAX_SUCCESS_DEVIATIONS = 5.5, 4.0


class FailedPassesError(Exception):
    """Every pass failed or, with `is_noisy`, noisy counts show that nearly all did. The caller raises `error`."""

    def __init__(self, error: Exception, *, is_noisy: bool) -> None:
        self.error, self.is_noisy = error, is_noisy


class SumSpec(NamedTuple):
    length: int
    cost_share: float
    min_norm: float = 1.0
    """A patient's vector is divided by the larger of this and its norm."""


class Measurement(Protocol):
    def observe_model(self, binding: ModelBinding, counter: TokenCounter, stack: ExitStack) -> MeasurePatient:
        """Return the function that runs one patient's callback and converts its result. `stack` ends with the pass."""

    def decode_counts(self, values: Floats) -> Floats:
        """Convert the sum "patients" to counts of successful passes, with the same deviation of the noise."""


@dataclass(frozen=True)
class GradientMeasurement:
    experts: frozenset[int]
    router_names: tuple[str, ...] = ()
    """The routers whose mean input is measured."""
    measures_norm: bool = False

    def observe_model(self, binding: ModelBinding, counter: TokenCounter, stack: ExitStack) -> MeasurePatient:
        space, inputs = GradientSpace(binding, self.experts), dict[str, list[tuple[int, Floats]]]()
        stack.enter_context(torch.enable_grad())
        # This may replay an earlier pass, which cannot run within `avoid_reentrant_checkpoints`.
        take_counts = stack.enter_context(counter.count_passes())
        stack.enter_context(_compat.avoid_reentrant_checkpoints())

        def record_input(name: str, width: int, module: Module, arguments: tuple[Any, ...]) -> None:
            if arguments and isinstance(tokens := arguments[0], Tensor) and tokens.shape[-1:] == (width,):
                directions = torch.nn.functional.normalize(tokens.detach().reshape(-1, width).float())
                inputs[name] = [(0, directions.mean(0).cpu().numpy())]

        for name in self.router_names:
            hook = partial(record_input, name, binding.get_current_tensor(name).shape[1])
            stack.enter_context(binding.locations[name].module.register_forward_pre_hook(hook))

        def measure_loss(compute_loss: Callable[[], Any]) -> Vectors:
            # The previous patient's pass may have ended with an exception.
            take_counts()
            inputs.clear()
            if not isinstance(loss := compute_loss(), Tensor) or loss.numel() != 1:
                result = f"shape {list(loss.shape)}" if isinstance(loss, Tensor) else f"type {type(loss).__name__}"
                raise InvalidInputError(f"the result of compute_loss has {result}, expected a tensor with one element")
            if not loss.requires_grad:
                raise InvalidInputError("the result of compute_loss has no gradient; check that it is not detached")
            gradients = torch.autograd.grad(loss, space.parameters, allow_unused=True)
            vectors: Vectors = {"patients": ONE, "gradient": space.list_segments(gradients)}
            if token_count := int((counts := take_counts()).sum()):
                vectors["routing"] = [(0, counts.astype(np.float32))]
                vectors["lengths"] = [(0, build_length_vector(token_count))]
            if self.measures_norm:
                norms = (it.to_dense().float().norm().item() for it in gradients if it is not None)
                vectors["norms"] = [(0, build_norm_vector(math.hypot(*norms)))]
            vectors |= inputs
            tallies[:] += 1, token_count > 0, not np.isfinite(loss.item())
            return vectors

        def log_tallies(error_type: object, *_: object) -> None:
            patient_count, routed_count, nonfinite_count = tallies
            if nonfinite_count:
                LOGGER.warning("%d of %d patients have a loss that is not finite", nonfinite_count, patient_count)
            elif error_type is None and patient_count > 1 and not routed_count:
                LOGGER.warning("no patient's loss has a gradient through an expert, so the experts get only noise")

        tallies = np.zeros(3, int)
        stack.push(log_tallies)
        return measure_loss

    def decode_counts(self, values: Floats) -> Floats:
        return values


@dataclass(frozen=True)
class MetricMeasurement:
    bounds: Mapping[str, tuple[float, float]]

    def observe_model(self, binding: ModelBinding, counter: TokenCounter, stack: ExitStack) -> MeasurePatient:
        stack.enter_context(torch.no_grad())
        lows, highs = np.array(list(self.bounds.values())).T
        nan_counts = np.zeros(len(lows), int)
        router_names = binding.locations.keys() & {it.name for it in binding.layout.gate.parts if it.role == "router"}
        routers = {binding.locations[name].module for name in router_names}
        routers |= {it for it in binding.model.modules() if _compat.get_child(it, "base_layer") in routers}

        def measure_metrics(compute_metrics: Callable[[], Any]) -> Vectors:
            # In training mode, a router is confined to the site's reserved experts. The isolation restores the flag.
            for router in routers:
                router.training = False
            if (metrics := convert_metrics(compute_metrics())).keys() != self.bounds.keys():
                raise InvalidInputError(f"compute_metrics returned {list(metrics)}, but bounds has {list(self.bounds)}")
            values = np.array([metrics[name] for name in self.bounds]).clip(lows, highs)
            centered_values = np.nan_to_num(2 * (values - lows) / (highs - lows) - 1) / np.sqrt(len(values))
            nan_counts[:] += (is_nan := np.isnan(values))
            # One mark for each missing value, or one for a complete patient, takes the norm that the values leave.
            is_marked = np.append(is_nan, not is_nan.any())
            marks = is_marked * math.sqrt(max(0, 1 - centered_values @ centered_values) / is_marked.sum())
            vector = np.concatenate([centered_values, marks]).astype(np.float32)
            return {"patients": [(0, self.encode_counts(is_nan))], "metrics": [(0, vector)]}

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


class PatientPasses:
    """Every rank builds one, and enters `provide_patients`. The first rank calls the other methods."""

    def __init__(self, model: Module, binding: ModelBinding, counter: TokenCounter, ranks: RankGroup) -> None:
        self._model, self._binding, self._counter, self._rank_index = model, binding, counter, ranks.index
        self._global_ranks = ranks.global_ranks
        self._patients: Mapping[Any, Any] = {}
        self._callback: Callback | None = None
        self.outside_passes: OutsidePasses | None = None
        """Set in differential mode."""
        self._keys: dict[bytes, Any] = {}
        self._sums: dict[str, _native.BoundedSum] = {}
        self._first_error: Exception | None = None
        self._buffers, self._adapter_seed = UnboundBuffers(binding.tensors), secrets.randbits(32)
        self._list_on_every_rank = ranks.register_operation(self._list_own_identifiers)
        self._run_on_every_rank = ranks.register_operation(self._run_own_passes)
        self._detect_on_every_rank = ranks.register_operation(self._has_own_outside_pass)
        self._hash_on_every_rank = ranks.register_operation(self._hash_own_tensors)

    @contextmanager
    def provide_patients(self, patients: Mapping[Any, Any], callback: Callback) -> Iterator[None]:
        self._patients, self._callback = patients, callback
        try:
            with self.outside_passes.hide_changes(callback) if self.outside_passes else nullcontext():
                yield
        finally:
            self._patients, self._callback, self._keys, self._sums, self._first_error = {}, None, {}, {}, None

    def check_expert_modules(self, experts: frozenset[int]) -> None:
        """A replacement has no hooks, so its expert would count no tokens and never be sent."""
        modules = set(self._model.modules())
        for _, wrapper in list_saved_modules(self._model):
            modules -= set(wrapper.original_module.modules())
        for expert, (path, module) in self._counter.expert_modules.items():
            if expert in experts and module not in modules and ".original_module" not in path:
                raise ModelMismatchError(
                    f"module {path} was replaced after the Site was opened, as by peft's modules_to_save, so its "
                    "tokens cannot be counted; nothing was charged. Replace modules before you open the Site"
                )

    def has_outside_pass(self) -> bool:
        """Return whether any rank has observed another pass, such as a validation."""
        return any(self._detect_on_every_rank())

    def _has_own_outside_pass(self) -> bool:
        return self.outside_passes is not None and self.outside_passes.has_observed_pass

    def list_diverged_tensors(self, includes_parameters: bool) -> list[str]:
        """Describe each floating-point tensor of the layout that differs from the first rank's."""
        if len(self._global_ranks) == 1:
            return []
        expected, *others = self._hash_on_every_rank(includes_parameters)
        return [
            f"tensor {path} of rank {rank}"
            for rank, checksums in zip(self._global_ranks[1:], others, strict=True)
            for path, checksum in checksums.items()
            if checksum != expected.get(path, checksum)
        ]

    def _hash_own_tensors(self, includes_parameters: bool) -> dict[str, int]:
        tensors = {it.path: self._binding.get_current_tensor(name) for name, it in self._binding.locations.items()}
        return {
            path: zlib.crc32(it.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy().data)
            for path, it in tensors.items()
            if it.dtype in DTYPE_NAMES and (includes_parameters or not isinstance(it, torch.nn.Parameter))
        }

    def assign_ranks(self) -> dict[bytes, int]:
        """Return each patient's rank. Ranks may hold the same patients or different ones."""
        holders: dict[bytes, list[int]] = {}
        for rank, identifiers in enumerate(self._list_on_every_rank()):
            for identifier in identifiers:
                holders.setdefault(identifier, []).append(rank)
        return {identifier: ranks[zlib.crc32(identifier) % len(ranks)] for identifier, ranks in holders.items()}

    def _list_own_identifiers(self) -> list[bytes]:
        if not isinstance(self._patients, Mapping):
            raise InvalidInputError(
                f"patients has type {type(self._patients).__name__}, expected a mapping from each patient's identifier "
                "to all of that patient's records"
            )
        if any(map(is_sharded, self._model.parameters())):
            raise ModelMismatchError("a private step supports DistributedDataParallel, but no sharded parameters")
        if any(isinstance(module, torch.nn.SyncBatchNorm) and module.training for module in self._model.modules()):
            raise ModelMismatchError("SyncBatchNorm in training mode would mix the ranks' patients; call its eval()")
        self._keys = {encode_identifier(key): key for key in self._patients}
        if len(self._keys) < len(self._patients):
            raise InvalidInputError('patients has two keys for one identifier, such as 7 and "7"; join their records')
        return list(self._keys)

    def compute_noisy_sums(
        self,
        charge: _native.Charge,
        ranks: dict[bytes, int],
        measurement: Measurement,
        specs: dict[str, SumSpec],
        max_cost: int | None = None,
    ) -> dict[str, NoisySum]:
        """`charge` was planned for the keys of `ranks`. No patient weighs more than one of `max_cost`."""
        costs: dict[int, dict[bytes, int]] = {}
        for (identifier, rank), cost in zip(ranks.items(), charge.costs, strict=True):
            if cost:
                costs.setdefault(rank, {})[identifier] = min(cost, max_cost or cost)
        failure_names = self._list_failure_sums(specs)
        specs = {name: it._replace(length=it.length + (name in failure_names)) for name, it in specs.items()}
        rank_results = self._run_on_every_rank(costs, measurement, specs, self._adapter_seed)
        errors = [error for _, rank_errors in rank_results for error in rank_errors]
        if errors and len(errors) == sum(map(len, costs.values())):
            error = self._first_error or InvalidInputError(f"every patient's pass failed, the first with {errors[0]}")
            raise FailedPassesError(error, is_noisy=False) if failure_names else error
        if errors:
            LOGGER.warning("%d patients add nothing: their passes failed, the first with %s", len(errors), errors[0])
        for exported_sums, _ in rank_results:
            for name, values in exported_sums.items():
                self._sums[name].add_values(values)
        results = {name: charge.add_noise(self._sums.pop(name)) for name in specs}
        sums = {
            name: NoisySum(np.frombuffer(data, np.float32), deviation) for name, (data, deviation) in results.items()
        }
        for name in failure_names:
            (totals, deviation), (counts, count_deviation) = sums[name], sums["patients"]
            failure_count, sums[name] = totals[-1], NoisySum(totals[:-1], deviation)
            success_count = measurement.decode_counts(counts).max()
            has_successes = success_count > min(failure_count, MAX_SUCCESS_DEVIATIONS * count_deviation)
            if failure_count > max(0.5, MIN_FAILURE_DEVIATIONS * deviation) and not has_successes:
                message = f"by a noisy count, most patients' passes failed; the first errors are {errors[:1]}"
                raise FailedPassesError(self._first_error or InvalidInputError(message), is_noisy=True)
        return sums

    def _list_failure_sums(self, specs: Mapping[str, SumSpec]) -> frozenset[str]:
        """In differential mode, a few successes among many failures must not decide whether the site takes part."""
        return FAILURE_SUM_NAMES.intersection(specs if self.outside_passes else ())

    def _run_own_passes(
        self, costs: dict[int, dict[bytes, int]], measurement: Measurement, specs: dict[str, SumSpec], adapter_seed: int
    ) -> tuple[dict[str, bytes], list[str]]:
        """Return the sums, except on the first rank, and the error of each patient whose pass failed."""
        self._buffers.check_values()
        initialize_adapters(self._binding.tensors.adapter_set.adapters, adapter_seed)
        with isolate_patients(self._model, self._callback) as isolation:
            while True:
                errors = self._sum_patients(costs.get(self._rank_index, {}), measurement, specs, isolation)
                if not isolation.detect_untracked_writes():
                    break
        return {name: total.export_values() for name, total in self._sums.items() if self._rank_index > 0}, errors

    def _sum_patients(
        self, costs: dict[bytes, int], measurement: Measurement, specs: dict[str, SumSpec], isolation: Isolation
    ) -> list[str]:
        self._sums = sums = {name: _native.BoundedSum(*spec) for name, spec in specs.items()}
        self._first_error, errors = None, []
        with ExitStack() as stack:
            measure_patient = measurement.observe_model(self._binding, self._counter, stack)
            for identifier, cost in costs.items():
                isolation.begin_patient(identifier)
                try:
                    vectors = measure_patient(partial(self._run_callback, identifier))
                except Exception as error:
                    # The frames would keep the patient's activations, as after running out of memory.
                    traceback.clear_frames(error.__traceback__)
                    self._first_error = self._first_error or error
                    errors.append(repr(error))
                    vectors = {name: [(specs[name].length - 1, ONE[0][1])] for name in self._list_failure_sums(specs)}
                for name in sums.keys() & vectors.keys():
                    sums[name].add_patient(cost, vectors.pop(name))
        return errors

    def _run_callback(self, identifier: bytes) -> Any:
        assert self._callback is not None
        return self._callback(self._patients[self._keys[identifier]])
