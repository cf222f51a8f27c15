"""Validation and retries of an operator's actions."""

import shutil
import time

from system.harness import expect_failure
from system.harness.direct_cluster import DirectCluster
from system.harness.small_submissions import (
    start_small_cluster,
    wait_for_leader,
)


def test_retry_after_many_actions_has_no_effect():
    """Regression: a retry of an action with the same `request_id` must have no further effect.

    The ledger recognizes only its last 1,024 actions. A later retry of a revert discards the rounds since.
    """
    cluster = DirectCluster(site_count=2)
    request = {"request_id": 7, "action": {"action": "revert_model", "version": 0}}
    assert cluster.request_once("POST", "/v1/actions", body=request)[1]["version"] == 1
    assert cluster.prepare_submission("s0", 1, {1: 10}).submit_all()["status"] == "accepted"
    assert cluster.close_round() == 2
    for index in range(1024):
        assert cluster.send_action("set_account_state", name="s1", state=("suspended", "active")[index % 2])[0] == 200
    print("retry:", cluster.request_once("POST", "/v1/actions", body=request))
    assert cluster.get_json_once("/v1/round")["version"] == 2


def test_private_settings_are_checked_and_stored_at_the_top_level(api_cluster):
    def update_training_config(config):
        settings = api_cluster.request_with_retry("GET", "/v1/round")[1]["settings"] | {"training_config": config}
        return api_cluster.execute_action("update_settings", settings=settings)

    for config in {"budget_shares": 0.05}, {"private": {"share": 0.05}}, {"private": {"budget_share": 7}}:
        status, error = update_training_config(config)
        assert status == 400 and "budget_share" in str(error)
    assert update_training_config({"private": {"budget_share": 0.05}, "epochs": 2})[0] == 200
    settings = api_cluster.request_with_retry("GET", "/v1/round")[1]["settings"]
    assert settings["training_config"] == {"budget_share": 0.05, "epochs": 2}


def test_misnamed_private_setting_is_refused(api_cluster):
    settings = api_cluster.request_with_retry("GET", "/v1/round")[1]["settings"]
    status, _ = api_cluster.execute_action(
        "update_settings", settings=settings | {"training_config": {"share_budget": 0.05}}
    )
    with expect_failure("PS1"):
        assert status == 400


def test_undecodable_training_config_stops_no_node():
    """Regression: an invalid `training_config` that reaches the ledger leader must be refused, and must not stop any
    node.

    The leader commits its own proposals without the decoding check that it applies to forwarded ones. Every node then
    exits when it applies the entry, and again on each replay.
    """
    cluster = DirectCluster()
    receipt = cluster.prepare_submission("s0", 0, {1: 10}).submit_all()
    assert receipt["status"] == "accepted", receipt
    leader = int(cluster.get_json_once("/v1/status")["ledger_leader"][1:])
    invalid_object = {"a": 1, "$serde_json::private::RawValue": "1"}
    settings = {**cluster.get_json_once("/v1/round")["settings"], "training_config": {"optimizer": invalid_object}}
    print("response:", cluster.send_action("update_settings", node=leader, settings=settings))
    time.sleep(2)
    exited_nodes = cluster.list_exited_nodes()
    print("exited nodes:", exited_nodes)
    for restart_index in range(2 if exited_nodes else 0):
        for node in cluster.list_exited_nodes():
            cluster.start_nodes(node)
        time.sleep(5)
        print(f"exited nodes after restart {restart_index + 1}:", cluster.list_exited_nodes())
    for node in exited_nodes[:1]:
        print(cluster.get_node(node).read_log().splitlines()[-1][:300])
    assert not exited_nodes and cluster.close_round() == 1


def test_retry_of_executed_settings_update_succeeds():
    """Regression: the retry of an executed `update_settings` is refused as invalid input.

    The request omits `max_staleness`, which has its default. Another command then changes that setting, and the request
    is repeated with its `request_id`. Expected: its first result.
    """
    cluster = start_small_cluster()
    settings = cluster.get_json("/v1/status")["settings"] | {"retained_rounds": 7}
    del settings["max_staleness"]
    request = {"request_id": 7, "action": {"action": "update_settings", "settings": settings}}
    first_response = cluster.send_request(wait_for_leader(cluster), "POST", "/v1/actions", body=request)
    assert first_response[0] == 200, first_response
    cluster.request_json("settings", "set", "--max-staleness", 3)
    status, body = cluster.send_request(wait_for_leader(cluster), "POST", "/v1/actions", body=request)
    assert status == 200, f"the retry of an executed request has status {status}, expected 200: {body}"


SUSPENSION = {"request_id": 7, "action": {"action": "set_account_state", "name": "s0", "state": "suspended"}}


def restore_cluster(cluster):
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")


def test_retry_after_restore_has_no_effect():
    """Regression: after a restore, the retry of an action that the backup contains takes effect again.

    A site is suspended through the API, and resumed. After a backup and its restore, the suspension's request is
    repeated with its `request_id`. Expected: no further effect.
    """
    cluster = start_small_cluster()
    assert cluster.send_request(wait_for_leader(cluster), "POST", "/v1/actions", body=SUSPENSION)[0] == 200
    cluster.request_json("account", "resume", "s0")
    restore_cluster(cluster)
    for node in cluster.nodes * 2:
        cluster.send_request(node, "POST", "/v1/actions", body=SUSPENSION)
    record_count = sum(action["request_id"] == 7 for action in cluster.get_json("/v1/actions"))
    state = next(account["state"] for account in cluster.get_json("/v1/accounts") if account["name"] == "s0")
    assert record_count == 1 and state == "active", (
        f"request_id 7 has {record_count} records and the site is {state}, expected 1 and active"
    )


def test_retry_of_action_with_repaired_record_has_no_effect():
    """Regression: the retry of an action whose record `backup repair` has supplied takes effect again.

    A site is suspended through the API, and resumed. The restored copy of the backup lacks its archive, which `backup
    repair` supplies from the original. The suspension is then retried.
    """
    cluster = start_small_cluster()
    assert cluster.send_request(wait_for_leader(cluster), "POST", "/v1/actions", body=SUSPENSION)[0] == 200
    cluster.request_json("account", "resume", "s0")
    cluster.request_json("backup", "create", "backup")
    shutil.copytree(cluster.directory / "backup", cluster.directory / "copy")
    (cluster.directory / "copy/archive").unlink()
    cluster.wipe_nodes()
    print(cluster.run_json_command("backup", "restore", "copy"))
    cluster.request_json("backup", "confirm")
    print(cluster.run_json_command("backup", "repair", "backup"))
    for node in cluster.nodes * 2:
        cluster.send_request(node, "POST", "/v1/actions", body=SUSPENSION)
    state = next(account["state"] for account in cluster.get_json("/v1/accounts") if account["name"] == "s0")
    assert state == "active", f"after the retry of request_id 7 the site is {state}, expected active"
