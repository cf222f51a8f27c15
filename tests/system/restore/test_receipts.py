"""A receipt never changes, and `is_in_model` follows the ancestry of the backup that was restored."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from system.harness import BINARY, Cluster, create_constant_tensors
from system.restore.steps import (
    copy_operator_directory,
    list_receipts,
    publish_submission,
    restore_backup,
    return_disks,
    save_disks,
)

TOKENS = dict.fromkeys(range(4), 100)


def assert_listed(cluster, in_model, not_in_model):
    """The site, once it has synced, lists exactly these acknowledgements, each as it received it."""
    assert cluster.sync_site(0).returncode == 0
    expected = [receipt | {"is_in_model": receipt in in_model} for receipt in in_model + not_in_model]
    listed = [receipt for receipt in list_receipts(cluster) if receipt["status"] != "refused"]
    assert listed == sorted(expected, key=lambda receipt: receipt["base_version"])


def repeat_submission(cluster, receipt, **options):
    return cluster.submit_files(0, receipt["base_version"], create_constant_tensors(0.125), TOKENS, **options).json


def replace_cluster(cluster, *arguments, **options):
    cluster.wipe_nodes()
    return cluster.request_json(*arguments, "--model", "model.safetensors", **options)["version"]


def test_restore_of_a_newer_backup_brings_back_the_rounds_that_an_earlier_restore_discarded(cluster):
    first = publish_submission(cluster)
    cluster.request_json("backup", "create", "first")
    second = publish_submission(cluster)
    cluster.request_json("backup", "create", "second")

    cluster.wipe_nodes()
    restore_backup(cluster, "first")
    assert repeat_submission(cluster, first) == first
    refusal = repeat_submission(cluster, second)
    assert refusal["reason"] == "stale_base"
    assert repeat_submission(cluster, second) == refusal
    third = publish_submission(cluster)
    assert first["timeline"] == second["timeline"] != third["timeline"] == refusal["timeline"]
    assert_listed(cluster, [first, third], [second])
    from_cluster = [receipt for receipt in list_receipts(cluster, "--all") if receipt["is_in_model"]]
    assert from_cluster == [receipt | {"is_in_model": True} for receipt in (first, third)]
    assert cluster.request_json("receipts", "s0")["receipts"] == list_receipts(cluster, "--all")

    cluster.wipe_nodes()
    restore_backup(cluster, "second")
    assert repeat_submission(cluster, second) == second
    assert repeat_submission(cluster, third)["reason"] == "stale_base"
    assert_listed(cluster, [first, second], [third])
    assert refusal | {"is_in_model": False} in list_receipts(cluster)


@pytest.mark.parametrize("has_synced", [False, True])
def test_open_round_with_the_restored_version_as_its_number_is_not_in_the_model(cluster, has_synced):
    cluster.request_json("backup", "create", "backup")
    receipt = cluster.sync_and_submit(0).json
    cluster.wipe_nodes()
    restore_backup(cluster, "backup", "--version", receipt["round"])
    if has_synced:
        cluster.sync_site(0)
    assert repeat_submission(cluster, receipt)["reason"] == "stale_base"
    assert_listed(cluster, [], [receipt])


def test_site_that_misses_restores_and_studies_learns_the_ancestry_from_the_last_one(cluster):
    saved = publish_submission(cluster)
    cluster.request_json("backup", "create", "saved")
    discarded = publish_submission(cluster)
    other_directory = copy_operator_directory(cluster)
    cluster.wipe_nodes()
    restore_backup(cluster, cluster.directory / "saved", directory=other_directory)
    publish_submission(cluster, 1)
    cluster.request_json("backup", "create", "restored")
    cluster.start_next_study()
    replace_cluster(cluster, "cluster", "init")
    cluster.wipe_nodes()
    restore_backup(cluster, "restored")
    assert_listed(cluster, [saved], [discarded])


def test_each_study_keeps_its_receipts_and_only_the_current_one_keeps_a_cache(cluster):
    first = publish_submission(cluster)
    cluster.start_next_study("first-study")
    second = publish_submission(cluster)
    assert_listed(cluster, [second], [first])
    assert repeat_submission(cluster, first) == first
    state_directory = cluster.get_state_directory(0)
    cache_directories = {path.parent.parent for path in state_directory.glob("**/cache-1/*")}
    assert cache_directories == {state_directory / "timelines" / second["timeline"]}

    cluster.wipe_nodes()
    restore_backup(cluster, "first-study")
    assert_listed(cluster, [first], [second])
    assert {path.parent.parent for path in state_directory.glob("**/cache-1/*")} == {state_directory}


def test_second_init_has_no_ancestor_whatever_disks_have_returned(cluster):
    saved = publish_submission(cluster)
    cluster.request_json("backup", "create", "backup")
    discarded = publish_submission(cluster)
    old_disks = save_disks(cluster)
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    undone = publish_submission(cluster)
    return_disks(cluster, old_disks)
    publish_submission(cluster, 1)

    version = replace_cluster(cluster, "cluster", "init")
    assert version > undone["round"]
    assert cluster.request_json("cluster", "init", "--model", "model.safetensors")["version"] == version
    assert_listed(cluster, [publish_submission(cluster)], [saved, discarded, undone])
    assert len({receipt["timeline"] for receipt in list_receipts(cluster)}) == 3


def test_repeated_first_init_changes_nothing_and_a_study_needs_empty_nodes(cluster):
    receipt = publish_submission(cluster)
    assert cluster.request_json("cluster", "init", "--model", "model.safetensors")["version"] == 0
    cluster.request_json("study", "finish")
    cluster.request_json("backup", "create", "backup")
    assert cluster.run_command("study", "start", "--after", "backup", "--model", "model.safetensors").returncode == 3
    assert_listed(cluster, [receipt], [])


def test_clusters_that_both_begin_at_version_0_share_no_receipt(cluster):
    other_directory = copy_operator_directory(cluster)
    shutil.rmtree(other_directory / "authority/record")
    (other_directory / "authority/initialized").unlink()
    first = cluster.sync_and_submit(0).json
    assert replace_cluster(cluster, "cluster", "init", directory=other_directory) == 0
    second = cluster.sync_and_submit(0).json
    assert (second["status"], second["round"]) == ("accepted", first["round"])
    listed = {receipt["submission_id"]: receipt["is_in_model"] for receipt in list_receipts(cluster)}
    assert listed == {first["submission_id"]: False, second["submission_id"]: True}


def test_open_site_waits_for_the_confirmation_and_continues(cluster):
    [site] = cluster.open_sites(1, timeout_seconds=120)
    cluster.request_json("backup", "create", "backup")
    cluster.run_round([site])
    [discarded] = site.list_receipts()
    cluster.wipe_nodes()
    version = cluster.request_json("backup", "restore", "backup")["version"]
    with ThreadPoolExecutor(1) as executor:
        snapshot = executor.submit(site.sync)
        with pytest.raises(TimeoutError):
            snapshot.result(2)
        cluster.request_json("backup", "confirm")
        assert snapshot.result().version == version
    assert cluster.run_round([site]) == version + 1
    first, second = site.list_receipts()
    assert (first, discarded.is_in_model, first.is_in_model, second.is_in_model) == (discarded, True, False, True)
    assert first.timeline != second.timeline


def test_site_of_the_previous_release_gets_stale_base_and_keeps_its_receipts_after_an_upgrade(cluster, previous_binary):
    saved = publish_submission(cluster, binary=previous_binary)
    cluster.request_json("backup", "create", "backup")
    discarded = publish_submission(cluster, binary=previous_binary)
    cluster.wipe_nodes()
    restore_backup(cluster, "backup")
    later = publish_submission(cluster, binary=previous_binary)
    statuses = [receipt["reason"] for receipt in list_receipts(cluster, binary=previous_binary)]
    assert statuses == [None, "stale_base", None]
    assert repeat_submission(cluster, discarded, binary=previous_binary)["reason"] == "stale_base"
    assert [receipt["is_in_model"] for receipt in list_receipts(cluster)] == [True, False, True]
    assert_listed(cluster, [saved, later], [discarded])

    replace_cluster(cluster, "cluster", "init")
    publish_submission(cluster, binary=previous_binary)
    statuses = [receipt["reason"] for receipt in list_receipts(cluster, binary=previous_binary)]
    assert statuses == [None, "stale_base", None, None]


def test_spool_of_the_previous_release_survives_if_that_release_has_joined_the_next_study(cluster, previous_binary):
    first = publish_submission(cluster)
    cluster.start_next_study()
    expected = cluster.sync_and_submit(0, binary=previous_binary).json
    second = repeat_submission(cluster, expected)
    assert second == expected | {"timeline": second["timeline"]}
    assert len(list(cluster.get_state_directory(0).glob("spool/*.chunks"))) == 1
    cluster.close_round()
    assert_listed(cluster, [second], [first])


def test_backup_of_the_previous_release_is_the_parent_of_its_restore(previous_binary):
    cluster = Cluster(binary=previous_binary)
    saved = publish_submission(cluster, binary=BINARY)
    cluster.request_json("backup", "create", "backup")
    discarded = publish_submission(cluster, binary=BINARY)
    cluster.wipe_nodes()
    result = cluster.run_command("backup", "restore", "backup", binary=BINARY)
    assert result.returncode == 3
    assert "upgrade every node" in result.text

    cluster.binary = BINARY
    cluster.wipe_nodes()
    for arguments in [("backup", "restore", "backup"), ("cluster", "init", "--model", "model.safetensors")]:
        result = cluster.run_command(*arguments, binary=previous_binary)
        assert result.returncode == 3
        assert "upgrade `moefed`" in result.text
    restore_backup(cluster, "backup")
    assert_listed(cluster, [saved], [discarded])
    assert "upgrade `moefed`" in cluster.run_command("backup", "create", "next", binary=previous_binary).text
