"""Holds and downloads of versions around a publication."""

import signal
import threading
import time

from system.harness.direct_cluster import DirectCluster


def test_acknowledged_hold_survives_immediate_publication():
    """Regression: after a 204 from `POST /v1/versions/{V}/hold`, a superseded version must stay for 30 s.

    The node answers before the ledger has the hold, so a publication that follows at once releases the version.
    """
    cluster = DirectCluster(site_count=1, settings={"version_history": "0s"})
    results = []
    for version in range(8):
        assert cluster.prepare_submission("s0", version, {1: 10}).submit_all()["status"] == "accepted"
        oldest_version = version - 3
        if oldest_version >= 0:
            hold_status = cluster.request_once("POST", f"/v1/versions/{oldest_version}/hold")[0]
            time.sleep(0)
        assert cluster.close_round() == version + 1
        if oldest_version >= 0:
            results.append((hold_status, cluster.request_once("GET", f"/v1/versions/{oldest_version}")[0]))
    print("(status of the hold, status of the version after the publication):", results)
    assert (204, 410) not in results


def publish_round(cluster, version, holds):
    for account, held_version in holds:
        cluster.request_once("POST", f"/v1/versions/{held_version}/hold", account)
    time.sleep(0.4)
    assert cluster.prepare_submission("s1", version, {1: 10}).submit_all()["status"] == "accepted"
    assert cluster.close_round() == version + 1


def test_holds_of_one_site_displace_no_other_hold():
    """Regression: one site's holds must not keep another account from holding the version that it downloads.

    The site keeps holding each version that it has seen. The cluster grants the 16 oldest holds, whoever requests them,
    and answers 204 to the rest.
    """
    cluster = DirectCluster(site_count=2)
    for version in range(28):
        site_holds = [("s0", held_version) for held_version in range(min(version + 1, 16))]
        publish_round(cluster, version, site_holds + [("operator", 21)] * (version >= 21))
    status, result = cluster.request_once("GET", "/v1/versions/21")
    print("the version that the operator holds:", status, result.get("message", ""))
    assert status == 200


def test_lagging_follower_does_not_report_latest_weights_as_released():
    """Regression: Any node must serve the weights of the latest version, or answer with a retryable error.

    A client without the optional `moefed-log-index` header reads a new version from the leader, and downloads a stripe
    from a follower that was paused during the publication.
    """
    cluster = DirectCluster(site_count=1)
    statuses = []
    for version in range(10):
        leader = int(cluster.get_json_once("/v1/status")["ledger_leader"][1:])
        follower = (leader + 1) % len(cluster.nodes)
        assert cluster.prepare_submission("s0", version, {1: 10}).submit_all(follower)["status"] == "accepted"
        cluster.nodes[follower].process.send_signal(signal.SIGSTOP)
        assert cluster.send_action("close_round", node=leader, round=version + 1)[0] == 200
        manifest = cluster.get_json_once(f"/v1/versions/latest?min_version={version + 1}&wait_ms=10000", "s0", leader)
        threading.Timer(0.3, cluster.nodes[follower].process.send_signal, [signal.SIGCONT]).start()
        time.sleep(0.2)
        status, result = cluster.request_once("GET", f"/v1/weights/0/{manifest['gate'][0]}", "s0", node=follower)
        if status != 200 and status not in statuses:
            print(f"version {manifest['version']}:", status, result)
        statuses.append(status)
        time.sleep(0.5)
    print("statuses:", statuses)
    assert not set(statuses) - {200, 429, 503}
