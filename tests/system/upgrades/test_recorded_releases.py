"""What any release stored opens, whole. The archives in data/ are from record_release.py."""

import json
import re
import shutil
import tarfile
from pathlib import Path

import pytest

import moefed
from system.harness import BINARY, run_shell
from system.upgrades.stored_deployment import StoredDeployment, read_tensors, wait_until

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.3.1"]
PRIVATE_RELEASES = ["0.3.0", "0.3.1"]
STAGES = [
    *[(release, stage) for release in RELEASES for stage in ["created", "restored"]],
    *[(release, "next-study") for release in PRIVATE_RELEASES],
]
# The backups that each stage can restore. `first` precedes the restore of the stage `restored`.
STAGE_BACKUPS = {"created": ["first"], "restored": ["first", "restored"], "next-study": ["next-study"]}


@pytest.fixture
def extract_stage(tmp_path):
    """Returns a function that returns a stopped deployment of the binary under test, and its expected values."""

    def extract(release, stage):
        with tarfile.open(Path(__file__).with_name("data") / f"{release}.tar.xz") as archive:
            members = [member for member in archive if Path(member.name).parts[0] == stage]
            archive.extractall(tmp_path, members, filter="tar")
        deployment = StoredDeployment(tmp_path / stage, BINARY)
        deployment.run_command("cluster renew-certificates")
        for path in deployment.directory.glob("sites/*.toml"):
            upgrade_kit(path)
        return deployment, json.loads((deployment.directory / "expected.json").read_text())

    return extract


def upgrade_kit(path):
    """Follows the changelog's upgrade step for a kit without a mode."""
    kit = path.read_text()
    if not re.search(r"(?m)^mode = ", kit):
        path.write_text(kit.replace("[privacy]\n", "") + "\n[privacy]\nmode = 'public'\n")


def start_upgraded_nodes(deployment):
    def has_latest_level():
        status = deployment.run_command("status")
        return all(node["ready"] and node["feature_level"] == status["feature_level"] for node in status["nodes"])

    deployment.start_nodes()
    wait_until(has_latest_level)


def assert_includes(actual, expected, path="the value"):
    """Compares JSON values. An object of `actual` may have further keys."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_includes(actual.get(key), value, f"{path}.{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), f"{path} is {actual}, expected {expected}"
        for index, value in enumerate(expected):
            assert_includes(actual[index], value, f"{path}[{index}]")
    else:
        assert actual == expected, f"{path} is {actual}, expected {expected}"


def check_tokens(deployment, expected):
    for site, token in expected["refused_tokens"].items():
        assert deployment.send_request(token, "round")[0] == 401, site
        if site.startswith("rotated"):
            assert deployment.send_request(deployment.read_token(f"sites/{site}.toml"), "round")[0] == 200, site


def forget_later_tokens(expected, suffix):
    """Release 0.1.0 kept no actions in the operator's directory, so a restore cannot know those after its backup."""
    expected["refused_tokens"] = {
        site: token for site, token in expected["refused_tokens"].items() if suffix not in site
    }


def check_receipts(deployment, expected_receipts):
    for site, receipts in expected_receipts.items():
        assert_includes(deployment.run_command(f"receipts {site}")["receipts"], receipts, f"receipts of {site}")


def check_stored_receipts(deployment, expected, discarded_rounds=()):
    """From 0.2.0 on, the recorded releases listed an acknowledgement that a restore had discarded as a refusal."""
    study_ids = {receipt["submission_id"] for receipts in expected["receipts"].values() for receipt in receipts}
    for site, receipts in expected["site_receipts"].items():
        stored = {row["submission_id"]: row for row in deployment.run_site_command(site, "receipts")["receipts"]}
        for receipt in receipts:
            row, is_acknowledged = stored[receipt["submission_id"]], receipt["status"] != "refused"
            assert_includes(row, receipt if is_acknowledged else {}, f"a stored receipt of {site}")
            is_in_model = is_acknowledged and row["submission_id"] in study_ids and row["round"] not in discarded_rounds
            assert row["is_in_model"] == is_in_model, row


def sync_site(deployment, site):
    version = deployment.run_site_command(site, "sync --output sync.safetensors")["version"]
    return version, read_tensors(deployment.directory / "sync.safetensors")


def resume_spool(deployment):
    with moefed.Site(deployment.directory / "sites/north.toml") as site:
        return site.resume_submissions()


def restore_backup(deployment, name):
    """Restores onto empty nodes, and returns the report."""
    deployment.start_empty_nodes()
    report = deployment.run_command(f"backup restore backups/{name}")
    deployment.run_command("backup confirm")
    deployment.wait_until_ready()
    return report


def check_history(deployment, expected):
    status = deployment.run_command("status")
    assert status["version"] == expected["version"]
    assert_includes(status.get("site_privacy", {}), expected["status"].get("site_privacy", {}))
    for version, tensors in expected["versions"].items():
        assert deployment.export_version(version) == tensors, version
    audit = deployment.run_command(f"audit --version {expected['version']}")
    assert audit["matches"]
    assert audit["submission_ids"] == expected["audit"]["submission_ids"]
    check_receipts(deployment, expected["receipts"])
    check_tokens(deployment, expected)
    assert_includes(deployment.run_command("actions")["actions"], expected["actions"])
    assert_includes(deployment.run_command("account list")["accounts"], expected["accounts"])
    if "metrics" in expected:
        assert_includes(deployment.run_command("metrics"), expected["metrics"])
        assert deployment.run_command("settings show")["best_metric"] == expected["settings"]["best_metric"]


@pytest.mark.parametrize(("release", "stage"), STAGES)
def test_cluster_keeps_its_history_and_finishes_its_open_round(extract_stage, release, stage):
    deployment, expected = extract_stage(release, stage)
    if (release, stage) == ("0.1.0", "restored"):
        forget_later_tokens(expected, "-after-backup")
    else:
        check_stored_receipts(deployment, expected)
    start_upgraded_nodes(deployment)
    check_history(deployment, expected)
    deployment.stop_nodes()
    start_upgraded_nodes(deployment)
    check_history(deployment, expected)

    version, open_receipt = expected["version"], expected["open_receipt"]
    assert sync_site(deployment, "east") == (version, expected["versions"][str(version)])
    [receipt] = resume_spool(deployment)
    assert (receipt.status, receipt.round) == ("accepted", version + 1)
    assert receipt.submission_id == expected["resumed_receipt"]["submission_id"]
    assert resume_spool(deployment) == []
    assert deployment.run_site_command("north", expected["submit_arguments"])["submission_id"] == receipt.submission_id
    repetition = deployment.run_site_command("south", expected["submit_arguments"].replace("north", "south"))
    assert_includes(repetition, open_receipt)

    assert deployment.run_command("round close")["version"] == version + 1
    audit = deployment.run_command(f"audit --version {version + 1}")
    assert audit["matches"]
    assert sorted(audit["submission_ids"]) == sorted([receipt.submission_id, open_receipt["submission_id"]])
    assert sync_site(deployment, "south") == (version + 1, expected["next_version"])
    # Release 0.1.0 kept the receipts of the two rounds that its restore discarded.
    check_stored_receipts(deployment, expected, [7, 8] if (release, stage) == ("0.1.0", "restored") else [])

    deployment.run_command("backup create backups/upgraded")
    assert deployment.export_version(restore_backup(deployment, "upgraded")["version"]) == expected["next_version"]
    check_tokens(deployment, expected)


@pytest.mark.parametrize(
    ("release", "stage", "name"),
    [(release, stage, name) for release, stage in STAGES for name in STAGE_BACKUPS[stage]],
)
def test_backup_is_restored_with_the_later_revocations(extract_stage, release, stage, name):
    deployment, expected = extract_stage(release, stage)
    backup = expected["backups"][name]
    if release == "0.1.0":
        forget_later_tokens(expected, "-after-")
    deployment.run_command(f"backup verify backups/{name}")
    version = restore_backup(deployment, name)["version"]
    assert version > expected["version"]
    check_tokens(deployment, expected)
    check_receipts(deployment, backup["receipts"])
    assert sync_site(deployment, "south") == (version, backup["versions"].pop(str(backup["version"])))
    for pinned_version, tensors in backup["versions"].items():
        assert deployment.export_version(pinned_version) == tensors
    assert_includes(
        deployment.run_command("status").get("site_privacy", {}), expected["status"].get("site_privacy", {})
    )

    kept_ids = {receipt["submission_id"] for receipt in backup["receipts"]["south"] if receipt["status"] != "refused"}
    stored_receipts = deployment.run_site_command("south", "receipts")["receipts"]
    assert {receipt["submission_id"] for receipt in stored_receipts if receipt["is_in_model"]} == kept_ids
    assert [(receipt.status, receipt.reason) for receipt in resume_spool(deployment)] == [("refused", "stale_base")]

    arguments = re.sub(r"--base-version \d+", f"--base-version {version}", expected["submit_arguments"])
    receipt = deployment.run_site_command("north", arguments)
    assert deployment.run_command("round close")["version"] == version + 1
    audit = deployment.run_command(f"audit --version {version + 1}")
    assert (audit["matches"], audit["submission_ids"]) == (True, [receipt["submission_id"]])


@pytest.mark.parametrize("release", PRIVATE_RELEASES)
@pytest.mark.parametrize(("name", "is_finished"), [("finished", True), ("restored", False)])
def test_backup_of_an_earlier_study_says_whether_it_was_finished(extract_stage, release, name, is_finished):
    deployment, _ = extract_stage(release, "next-study")
    restore_backup(deployment, name)
    assert (deployment.run_command("status").get("final_version") is not None) == is_finished


def train_clinic(deployment, name="clinic"):
    """Takes one private step on the recorded patients, and returns its receipt."""
    from moefed.torch import Site
    from system.upgrades.site_model import Model, compute_loss, create_patients

    with Site(deployment.directory / f"sites/{name}.toml", Model) as site:
        training_round = next(iter(site.iterate_rounds()))
        training_round.train_patients(create_patients(range(300)), compute_loss)
        return training_round.submit()


def open_next_round(deployment, round_duration):
    start_upgraded_nodes(deployment)
    deployment.run_command(f"settings set --round-duration {round_duration}")
    deployment.run_command("round close")
    deployment.run_command("round resume")


@pytest.mark.parametrize("release", PRIVATE_RELEASES)
@pytest.mark.parametrize("stage", ["created", "restored"])
def test_privacy_charges_are_not_refunded(extract_stage, release, stage):
    deployment, expected = extract_stage(release, stage)
    assert_includes(deployment.run_site_command("clinic", "log"), expected["clinic_log"])
    # A new campaign's first step costs the same at a site that has never been charged, such as `ward`.
    open_next_round(deployment, '10s --training-config {"campaign":1}')
    assert train_clinic(deployment).max_epsilon > 1.1 * train_clinic(deployment, "ward").max_epsilon


@pytest.mark.parametrize("release", PRIVATE_RELEASES)
def test_cluster_still_reveals_lost_budgets(extract_stage, release):
    deployment, _ = extract_stage(release, "created")
    for path in [
        *deployment.directory.glob("sites/*.charges"),
        deployment.directory / "sites/clinic.state/patient-budgets",
    ]:
        path.unlink()
    open_next_round(deployment, "10s")
    with pytest.raises(moefed.MoefedError, match="patient-budgets"):
        train_clinic(deployment)


@pytest.mark.parametrize("release", PRIVATE_RELEASES)
@pytest.mark.parametrize(("patient_indexes", "expected_status"), [(range(40, 80), "accepted"), (range(40), "withheld")])
def test_carried_progress_keeps_its_records(extract_stage, release, patient_indexes, expected_status):
    """Patients 0 to 39 trained the carried progress, and the floor is 64."""
    from moefed.torch import Site
    from system.upgrades.site_model import Model, train_own_round

    deployment, _ = extract_stage(release, "created")
    open_next_round(deployment, "1h")
    model = Model()
    with Site(deployment.directory / "sites/ward.toml", model) as site:
        assert train_own_round(site, model, patient_indexes).status == expected_status


def test_version_that_release_0_2_0_reverted_stops_being_the_best(extract_stage):
    deployment, _ = extract_stage("0.2.0", "reverted-best-version")
    start_upgraded_nodes(deployment)
    wait_until(lambda: deployment.run_command("metrics")["best"]["version"] == 1)


def test_revert_that_stopped_release_0_3_0_is_completed(extract_stage):
    deployment, expected = extract_stage("0.3.0", "fatal-revert")
    start_upgraded_nodes(deployment)
    wait_until(lambda: deployment.run_command("status")["version"] == 12)
    audit = deployment.run_command("audit --version 11")
    assert (audit["matches"], audit["submission_ids"]) == (True, [expected["open_receipt"]["submission_id"]])
    assert deployment.export_version(12) == expected["reverted_weights"]
    deployment.run_site_command(
        "south", "submit --base-version 12 --deltas south-deltas.safetensors --tokens tokens.json"
    )
    assert deployment.run_command("round close")["version"] == 13
    assert deployment.run_command("audit --version 13")["matches"]
    assert deployment.run_command("metrics")["best"]["version"] == 4


def test_settings_that_stopped_release_0_3_0_have_no_effect(extract_stage):
    deployment, expected = extract_stage("0.3.0", "fatal-settings")
    start_upgraded_nodes(deployment)
    deployment.try_command("round close")  # The recorded deadline closes the round first once it has passed.
    wait_until(lambda: deployment.run_command("status")["version"] == 1)
    audit = deployment.run_command("audit --version 1")
    assert (audit["matches"], audit["submission_ids"]) == (True, [expected["open_receipt"]["submission_id"]])
    assert_includes(deployment.run_command("settings show"), expected["settings"])
    assert not deployment.run_command("settings show").get("training_config")


@pytest.mark.parametrize(("release", "stage"), [("0.3.0", "backup-by-0.2.0"), ("0.3.1", "backup-by-0.3.0")])
def test_backup_by_an_older_operator_is_restored(extract_stage, release, stage):
    deployment, expected = extract_stage(release, stage)
    deployment.run_command("backup verify backups/older")
    report = restore_backup(deployment, "older")
    assert report["weights_version"] == expected["status"]["version"]
    assert deployment.export_version(report["version"]) == expected["weights"]
    if release == "0.3.1":
        assert_includes(deployment.run_command("status")["site_privacy"], expected["status"]["site_privacy"])


@pytest.mark.parametrize("release", RELEASES)
def test_node_opens_on_a_full_disk_and_becomes_ready_once_it_has_space(extract_stage, release):
    deployment, _ = extract_stage(release, "created")
    disk = deployment.directory / "nodes/node-2"
    run_shell(f"mv {disk} {disk}.copy && mkdir {disk} && mount -t tmpfs -o size=600m tmpfs {disk}")
    run_shell(f"cp -a {disk}.copy/. {disk}")
    run_shell(f"mount -o remount,size={shutil.disk_usage(disk).used} {disk}")
    assert shutil.disk_usage(disk).free == 0
    with deployment:
        deployment.start_nodes()
        wait_until(lambda: all(node["is_reachable"] for node in deployment.run_command("status")["nodes"]))
        run_shell(f"mount -o remount,size=600m {disk}")
        deployment.wait_until_ready()
        assert deployment.nodes[2].poll() is None
