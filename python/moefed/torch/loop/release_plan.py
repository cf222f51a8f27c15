"""What a restarted site needs to repeat a round whose charges wait for their release time."""

import json
from dataclasses import asdict, dataclass, field

from moefed import _native


@dataclass(frozen=True)
class ReleasePlan:
    version: int
    window_seconds: float
    planned_counts: list[tuple[int, int]] = field(default_factory=list)
    """The noisy token counts, by expert, from which the step's experts and release time followed."""
    token_counts: list[tuple[int, int]] = field(default_factory=list)
    """Those after the step's last pass."""
    sent_experts: list[int] = field(default_factory=list)


def read_release_plan(site: _native.Site) -> ReleasePlan | None:
    text = site.get_release_plan()
    return None if text is None else ReleasePlan(**json.loads(text))


def hold_charges(site: _native.Site, plan: ReleasePlan, duration_seconds: float) -> None:
    site.hold_charges(max(0, round(1000 * duration_seconds)), json.dumps(asdict(plan), default=int))
