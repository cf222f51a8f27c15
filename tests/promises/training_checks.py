"""The checks of the workload in `training.py`. Each yields the evidence of its violations."""

import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass

from .model import EXPERT_COUNT, get_merge_weight
from .training import (
    LEARNING_RATE,
    MIN_RECORDS,
    NORMAL_INPUT,
    RECORDS_PER_SITE,
    RESERVATION_OWNER,
    RESERVED_EXPERT,
    TRAINING_SITES,
)

# The defaults in docs/merge.md.
OUTLIER_FACTORS = {"token_count": 10_000, "rms": 30, "group_rms": 30}
MIN_REFERENCE_COUNT = 5
# A quantized upload rounds its step to bf16.
MARKER_TOLERANCE = 0.01


@dataclass(frozen=True)
class MergedRecord:
    round: int
    tensor: str
    record: int
    contribution: dict | None
    """The first contribution that can hold the record."""
    has_expected_change: bool
    is_of_last_training: bool
    """Whether the record is from the latest round of training in that contribution's tensor."""


def is_training_site(analysis, site):
    return analysis.layout.has_markers and site in TRAINING_SITES


def index_trainings(analysis):
    """Return the `training` event and the expert of each record."""
    events = analysis.select_events("training")
    return {record: (it, expert) for it in events for record, expert in enumerate(it["experts"], it["first_record"])}


def get_marker_weight(analysis, name, contribution):
    """No CLI site trains the gate's marker, and a PyTorch site may withhold it."""
    index = sorted(analysis.layout.get_shapes(range(EXPERT_COUNT))).index(name)
    is_named_unused = any(start <= index < end for start, end in contribution.get("unused_tensors", []))
    if name == "gate.marker" and (is_named_unused or contribution["site"] not in TRAINING_SITES):
        return 0
    return get_merge_weight(name, contribution["tokens"])


def list_sent_sizes(name, record_trainings):
    """Return the record count that sets the size of a sum of tensor `name`. It takes each record's `training` event.

    A round sets the size unless the earlier size is over twice as large, and the previous round had the same base
    weights. At exactly twice, the site's rounding decides, so both counts are returned.
    """
    group = name.removesuffix(".marker")
    counts = Counter((it["first_record"], it["base_digests"][group]) for it in record_trainings)
    sizes, previous_digest = set(), None
    for (_, digest), count in sorted(counts.items()):
        earlier_sizes = sizes if digest == previous_digest else {0}
        sizes = {it for it in earlier_sizes if it >= 2 * count} | {count for it in earlier_sizes if it <= 2 * count}
        previous_digest = digest
    return sizes


def list_merged_records(analysis):
    """Decode the published markers. Of a site's two contributions to one round, each has records of its own.

    The rounds' updates are orthogonal, so the multiple of a carried sum that is closest to the last round's update is
    that round's share of the records. `list_sent_sizes` has the exception.
    """
    merged, trainings = [], index_trainings(analysis)
    for event in analysis.select_events("markers"):
        if event["version"] in analysis.revert_rounds:
            continue
        contributions = sorted(analysis.records[event["version"]]["contributions"], key=lambda it: it["base_version"])
        for name, changes in event["changes"].items():
            weights = [get_marker_weight(analysis, name, it) for it in contributions]
            changes_by_index = defaultdict(dict)
            for record, change in changes:
                indexes = (
                    index
                    for index, contribution in enumerate(contributions)
                    if record in trainings
                    and contribution["site"] == TRAINING_SITES[record // RECORDS_PER_SITE]
                    and contribution["base_version"] >= trainings[record][0]["base_version"]
                    and weights[index]
                )
                changes_by_index[next(indexes, None)][record] = change
            merged += (
                MergedRecord(event["version"], name, it, None, False, False) for it in changes_by_index.pop(None, {})
            )
            for index, own_changes in changes_by_index.items():
                last_records = {it for it in own_changes if it >= trainings[max(own_changes)][0]["first_record"]}
                step = LEARNING_RATE / len(own_changes) * weights[index] / sum(weights)
                sizes = list_sent_sizes(name, [trainings[it][0] for it in own_changes])
                median_change = statistics.median(own_changes.values())
                expected = min((size * step for size in sizes), key=lambda it: abs(it - median_change))
                for record, change in own_changes.items():
                    flags = math.isclose(change, expected, rel_tol=MARKER_TOLERANCE), record in last_records
                    merged.append(MergedRecord(event["version"], name, record, contributions[index], *flags))
    return merged


def count_merged_records(merged_records):
    """Return the record count of each (submission id, tensor)."""
    return Counter((it.contribution["submission_id"], it.tensor) for it in merged_records if it.contribution)


def check_faithful_deltas(analysis):
    """P3, P8: a marker changes by its scaled step at its merge weight, and a count is the last round's records."""
    trainings = index_trainings(analysis)
    for merged in list_merged_records(analysis):
        if not merged.has_expected_change:
            yield f"no contribution explains {merged}"
        elif merged.tensor not in ("gate.marker", f"experts.{trainings[merged.record][1]}.marker"):
            yield f"{merged} is in an expert that the record did not train"
    counts = count_merged_records(it for it in list_merged_records(analysis) if it.is_of_last_training)
    for number, contribution in analysis.contributions:
        if is_training_site(analysis, contribution["site"]) and analysis.is_complete:
            actual = {
                it: counts[contribution["submission_id"], f"experts.{it}.marker"] for it in contribution["tokens"]
            }
            if actual != contribution["tokens"]:
                yield f"version {number} has the record counts {actual} for {contribution}"


def check_privacy_floors(analysis):
    """P7: no published tensor holds a delta of fewer than MIN_RECORDS records."""
    for key, count in count_merged_records(list_merged_records(analysis)).items():
        if count < MIN_RECORDS:
            yield f"(submission, tensor) {key} has {count} records, expected at least {MIN_RECORDS}"


def check_carried_progress(analysis):
    """P2, P8: a record is merged once, unless its round was refused, its expert omitted or its base reverted.

    A site that is killed before its submission returns may lose that round's records, but no earlier ones.
    """
    rounds = defaultdict(list)
    for merged in list_merged_records(analysis):
        rounds[merged.record, merged.tensor].append(merged.round)
    selections = {event["first_record"]: event for event in analysis.select_events("selection")}
    acknowledged = {(it["site"], it["base_version"]) for _, it in analysis.contributions}
    finished_sites = {event["site"] for event in analysis.select_events("training_end")}
    if analysis.layout.has_markers and finished_sites != set(TRAINING_SITES):
        yield f"only the sites {sorted(finished_sites)} of {TRAINING_SITES} sent all their carried progress"
    for record, (training, expert) in index_trainings(analysis).items() if analysis.is_complete else ():
        selection, base = selections.get(training["first_record"]), training["base_version"]
        next_revert = min((number for number in analysis.revert_rounds if number > base), default=math.inf)
        for name in ("gate.marker", f"experts.{expert}.marker"):
            if selection is None:
                allowed_counts = {0, 1}
            elif selection["tokens"] and (training["site"], base) not in acknowledged:
                allowed_counts = {0}
            elif name == "gate.marker":
                # In a round that sends nothing, shared progress that already meets the floors does not grow.
                allowed_counts = {1} if selection["tokens"] else {0, 1}
            else:
                allowed_counts = {0} if expert in selection["omitted"] else {1}
            if next_revert < math.inf:
                allowed_counts.add(0)
            if len(rounds[record, name]) not in allowed_counts or max(rounds[record, name], default=0) > next_revert:
                yield f"{name} has record {record} in the rounds {rounds[record, name]}: {training}, {selection}"


def get_figures(contribution):
    return contribution["magnitude"] | {"token_count": sum(contribution["tokens"].values())}


def compute_limits(figures, others):
    """Return upper bounds of the limits of crates/ledger/README.md, given the figures of the other sites."""
    counts = [it["token_count"] for it in others]
    # A count's reference is rounded up to one digit, which at most doubles it.
    scales = dict.fromkeys(OUTLIER_FACTORS, max(1, figures["token_count"] / min(counts)) ** 0.5) | {"token_count": 2}
    return {name: factor * scales[name] * max(it[name] for it in others) for name, factor in OUTLIER_FACTORS.items()}


def check_outliers(analysis):
    """After five contributions, none is far above those of all other sites, unless a third of them were refused."""
    if not (analysis.layout.has_markers and analysis.is_complete):
        return
    window = []
    for number, record in sorted(analysis.records.items()):
        has_reference = bool(window) and len(window[0]["contributions"]) >= MIN_REFERENCE_COUNT
        window.append(record)
        refusals = [item for it in window for item in it.get("refusals", {}).items()]
        for contribution in record["contributions"] if has_reference else ():
            site, figures = contribution["site"], get_figures(contribution)
            others = [other for it in window for other in it["contributions"] if other["site"] != site]
            refused_sites = {name for name, items in refusals if any(it["reason"] == "outlier" for it in items)}
            if 3 * len(refused_sites - {site}) >= len({it["site"] for it in others}):
                continue
            for measure, limit in compute_limits(figures, list(map(get_figures, others))).items():
                if figures[measure] > limit:
                    yield f"round {number} contains {contribution}, an outlier by {measure}"
        window = [record] if record["contributions"] else window


def violates_reservation(submission):
    """Round 1 has no reservation, so base version 0 is exempt."""
    is_exempt = submission["site"] == RESERVATION_OWNER or submission["base_version"] == 0
    return str(RESERVED_EXPERT) in submission["tokens"] and not is_exempt


def is_refusal_justified(analysis, submission_input, receipt):
    """Return whether an `outlier` or `reserved_expert` refusal fits its input. No normal input is an outlier."""
    if not analysis.layout.has_markers:
        return False
    if receipt["reason"] == "reserved_expert":
        return violates_reservation(submission_input)
    outlier, counts = receipt["outlier"], submission_input["tokens"].values()
    if outlier["measure"] == "token_count":
        is_extreme = max(counts) > NORMAL_INPUT["max_count"] and outlier["value"] == sum(counts)
    else:
        is_extreme = NORMAL_INPUT["scale"] < outlier["value"] <= submission_input["scale"]
    return is_extreme and outlier["value"] > OUTLIER_FACTORS[outlier["measure"]] * outlier["reference"]


def check_reservations(analysis):
    """Only its owner contributes to a reserved expert, and a PyTorch site does not try to."""
    if analysis.layout.has_markers:
        submissions = [it for _, it in analysis.contributions] + analysis.select_events("selection")
        yield from (f"{it} has reserved expert {RESERVED_EXPERT}" for it in submissions if violates_reservation(it))


def check_metrics(analysis):
    """P7: an accepted report is permanent, none below the floor is stored, and a mean is weighted by records."""
    for listing in analysis.select_events("metrics"):
        stored = {(name, it["version"]): v["loss"] for it in listing["versions"] for name, v in it["sites"].items()}
        sent = {}
        for event in analysis.select_events("metric"):
            key, meets_floor = (event["site"], event["version"]), event["report"]["record_count"] >= MIN_RECORDS
            if meets_floor:
                sent[key] = event["report"]
            if (event["status"] == "accepted" and key not in stored) or (event["status"] == "withheld" and meets_floor):
                yield f"the metrics lack {event}"
        yield from (f"no site may have sent {key}: {it}" for key, it in stored.items() if sent.get(key) != it)
        for evaluation in listing["versions"]:
            reports = [values["loss"] for values in evaluation["sites"].values()]
            total = sum(it["value"] * it["record_count"] for it in reports)
            if not math.isclose(evaluation["means"]["loss"]["mean"] * sum(it["record_count"] for it in reports), total):
                yield f"wrong mean in {evaluation}"


CHECKS = [
    check_faithful_deltas,
    check_privacy_floors,
    check_carried_progress,
    check_outliers,
    check_reservations,
    check_metrics,
]
