"""Detects that a copy of the weights from before the last load has reached the model. See journal/stale-copies.md.

Training on a site's own data also undoes part of a load, so the delta alone proves nothing. The detector keeps a sample
of every parameter. It refuses the use of an outdated copy as an anchor (`anchors`), and a return to earlier values in a
write that is not known to be training (`write_sources`).
It also refuses any move towards earlier values, however small, of the experts that the site has never trained.
A site without samples of the study's first versions cannot recognize those, so it refuses any write before training.
Sampling never synchronizes with the device.
"""

import math
import zipfile
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from moefed._state_files import replace_file
from moefed.errors import InvalidInputError
from moefed.torch import _compat
from moefed.torch.model.adapter_copies import AdapterCopyDetector
from moefed.torch.model.anchors import AnchorObserver
from moefed.torch.model.optimizer_steps import add_step_observer, remove_step_observer
from moefed.torch.model.sharding import is_sharded
from moefed.torch.model.weight_copies import RELATIVE_TOLERANCE, find_outdated_copies, is_outdated
from moefed.torch.model.weight_sampler import WeightSampler
from moefed.torch.model.write_sources import WriteSources

HISTORY_FILE_NAME = "weight-samples-1.npz"
"""The name includes the version of the file format."""
MAX_HISTORY_LENGTH = 16
FIRST_WRITE_COUNT = 3
"""The intervals that cover the first step, whether an optimizer writes inside its `step` or after an inner one's."""
MIN_REGRESSION_LENGTH = 64
MIN_REVERSED_SHARE = 0.1
MIN_CORRELATION = 0.7
MAX_UNRELATED_CORRELATION = 0.3
MIN_SIGN_AGREEMENT = 0.1
MIN_SIGN_DEVIATIONS = 6.0
MIN_IDLE_SIGN_AGREEMENT = 0.8
REMEDY = (
    "Create everything that copies the weights inside the round (a master-weight optimizer, a DeepSpeed engine, a "
    "weight average, a proximal anchor, an adapter, a schedule-free optimizer), and restore no checkpoint from an "
    "earlier round"
)


class StaleCopyDetector:
    """`get_parameters` returns the model's current parameters that the cluster merges."""

    def __init__(
        self,
        get_parameters: Callable[[], Mapping[str, Tensor]],
        state_directory: Path,
        first_version: int = 0,
        adapter_copies: AdapterCopyDetector | None = None,
    ) -> None:
        self._first_version, self._adapter_copies = first_version, adapter_copies
        self._get_parameters = get_parameters
        self._path = state_directory / HISTORY_FILE_NAME
        self._initial = self._own_change = torch.zeros(0)
        """The sample from before the first load, and what the site's last training changed: no reversal if repeated."""
        self._stored_initial = torch.zeros(0)
        """The `_initial` of the process that loaded `_last_version`."""
        self._replaced_checkpoint: Tensor | None = None
        """The sample from before the first load, while it is a checkpoint of the loaded version."""
        self._history: list[Tensor] = []
        """The samples that loads wrote, oldest first."""
        self._has_first_version = False
        """Whether `_history` begins with the study's first version."""
        self._last_version = -1
        self._has_passed = False
        """Whether a round's training has passed the check."""
        self._is_resumed = False
        """Whether an earlier process began this round, so that a checkpoint may be of this round."""
        self._is_observing = False
        self._anchors = AnchorObserver()
        self._sources: WriteSources | None = None
        self._gradient_handles: list[RemovableHandle] = []
        with suppress(OSError, EOFError, ValueError, zipfile.BadZipFile), np.load(self._path) as archive:
            # Release 0.2.0 stored the samples alone.
            has_first_version, self._last_version, has_passed = map(int, archive.get("coverage", (1, -1, 1)))
            if max(self._last_version, 0) >= first_version:
                self._own_change, *self._history = torch.from_numpy(archive["samples"])
                self._has_first_version, self._has_passed = bool(has_first_version), bool(has_passed)
                self._stored_initial = torch.from_numpy(archive.get("initial", np.zeros(0)))

    @property
    def is_before_first_load(self) -> bool:
        return len(self._initial) == 0

    @property
    def last_version(self) -> int:
        """The version of the last load, by this process or an earlier one, or -1."""
        return self._last_version

    @property
    def loaded_parameter_ids(self) -> set[int]:
        return self._sampler.parameter_ids

    def stop_observing(self) -> None:
        self._is_observing = False
        remove_step_observer(self)
        self._anchors.stop_observing()
        if self._sources is not None:
            self._sources.release_masters()
        self._remove_gradient_hooks()

    def _remove_gradient_hooks(self) -> None:
        while self._gradient_handles:
            self._gradient_handles.pop().remove()

    @contextmanager
    def record_load(
        self, version: int, model: torch.nn.Module | None = None, replaces_checkpoint: bool = False
    ) -> Iterator[None]:
        """Pass `model` if the site's own loop will train it, which may then use an anchor.

        `replaces_checkpoint` is true if the first load replaces an earlier run's training on `version`.
        """
        self.stop_observing()
        self._sampler = WeightSampler(self._get_parameters())
        replaced = self._sampler.read_sample().cpu()
        if len(self._own_change) != len(replaced):
            self._own_change, self._history = torch.zeros_like(replaced), []
            self._has_first_version = self._has_first_version or version == self._first_version
        if self._replaced_checkpoint is not None and version != self._last_version:
            self._initial, self._replaced_checkpoint = self._replaced_checkpoint, None
        if len(self._initial) != len(replaced):
            self._replaced_checkpoint = None
            if replaces_checkpoint and version == self._last_version and len(self._stored_initial) == len(replaced):
                self._replaced_checkpoint, replaced = replaced, self._inherit_initial_sample(replaced)
            self._initial = replaced
            self._is_resumed = self._has_passed
        elif self._history and not torch.equal(replaced, self._history[-1]):
            self._own_change = (replaced - self._history[-1]).nan_to_num(0, 0, 0)
        self._is_resumed &= version == self._last_version
        self._last_version = version
        if self._adapter_copies is not None:
            self._adapter_copies.record_load(version)
        yield
        self._last_sample = self._sampler.read_sample()
        loaded = self._last_sample.cpu()
        if self._adapter_copies is not None:
            self._adapter_copies.record_base(loaded)
        if not self._history or not torch.equal(loaded, self._history[-1]):
            self._history.append(loaded)
        if len(self._history) > MAX_HISTORY_LENGTH:
            del self._history[1 : MAX_HISTORY_LENGTH // 2 : 2]
        self._save_history(self._own_change)
        [direction] = _remove_components([[self._initial, *self._history][-2] - loaded], [self._own_change])
        self._reversal_direction = direction.to(self._last_sample.device)
        self._first_writes: list[Tensor] = []
        """Each write is a pair of samples, from before and after an interval."""
        self._extreme_writes = self._last_sample.expand(2, 2, -1)
        """Of the later writes, the largest one, and the one that goes farthest in `_reversal_direction`."""
        self._has_optimizer = False
        self._start_sample: Tensor | None = None
        """The sample at the round's first gradient or step."""
        earlier_samples = [self._initial, replaced, *self._history[:-1]]
        self._sources = WriteSources(self._sampler, self._last_sample, [self._initial, replaced, loaded])
        parameters: Any = self._sampler.parameters
        self._gradient_handles = [
            parameter.register_post_accumulate_grad_hook(partial(self._observe_gradient, name))
            for name, parameter in parameters.items()
            if parameter.requires_grad
        ]
        copies = []
        if model is not None:
            copies = find_outdated_copies(self._sampler, loaded, earlier_samples, list(model.parameters()))
        self._anchors = AnchorObserver(parameters.values(), copies)
        self._is_observing = True
        add_step_observer(self)

    def _inherit_initial_sample(self, checkpoint: Tensor) -> Tensor:
        """The checkpoint is not outdated, but the run that trained it may have used a copy of its initial weights."""
        trainable_rows = ((name, None) for name, it in self._sampler.parameters.items() if it.requires_grad)
        return torch.where(self._sampler.select_rows(trainable_rows), self._stored_initial, checkpoint)

    def _observe_gradient(self, name: str, parameter: Tensor) -> None:
        assert self._sources is not None
        self._observe_start()
        self._sources.observe_gradient(name, parameter)

    def _observe_start(self) -> None:
        self._anchors.has_gradient = True
        if self._start_sample is None:
            self._start_sample = self._sampler.read_sample()

    def _save_history(self, own_change: Tensor) -> None:
        """A restarted process may restore a checkpoint of this one."""
        with replace_file(self._path) as file:
            coverage = np.array([self._has_first_version, self._last_version, self._has_passed])
            samples = torch.stack([own_change, *self._history]).numpy()
            np.savez(file, samples=samples, coverage=coverage, initial=self._initial.numpy())

    def observe_manual_step(self) -> None:
        """End an interval, unless optimizer steps do that."""
        self._anchors.stop_if_copies_are_freed()
        if self._is_observing and not self._has_optimizer:
            self._observe_weights(is_training=False)

    def observe_step(self, optimizer: torch.optim.Optimizer, has_stepped: bool) -> None:
        assert self._sources is not None
        if self._adapter_copies is not None:
            self._adapter_copies.observe_step(optimizer, has_stepped)
        if _compat.is_initializing_optimizer():
            return
        self._observe_start()
        self._remove_gradient_hooks()
        self._observe_weights(is_training=self._sources.is_training_step(optimizer) and has_stepped)
        if has_stepped:
            self._has_optimizer = True
            self._anchors.stop_if_copies_are_freed()

    def _observe_weights(self, is_training: bool) -> None:
        """End an interval in which the weights may have been written."""
        assert self._sources is not None
        sample = self._sampler.read_sample()
        if len(sample) != len(self._last_sample):
            return
        previous_sample, self._last_sample = self._last_sample.to(sample.device), sample
        if is_training:
            return
        write = torch.stack([self._sources.exclude_master_writes(previous_sample, sample), sample])
        if len(self._first_writes) < FIRST_WRITE_COUNT:
            self._first_writes.append(write)
            return
        self._reversal_direction = self._reversal_direction.to(sample.device)
        writes = torch.cat([self._extreme_writes.to(sample.device), write[None]])
        changes = writes[:, 1] - writes[:, 0]
        scores = torch.stack([changes.square(), changes * self._reversal_direction]).nansum(2)
        self._extreme_writes = writes.index_select(0, scores.argmax(1))

    def find_changed_parameter(self) -> str | None:
        """Return a parameter that no longer has the values of the last load."""
        return next(iter(self.list_changed_parameters()), None)

    def list_changed_parameters(self) -> list[str]:
        sample = WeightSampler(self._get_parameters()).read_sample()
        return self._list_changed_parameters(sample.cpu())

    def has_replaced_weights(self, parameter_ids: Container[int] | None = None) -> bool:
        """Return whether a parameter, of `parameter_ids` if given, was written before the round's first gradient.

        It involves no other rank, so it examines only the parameter objects of the last load.
        """
        start = (self._sampler.read_sample() if self._start_sample is None else self._start_sample).cpu()
        loaded, parameters = self._history[-1], self._sampler.parameters
        slices = self._select_written_slices(loaded, start) if len(start) == len(loaded) else {}
        names = (name for name in slices if parameter_ids is None or id(parameters[name]) in parameter_ids)
        return any(is_outdated(start[slices[name]], loaded[slices[name]]) for name in names)

    def has_written_parameter(self, sampler: WeightSampler, sample: Tensor, parameter_ids: Container[int]) -> bool:
        """Like `has_replaced_weights`, but also for the objects of `load_state_dict(assign=True)` in `sampler`.

        `sample` is that sampler's, from before the round's first step.
        """
        loaded, loaded_slices = self._history[-1], dict(self._sampler.iterate_slices())
        for name, elements in sampler.iterate_slices():
            new, old = sampler.parameters[name], self._sampler.parameters.get(name)
            if old is None or old is new or id(new) not in parameter_ids or is_sharded(old) or is_sharded(new):
                continue
            values, loaded_values = sample[elements], loaded[loaded_slices[name]]
            if old.dtype == new.dtype and len(values) == len(loaded_values) and is_outdated(values, loaded_values):
                return True
        return self.has_replaced_weights(parameter_ids)

    def _list_changed_parameters(self, sample: Tensor) -> list[str]:
        is_comparable = len(sample) == len(self._history[-1])
        return list(self._select_written_slices(self._history[-1], sample)) if is_comparable else []

    def check_weights(self, idle_rows: Iterable[tuple[str, int | None]] = (), checks_start: bool = True) -> None:
        """`idle_rows` are those of the experts that the site has never trained, as for `select_rows`.

        `checks_start` is false if an adapter's initialization has written to the weights.
        """
        # `load_state_dict(assign=True)` replaces the parameters themselves.
        loaded_ids, self._sampler = self._sampler.parameter_ids, WeightSampler(self._get_parameters())
        trained = self._sampler.read_sample().cpu()
        if loaded_ids != self._sampler.parameter_ids:
            self._start_sample = trained
        # The length changes if the model was sharded during the round.
        if len(trained) != len(self._last_sample):
            return
        if name := self._anchors.find_anchored_parameter():
            raise InvalidInputError(
                f"parameter {name} was trained on its difference from a copy made before this round's version was "
                f"loaded, so its delta would undo other sites' training; nothing was sent. {REMEDY}"
            )
        if self._adapter_copies is not None and (name := self._adapter_copies.find_outdated_matrix()):
            raise InvalidInputError(
                f"parameter {name} was written from a copy of an earlier round's adapter, so that round's training "
                f"would be merged again; nothing was sent. {REMEDY}"
            )
        name = self._find_stale_write(trained) or self._find_initial_weights(trained)
        if name := name or self._find_idle_reversal(trained, self._sampler.select_rows(idle_rows)):
            raise InvalidInputError(
                f"parameter {name} moved back to values from before this round's version was loaded, so its delta "
                f"would undo other sites' training; nothing was sent. {REMEDY}"
            )
        if checks_start and self._start_sample is not None and not (self._has_first_version or self._is_resumed):
            self._check_start(self._start_sample.cpu())
        if not torch.equal(trained, self._history[-1]):
            self._has_passed = True
            self._save_history((trained - self._history[-1]).nan_to_num(0, 0, 0))

    def _check_start(self, start_sample: Tensor) -> None:
        if name := next(iter(self._list_changed_parameters(start_sample)), None):
            raise InvalidInputError(
                f"parameter {name} was overwritten before the round's first backward pass, and the state directory is "
                f"too recent to tell whether with an earlier version; nothing was sent. {REMEDY}. Make any other "
                "change of the weights after the first step"
            )

    def _select_written_slices(self, before: Tensor, after: Tensor) -> dict[str, slice]:
        """A conversion to half precision is no write, although it rounds small changes back to earlier values."""
        return {
            name: elements
            for name, elements in self._sampler.iterate_slices()
            if not torch.equal(before[elements], after[elements])
            and not torch.equal(before[elements].to(self._sampler.parameters[name].dtype).float(), after[elements])
        }

    def _find_stale_write(self, trained: Tensor) -> str | None:
        sources = self._sources
        assert sources is not None
        last_write = torch.stack([sources.exclude_master_writes(self._last_sample.cpu(), trained), trained])
        descended = {
            name for name, it in self._sampler.iterate_slices() if sources.has_only_descended(name, trained[it])
        }
        for before, after in (write.cpu() for write in [*self._first_writes, *self._extreme_writes, last_write]):
            if torch.equal(before, after):
                continue
            slices = {
                name: it for name, it in self._select_written_slices(before, after).items() if name not in descended
            }
            for earlier in [self._initial, *self._history[:-1]]:
                name = self._find_restored_parameter(slices, after, earlier)
                if name := name or self._find_reversal(slices, before, after, earlier):
                    return name
        return None

    def _find_restored_parameter(self, slices: Mapping[str, slice], after: Tensor, earlier: Tensor) -> str | None:
        for name, elements in slices.items():
            values = after[elements]
            if torch.equal(values, earlier[elements]) and is_outdated(values, self._history[-1][elements]):
                return name
        return None

    def _find_reversal(self, slices: Mapping[str, slice], before: Tensor, after: Tensor, earlier: Tensor) -> str | None:
        """Regress a write on the direction to `earlier`, apart from the site's own changes and from weight decay."""
        if sum(elements.stop - elements.start for elements in slices.values()) < MIN_REGRESSION_LENGTH:
            return None
        loaded = self._history[-1]
        vectors = torch.stack([after - before, earlier - loaded, self._own_change, before - loaded, loaded])
        vectors = torch.cat([vectors[:, elements] for elements in slices.values()], 1).double().nan_to_num(0, 0, 0)
        # The curvature of a smooth trajectory resembles a return to its older points, although it leads away from them.
        is_older = len(self._history) > 2 and earlier is not self._history[-2]
        if is_older and vectors[0] @ vectors[1] <= 0:
            return None
        write, direction = _remove_components(list(vectors[:2]), list(vectors[2:]))
        if (distance := _compute_norm(direction)) <= RELATIVE_TOLERANCE * _compute_norm(vectors[-1]):
            return None
        if write @ direction / distance <= max(MIN_REVERSED_SHARE * distance, MIN_CORRELATION * _compute_norm(write)):
            return None
        return max(slices, key=lambda name: float(torch.dist(before[slices[name]], after[slices[name]])))

    def _find_idle_reversal(self, trained: Tensor, is_idle: Tensor) -> str | None:
        """Test the signs of the idle experts' deltas, apart from weight decay. No gradient of the data is in them."""
        rounded = self._history[-1].clone()
        for name, elements in self._sampler.iterate_slices():
            rounded[elements] = rounded[elements].to(self._sampler.parameters[name].dtype)
        is_moved = is_idle & (trained != rounded)
        for earlier in [self._initial, *self._history[:-1]]:
            is_tested = is_moved & (earlier != rounded)
            loaded = rounded[is_tested].double()
            delta, direction = _remove_components([it[is_tested] - loaded for it in (trained, earlier)], [loaded])
            if (
                len(loaded) >= MIN_REGRESSION_LENGTH
                and _compute_norm(direction) > RELATIVE_TOLERANCE * _compute_norm(loaded)
                and (delta * direction).sign().mean() >= MIN_IDLE_SIGN_AGREEMENT
            ):
                return next(name for name, elements in self._sampler.iterate_slices() if is_tested[elements].any())
        return None

    def _find_initial_weights(self, trained: Tensor) -> str | None:
        """Test the delta's signs against the site's random initial weights, on which correct training never depends."""
        agreements: dict[str, float] = {}
        element_count = 0
        for name, elements in self._sampler.iterate_slices():
            initial, loaded = self._initial[elements].double(), self._history[-1][elements].double()
            centered = initial - initial.mean()
            correlation = torch.cosine_similarity(centered, loaded - loaded.mean(), 0)
            # Nothing correlates with a constant tensor, not even the result of training it.
            if (loaded != loaded[:1]).any() and abs(correlation) < MAX_UNRELATED_CORRELATION:
                signs = (centered * (trained[elements] - loaded)).sign()
                agreements[name] = float(signs.sum())
                element_count += int(signs.count_nonzero())
        threshold = max(MIN_SIGN_AGREEMENT * element_count, MIN_SIGN_DEVIATIONS * math.sqrt(element_count))
        return max(agreements, key=agreements.__getitem__) if sum(agreements.values()) > threshold else None


def _compute_norm(vector: Tensor) -> float:
    return math.sqrt(vector @ vector)


def _remove_components(vectors: Sequence[Tensor], components: Sequence[Tensor]) -> list[Tensor]:
    """Return the parts of `vectors` that are orthogonal to all `components`, by Gram-Schmidt."""
    remaining = [*components, *vectors]
    for _ in components:
        component, *remaining = remaining
        if squared_norm := float(component @ component):
            remaining = [vector - component * (vector @ component / squared_norm) for vector in remaining]
    return remaining
