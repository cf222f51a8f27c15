"""The applied training of a round, step by step, so that the counts can follow the weights back to an earlier step.

Invariant: the totals are the sum of the steps from the base to the current one, plus what was applied since.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from moefed.torch.observe.gradient_support import GradientSupport, SupportCounts
from moefed.usage import Indexes, Usage


@dataclass(eq=False)
class Step:
    """What one optimizer step added. Records and proofs that the totals already had are left out."""

    parent: "Step | None"
    usage: Usage
    proofs: list[tuple[int, int, Indexes]] = field(default_factory=list)
    """The index of a tensor, an axis, and the indexes on it that this step showed to be common."""


class UsageLog:
    """Indexes below the number of experts are experts, and the others are tensors."""

    def __init__(self, size: int, record_limit: int, position_limit: int) -> None:
        self._size, self.record_limit, self.position_limit = size, record_limit, position_limit
        self.reset_steps()

    def create_usage(self, size: int | None = None) -> Usage:
        return Usage(size or self._size, self.record_limit, self.position_limit)

    def reset_steps(self) -> None:
        self.total, self.has_skipped_step = self.create_usage(), False
        self.stable_total = self.total
        """What the totals are expected to keep. A set that is full here needs no further records."""
        self._all_steps = Step(None, self.create_usage())
        """The sum of every step, including those that were undone."""
        self._has_undone_steps = self.has_returned = False
        """`has_returned` is set from a return until the end of the next step."""
        self.frozen_usage = self.create_usage()
        """The tokens that reached frozen experts. It only protects routers, so no rollback removes any."""
        self.supports: dict[int, GradientSupport] = defaultdict(lambda: GradientSupport(self.record_limit))
        self._open_step = Step(Step(None, self.create_usage()), self.create_usage())

    def get_last_step(self) -> Step:
        assert self._open_step.parent is not None
        return self._open_step.parent

    def add_usage(self, usage: Usage, indexes: Indexes) -> None:
        for target in (self.total, self._open_step.usage, self._all_steps.usage):
            target.add_usage(usage, indexes)

    def add_support(self, index: int, counts: SupportCounts) -> None:
        proofs = [(index, *proof) for proof in self.supports[index].add_counts(counts)]
        self._open_step.proofs += proofs
        self._all_steps.proofs += proofs

    def finish_step(self) -> Step:
        self._open_step, self.has_returned = Step(self._open_step, self.create_usage()), False
        return self.get_last_step()

    def return_to_step(self, step: Step) -> None:
        """Later steps stay valid, because the caller may restore their weights in turn."""
        if step is not self.get_last_step():
            self._open_step.parent, self.has_skipped_step = step, True
            self._has_undone_steps = self.has_returned = True
            self._sum_steps()
            # A script that has returned once may return here again, as meta-learning does in each iteration.
            self.stable_total = self._copy_usage(self.total)

    def include_undone_steps(self) -> None:
        """For a writer's outer step, whose gradient was computed from them."""
        if self._has_undone_steps:
            all_steps = Step(None, self._copy_usage(self._all_steps.usage), list(self._all_steps.proofs))
            self._open_step, self._has_undone_steps = Step(all_steps, self.create_usage()), False
            self._sum_steps()

    def include_undone_tokens(self) -> None:
        """For weights that may or may not combine undone steps, as an average of trials does. They add no record."""
        undone_counts = self._all_steps.usage.token_counts - self.total.token_counts
        self.total.token_counts += undone_counts
        self._open_step.usage.token_counts += undone_counts

    def _copy_usage(self, usage: Usage) -> Usage:
        (duplicate := self.create_usage()).add_usage(usage)
        duplicate.records.merge_additions()
        duplicate.positions.merge_additions()
        return duplicate

    def _sum_steps(self) -> None:
        self.total = self.create_usage()
        for support in self.supports.values():
            support.clear_counts()
        ancestor: Step | None = self._open_step
        while ancestor is not None:
            self.total.add_usage(ancestor.usage)
            for index, axis, indexes in ancestor.proofs:
                self.supports[index].is_common[axis][indexes] = True
            ancestor = ancestor.parent
