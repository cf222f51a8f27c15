"""The counter, round and upload of a site with several ranks. The first rank holds the real round and upload."""

import hashlib
import operator
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager
from functools import reduce
from os import PathLike
from pathlib import Path
from typing import Any, Generic, SupportsFloat, TypeVar

from moefed.errors import InvalidInputError
from moefed.receipts import Receipt, Status
from moefed.rounds import RoutingInstructions
from moefed.torch.loop.batches import BatchSource, RankContext
from moefed.torch.loop.data_pass import DataPass
from moefed.torch.loop.site import WithoutPrivateCalls
from moefed.torch.loop.training_round import TrainingRound
from moefed.torch.loop.upload_planner import RoundReceipt, Selection
from moefed.torch.model.ranks import RankGroup
from moefed.torch.model.tensors import ModelTensors
from moefed.torch.observe.replicas import check_replicas
from moefed.torch.observe.routing import TokenCounter
from moefed.upload import Upload
from moefed.usage import RoundUsage

T = TypeVar("T")
Target = TypeVar("Target")


def check_same_kit(ranks: RankGroup, config_path: str | PathLike[str]) -> None:
    """Refuse ranks that are meant to be different sites. A rank on another host need not have the file."""
    path = Path(config_path)
    hash_kits = ranks.register_operation(lambda: hashlib.sha256(path.read_bytes()).digest() if path.is_file() else None)
    if len(set(ranks.run_call("Site", hash_kits)) - {None}) > 1:
        raise InvalidInputError(
            f"ranks {ranks.global_ranks} are one site, but their files at config_path differ; pass the same file, or "
            "give each site its own process_group"
        )


class DistributedCounter:
    """Reads and resets the `TokenCounter` of every rank."""

    def __init__(self, ranks: RankGroup, counter: TokenCounter) -> None:
        self.add_records, self.hold_records = counter.add_records, counter.hold_records
        self.create_writer, self.shared = counter.create_writer, counter.shared
        self.guard_weights = ranks.register_operation(counter.guard_weights)
        self.check_weights = ranks.register_operation(counter.check_weights)
        self._has_changed_weights = ranks.register_operation(counter.has_changed_weights)
        self._has_writer = ranks.register_operation(counter.has_writer)
        self.reset_counts = ranks.register_operation(counter.reset_counts)
        self._has_forward_run = ranks.register_operation(counter.has_forward_run)
        self._has_only_base_passes = ranks.register_operation(counter.has_only_base_passes)
        self._read_usages = self._register_reader(ranks, counter, counter.read_usage)
        self._read_counts = self._register_reader(ranks, counter, counter.read_counts)
        self._peek_counts = self._register_reader(ranks, counter, counter.peek_counts)
        self._read_reports = ranks.register_operation(lambda: (counter.get_replica_ranks(), counter.read_fingerprint()))
        self._read_groups, self._ranks = ranks.register_operation(counter.get_replica_ranks), ranks

    def find_data_share(self) -> tuple[int, int]:
        """Return the index of this rank's group of replicas, and the number of groups. Every rank calls it."""
        groups = self._ranks.run_call("iterate_rounds", self._read_groups)
        first_ranks = [min(group, default=rank) for rank, group in zip(self._ranks.global_ranks, groups, strict=True)]
        return sorted(set(first_ranks)).index(first_ranks[self._ranks.index]), len(set(first_ranks))

    def _check_replicas(self) -> None:
        check_replicas(dict(zip(self._ranks.global_ranks, self._read_reports(), strict=True)))

    @staticmethod
    def _register_reader(ranks: RankGroup, counter: TokenCounter, read: Callable[..., T]) -> Callable[..., list[T]]:
        """Return a function that returns the result of `read` on the first rank of each group of replicas."""
        read_all = ranks.register_operation(lambda *arguments: (counter.get_replica_ranks(), read(*arguments)))

        def read_distinct(*arguments: Any) -> list[T]:
            results = zip(ranks.global_ranks, read_all(*arguments), strict=True)
            return [result for rank, (group, result) in results if rank == min(group, default=rank)]

        return read_distinct

    def has_forward_run(self) -> bool:
        return any(self._has_forward_run())

    def has_changed_weights(self) -> bool:
        return any(self._has_changed_weights())

    def has_writer(self) -> bool:
        return any(self._has_writer())

    def has_only_base_passes(self) -> bool:
        return all(self._has_only_base_passes())

    def read_usage(self) -> RoundUsage:
        self._check_replicas()
        return reduce(operator.add, self._read_usages())

    def read_counts(self) -> dict[int, int]:
        self._check_replicas()
        return _sum_counts(self._read_counts())

    def peek_counts(self) -> dict[int, int]:
        return _sum_counts(self._peek_counts())


def _sum_counts(rank_counts: list[dict[int, int]]) -> dict[int, int]:
    return dict(sorted(sum(map(Counter, rank_counts), Counter[int]()).items()))


class _FirstRankProxy(Generic[Target]):
    def __init__(self, ranks: RankGroup, target: Target | None) -> None:
        self._ranks = ranks
        self._target = target

    def _run_call(self, name: str, execute: Callable[[Target], T]) -> T:
        target: Any = self._target
        return self._ranks.run_call(name, lambda: execute(target))

    def __getattr__(self, name: str) -> Any:
        if (target := vars(self).get("_target")) is None:
            raise AttributeError(f"{name} is not available on this rank, only on the first rank of the site")
        return getattr(target, name)


class DistributedUpload(_FirstRankProxy[Upload]):
    def is_done(self, wait_seconds: float = 0) -> bool:
        return self._run_call("is_done", lambda upload: upload.is_done(wait_seconds))

    def wait(self) -> Receipt:
        return self._run_call("wait", Upload.wait)


class DistributedRound(_FirstRankProxy[TrainingRound], BatchSource, WithoutPrivateCalls):
    """Has the interface of `TrainingRound`. Only the first rank runs `start_round`."""

    def __init__(
        self,
        ranks: RankGroup,
        tensors: ModelTensors,
        counter: TokenCounter,
        start_round: Callable[[], TrainingRound],
        rank: RankContext,
    ) -> None:
        super().__init__(ranks, None)
        self.rank = rank
        self._tensors = tensors
        self._counter = counter
        self.upload: DistributedUpload | None = None

        def create_target() -> tuple[int, frozenset[int], dict[str, Any], frozenset[int], RoutingInstructions]:
            target = self._target = start_round()
            return (
                target.base_version,
                target.working_set,
                target.training_config,
                target.reserved_experts,
                target._routing,
            )

        attributes = ranks.run_call("iterate_rounds", create_target)
        self.base_version, self.working_set, self.training_config, self.reserved_experts, self._routing = attributes

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, record_count: int) -> Status:
        return self._run_call("report_metrics", lambda it: it.report_metrics(metrics, record_count=record_count))

    def add_records(self, ids: Any, *mixed_ids: Any, rows: Mapping[str, Any] | None = None) -> None:
        self._counter.add_records(ids, *mixed_ids, rows=rows)

    def create_writer(self, factory: Callable[[], T]) -> T:
        return self._counter.create_writer(factory)

    def _hold_records(self, ids: Iterable[Any]) -> AbstractContextManager[None]:
        return self._counter.hold_records(lambda: self.add_records(ids))

    def load_experts(self, experts: Iterable[int] | None = None) -> None:
        def extend_working_set(target: TrainingRound) -> frozenset[int]:
            target.load_experts(experts)
            return target.working_set

        self.working_set = self._run_call("load_experts", extend_working_set)

    def get_token_counts(self) -> dict[int, int]:
        return self._run_call("get_token_counts", TrainingRound.get_token_counts)

    def get_selection(self) -> Selection:
        return self._run_call("get_selection", TrainingRound.get_selection)

    def has_time_left(self, *, background: bool = False, extra_seconds: float = 0) -> bool:
        return self._run_call(
            "has_time_left", lambda it: it.has_time_left(background=background, extra_seconds=extra_seconds)
        )

    def _start_pass(self, row_count: int, is_shuffled: bool) -> DataPass:
        name = f"iterate_batches with a dataset of {row_count} rows"
        return self._run_call(name, lambda target: target._start_pass(row_count, is_shuffled))

    def submit(self) -> RoundReceipt:
        return self._run_submission("submit", TrainingRound.submit)[0]

    def submit_in_background(self) -> DistributedUpload:
        return self._run_submission("submit_in_background", lambda target: target.submit_in_background().encoded_bytes)[
            1
        ]

    def _run_submission(self, name: str, submit: Callable[[TrainingRound], T]) -> tuple[T, DistributedUpload]:
        if self.upload is None:
            self._ranks.run_call(name, self._tensors.check_replicas)
        result = self._run_call(name, submit)
        self.upload = DistributedUpload(self._ranks, self._target.upload if self._target else None)
        return result, self.upload
