"""The noisy means of a private evaluation, and the record that recognizes its repetition."""

import hashlib
import json
import math
import re
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, TypeAlias

import numpy as np
import torch

from moefed import _native
from moefed._state_files import LOGGER, read_record, write_record
from moefed.cohort import Scores
from moefed.errors import InvalidInputError
from moefed.site import Site
from moefed.torch.loop.private.bounded_sum import BoundedSum, SumSpec
from moefed.torch.loop.private.charges import RoundCharges
from moefed.torch.loop.private.estimates import NoisySum
from moefed.torch.loop.private.measurements import MetricMeasurement
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.release import ReleaseSchedule
from moefed.torch.loop.private.update import StepSettings

Bounds: TypeAlias = Mapping[str, tuple[float, float] | Scores]
Ranges: TypeAlias = Mapping[str, tuple[float, float]]
NoisyMeans: TypeAlias = dict[str, tuple[float, float]]
"""By metric, a mean and the standard deviation of its noise, which follows from the noisy sums alone."""

COUNT_SHARE = 0.2
COST_HISTOGRAM_SHARE = 0.15
COST_LEVELS = -np.sort(-np.append(0.99 * 0.5 ** np.arange(12), [0.88, 0.44]))
"""Fractions of the greatest cost. Each default campaign halves a patient's cost, and statistics lower it a little."""
SCORE_SHARES = 0.5, 0.8
"""The share of the histograms of scores, with and without other metrics. The means also detect failed passes."""
SCORE_METRICS = "auroc", "sensitivity", "specificity", "calibration_error"
MIN_COST_SHARE = 0.02
"""A patient with a lower share of the greatest cost counts as exhausted."""
MIN_COUNT_DEVIATIONS = 4.0
MIN_VALUE_DEVIATIONS = 4.5
"""A metric with this much evidence of values is reported, however many patients lack it."""
ABSENCE_MARGIN_DEVIATIONS = 1.5
"""Any other is withheld if the evidence of missing values is significant, and exceeds that of values by this margin."""
INPUTS_FORMAT_VERSION = 1
# The limits of `MetricReport`. `charge_report` applies them only to the metrics that the noisy sums have selected.
MAX_METRIC_COUNT = 64
METRIC_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_./@-]{0,63}")


def expand_bounds(bounds: Bounds) -> tuple[Bounds, MetricMeasurement]:
    """Return the bounds of every reported metric, and their measurement."""
    try:
        scores = {name: it for name, it in bounds.items() if isinstance(it, Scores)}
        pairs = {name: it for name, it in bounds.items() if not isinstance(it, Scores)}
        pairs |= {f"{name}/brier": (0, 1) for name in scores}
        ranges = {name: (float(low), float(high)) for name, (low, high) in pairs.items()}
    except (AttributeError, TypeError, ValueError):
        ranges = {}
    if not ranges or not all(-1e100 < low < high < 1e100 for low, high in ranges.values()):
        raise InvalidInputError(f"bounds is {bounds!r:.80}, expected a finite (low, high) for each metric's name")
    expanded = ranges | {f"{name}/{metric}": it for name, it in scores.items() for metric in SCORE_METRICS}
    if len(expanded) < len(bounds) + len(SCORE_METRICS) * len(scores):
        raise InvalidInputError(f"bounds has a name that is also that of a metric of the Scores {list(scores)}")
    for name in expanded:
        if not METRIC_NAME_PATTERN.fullmatch(name if isinstance(name, str) else str(name)):
            raise InvalidInputError(
                f'metric name {name!r:.80} must have 1 to 64 characters from A-Z, a-z, 0-9 and "-_./@", and begin with '
                "a letter or digit"
            )
    return expanded, MetricMeasurement(ranges, scores)


def evaluate_version(
    site: Site, version: int, schedule: ReleaseSchedule, charges: RoundCharges, passes: PatientPasses, bounds: Bounds
) -> dict[str, float] | None:
    bounds, measurement = expand_bounds(bounds)
    inputs = EvaluationInputs(site, charges, version, bounds, passes.keys)
    if (means := inputs.find_charged_means()) is None:
        inputs.check_metric_count()
    if schedule.release_at is None:
        schedule.plan_release({})
    if means is None:
        try:
            settings = StepSettings.from_config(schedule.round_info.training_config)
        except InvalidInputError as error:
            LOGGER.warning("the metrics of version %d are not computed: %s", version, error)
            return None
        if (charge := charges.plan_charge("evaluation", passes, settings)) is None:
            return None
        charge_failure = partial(site._native_site.charge_absence, charge)
        with charges.handle_failures(f"evaluate_patients for {sorted(bounds)}", charge_failure):
            reports = [{"version": version, **fields} for fields in measure_reports(passes, charge, measurement)]
        means = {name: float(mean) for report in reports for name, mean in report["metrics"].items()}
        if means:
            site._native_site.charge_report(charge, json.dumps(reports))
        else:
            site._native_site.charge_absence(charge)
        inputs.record_result(means)
    charges.has_report |= bool(means)
    if site.privacy_mode != "differential":
        charges.send_reports()
    # What is sent must not depend on a comparison of the patients, so only the result does.
    if inputs.have_changed():
        message = "version %d already has the metrics %s of other patients or bounds; give these other names"
        LOGGER.warning(message, version, list(bounds))
        return None
    if omitted_names := [name for name in bounds if name not in means]:
        message = "the metrics %s of version %d are withheld: too few patients have a value and any budget left"
        LOGGER.warning(message, omitted_names, version)
    return {name: means.get(name, math.nan) for name in bounds} if means else None


def _build_report(patient_count: int, group: NoisyMeans, histograms: Mapping[str, Any]) -> dict[str, Any]:
    """A histogram of scores goes with its Brier score, and is withheld with it."""
    statistics = {}
    for name in (name for name in histograms if f"{name}/brier" in group):
        statistics[f"{name}/auroc"] = histograms[name]
        rows = json.loads(_native.list_statistic_rows(json.dumps(histograms[name])))
        group = group | {f"{name}/{row['label']}": (row["value"], row["standard_error"]) for row in rows}
    metrics, deviations = ({name: pair[index] for name, pair in group.items()} for index in (0, 1))
    return {"record_count": patient_count, "metrics": metrics, "deviations": deviations, "statistics": statistics}


def measure_reports(
    passes: PatientPasses, charge: _native.Charge, measurement: MetricMeasurement
) -> list[dict[str, Any]]:
    """Return a report for each number of patients, without the metrics that would be only noise."""
    bounds, scores = measurement.bounds, measurement.scores
    min_cost, max_cost = charge.get_cost_range()
    have_equal_costs = min_cost >= COST_LEVELS[0] * max_cost
    common_cost, share = (max_cost, 1.0) if have_equal_costs else (_find_common_cost(charge), 1 - COST_HISTOGRAM_SHARE)
    score_share = share * SCORE_SHARES[len(bounds) == len(scores)] if scores else 0
    specs = {
        "patients": SumSpec(len(bounds) + 1, (share - score_share) * COUNT_SHARE),
        "metrics": SumSpec(2 * len(bounds) + 1, (share - score_share) * (1 - COUNT_SHARE)),
        **{f"scores/{name}": SumSpec(it._count_sums(), score_share / len(scores)) for name, it in scores.items()},
    }
    sums, weight = passes.compute_noisy_sums(charge, measurement, specs, common_cost), math.sqrt(common_cost / max_cost)
    have_budgets = charge.is_first_campaign and min_cost >= MIN_COST_SHARE * max_cost
    histograms = {}
    for name, it in scores.items():
        values, deviation = sums[f"scores/{name}"]
        histograms[name] = {
            "definition": it._define(),
            "sums": (values / weight).tolist(),
            "deviation": deviation / weight,
        }
    groups = compute_means(sums, bounds, weight, have_budgets=have_budgets)
    return [_build_report(patient_count, group, histograms) for patient_count, group in groups.items()]


def compute_means(
    sums: Mapping[str, NoisySum], bounds: Ranges, patient_weight: float, *, have_budgets: bool
) -> dict[int, NoisyMeans]:
    """A patient's vectors have at most the norm `patient_weight`. With `have_budgets`, no patient is exhausted."""
    measurement, (count_values, count_deviation) = MetricMeasurement(bounds), sums["patients"]
    complete_vector = measurement.encode_counts(np.zeros(len(bounds), bool))
    have_budgets |= bool(count_values @ complete_vector > MIN_COUNT_DEVIATIONS * count_deviation)
    count_scores, nan_count_scores = measurement.decode_counts(count_values) / count_deviation
    counts = count_scores * count_deviation / measurement.count_weight
    values, deviation = sums["metrics"]
    totals, nan_marks, complete_mark = values[: len(bounds)], values[len(bounds) : -1], values[-1]
    # Scores are in deviations of the noise. Only patients who have a metric add to `complete_mark`, or raise another
    # metric's marks above its own.
    nan_scores = math.sqrt(COUNT_SHARE) * nan_count_scores + math.sqrt(1 - COUNT_SHARE) * nan_marks / deviation
    mark_differences = (nan_marks.max() - nan_marks) / math.sqrt(2)
    min_counts = np.maximum(complete_mark, mark_differences)
    # If the sums may be only noise, correct for the maximum over the other metrics, as in Bonferroni's method.
    comparison_count = 1 if have_budgets else max(1, len(bounds) - 1)
    correction = math.sqrt(MIN_VALUE_DEVIATIONS**2 + 2 * math.log(comparison_count)) - MIN_VALUE_DEVIATIONS
    mark_scores = np.maximum(complete_mark / deviation, mark_differences / deviation - correction)
    value_scores = np.maximum(count_scores, mark_scores)
    means: dict[int, NoisyMeans] = {}
    for index, name in enumerate(bounds):
        # A low count of patients who all have a budget and a value is that of a small site.
        is_sparse = nan_scores[index] > MIN_COUNT_DEVIATIONS
        is_absent = is_sparse and nan_scores[index] > value_scores[index] + ABSENCE_MARGIN_DEVIATIONS
        if value_scores[index] > MIN_VALUE_DEVIATIONS or (have_budgets and not is_absent):
            count = max(counts[index], min_counts[index]) if is_sparse else counts[index]
            patient_count = max(1, round(float(count if is_sparse else counts.max()) / patient_weight))
            divisor, (low, high) = max(count, patient_weight), bounds[name]
            centered_mean = np.clip(totals[index] * math.sqrt(len(bounds)) / divisor, -1, 1)
            count_error = centered_mean * count_deviation / measurement.count_weight
            centered_deviation = min(1, math.hypot(deviation * math.sqrt(len(bounds)), count_error) / divisor)
            mean = float(np.interp(centered_mean, (-1, 1), (low, high)))
            means.setdefault(patient_count, {})[name] = mean, float(centered_deviation * (high - low) / 2)
    return means


def _find_common_cost(charge: _native.Charge) -> int:
    """Return the lowest level of cost that many patients have. Limited to that cost, they all have the same weight."""
    min_cost, max_cost = charge.get_cost_range()
    histogram = BoundedSum(SumSpec(len(COST_LEVELS), COST_HISTOGRAM_SHARE), torch.device("cpu"))
    for cost in charge.costs:
        if (level := int((cost < COST_LEVELS * max_cost).sum())) < len(COST_LEVELS):
            histogram.add_patient(cost, [(level, np.ones(1, np.float32))])
    (total := charge.start_sum(len(COST_LEVELS), COST_HISTOGRAM_SHARE)).add_values(histogram.values.numpy())
    data, deviation = total.finish()
    levels = COST_LEVELS[np.frombuffer(data, np.float32) > MIN_COUNT_DEVIATIONS * deviation]
    return max(min_cost, math.ceil(levels.min(initial=1) * max_cost))


class EvaluationInputs:
    """A keyed hash of the patients and bounds of an evaluation, in the site's state directory. It is never sent."""

    def __init__(
        self, site: Site, charges: RoundCharges, version: int, bounds: Bounds, identifiers: Iterable[bytes]
    ) -> None:
        self._site, self._charges, self._version, self._names = site, charges, version, sorted(bounds)
        self._path, self._key = site.state_directory / "evaluation-inputs.json", json.dumps(self._names)
        digest = hashlib.blake2b(repr((sorted(bounds.items()), sorted(identifiers))).encode(), digest_size=8).digest()
        self._hash = site._native_site.compute_keyed_hashes(digest).hex()
        fields = read_record(self._path, INPUTS_FORMAT_VERSION)
        entries = fields["entries"] if fields.get("version") == version else {}
        self._entries = charges.evaluation_entries.setdefault(version, entries)
        """By the metrics' names, the hash and the means that were reported."""

    def _list_charged_results(self) -> list[dict[str, float]]:
        reports = json.loads(self._site._native_site.list_charged_reports())
        return [it["metrics"] for it in reports if it["version"] == self._version]

    def check_metric_count(self) -> None:
        """Count every name in `bounds`, so that the uncharged error does not depend on the patients."""
        if (metric_count := len(set(self._names).union(*self._list_charged_results()))) > MAX_METRIC_COUNT:
            raise InvalidInputError(
                f"with the names in bounds, the site has {metric_count} metrics for version {self._version}, expected "
                f"at most {MAX_METRIC_COUNT}"
            )

    def find_charged_means(self) -> dict[str, float] | None:
        """Return the result of an earlier evaluation of the version under the same names, whatever its patients."""
        results = self._list_charged_results()
        if self._key not in self._entries:
            if any(other.keys() >= set(self._names) for _, other in self._entries.values()):
                return None  # A report with these names would be a part of that evaluation.
            return next((means for means in results if sorted(means) == self._names), None)
        # An evaluation of another version may have replaced the charged reports.
        _, recorded = self._entries[self._key]
        items = (item for result in results for item in result.items())
        means = {name: mean for name, mean in items if math.isclose(mean, recorded.get(name, math.nan))}
        return means if len(means) == len(recorded) else None

    def have_changed(self) -> bool:
        return self._key in self._entries and self._entries[self._key][0] != self._hash

    def record_result(self, means: Mapping[str, float]) -> None:
        self._entries[self._key] = self._hash, dict(means)
        fields = {"version": self._version, "entries": self._entries}
        self._charges.store_result(partial(write_record, self._path, INPUTS_FORMAT_VERSION, fields))
