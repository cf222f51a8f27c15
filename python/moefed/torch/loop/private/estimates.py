"""A site's noisy size, routing, errors and mean inputs, averaged over a campaign."""

import json
import math
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from moefed.torch.loop.private.expert_selection import (
    MAX_SINGLE_SCORE,
    MIN_SINGLE_SCORE,
    compute_confidences,
    compute_target_deviation,
    find_used_experts,
)

Doubles: TypeAlias = NDArray[np.float64]

LENGTH_BUCKETS = 4.0 ** np.arange(13)
"""A patient's routed tokens are divided between the two nearest of these, in shares that keep their mean."""
MIN_RECENT_GAIN = 0.15
"""The least weight of a step's measurement in the recent average, which detects a change of the routing."""
COHORT_CHANGE_DEVIATIONS = 4.5
ELEMENT_CHANGE_DEVIATIONS = 6.0
"""A false change would give an unused expert the whole noise of one step as its weight."""
MIN_COUNT_DEVIATIONS = 2.5
MIN_RECOUNT_DEVIATIONS = 3.5
"""Higher than `MIN_COUNT_DEVIATIONS`, because this test is repeated in every step."""
MIN_BUCKET_DEVIATIONS = 2.0
MIN_RUN_DEVIATIONS = 4.5
"""An empty bucket that passed for the site's could multiply its weight by a million, so this threshold is high."""


class NoisySum(NamedTuple):
    values: NDArray[Any]
    deviation: float


def build_length_vector(token_count: int) -> NDArray[np.float32]:
    vector = np.zeros(len(LENGTH_BUCKETS), np.float32)
    if token_count > 0:
        index = min((token_count.bit_length() - 1) // 2, len(vector) - 2)
        upper_share = min(1, (token_count / 4**index - 1) / 3)
        vector[index], vector[index + 1] = 1 - upper_share, upper_share
    return vector


def remove_noise_buckets(values: Doubles, deviations: Doubles | float) -> Doubles:
    """Keep each run of adjacent buckets of a histogram whose maximum or sum exceeds the noise."""
    scores, counts = values / deviations, np.zeros(len(values))
    indexes = np.flatnonzero(scores > MIN_BUCKET_DEVIATIONS)
    for run in np.split(indexes, np.flatnonzero(np.diff(indexes) > 1) + 1):
        if len(run) and max(scores[run].max(), scores[run].sum() / math.sqrt(len(run))) > MIN_RUN_DEVIATIONS:
            counts[run] = values[run]
    return counts


class _Average(NamedTuple):
    values: Doubles
    deviations: Doubles

    def add_measurement(self, latest: "_Average", min_gain: float) -> "_Average":
        gains = np.maximum(min_gain, 1 / (1 + (latest.deviations / self.deviations) ** 2))
        deviations = np.hypot((1 - gains) * self.deviations, gains * latest.deviations)
        return _Average((1 - gains) * self.values + gains * latest.values, deviations)

    def find_changes(self, later: "_Average", threshold: float = ELEMENT_CHANGE_DEVIATIONS) -> NDArray[np.bool_]:
        return np.abs(later.values - self.values) > threshold * np.hypot(later.deviations, self.deviations)

    def replace_changes(self, later: "_Average") -> "_Average":
        return _Average(*np.where(self.find_changes(later), later, self))


def _create_average(values: Any, deviations: Any) -> _Average:
    return _Average(np.array(values, float), np.full(len(values), deviations, float))


def _is_pooled(name: str) -> bool:
    return name.removeprefix("recent/").startswith(("errors", "head/"))


class SiteEstimates:
    """Averages each statistic over the whole campaign. An element starts again when its recent average differs.

    The statistics that the cluster pools do not start again, so that all of their elements have the same noise.

    Args:
        text: The result of `encode_json` at the campaign's previous step, or empty. Each field is a pair of values
            and their deviation, as release 0.3.0 reads them, so "deviations/NAME" has those of the single elements.
        budget: Each patient's lifetime budget. Another one changes every patient's weight in the sums.
        reserved_experts: Those of the site. Other ones change the routing.
    """

    def __init__(self, text: str, budget: int, reserved_experts: Collection[int] = ()) -> None:
        fields = json.loads(text or "{}")
        self._reserved_experts = sorted(reserved_experts)
        state, _ = fields.pop("state/", ((budget, False, *self._reserved_experts), 0))
        previous_budget, had_patients, *previous_reserved_experts = state
        self._budget, self._had_patients = budget, bool(had_patients)
        self._averages = {
            name: _create_average(values, fields.get(f"deviations/{name}", [deviation])[0])
            for name, (values, deviation) in fields.items()
            if not name.startswith("deviations/")
        }
        if budget != previous_budget:
            self._discard_counts()
        if self._reserved_experts != previous_reserved_experts:
            self.discard_routing()

    def encode_json(self) -> str:
        fields: dict[str, Any] = {"state/": ((self._budget, int(self._had_patients), *self._reserved_experts), 0)}
        for name, (values, deviations) in self._averages.items():
            fields[name] = values.tolist(), deviations.max()
            if np.ptp(deviations):
                fields[f"deviations/{name}"] = deviations.tolist(), 0
        return json.dumps(fields)

    def _discard_counts(self) -> None:
        """The routing and the lengths stay: only their proportions are used, and a census cannot be repeated."""
        self._had_patients = True
        self._averages.pop("patients", None)

    def discard_routing(self) -> None:
        self._averages.pop("routing", None)

    def needs_recount(self) -> bool:
        return not self._averages.keys() >= {"routing", "errors"} or self.has_lost_patients()

    def add_measurements(self, sums: Mapping[str, NoisySum]) -> None:
        averages, measurements = self._averages, {name: _create_average(*it) for name, it in sums.items()}
        count = measurements["patients"]
        if averages.get("patients", count).find_changes(count, COHORT_CHANGE_DEVIATIONS)[0]:
            self._discard_counts()
        for name, latest in measurements.items():
            recent = averages.pop(f"recent/{name}", None)
            if _is_pooled(name):
                averages[f"recent/{name}"] = recent.add_measurement(latest, MIN_RECENT_GAIN) if recent else latest
                latest = averages[name].add_measurement(latest, 0) if name in averages else latest
            elif (previous := averages.get(name)) is not None:
                recent = recent or previous
                recent = _Average(
                    *np.where(recent.find_changes(latest), latest, recent.add_measurement(latest, MIN_RECENT_GAIN))
                )
                averages[f"recent/{name}"], latest = recent, previous.add_measurement(latest, 0).replace_changes(recent)
            averages[name] = latest
        # A count that is far above the threshold does not fall below it by noise alone.
        self._had_patients |= self._get_count_score() > 2 * MIN_RECOUNT_DEVIATIONS
        # The mean inputs are measured only in the first pass.
        averages.setdefault("census", _create_average([self.count_patients()], 0))

    def _get_count_score(self) -> float:
        values, deviations = self._averages["patients"]
        return float(values[0] / deviations[0])

    def has_patients(self) -> bool:
        return self._get_count_score() > MIN_COUNT_DEVIATIONS

    def has_lost_patients(self) -> bool:
        """Return whether the cohort or the budget has changed, and no count has found patients since."""
        return self._had_patients and not (
            "patients" in self._averages and self._get_count_score() > MIN_RECOUNT_DEVIATIONS
        )

    def count_patients(self) -> float:
        """A patient who has spent some of the budget counts as a fraction."""
        values, deviations = self._averages["patients"]
        return float(max(values[0], MIN_COUNT_DEVIATIONS * deviations[0]))

    def list_used_experts(self) -> set[int]:
        """Return the experts whose use exceeds the noise."""
        return find_used_experts(*self._averages["routing"], self.count_patients())

    def list_more_used_experts(self, experts: Collection[int]) -> set[int]:
        """Return the experts whose use exceeds the mean of `experts` beyond doubt."""
        (values, deviations), indexes = self._averages["routing"], list(experts)
        scores = (values - values[indexes].mean()) / np.hypot(
            deviations, deviations[indexes].max() / len(indexes) ** 0.5
        )
        return {int(expert) for expert in np.flatnonzero(scores > MAX_SINGLE_SCORE)}

    def uses_any_expert(self, experts: Collection[int]) -> bool:
        """Return whether the total use of `experts` exceeds the noise."""
        values, deviations = (array[list(experts)] for array in self._averages["routing"])
        return bool(values.sum() > MIN_SINGLE_SCORE * np.linalg.norm(deviations))

    def find_most_used_expert(self, experts: Collection[int]) -> int:
        return max(experts, key=self._averages["routing"].values.__getitem__)

    def compute_missing_precision(self, experts: Collection[int]) -> float:
        """Return the inverse variance that further measurements of the routing need, to decide on all `experts`."""
        if not (undecided_experts := sorted(set(experts) - self.list_used_experts())):
            return 0
        deviation = np.median(self._averages["routing"].deviations[undecided_experts])
        return float(max(0, compute_target_deviation(self.count_patients()) ** -2 - deviation**-2))

    def has_precise_lengths(self) -> bool:
        """Return whether a bucket with a third of the patients exceeds the noise."""
        deviation = np.median(self._averages["lengths"].deviations)
        return bool(self.count_patients() / 3 > MIN_RUN_DEVIATIONS * deviation)

    def count_tokens(self, experts: Collection[int], reserved_experts: Collection[int]) -> dict[int, int]:
        """Return the tokens of `experts`. A count that may be noise is reduced, except for `reserved_experts`."""
        (values, deviations), indexes = self._averages["routing"], sorted(experts)
        weights, confidences = np.maximum(values, deviations), compute_confidences(values / deviations)
        confidences[list(reserved_experts)] = 1
        shares = weights * confidences / max(weights[indexes].sum(), values.sum())
        counts = shares * self.count_patients() * self._estimate_mean_length()
        return {expert: max(1, round(counts[expert])) for expert in indexes}

    def _estimate_mean_length(self) -> float:
        """A site that is too small to measure gets 1."""
        weights = remove_noise_buckets(*self._averages["lengths"])
        return float(np.average(LENGTH_BUCKETS, weights=weights)) if weights.any() else 1

    def observe_revert(self, republished_version: int) -> None:
        """Discard the gradients' statistics if `republished_version` is new: it may have replaced a harmful model."""
        if "step_limit" not in self._averages or self._averages["step_limit"].values[0] != republished_version:
            self._averages = {name: average for name, average in self._averages.items() if not _is_pooled(name)}
            self._averages["step_limit"] = _create_average([republished_version], 0)

    def get_step_limit(self) -> list[float]:
        """Return the fields of the last `set_step_limit` since `observe_revert`'s version, if there was one."""
        return list(map(float, self._averages["step_limit"].values[1:]))

    def set_step_limit(self, fields: Iterable[float]) -> None:
        self._averages["step_limit"] = _create_average([self._averages["step_limit"].values[0], *fields], 0)

    def get_sums(self, names: Iterable[str]) -> dict[str, NoisySum]:
        """Return those of the averages `names` that have been measured."""
        averages = {name: self._averages[name] for name in names if name in self._averages}
        return {name: NoisySum(values, float(deviations.max())) for name, (values, deviations) in averages.items()}

    def find_mean_input(self, router_name: str) -> tuple[NDArray[np.float32], float] | None:
        """Return the direction of the mean of a router's normalized inputs, and its share of their squared norm."""
        if router_name not in self._averages:
            return None
        values, deviations = self._averages[router_name]
        squared_norm = float(values @ values)
        share = (squared_norm - deviations @ deviations) / self._averages["census"].values[0] ** 2
        return (values / math.sqrt(squared_norm)).astype(np.float32), share
