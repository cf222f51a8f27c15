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
        self.frozen_usage = self.create_usage()
        """The tokens that reached frozen experts. It only protects routers, so no rollback removes any."""
        self.supports: dict[int, GradientSupport] = defaultdict(lambda: GradientSupport(self.record_limit))
        self._open_step = Step(Step(None, self.create_usage()), self.create_usage())

    def get_last_step(self) -> Step:
        assert self._open_step.parent is not None
        return self._open_step.parent

    def add_usage(self, usage: Usage, indexes: Indexes) -> None:
        self.total.add_usage(usage, indexes)
        self._open_step.usage.add_usage(usage, indexes)

    def add_support(self, index: int, counts: SupportCounts) -> None:
        self._open_step.proofs += ((index, *proof) for proof in self.supports[index].add_counts(counts))

    def finish_step(self) -> Step:
        self._open_step = Step(self._open_step, self.create_usage())
        return self.get_last_step()

    def return_to_step(self, step: Step) -> None:
        """Later steps stay valid, because the caller may restore their weights in turn."""
        if step is self.get_last_step():
            return
        self._open_step.parent, self.total, self.has_skipped_step = step, self.create_usage(), True
        for support in self.supports.values():
            support.clear_counts()
        ancestor: Step | None = self._open_step
        while ancestor is not None:
            self.total.add_usage(ancestor.usage)
            for index, axis, indexes in ancestor.proofs:
                self.supports[index].is_common[axis][indexes] = True
            ancestor = ancestor.parent
