"""Runs the check with a fixed seed, and shows that each of its checks fails on a history with a planted defect."""

import copy
import os
import shutil

import pytest

from . import checks, training_checks
from .history import select_events
from .large import list_resumptions
from .model import SMALL_LAYOUT, sample_matrices
from .run import CLUSTER_NAMES, record_histories, record_small_history, record_study_histories
from .training import MIN_RECORDS, RESERVATION_OWNER, RESERVED_EXPERT


@pytest.fixture(scope="module")
def binary(tmp_path_factory):
    path = shutil.which(os.environ.get("MOEFED_BINARY", "moefed"))
    assert path, "MOEFED_BINARY does not name an executable, and moefed is not on the PATH"
    return shutil.copy(path, tmp_path_factory.mktemp("binary"))


@pytest.fixture(scope="module")
def fault_histories(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("faults")
    histories = record_histories(binary, directory, seed=1, site_count=4, duration_seconds=0)
    # pytest keeps the directories of its last three runs, and these files take gigabytes.
    for subdirectory in ("nodes", "sites"):
        shutil.rmtree(directory / "large" / subdirectory)
    return histories


@pytest.mark.parametrize("history_name", CLUSTER_NAMES)
def test_promises_hold_under_every_fault(fault_histories, history_name):
    assert checks.find_violations(fault_histories[history_name]) == {}


@pytest.fixture(scope="module")
def scripted_events(binary, tmp_path_factory):
    """A history without the fault phase, whose versions 1 to 4 come from `run_scripted_phase`."""
    directory = tmp_path_factory.mktemp("scripted") / "small"
    events = record_small_history(binary, directory, seed=1, site_count=4, duration_seconds=None)
    assert checks.find_violations(events) == {}
    return events


def get_records(events, round_number):
    records = [event["output"] for event in select_events(events, "record", status=200)]
    return [record for record in records if record["round"] == round_number]


def get_submit(events, verdict):
    submits = select_events(events, "submit")
    return next(event for event in submits if verdict in (event["output"]["status"], event["output"]["reason"]))


def get_sync(events, version):
    syncs = select_events(events, "sync", site="site-00")
    return next(event for event in syncs if event["output"]["version"] == version)


def lose_contribution(events):
    for record in get_records(events, 1):
        record["contributions"].pop()


def merge_refused_submission(events):
    for record in get_records(events, 1):
        record["contributions"][0]["submission_id"] = get_submit(events, "duplicate")["output"]["submission_id"]


def count_submission_twice(events):
    for record in get_records(events, 2):
        record["contributions"].append(get_records(events, 1)[0]["contributions"][0])


def drop_expert_from_contribution(events):
    for record in get_records(events, 1):
        record["contributions"][0]["tokens"].popitem()


def add_outage(events, operation, has_quorum):
    times = {"start": operation["start"] - 1e-6, "end": operation["end"] + 1e-6}
    events.append({"kind": "outage", "has_quorum": has_quorum} | times)


def acknowledge_without_replicas(events):
    add_outage(events, get_submit(events, "accepted"), has_quorum=True)


def sync_without_quorum(events):
    add_outage(events, get_sync(events, 1), has_quorum=False)


def change_id_on_retry(events):
    select_events(events, "submit", input_id="site-00.0")[1]["output"]["submission_id"] = "0" * 64


def forget_receipt_on_begin(events):
    select_events(events, "begin")[0]["output"] = {"state": "pending", "missing_stripes": [0]}


def change_record_on_one_node(events):
    get_records(events, 2)[0]["contributions"].pop()


def omit_refusals_from_listing(events):
    for listing in select_events(events, "receipts"):
        listing["receipts"] = [receipt for receipt in listing["receipts"] if receipt["status"] != "refused"]


def merge_other_deltas(events):
    select_events(events, "input")[0]["delta_seed"] += 1


def weight_router_by_total(events):
    for record in get_records(events, 1):
        record["policy"]["gate_weighting"] = "total"


def mix_versions(events):
    get_sync(events, 2)["digests"]["experts.3.bias"] = get_sync(events, 1)["digests"]["experts.3.bias"]


def change_unused_expert(events):
    select_events(events, "export")[-1]["digests"]["experts.9.weight"] = "0"


def revert_to_other_version(events):
    for record in get_records(events, 4):
        record["reverted_to"] = 2


def fail_audit(events):
    select_events(events, "audit")[0]["output"]["matches"] = False


def omit_submission_from_audit(events):
    select_events(events, "audit")[0]["output"]["submission_ids"].pop()


def sync_older_version(events):
    get_sync(events, 4)["output"]["version"] = 1


def read_from_stale_node(events):
    select_events(events, "read")[-1]["output"]["version"] -= 1


def hide_deferral(events):
    get_submit(events, "deferred")["output"]["status"] = "accepted"


def refuse_fresh_base(reason):
    def refuse_submission(events):
        submit = get_submit(events, "accepted")
        submit["exit_status"] = 3
        submit["output"] |= {"status": "refused", "reason": reason, "round": None}

    refuse_submission.__name__ = f"refuse_fresh_base_as_{reason}"
    return refuse_submission


def defer_across_revert(events):
    submit = select_events(events, "submit", input_id="site-02.1")[0]
    submit["exit_status"] = 0
    submit["output"] |= {"status": "deferred", "reason": None, "round": 5}


def download_unchanged_expert(events):
    get_sync(events, 1)["output"]["downloaded_experts"].append(9)


def download_excess_bytes(events):
    get_sync(events, 1)["output"]["downloaded_bytes"] = get_sync(events, 0)["output"]["downloaded_bytes"]


def serve_other_site(events):
    select_events(events, "probe")[0]["status"] = 200


def add_manifest_field(events):
    select_events(events, "manifest")[0]["output"]["patient_count"] = 7


def store_private_marker(events):
    select_events(events, "scan")[0]["matches"].append(["data/store/0.chunks", "marker"])


def crash_node(events):
    select_events(events, "node_exit")[0]["exit_status"] = 1


def fail_submit(events):
    get_submit(events, "accepted").update(exit_status=1, output={"error": "internal", "kind": "failure"})


def withhold_verdict(events):
    get_submit(events, "deferred").update(exit_status=4, output=None)


def stall_cluster(events):
    events.remove(select_events(events, "final_status")[0])


def lose_replica(events):
    select_events(events, "final_status")[0]["status"]["gate"][0]["replicas"].pop()


def reuse_version_after_restore(events):
    [restore] = select_events(events, "restore")
    restore["version"] = restore["discarded_version"]


def restore_other_weights(events):
    select_events(events, "restore")[0]["digests"] = get_sync(events, 1)["digests"]


def get_quantized_sync(events, version):
    return next(it for it in select_events(events, "sync") if "samples" in it and it["output"]["version"] == version)


def merge_unrounded_deltas(events):
    select_events(events, "input", input_id="site-00.0")[0]["encoding"] = "bf16"


def round_older_version(events):
    name = "experts.0.weight"
    get_quantized_sync(events, 1)["samples"][name] = sample_matrices(SMALL_LAYOUT.create_initial_weights())[name]


def round_too_coarsely(events):
    samples = get_quantized_sync(events, 1)["samples"]
    samples["experts.9.weight"] = [round(value * 256) / 256 for value in samples["experts.9.weight"]]


def round_statistic_in_download(events):
    get_quantized_sync(events, 1)["digests"]["gate.running_var"] = "0"


def add_deferred_statistic_to_latest_version(events):
    """Replace version 2's statistic with the one in which the deferred submission has the base of the others."""
    altered_events = copy.deepcopy(events)
    deferred = get_submit(altered_events, "deferred")
    select_events(altered_events, "input", input_id=deferred["input_id"])[0]["base_version"] = 1
    for record in get_records(altered_events, 2):
        for contribution in record["contributions"]:
            contribution["base_version"] = 1
    name = "gate.running_var"
    get_sync(events, 2)["digests"][name] = checks.Analysis(altered_events).digests[2][name]


def hide_quantization(events):
    select_events(events, "submit", input_id="site-02.0")[0]["output"]["encoding"] = "lossless"


def release_version_zero(events):
    select_events(events, "final_status")[0]["status"]["retained_versions"].remove(0)


def release_version_series(events):
    del select_events(events, "final_status")[0]["status"]["retained_versions"][1:-2]


def report_diverged_node(events):
    select_events(events, "alarms")[0]["values"]["moefed_diverged_nodes"] = 1


def serve_damaged_record(events):
    select_events(events, "repair")[0]["lost_statuses"][0] = 200


def repair_with_other_record(events):
    select_events(events, "repair")[0]["records"][-1] = get_records(events, 2)[0]


def serve_from_disk_before_restore(events):
    [restore] = select_events(events, "restore")
    restore["served_versions"][0] = restore["discarded_version"]


def serve_site_before_confirmation(events):
    select_events(events, "restore")[0]["unconfirmed_status"] = 200


def forget_revocation_in_restore(events):
    select_events(events, "restore")[0]["revoked_status"] = 200


def print_discarded_acceptance(events):
    select_events(events, "restore")[0]["stored_receipt"] |= {"status": "accepted", "reason": None}


def create_cluster_without_voter(events):
    select_events(events, "init_without_voter")[0]["exit_status"] = 0


def store_invalid_early_chunk(events):
    select_events(events, "early_chunks")[0]["missing_stripes"].pop()


def accept_early_chunks_without_commit(events):
    select_events(events, "early_chunks")[1]["receipt"] |= {"status": "deferred", "reason": None, "round": 2}


def merge_uncommitted_early_chunks(events):
    """The early chunks hold deltas of expert 1, which no submission in round 2 uses."""
    get_sync(events, 2)["digests"]["experts.1.weight"] = "0"


def report_other_capacity(events):
    select_events(events, "placement")[0]["nodes"][0]["capacity"] = 50


def ignore_capacity_in_placement(events):
    [placement] = select_events(events, "placement")
    node = placement["nodes"][0]
    node["capacity"] = placement["capacities"][node["name"]] = 50


REFUSAL_REASONS = ["duplicate", "stale_base", "expired", "unknown_base", "superseded", "outlier", "reserved_expert"]
MUTATIONS = {
    checks.check_acknowledged_submissions: [lose_contribution, merge_refused_submission],
    checks.check_outages: [acknowledge_without_replicas, sync_without_quorum],
    checks.check_single_counting: [count_submission_twice],
    checks.check_contribution_origins: [drop_expert_from_contribution],
    checks.check_receipt_stability: [change_id_on_retry, forget_receipt_on_begin],
    checks.check_early_chunks: [store_invalid_early_chunk, accept_early_chunks_without_commit],
    checks.check_permanent_records: [change_record_on_one_node, omit_refusals_from_listing],
    checks.check_weights: [
        merge_other_deltas,
        weight_router_by_total,
        mix_versions,
        change_unused_expert,
        merge_uncommitted_early_chunks,
        merge_unrounded_deltas,
        round_older_version,
        round_too_coarsely,
        round_statistic_in_download,
        add_deferred_statistic_to_latest_version,
    ],
    checks.check_round_origins: [revert_to_other_version, weight_router_by_total],
    checks.check_audits: [fail_audit, omit_submission_from_audit],
    checks.check_monotonic_versions: [sync_older_version, read_from_stale_node],
    checks.check_verdicts: [hide_deferral, defer_across_revert, *map(refuse_fresh_base, REFUSAL_REASONS)],
    checks.check_incremental_downloads: [download_unchanged_expert, download_excess_bytes],
    checks.check_access_control: [serve_other_site],
    checks.check_data_minimization: [add_manifest_field, store_private_marker],
    checks.check_error_kinds: [crash_node, fail_submit],
    checks.check_progress: [withhold_verdict, stall_cluster, lose_replica],
    checks.check_capacities: [report_other_capacity, ignore_capacity_in_placement],
    checks.check_cluster_creation: [create_cluster_without_voter],
    checks.check_archive_repair: [serve_damaged_record, repair_with_other_record],
    checks.check_restore: [
        reuse_version_after_restore,
        restore_other_weights,
        serve_from_disk_before_restore,
        forget_revocation_in_restore,
        serve_site_before_confirmation,
        print_discarded_acceptance,
    ],
    checks.check_recorded_encodings: [hide_quantization],
    checks.check_version_history: [release_version_zero, release_version_series],
    checks.check_alarms: [report_diverged_node],
}


def get_resumed_id(events):
    """Return the id of the first large submission that was killed and resumed."""
    _, resumed = list_resumptions(events)[0]
    return select_events(events, "submit", input_id=resumed["input_id"])[-1]["output"]["submission_id"]


def list_resumed_contributions(events):
    """Return (record, contribution) for each copy of the record that holds the submission of `get_resumed_id`."""
    records = [event["output"] for event in select_events(events, "record", status=200)]
    submission_id = get_resumed_id(events)
    return [(record, c) for record in records for c in record["contributions"] if c["submission_id"] == submission_id]


def count_resumed_submission_twice(events):
    for record, contribution in list_resumed_contributions(events):
        record["contributions"].append(contribution)


def merge_resumed_submission_partially(events):
    record, contribution = list_resumed_contributions(events)[0]
    name = f"experts.{min(contribution['tokens'])}.weight"
    old_export = select_events(events, "export", version=record["round"] - 1, exit_status=0)[0]
    for export in select_events(events, "export", version=record["round"], exit_status=0):
        export["digests"][name] = old_export["digests"][name]


def resume_under_new_id(events):
    submission_id = get_resumed_id(events)
    for listing in select_events(events, "receipts"):
        expired = {"submission_id": "0" * 64, "status": "refused", "reason": "expired", "round": None}
        listing["receipts"] += [r | expired for r in listing["receipts"] if r["submission_id"] == submission_id]


def repeat_whole_upload(events, encoding):
    killed = select_events(events, "transfer", kill_point="commit", encoding=encoding, exit_status="killed")[-1]
    select_events(events, "transfer", input_id=killed["input_id"])[1]["sent_bytes"] = killed["spooled_bytes"]


def repeat_lossless_upload(events):
    repeat_whole_upload(events, "lossless")


def repeat_bf16_upload(events):
    repeat_whole_upload(events, "bf16")


def omit_slow_node_from_status(events):
    for sample in select_events(events, "slow_node"):
        sample["problems"] = [problem.replace(sample["node"], "node-9") for problem in sample["problems"]]


def omit_slow_node_header(events):
    for sample in select_events(events, "slow_node"):
        sample["header"] = None


def keep_slow_leader(events):
    for sample in select_events(events, "slow_node"):
        sample["ledger_leader"] = sample["node"]


def upload_to_slow_node(events):
    for sample in select_events(events, "slow_node"):
        sample["received_bytes"] += 1 << 19


LARGE_MUTATIONS = {
    checks.check_single_counting: [count_resumed_submission_twice],
    checks.check_weights: [merge_resumed_submission_partially],
    checks.check_resumed_ids: [resume_under_new_id],
    checks.check_resumed_uploads: [repeat_lossless_upload, repeat_bf16_upload],
    checks.check_slow_nodes: [omit_slow_node_from_status, omit_slow_node_header, keep_slow_leader, upload_to_slow_node],
}


def get_last_merged_record(events):
    """Return a record in the last expert delta of a PyTorch site, and the changes of that tensor in that version."""
    records = training_checks.list_merged_records(checks.Analysis(events))
    merged = max((it for it in records if it.tensor != "gate.marker"), key=lambda it: (it.round, it.record))
    return merged, select_events(events, "markers", version=merged.round)[0]["changes"][merged.tensor]


def double_carried_delta(events):
    get_last_merged_record(events)[1][-1][1] *= 2


def lose_carried_record(events):
    get_last_merged_record(events)[1].pop()


def merge_record_in_two_rounds(events):
    merged, changes = get_last_merged_record(events)
    select_events(events, "markers", version=1)[0]["changes"][merged.tensor].append(changes[-1])


def merge_omitted_expert(events):
    for selection in select_events(events, "selection"):
        selection["omitted"].append(0)


def keep_progress_carried(events):
    events.remove(select_events(events, "training_end")[0])


def inflate_token_count(events):
    tokens = get_last_merged_record(events)[0].contribution["tokens"]
    tokens[min(tokens)] += 1


def send_delta_below_floor(events):
    del get_last_merged_record(events)[1][: 1 - MIN_RECORDS]


def acknowledge_outlier(events):
    get_records(events, 2)[-1]["contributions"][0]["magnitude"]["rms"] = 1e9


def refuse_normal_input_as_outlier(events):
    outlier = next(it for it in select_events(events, "submit") if it["output"]["reason"] == "outlier")
    select_events(events, "input", input_id=outlier["input_id"])[0]["scale"] = 1e-3


def merge_reserved_expert(events):
    contribution = next(it for it in get_records(events, 2)[-1]["contributions"] if it["site"] != RESERVATION_OWNER)
    contribution["tokens"][str(RESERVED_EXPERT)] = 1


def get_evaluations(events):
    return select_events(events, "metrics")[0]["versions"]


def lose_metrics(events):
    get_evaluations(events).clear()


def store_metric_below_floor(events):
    evaluation = get_evaluations(events)[0]
    evaluation["sites"]["site-00"] = {"loss": {"value": evaluation["means"]["loss"]["mean"], "record_count": 1}}


def change_mean(events):
    get_evaluations(events)[0]["means"]["loss"]["mean"] += 1e-3


TRAINING_MUTATIONS = {
    training_checks.check_faithful_deltas: [double_carried_delta, lose_carried_record, inflate_token_count],
    training_checks.check_privacy_floors: [send_delta_below_floor],
    training_checks.check_carried_progress: [
        lose_carried_record,
        merge_record_in_two_rounds,
        merge_omitted_expert,
        keep_progress_carried,
    ],
    training_checks.check_outliers: [acknowledge_outlier],
    checks.check_verdicts: [refuse_normal_input_as_outlier, refuse_fresh_base("reserved_expert")],
    training_checks.check_reservations: [merge_reserved_expert],
    training_checks.check_metrics: [lose_metrics, store_metric_below_floor, change_mean],
}


def publish_without_withheld_chunks(events):
    select_events(events, "withheld_copies")[0]["version"] += 1


def omit_withheld_chunks_from_status(events):
    select_events(events, "withheld_copies")[1]["problems"].clear()


def acknowledge_without_any_replica(events):
    select_events(events, "submit")[0]["exit_status"] = 0


def crash_at_sigterm(events):
    select_events(events, "node_termination")[0]["exit_status"] = 101


ZONES_MUTATIONS = {
    checks.check_withheld_copies: [publish_without_withheld_chunks, omit_withheld_chunks_from_status],
    checks.check_outages: [acknowledge_without_any_replica],
    checks.check_error_kinds: [crash_at_sigterm],
}


def restore_other_weights(events):
    select_events(events, "study_restore")[0]["digests"]["gate.bias"] = "0"


def restore_without_receipts(events):
    select_events(events, "study_restore")[0]["merged_ids"].clear()


def restore_without_members(events):
    select_events(events, "study_restore")[0]["outsider_status"] = 200


def serve_site_of_other_study(events):
    select_events(events, "probe", is_outsider=True)[0]["status"] = 200


STUDY_MUTATIONS = {
    checks.check_study_restores: [restore_other_weights, restore_without_receipts, restore_without_members],
    checks.check_access_control: [serve_site_of_other_study],
}


def list_cases(mutations):
    return [(check, mutation) for check in mutations for mutation in mutations[check]]


def test_every_check_has_planted_defect():
    assert {*MUTATIONS, *LARGE_MUTATIONS, *TRAINING_MUTATIONS, *ZONES_MUTATIONS, *STUDY_MUTATIONS} == set(checks.CHECKS)


@pytest.mark.parametrize(("check", "mutate_history"), list_cases(MUTATIONS))
def test_check_detects_planted_defect(scripted_events, check, mutate_history):
    events = copy.deepcopy(scripted_events)
    mutate_history(events)
    assert check.__name__ in checks.find_violations(events)


@pytest.mark.parametrize(("check", "mutate_history"), list_cases(LARGE_MUTATIONS))
def test_check_detects_planted_defect_in_large_history(fault_histories, check, mutate_history):
    events = copy.deepcopy(fault_histories["large"])
    mutate_history(events)
    # `find_violations` would recompute the large model's versions for every case.
    assert list(check(checks.Analysis(events)))


@pytest.mark.parametrize(("check", "mutate_history"), list_cases(TRAINING_MUTATIONS))
def test_check_detects_planted_defect_in_training_history(fault_histories, check, mutate_history):
    events = copy.deepcopy(fault_histories["training"])
    mutate_history(events)
    assert list(check(checks.Analysis(events)))


@pytest.mark.parametrize(("check", "mutate_history"), list_cases(ZONES_MUTATIONS))
def test_check_detects_planted_defect_in_zones_history(fault_histories, check, mutate_history):
    events = copy.deepcopy(fault_histories["zones"])
    mutate_history(events)
    assert list(check(checks.Analysis(events)))


@pytest.fixture(scope="module")
def study_histories(binary, tmp_path_factory):
    return record_study_histories(binary, tmp_path_factory.mktemp("faults") / "studies", seed=1, duration_seconds=0)


def test_promises_hold_for_each_of_three_studies(study_histories):
    violations = {name: checks.find_violations(events) for name, events in study_histories.items()}
    assert violations == {f"studies{name}": {} for name in ["", "/sepsis", "/stroke", "/transient-0"]}


@pytest.mark.parametrize(("check", "mutate_history"), list_cases(STUDY_MUTATIONS))
def test_check_detects_planted_defect_in_study_history(study_histories, check, mutate_history):
    events = copy.deepcopy(study_histories["studies/sepsis"])
    mutate_history(events)
    assert list(check(checks.Analysis(events)))
