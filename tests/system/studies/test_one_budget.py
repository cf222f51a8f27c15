"""One budget for each patient, charged by a process for each study and checked by an independent accountant."""

import random
import shutil
from collections import Counter, defaultdict

import pytest

from system.harness import ApiCluster, create_directory, expect_failure
from system.restore.steps import restore_backup
from system.studies.charging import StudyProcess, compute_epsilon
from system.studies.study_api import StudyApi

EPSILON, STUDIES = 8, ["default", "sepsis", "stroke"]
PATIENTS = [f"patient-{index}" for index in range(6)]
ROUND_CALLS = ["begin_round", "hold_charge", "hold_charge", "release_charges", "require_witness"]


@pytest.fixture
def cluster():
    cluster = ApiCluster(privacy="differential", site_count=1)
    for name in STUDIES[1:]:
        StudyApi(cluster, name)
    return cluster


def spend_remaining_budget(process):
    """Returns the costs of charges that each take half of what is left."""
    costs = Counter()
    for _ in range(16):
        costs.update(process.send_charge(PATIENTS, kind="statistics", budget_share=1))
    return costs


def delete_study(cluster, name):
    cluster.request_json("study", "finish", "--study", name)
    cluster.request_json("study", "delete", name, "--without-backup")


def test_interleaved_and_killed_studies_spend_at_most_the_reported_epsilon(cluster):
    generator, kit = random.Random(1), cluster.get_kit(0)
    processes, call_counts, unsent_costs, sent_costs = {}, Counter(), defaultdict(Counter), Counter()
    for step in range(200):
        study = generator.choice(STUDIES)
        process = processes[study] = processes.get(study) or StudyProcess(kit, study)
        name, terms = ROUND_CALLS[call_counts[study] % len(ROUND_CALLS)], {}
        if name == "hold_charge":
            terms = {
                "patients": [PATIENTS[0], *generator.sample(PATIENTS[1:], 3)],
                "kind": generator.choice(["step", "evaluation"]),
                "budget_share": generator.choice([0.01, 0.5, 1]),
                "campaign": step // 40,
                "factor": generator.choice([1, 3]),
            }
        if generator.random() < 0.05:
            process.start_call(name, **terms)
            processes.pop(study).kill_process()
            call_counts[study], unsent_costs[study] = 0, Counter()
            continue
        unsent_costs[study].update(process.call_method(name, **terms) or {})
        call_counts[study] += 1
        if name == "require_witness":
            sent_costs.update(unsent_costs.pop(study))
            reported_epsilon = cluster.get_status()["site_privacy"]["s0"]["max_epsilon"]
            assert compute_epsilon(max(sent_costs.values())) <= reported_epsilon <= EPSILON
    for process in processes.values():
        process.kill_process()
    assert compute_epsilon(sent_costs[PATIENTS[0]]) > EPSILON / 2
    sent_costs.update(spend_remaining_budget(StudyProcess(kit, "sepsis")))
    assert EPSILON - 1 < compute_epsilon(max(sent_costs.values())) <= EPSILON


def roll_back_during_hold(cluster):
    """Rolls back the record and the cluster during a hold, whose release must fail. Returns the latest record."""
    record_path = cluster.get_state_directory(0) / "patient-budgets"
    holder, other = (StudyProcess(cluster.get_kit(0), study) for study in STUDIES[1:])
    holder.send_charge(PATIENTS)
    cluster.request_json("backup", "create", "backup")
    holder.call_method("begin_round")
    holder.call_method("hold_charge", PATIENTS)
    old_record = record_path.read_bytes()
    other.send_charge(PATIENTS)
    other.kill_process()

    latest_record = record_path.read_bytes()
    record_path.write_bytes(old_record)
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    with pytest.raises(RuntimeError, match="rolled back"):
        holder.call_method("release_charges")
        holder.call_method("require_witness")
    holder.kill_process()
    return latest_record


def test_held_charge_does_not_hide_a_rollback_of_the_record_and_the_cluster(cluster):
    """Regression: the held charge got the count of the lost one, which the file beside the key accepted."""
    (cluster.get_state_directory(0) / "patient-budgets").write_bytes(roll_back_during_hold(cluster))
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    assert StudyProcess(cluster.get_kit(0), "sepsis").send_charge(PATIENTS)


def test_latest_record_continues_after_a_rollback_during_a_hold(cluster):
    (cluster.get_state_directory(0) / "patient-budgets").write_bytes(roll_back_during_hold(cluster))
    with expect_failure("OB1"):
        try:
            StudyProcess(cluster.get_kit(0), "sepsis").send_charge(PATIENTS)
        except RuntimeError as error:
            raise AssertionError(error) from error


def test_cluster_detects_a_rollback_of_the_charges_of_a_deleted_study(cluster):
    def send_charge(study):
        process = StudyProcess(kit, study)
        try:
            process.send_charge(PATIENTS)
        finally:
            process.kill_process()

    def expect_refusals():
        for study in STUDIES:
            with pytest.raises(RuntimeError, match="rolled back"):
                send_charge(study)

    kit, old_files = cluster.get_kit(0), create_directory() / "sites"
    send_charge("sepsis")
    shutil.copytree(kit.parent, old_files)
    cluster.request_json("backup", "create", "early", "--study", "sepsis")
    send_charge("sepsis")
    delete_study(cluster, "sepsis")
    cluster.request_json("backup", "create", "late")
    shutil.rmtree(kit.parent)
    old_files.rename(kit.parent)

    cluster.request_json("study", "restore", "early")
    expect_refusals()
    delete_study(cluster, "sepsis")
    StudyApi(cluster, "sepsis")
    expect_refusals()
    cluster.wipe_nodes()
    restore_backup(cluster, "late")
    StudyApi(cluster, "sepsis")
    expect_refusals()
