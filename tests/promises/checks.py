"""Checks a history against the promises. Each check yields the evidence of its violations.

The checks use the order of operations on the recording process's clock, and no time that a node reports.
"""

import bisect
import functools
import itertools
import math
import signal
from collections import Counter, defaultdict

from . import model, training_checks
from .capacity import list_placement_errors
from .cluster import MAX_STALENESS, RETRYABLE_STATUSES
from .history import select_events
from .large import list_missing_reactions, list_resumptions
from .observer import ALARM_METRICS

DEFAULT_POLICY = {"gate_weighting": "per_row", "site_token_cap": None}
MANIFEST_KEYS = {"base_version", "chunks", "cluster_id", "encoding", "nonce", "site", "tokens"}
OPTIONAL_MANIFEST_KEYS = {"unused_tensors", "privacy", "training_config_hash", "package_hash"}
# An encoded stripe exceeds its f32 size by at most this header (crates/codec/README.md).
STRIPE_HEADER_BYTES = 10
# A small expert is split further than `stripe_bytes` requires.
SMALL_EXPERT_MAX_STRIPE_COUNT = 8


def get_input_key(fields):
    return fields["site"], fields["base_version"], tuple(sorted(fields["tokens"].items()))


def get_verdict(receipt):
    original = receipt.get("original") and receipt["original"]["submission_id"]
    return *(receipt[key] for key in ("submission_id", "site", "base_version", "status", "round", "reason")), original


class Analysis:
    """Indexes of a history, and the weights that each version must have."""

    def __init__(self, events):
        self.events = events
        self.layout = model.Layout(**self.select_events("layout")[0]["layout"])
        self.inputs = {event["input_id"]: event for event in self.select_events("input")}
        self.inputs_by_key = {get_input_key(event): event for event in self.inputs.values()}
        self.submits = self.select_events("submit")
        self.decided_submits = [event for event in self.submits if "submission_id" in (event["output"] or {})]
        self.syncs = self.select_events("sync", exit_status=0)
        self.reads = self.select_events("read", status=200)
        self.records = {event["output"]["round"]: event["output"] for event in self.select_events("record", status=200)}
        self.contributions = [(number, c) for number, record in self.records.items() for c in record["contributions"]]
        self.rounds_by_id = {contribution["submission_id"]: number for number, contribution in self.contributions}
        self.revert_rounds = [number for number, record in self.records.items() if record["reverted_to"] is not None]
        self.begins = self.select_events("begin")
        self.receipts = [event["output"] for event in self.decided_submits]
        self.receipts += [receipt for event in self.select_events("receipts") for receipt in event["receipts"]]
        self.receipts += [event["output"]["receipt"] for event in self.begins if "receipt" in (event["output"] or {})]
        self.receipts += [event["receipt"] for event in self.select_events("early_chunks") if event["receipt"]]
        self.receipts += [receipt["original"] for receipt in self.receipts if receipt.get("original")]
        self.first_submits = {event["input_id"]: event for event in reversed(self.submits)}
        self.observations = sorted(self.syncs + self.reads, key=lambda event: event["end"])
        self.highest_versions = list(itertools.accumulate((e["output"]["version"] for e in self.observations), max))

    @functools.cached_property
    def versions(self):
        return self.compute_versions()

    @functools.cached_property
    def digests(self):
        return {version: model.compute_digests(weights) for version, weights in self.versions.items()}

    def select_events(self, kind, **fields):
        return select_events(self.events, kind, **fields)

    def get_version_before(self, time):
        """Return the highest version that any client had received at `time`."""
        index = bisect.bisect_left(self.observations, time, key=lambda event: event["end"])
        return self.highest_versions[index - 1] if index else 0

    def get_upper_bound(self, key, time):
        """Return the lowest value of `key` in the linearizable reads that began after `time`."""
        return min((event["output"][key] for event in self.reads if event["start"] > time), default=math.inf)

    def compute_versions(self):
        """Merge from version 0 on, from the deltas that the sites wrote, up to the first unusable record."""
        versions = {0: self.layout.create_initial_weights()}
        while record := self.records.get(len(versions)):
            inputs = [self.inputs_by_key.get(get_input_key(contribution)) for contribution in record["contributions"]]
            if not all(item and item["base_version"] in versions for item in inputs):
                break
            contributions = []
            for item in inputs:
                deltas = self.layout.create_deltas(item, versions[item["base_version"]])
                deltas = {name: model.decode_delta(name, tensor, item["encoding"]) for name, tensor in deltas.items()}
                contributions.append((item, deltas))
            base = versions.get(record["round"] - 1 if record["reverted_to"] is None else record["reverted_to"])
            if base is None:
                break
            versions[record["round"]] = model.merge_round(base, versions, contributions, record["policy"])
        return versions

    @property
    def is_complete(self):
        return bool(self.select_events("final_status"))


def can_base_be_stale(analysis, submit):
    """Return whether the base of `submit` can have been too old, or reverted, when the command ended."""
    base, open_round = submit["output"]["base_version"], analysis.get_upper_bound("open_round", submit["end"])
    return (
        open_round - 1 - base > MAX_STALENESS
        or any(base < revert <= open_round for revert in analysis.revert_rounds)
        or (not analysis.is_complete and open_round not in analysis.records)
    )


def check_acknowledged_submissions(analysis):
    """P1, P2: an acknowledged submission is in the round on its receipt, and a refused one is in no round."""
    for receipt in analysis.receipts:
        expected_round = None if receipt["status"] == "refused" else receipt["round"]
        actual_round = analysis.rounds_by_id.get(receipt["submission_id"])
        is_unknown = actual_round is None and expected_round not in analysis.records and not analysis.is_complete
        if actual_round != expected_round and not is_unknown:
            yield f"round {actual_round} contains the submission of {receipt}"


def check_outages(analysis):
    """P1: nothing is acknowledged without a majority of replicas, and nothing is read without a quorum."""
    for outage in analysis.select_events("outage"):
        successes = [event for event in analysis.first_submits.values() if event["exit_status"] == 0]
        for event in successes + ([] if outage["has_quorum"] else analysis.observations):
            if outage["start"] < event["start"] and event["end"] < outage["end"]:
                yield f"{event} succeeded during {outage}"


def check_withheld_copies(analysis):
    """P1, P3: a round is not published while a chunk's only copies are down, and the status names the chunk's site."""
    for event in analysis.select_events("withheld_copies"):
        if event["version"] != event["base_version"] or not any(event["site"] in it for it in event["problems"]):
            yield f"expected version {event['base_version']} and a problem that names the site in {event}"


def check_single_counting(analysis):
    """P2: a site counts at most once for each base."""
    counts = Counter((contribution["site"], contribution["base_version"]) for _, contribution in analysis.contributions)
    yield from (f"(site, base) {key} counts {count} times" for key, count in counts.items() if count > 1)


def check_contribution_origins(analysis):
    """P2: each contribution is an input of its site, with all its counts, and a receipt names the input submitted."""
    keys_by_id = {}
    for number, contribution in analysis.contributions:
        key = keys_by_id[contribution["submission_id"]] = get_input_key(contribution)
        if key not in analysis.inputs_by_key and not training_checks.is_training_site(analysis, contribution["site"]):
            yield f"round {number} contains {contribution}, which no site submitted"
    for event in analysis.decided_submits:
        key = get_input_key(analysis.inputs[event["input_id"]])
        if keys_by_id.get(event["output"]["submission_id"], key) != key:
            yield f"{event} returned the receipt of another input"


def check_receipt_stability(analysis):
    """P2: an id has one verdict, a repeated command prints it again, and so does a repeated begin."""
    verdicts = defaultdict(set)
    for receipt in analysis.receipts:
        verdicts[receipt["submission_id"]].add(get_verdict(receipt))
    for event in analysis.decided_submits:
        verdicts[event["input_id"], event["state_generation"]].add(get_verdict(event["output"]))
    yield from (f"{key} has the verdicts {values}" for key, values in verdicts.items() if len(values) > 1)
    for event in analysis.begins:
        receipt = (event["output"] or {}).get("receipt", {})
        if event["status"] not in RETRYABLE_STATUSES and receipt.get("submission_id") != event["submission_id"]:
            yield f"a repeated begin did not return the receipt: {event}"


def check_resumed_ids(analysis):
    """P2: an input keeps its id through a site's crashes. A second id is listed once it is decided or has expired."""
    for listing in analysis.select_events("receipts"):
        attempts = {(e["input_id"], e["state_generation"]) for e in analysis.submits if e["site"] == listing["site"]}
        attempt_counts = Counter(analysis.inputs[input_id]["base_version"] for input_id, _ in attempts)
        for kind in ("early_chunks", "training"):
            attempt_counts.update(e["base_version"] for e in analysis.select_events(kind, site=listing["site"]))
        id_counts = Counter(receipt["base_version"] for receipt in listing["receipts"])
        for base in id_counts - attempt_counts:
            yield f"{listing['site']} has {id_counts[base]} ids for {attempt_counts[base]} inputs with base {base}"


def check_resumed_uploads(analysis):
    """A submit that was killed after three quarters of its upload does not send everything again.

    The limit is 90%, because the chunks in flight at the kill are lost, and a client can send a chunk to two replicas.
    """
    for killed, resumed in list_resumptions(analysis.events):
        is_late_kill = killed["has_complete_spool"] and killed["sent_bytes"] > 0.75 * killed["spooled_bytes"]
        if is_late_kill and resumed["sent_bytes"] > 0.9 * killed["spooled_bytes"]:
            yield f"{resumed} repeated the upload of {killed}"


def check_early_chunks(analysis):
    """P2, P7: a node stores only a site's own intact early chunks, and without a commit the submission expires."""
    for event in analysis.select_events("early_chunks"):
        if sorted(event["missing_stripes"]) != event["invalid_stripes"]:
            yield f"expected that exactly the invalid stripes are missing in {event}"
        if (event["receipt"] or {}).get("reason") != "expired":
            yield f"expected the verdict expired in {event}"


def check_permanent_records(analysis):
    """P2, P5: a round's record never changes, and the cluster lists every verdict that a site received."""
    for event in analysis.select_events("record", status=200):
        if event["output"] != analysis.records[event["output"]["round"]]:
            yield f"{event} differs from the last record read, {analysis.records[event['output']['round']]}"
    for listing in analysis.select_events("receipts"):
        expected_ids = {c["submission_id"] for _, c in analysis.contributions if c["site"] == listing["site"]}
        expected_ids |= {
            event["output"]["submission_id"] for event in analysis.decided_submits if event["site"] == listing["site"]
        }
        if missing_ids := expected_ids - {receipt["submission_id"] for receipt in listing["receipts"]}:
            yield f"the receipts of {listing['site']} lack {missing_ids}"


def check_weights(analysis):
    """P3: every download and export is, bit for bit, the requested tensors of one recomputed version.

    A quantized download may hold their rounded copies. `training_checks.py` covers the versions that PyTorch trained.
    """
    for event in analysis.syncs + analysis.select_events("export", exit_status=0):
        version = event["output"]["version"]
        if version in analysis.digests:
            names = analysis.layout.get_shapes(event.get("experts", range(model.EXPERT_COUNT)))
            expected = {name: analysis.digests[version][name] for name in names}
            for name, samples in event.get("samples", {}).items():
                if name in names and model.is_rounded_copy(samples, analysis.versions[version][name]):
                    expected[name] = event["digests"][name]
            if differing_names := sorted({name for name, _ in expected.items() ^ event["digests"].items()}):
                yield f"{event['arguments']} has wrong tensors {differing_names} in version {version}"
        elif analysis.is_complete and not analysis.layout.has_markers:
            yield f"version {version} cannot be recomputed from the records"


def check_recorded_encodings(analysis):
    """P8: an acknowledgement and the round's record name the encoding that the site chose."""
    outputs = [(event["output"], analysis.inputs[event["input_id"]]) for event in analysis.decided_submits]
    outputs += [(it, analysis.inputs_by_key.get(get_input_key(it))) for _, it in analysis.contributions]
    for output, item in outputs:
        if item and output.get("status") != "refused" and output.get("encoding") != item["encoding"]:
            yield f"{output} does not name the encoding of {item}"


def check_version_history(analysis):
    """Version 0 is retained, and a revert past any round discards at most as many earlier rounds as later ones."""
    for event in analysis.select_events("final_status"):
        latest, retained = event["status"]["version"], event["status"]["retained_versions"]
        for number in range(1, latest + 1):
            if not any(0 <= number - 1 - version <= latest - number for version in retained):
                yield f"no version shortly before round {number} is among {retained}"
        if 0 not in retained:
            yield f"version 0 is not among {retained}"


def check_alarms(analysis):
    """After the faults, no node reports a diverged ledger or a lost archive record."""
    for event in analysis.select_events("alarms"):
        if any(event["values"].values()) or {name.split("{")[0] for name in event["values"]} != set(ALARM_METRICS):
            yield f"expected the value 0 for each of {ALARM_METRICS} in {event}"


def check_round_origins(analysis):
    """P3: a round has submissions, refused training or is one requested revert, and has a chosen policy."""
    policies = [DEFAULT_POLICY] + [event["policy"] for event in analysis.select_events("policy")]
    reverts = analysis.select_events("revert")
    request_counts = Counter(event["version"] for event in reverts if event["exit_status"] != 3)
    if excess := Counter(analysis.records[number]["reverted_to"] for number in analysis.revert_rounds) - request_counts:
        yield f"the reverts to versions {sorted(excess)} were not requested"
    for record in analysis.records.values():
        has_refused_training = any(
            refusal["reason"] in ("outlier", "reserved_expert") and refusal["base_version"] == record["round"] - 1
            for refusals in record.get("refusals", {}).values()
            for refusal in refusals
        )
        is_revert = record["reverted_to"] is not None
        has_origin = not record["contributions"] if is_revert else record["contributions"] or has_refused_training
        if record["policy"] not in policies or not has_origin:
            yield f"invalid record {record}"
    for event in analysis.select_events("revert", exit_status=0):
        record = analysis.records.get(event["output"]["version"])
        if record and record["reverted_to"] != event["version"]:
            yield f"{event} is not in {record}"


def check_audits(analysis):
    """P3: an audit matches, and lists exactly the round's submissions."""
    for event in analysis.select_events("audit"):
        if "matches" in (event["output"] or {}) and (record := analysis.records.get(event["version"])):
            expected_ids = sorted(contribution["submission_id"] for contribution in record["contributions"])
            if not event["output"]["matches"] or sorted(event["output"]["submission_ids"]) != expected_ids:
                yield f"{event} does not match the submissions {expected_ids}"


def check_monotonic_versions(analysis):
    """P4: no read or sync returns a version below one that any client received before it began."""
    for event in analysis.observations:
        if event["output"]["version"] < (version := analysis.get_version_before(event["start"])):
            yield f"{event} began after version {version} was observed"


def is_verdict_justified(analysis, event):
    receipt = event["output"]
    base, number = analysis.inputs[event["input_id"]]["base_version"], receipt["round"]
    earliest_version = analysis.get_version_before(analysis.first_submits[event["input_id"]]["start"])
    if receipt["status"] != "refused":
        staleness = number - 1 - base
        return (
            (staleness == 0 if receipt["status"] == "accepted" else 1 <= staleness <= MAX_STALENESS)
            and earliest_version < number <= analysis.get_upper_bound("open_round", event["end"])
            and base <= analysis.get_upper_bound("version", event["end"])
            and not any(base < revert <= number for revert in analysis.revert_rounds)
        )
    if receipt["reason"] == "duplicate":
        original = receipt.get("original")
        expected = (event["site"], base)
        return original and original["status"] != "refused" and (original["site"], original["base_version"]) == expected
    if receipt["reason"] in ("outlier", "reserved_expert"):
        return training_checks.is_refusal_justified(analysis, analysis.inputs[event["input_id"]], receipt)
    if receipt["reason"] == "unknown_base":
        return base > earliest_version
    if receipt["reason"] == "superseded":
        attempts = {
            (other["input_id"], other["state_generation"])
            for other in analysis.submits
            if other["site"] == event["site"] and analysis.inputs[other["input_id"]]["base_version"] == base
        }
        return len(attempts) >= 3
    return receipt["reason"] in ("stale_base", "expired") and can_base_be_stale(analysis, event)


def check_verdicts(analysis):
    """P5: each verdict follows the table in docs/api.md for some state of the cluster during the command."""
    for event in analysis.decided_submits:
        expected_exit_status = 3 if event["output"]["status"] == "refused" else 0
        if event["exit_status"] != expected_exit_status or not is_verdict_justified(analysis, event):
            yield f"unjustified verdict {event}"


def check_incremental_downloads(analysis):
    """P6: a sync downloads no expert that its cache holds, and no more bytes than the changed tensors have."""
    expert_bytes = sum(4 * math.prod(shape) for shape in analysis.layout.get_expert_shapes(0).values())
    max_stripes_per_expert = max(SMALL_EXPERT_MAX_STRIPE_COUNT, math.ceil(expert_bytes / analysis.layout.stripe_bytes))
    caches = defaultdict(dict)
    for event in analysis.select_events("sync"):
        cache = caches[event["site"], event["state_generation"]]
        is_rounded = "samples" in event
        if event["exit_status"] != 0 or (is_rounded and event["output"]["version"] not in analysis.digests):
            cache.clear()  # This sync can have replaced any stripe.
            continue
        groups = {expert: analysis.layout.get_expert_shapes(expert) for expert in event["experts"]}
        groups["gate"] = analysis.layout.get_gate_shapes()
        # A rounded copy serves only later quantized syncs, and only while the exact weights are unchanged.
        digests = analysis.digests[event["output"]["version"]] if is_rounded else event["digests"]
        held_names = {
            name for name in digests if cache.get(name) in {(digests[name], it) for it in (False, is_rounded)}
        }
        changed = {group: shapes for group, shapes in groups.items() if not shapes.keys() <= held_names}
        max_bytes = sum(4 * math.prod(shape) for shapes in changed.values() for shape in shapes.values())
        max_bytes += len(changed) * max_stripes_per_expert * STRIPE_HEADER_BYTES
        output = event["output"]
        if not set(output["downloaded_experts"]) <= changed.keys() or output["downloaded_bytes"] > max_bytes:
            yield f"{event['site']} downloaded {output}, but only {list(changed)} changed ({max_bytes} bytes)"
        cache.update({name: (digests.get(name), is_rounded) for shapes in changed.values() for name in shapes})


def check_access_control(analysis):
    """P7: a request outside an account's role gets an error."""
    for event in analysis.select_events("probe"):
        if event["status"] not in {400, 401, 403, 404} | RETRYABLE_STATUSES:
            yield f"a forbidden request was not denied: {event}"


def check_data_minimization(analysis):
    """P7: a manifest has only the documented fields, and no node stores a token or a deltas file's metadata."""
    for event in analysis.select_events("manifest", status=200):
        if event["output"].keys() - OPTIONAL_MANIFEST_KEYS != MANIFEST_KEYS:
            yield f"undocumented manifest fields in {event}"
    for event in analysis.select_events("scan"):
        yield from (f"{path} contains the secret of {name}" for path, name in event["matches"])


def check_error_kinds(analysis):
    """Faults cost time only: they cause no final error, no hung command and no exit of a node."""
    allowed_statuses = {
        "sync": {0, 4, "killed"},
        "submit": {0, 4, "killed"},
        # Retention can release a version before these commands finish.
        **dict.fromkeys(("export", "audit", "revert"), frozenset({0, 3, 4})),
        "node_exit": {-signal.SIGKILL},
        "node_termination": {0},
        **dict.fromkeys(("read", "record"), RETRYABLE_STATUSES | {200}),
        "manifest": RETRYABLE_STATUSES | {200, 404, 410},
    }
    for event in analysis.events:
        if event["kind"] in allowed_statuses:
            is_refusal = event["kind"] == "submit" and (event["output"] or {}).get("status") == "refused"
            if event.get("exit_status", event.get("status")) not in allowed_statuses[event["kind"]] and not is_refusal:
                yield f"unexpected result {event}"


def check_progress(analysis):
    """After the faults, every node is ready, every input has a verdict, and every site has the last version."""
    yield from (event["message"] for event in analysis.select_events("stall"))
    if not analysis.is_complete:
        yield "the run did not reach its final state"
        return
    if undecided_ids := analysis.inputs.keys() - {event["input_id"] for event in analysis.decided_submits}:
        yield f"the inputs {sorted(undecided_ids)} have no verdict"
    status = analysis.select_events("final_status")[0]["status"]
    last_versions = {event["site"]: event["output"]["version"] for event in analysis.syncs}
    for site in {event["site"] for event in analysis.inputs.values()}:
        if last_versions.get(site) != status["version"]:
            yield f"{site} ended at version {last_versions.get(site)}, expected {status['version']}"
    node_names = {node["name"] for node in status["nodes"]}
    for stripe in status["gate"] + [stripe for expert in status["experts"] for stripe in expert["stripes"]]:
        if len(node_names & set(stripe["replicas"])) < 3:
            yield f"stripe {stripe} has fewer than 3 replicas among {node_names}"


def check_slow_nodes(analysis):
    """A slow node is named, loses the ledger's leadership and is avoided, each at some time while it is slow."""
    if samples := analysis.select_events("slow_node"):
        for reaction in list_missing_reactions(samples):
            yield f"expected that {reaction} in one of {len(samples)} samples, of which the last is {samples[-1]}"


def check_capacities(analysis):
    """After the faults, the status shows each node's capacity, and nodes hold stripes in proportion to it."""
    for event in analysis.select_events("placement"):
        yield from list_placement_errors(event)


def check_cluster_creation(analysis):
    """`cluster init` waits until its timeout while a voter has not started."""
    for event in analysis.select_events("init_without_voter"):
        if event["exit_status"] != 4:
            yield f"expected exit status 4 from {event}"


def check_archive_repair(analysis):
    """No node serves a record whose copies are all damaged, and every node serves it again after `backup repair`."""
    for event in analysis.select_events("repair"):
        if set(event["lost_statuses"]) != {410} or any(record != analysis.records[1] for record in event["records"]):
            yield f"expected status 410, and then the record {analysis.records[1]}, in {event}"


def check_restore(analysis):
    """P4: a restore publishes the backup's weights under a higher version, and refuses the discarded round's input.

    No site is served before the confirmation, a later revocation holds, and a node with a disk from before the
    restore serves only the restored version.
    """
    for event in analysis.select_events("restore"):
        if (
            event["version"] <= event["discarded_version"]
            or event["digests"] != analysis.digests.get(event["backup_version"])
            or (event["discarded_receipt"] or {}).get("reason") != "stale_base"
            or (event["stored_receipt"] or {}).get("reason") != "stale_base"
            or set(event["served_versions"]) != {event["version"]}
            or event["revoked_status"] != 401
            or event["unconfirmed_status"] != 503
            or (event["new_receipt"] or {}).get("status") != "accepted"
        ):
            yield f"wrong state after {event}"


def check_study_restores(analysis):
    """A restored study has its backup's weights under a higher version, its receipts and its members, and continues."""
    for event in analysis.select_events("study_restore"):
        if (
            event["version"] <= event["backup_version"]
            or event["digests"] != analysis.digests.get(event["backup_version"])
            or not analysis.rounds_by_id.keys() <= set(event["merged_ids"])
            or event["outsider_status"] != 403
            or (event["new_receipt"] or {}).get("status") != "accepted"
        ):
            yield f"wrong state after {event}"


CHECKS = [
    check_acknowledged_submissions,
    check_outages,
    check_withheld_copies,
    check_single_counting,
    check_contribution_origins,
    check_receipt_stability,
    check_resumed_ids,
    check_resumed_uploads,
    check_early_chunks,
    check_permanent_records,
    check_weights,
    check_round_origins,
    check_audits,
    check_monotonic_versions,
    check_verdicts,
    check_incremental_downloads,
    check_access_control,
    check_data_minimization,
    check_error_kinds,
    check_progress,
    check_slow_nodes,
    check_capacities,
    check_cluster_creation,
    check_archive_repair,
    check_restore,
    check_study_restores,
    check_recorded_encodings,
    check_version_history,
    check_alarms,
    *training_checks.CHECKS,
]


def find_violations(events):
    """Return the evidence of each failed check, by the check's name."""
    analysis = Analysis(events)
    return {check.__name__: evidence for check in CHECKS if (evidence := list(check(analysis)))}
