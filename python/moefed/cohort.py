"""Definitions of cohort statistics and of histograms of scores. The extension module bounds, sums and pools them."""

import json
import math
import time
import traceback
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from moefed import _native
from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError
from moefed.usage import index_patients


@dataclass(frozen=True)
class Statistic:
    get_value: Callable[[Any], Any] | None = field(default=None, kw_only=True)
    """Takes one patient's records, and returns one value, or None. The default is `records[name]`."""

    def _define(self) -> dict[str, Any]:
        raise NotImplementedError

    def _convert_value(self, value: Any) -> float:
        return float(value.__float__())  # Unlike float(), this does not parse a string.


@dataclass(frozen=True)
class Count(Statistic):
    """The number of patients whose value is true. By default, of all patients."""

    get_value: Callable[[Any], Any] = field(default=lambda _: True, kw_only=True)

    def _define(self) -> dict[str, Any]:
        return {"kind": "count"}


@dataclass(frozen=True)
class Mean(Statistic):
    """The mean of the values, each clamped to `low` and `high`. The noise grows with their distance."""

    low: float
    high: float

    def _define(self) -> dict[str, Any]:
        return {"kind": "mean", "low": float(self.low), "high": float(self.high)}


@dataclass(frozen=True)
class Histogram(Statistic):
    """Counts the values below the first of `edges`, and from each edge on."""

    edges: Sequence[float]

    def _define(self) -> dict[str, Any]:
        return {"kind": "histogram", "edges": list(map(float, self.edges))}


@dataclass(frozen=True)
class Categories(Statistic):
    """Counts the values that equal each of `names`, and all other values together."""

    names: Sequence[Hashable]

    def _define(self) -> dict[str, Any]:
        return {"kind": "categories", "names": list(map(str, self.names))}

    @cached_property
    def _indexes(self) -> dict[Hashable, int]:
        return {name: index for index, name in enumerate(self.names)}

    def _convert_value(self, value: Any) -> float:
        return math.nan if value != value else self._indexes.get(value, len(self.names))


@dataclass(frozen=True)
class Scores:
    """In the `bounds` of `evaluate_patients`, a classifier whose value is a pair: probabilities, and labels of 0 or 1.

    Its metrics are NAME/auroc, /sensitivity, /specificity, /calibration_error and /brier. Scores between the same
    `edges` are ties, and each further edge adds noise. A score of at least `threshold` predicts a positive.
    """

    threshold: float = 0.5
    edges: Sequence[float] = (0.01, 0.025, 0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 0.9)

    def __post_init__(self) -> None:
        object.__setattr__(self, "edges", tuple(sorted({*map(float, self.edges), float(self.threshold)})))
        self._count_sums()

    def _define(self) -> dict[str, Any]:
        return {"kind": "scores", "edges": self.edges, "threshold": float(self.threshold)}

    def _count_sums(self) -> int:
        return _native.count_sums(json.dumps(self._define()))

    def _encode_records(self, pair: Any) -> tuple[NDArray[np.float32], float]:
        """Return one patient's vector and Brier score."""
        arrays = [np.ravel(_convert_array(it)).astype(float) for it in pair] if isinstance(pair, tuple | list) else []
        if len(arrays) != 2 or len(arrays[0]) != len(arrays[1]):
            raise InvalidInputError(f"the value of a Scores is {pair!r:.80}, expected (scores, labels) of equal sizes")
        errors = np.square(arrays[0] - arrays[1])
        vector = np.array(_native.encode_scores(self.edges, list(zip(*arrays, strict=True))), np.float32)
        return vector, float(np.nanmean(errors)) if vector.any() else math.nan


def _convert_array(value: Any) -> Any:
    return value.tolist() if hasattr(value, "tolist") else value


def report_statistics(
    site: _native.Site,
    patients: Mapping[Any, Any],
    statistics: Mapping[str, Statistic],
    budget_share: float,
    release_seconds: float | None,
) -> dict[str, dict[str, float]]:
    if not (isinstance(statistics, Mapping) and all(isinstance(it, Statistic) for it in statistics.values())):
        raise InvalidInputError(
            f"statistics is {statistics!r:.80}, expected a Count, Mean, Histogram or Categories by name"
        )
    definitions = json.dumps({name: statistic._define() for name, statistic in statistics.items()})
    # This is the last request before the release, so its time does not depend on the patients.
    names, round_seconds = site.list_uncharged_statistics(definitions)
    started_at, period_seconds = time.monotonic(), release_seconds or round_seconds / 10
    keys = index_patients(patients) if names else {}
    if names and (charge := site.plan_statistics(budget_share, len(names), list(keys))) is not None:
        costs = dict(zip(keys.values(), charge.costs, strict=True))
        values, errors = _read_values(patients, costs, {name: statistics[name] for name in names})
        is_differential = site.get_privacy_mode() == "differential"
        for name, (error_count, error) in errors.items():
            if error_count == sum(map(bool, costs.values())) and not is_differential:
                raise error
            message = "statistic %r counts %d patients as missing, the first because of:\n%s"
            LOGGER.warning(message, name, error_count, "".join(traceback.format_exception(error)))
        if is_differential:
            if (elapsed_seconds := time.monotonic() - started_at) > period_seconds:
                message = "reading the patients took %.1f s, which is outside the guarantee; raise release_seconds"
                LOGGER.warning(message, elapsed_seconds)
            time.sleep(-(time.monotonic() - started_at) % period_seconds)
        site.charge_statistics(charge, definitions, values)
    results = json.loads(site.send_statistics(definitions))
    return {name: {row["label"]: row["value"] for row in rows} for name, rows in results.items()}


def _read_values(
    patients: Mapping[Any, Any], costs: Mapping[Any, int], statistics: Mapping[str, Statistic]
) -> tuple[dict[str, list[float]], dict[str, tuple[int, Exception]]]:
    """Return each statistic's values, and its number of errors with the first. A patient without a cost is not read."""
    values, errors = {name: [math.nan] * len(costs) for name in statistics}, dict[str, tuple[int, Exception]]()
    for index, (key, cost) in enumerate(costs.items()):
        load_records = cache(partial(patients.__getitem__, key))
        for name, statistic in statistics.items() if cost else ():
            try:
                value = _convert_array((statistic.get_value or itemgetter(name))(load_records()))
                values[name][index] = math.nan if value is None else statistic._convert_value(value)
            except Exception as error:
                error_count, first_error = errors.get(name, (0, error))
                errors[name] = error_count + 1, first_error
    return values, errors
