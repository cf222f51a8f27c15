"""What the callbacks of the transformers `Trainer` and of Lightning share.

A framework begins each run anew: with the first rows of the same order, the same random numbers and an empty optimizer.
`FrameworkRun` makes a round's run continue the previous round's instead, and keeps validation within the deadline.
"""

import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sized
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer
from torch.utils.data import BatchSampler, DistributedSampler, RandomSampler, SequentialSampler

from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.torch._compat import map_leaves
from moefed.torch.loop.data_pass import DataPass
from moefed.torch.loop.training_round import TrainingRound

DEFAULT_ID_COLUMN = "patient_id"
COMPARED_ROW_COUNT = 8
PassFactory = Callable[[int, bool], DataPass]
"""Takes `row_count` and `is_shuffled`."""


class _PassSampler:
    """Replaces the sampler of `batch_sampler`, which yields each row once, with the site's pass."""

    def __init__(self, get_pass: PassFactory, batch_sampler: Any, batch_count: int, shard_count: int) -> None:
        """An outer sampler deals the batches to `shard_count` ranks, each of which receives `batch_count`."""
        self._batch_sampler, self.original = batch_sampler, batch_sampler.sampler
        is_distributed = isinstance(self.original, DistributedSampler)
        self._rank: int = self.original.rank if is_distributed else 0
        self._rank_count: int = self.original.num_replicas if is_distributed else 1
        self.data_pass = get_pass(
            len(self.original.dataset if is_distributed else self.original),
            self.original.shuffle if is_distributed else isinstance(self.original, RandomSampler),
        )
        self._step_row_count = batch_sampler.batch_size * self._rank_count * shard_count
        self._remaining_batch_count = batch_count - self.data_pass.trained_row_count // self._step_row_count
        batch_sampler.sampler = self

    def __len__(self) -> int:
        return len(self.original)

    def __iter__(self) -> Iterator[int]:
        data_pass = self.data_pass
        rows = data_pass.rows if data_pass.is_complete else np.roll(data_pass.rows, -data_pass.trained_row_count)
        if data_pass.is_complete and data_pass.is_shuffled:
            rows = np.random.default_rng([data_pass.seed, data_pass.trained_row_count]).permutation(rows)
        yield from np.resize(rows, len(self) * self._rank_count)[self._rank :: self._rank_count].tolist()

    def count_batch(self) -> None:
        data_pass = self.data_pass
        data_pass.trained_row_count += self._step_row_count
        self._remaining_batch_count -= 1
        if self._remaining_batch_count == 0:
            # `drop_last` may have left out some rows.
            data_pass.trained_row_count = data_pass.row_count

    def restore_original(self) -> None:
        self._batch_sampler.sampler = self.original


def _replace_sampler(get_pass: PassFactory, loader: Any) -> _PassSampler | None:
    """Return None for a stream, and for a sampler with a purpose of its own, such as a weighted one."""
    outer_sampler = getattr(loader, "batch_sampler", None)
    # With several ranks, accelerate wraps it in a `BatchSamplerShard`.
    batch_sampler: Any = getattr(outer_sampler, "batch_sampler", outer_sampler)
    if type(batch_sampler) is not BatchSampler:
        return None
    if isinstance(batch_sampler.sampler, _PassSampler):
        batch_sampler.sampler.restore_original()  # An exception ended the previous run.
    sampler = batch_sampler.sampler
    is_permutation = (
        isinstance(sampler, RandomSampler) and not sampler.replacement and len(sampler) == len(loader.dataset)
    )
    if not (is_permutation or type(sampler) in (SequentialSampler, DistributedSampler)) or len(loader) == 0:
        return None
    shard_count = 1 if getattr(outer_sampler, "split_batches", True) else loader.batch_sampler.num_processes
    return _PassSampler(get_pass, batch_sampler, len(loader), shard_count)


class FrameworkRun:
    """Create it when the framework has built `loaders` and `optimizers`, before it reads a batch."""

    def __init__(
        self,
        training_round: TrainingRound,
        background: bool,
        id_column: str,
        loaders: Iterable[Any],
        optimizers: Iterable[Optimizer],
    ) -> None:
        self._training_round, self._background, self._id_column = training_round, background, id_column
        self._samplers: dict[int, _PassSampler] = {}
        """By the index of the loader."""
        self._datasets: list[object] = []
        self._passes_by_loader: dict[int, list[DataPass]] = defaultdict(list)
        self.replace_loaders(loaders)
        self._seed_generators()
        previous_optimizers, training_round.rank.optimizers = training_round.rank.optimizers, tuple(optimizers)
        for optimizer, previous in zip(training_round.rank.optimizers, previous_optimizers, strict=False):
            _continue_optimizer(optimizer, previous)
        self._started_at = self._batch_ended_at = time.monotonic()
        self._batch_count = 0
        # The first call starts the measurement of a step.
        self._has_time_left = training_round.has_time_left(background=background)

    def replace_loaders(self, loaders: Iterable[Any]) -> None:
        """Call it before the framework iterates `loaders`, if it has rebuilt them for an epoch."""
        self._restore_samplers()
        samplers, datasets = {}, []
        for index, loader in enumerate(loaders):
            datasets.append(dataset := getattr(loader, "dataset", None))
            if (sampler := _replace_sampler(partial(self._get_pass, index, dataset), loader)) is not None:
                samplers[index] = sampler
        self._samplers, self._datasets = samplers, datasets

    def _get_pass(self, index: int, dataset: object, row_count: int, is_shuffled: bool) -> DataPass:
        """Return the pass of the previous loader at `index` if it has the same rows, and otherwise a new one."""
        if index in self._samplers and _has_same_rows(self._datasets[index], dataset, self._id_column):
            data_pass = self._samplers[index].data_pass
            if (data_pass.row_count, data_pass.is_shuffled) == (row_count, is_shuffled):
                return data_pass
        data_pass = self._training_round._start_pass(row_count, is_shuffled)
        data_pass.avoid_passes(self._passes_by_loader[index])
        self._passes_by_loader[index].append(data_pass)
        return data_pass

    def _restore_samplers(self) -> None:
        for sampler in self._samplers.values():
            sampler.restore_original()

    def _seed_generators(self) -> None:
        # A whole pass changes its seed in every round, even if the version is the same or the process is new.
        data_pass = self._training_round._start_pass(1, True)
        data_pass.trained_row_count = 1
        seed = int(np.random.default_rng([torch.initial_seed(), data_pass.seed]).integers(2**32))
        random.seed(seed)
        np.random.seed(seed)
        torch.manual_seed(seed)

    def count_batch(self) -> None:
        if self._batch_count == 1:
            # The first batch includes the start of the loader and any compilation, so it counts only while it is alone.
            self._started_at = self._batch_ended_at
        self._batch_count, self._batch_ended_at = self._batch_count + 1, time.monotonic()
        self.advance_passes(1)

    def advance_passes(self, batch_count: int) -> None:
        """Count the rows of `batch_count` batches as trained, such as those of a resumed checkpoint."""
        for sampler in self._samplers.values():
            for _ in range(batch_count):
                sampler.count_batch()

    def has_time_for_step(self) -> bool:
        self._has_time_left = self._training_round.has_time_left(background=self._background)
        return self._has_time_left

    def has_time_for_validation(self, batch_count: float) -> bool:
        """Until one has been measured, each of a validation's batches is assumed to take as long as a training's."""
        if (seconds := self._training_round.rank.validation_seconds) is None:
            batch_seconds = (self._batch_ended_at - self._started_at) / max(1, self._batch_count - 1)
            seconds = batch_count * batch_seconds if math.isfinite(batch_count) else 0
        return self._has_time_left and self._training_round.has_time_left(
            background=self._background, extra_seconds=seconds
        )

    def record_validation(self) -> None:
        self._training_round.rank.validation_seconds = time.monotonic() - self._batch_ended_at

    def finish_run(self) -> None:
        self._restore_samplers()
        if len(self._samplers) < len(self._datasets) and not self._has_time_left:
            LOGGER.warning(
                "the deadline ended a pass over a stream or a custom sampler, which the next round cannot continue; "
                "unless its order is random, the site trains on the same rows in every round"
            )


def _has_same_rows(dataset: Any, other: Any, id_column: str) -> bool:
    """Compare the identifiers of some rows, or their values if they have none. A rebuilt dataset is another object."""
    if dataset is other or len(dataset) != len(other):
        return dataset is other

    def list_values(example: Any) -> list[Any]:
        values: list[Any] = []
        map_leaves(
            values.append, example[id_column] if isinstance(example, Mapping) and id_column in example else example
        )
        return [value.tolist() if hasattr(value, "tolist") else value for value in values]

    indexes = np.linspace(0, len(dataset) - 1, COMPARED_ROW_COUNT, dtype=int).tolist()
    return all(list_values(dataset[index]) == list_values(other[index]) for index in indexes)


def _continue_optimizer(optimizer: Optimizer, previous: Optimizer) -> None:
    """The state of any optimizer but torch.optim's may hold a copy of the weights, which is outdated now."""
    is_same_kind = type(optimizer) is type(previous) and type(optimizer).__module__.startswith("torch.optim.")
    if not is_same_kind or optimizer is previous:
        return
    parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
    states = {index: previous.state[it] for index, it in enumerate(parameters) if previous.state.get(it)}
    state_dict = optimizer.state_dict()
    # `load_state_dict` moves the state to the parameters' device.
    optimizer.load_state_dict(state_dict | {"state": state_dict["state"] | states})


def has_id_column(example: object, id_column: str) -> bool:
    """Without the default column, the site's own code may still call `add_records`."""
    columns = list(example) if isinstance(example, Mapping) else []
    if id_column not in columns and id_column != DEFAULT_ID_COLUMN:
        raise InvalidInputError(f"id_column is {id_column!r}, but the training data has the columns {columns}")
    return id_column in columns


def count_rows(dataset: object) -> float:
    if isinstance(dataset, Mapping):
        return sum(map(count_rows, dataset.values()))
    return len(dataset) if isinstance(dataset, Sized) else math.inf
