"""What a token may read and change."""

import contextlib
import http.client
import json
import time

from blake3 import blake3

from system.harness.direct_cluster import DirectCluster

OTHER_TOKENS = {"s1": {0: 1234, 1: 77}, "s2": {2: 40321, 3: 5}, "s3": {4: 918, 5: 26004}}
OWN_TOKEN_COUNT = 100_000


def declare_noise(gradient_deviation):
    return {
        "mode": "differential",
        "noise": {
            "gradient_deviation": gradient_deviation,
            "delta_deviation": 1e-3,
            "max_epsilon": 1.0,
            "remaining_steps": 39,
        },
    }


def test_merged_noise_reveals_no_token_counts():
    """Regression: the API must serve no site another site's token counts.

    `PUT /v1/privacy` returns, for each expert, a function of the caller's own declaration and the other sites' counts.
    A caller that declares a large `gradient_deviation` solves it for those counts.
    """
    cluster = DirectCluster(site_count=4)
    own_deviation = 2.0**20
    for site, tokens in OTHER_TOKENS.items():
        assert (
            cluster.prepare_submission(site, 0, tokens, privacy=declare_noise(0.01)).submit_all()["status"]
            == "accepted"
        )
    cluster.prepare_submission(
        "s0", 0, dict.fromkeys(range(6), OWN_TOKEN_COUNT), privacy=declare_noise(own_deviation)
    ).submit_all()
    cluster.close_round()
    record = {"mode": "differential", "charge_count": 0, "charge_id": None, "max_epsilon": 0.0}
    deviations = cluster.request_once("PUT", "/v1/privacy", "s0", record)[1].get("experts", {})
    recovered = {
        int(expert): round(OWN_TOKEN_COUNT * (own_deviation / deviation - 1))
        for expert, deviation in deviations.items()
    }
    submitted = {expert: count for tokens in OTHER_TOKENS.values() for expert, count in tokens.items()}
    print("submitted:", submitted, "\nrecovered:", recovered)
    assert sum(recovered.get(expert) == count for expert, count in submitted.items()) < 3


def test_request_completed_after_rotation_has_no_effect():
    """Regression: a request that is completed after the rotation of its token must not change the cluster.

    The holder of an operator's token sends the headers of an action, and sends the body after the rotation. The ledger
    checks only the account's name.
    """
    cluster = DirectCluster(site_count=1)
    account = {"name": "second-operator", "role": "operator", "token_hash": blake3(b"second-token").hexdigest()}
    body = json.dumps({"request_id": 1, "action": {"action": "add_accounts", "accounts": [account]}}).encode()
    cluster.tokens["second-operator"] = "second-token"
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.nodes[0].api_port, context=cluster.tls_context, timeout=20
    )
    connection.putrequest("POST", "/v1/actions")
    connection.putheader("Authorization", f"Bearer {cluster.tokens['operator']}")
    connection.putheader("Content-Length", len(body))
    connection.endheaders()
    time.sleep(0.5)
    assert cluster.send_action("rotate_token", name="operator", token_hash=blake3(b"new-token").hexdigest())[0] == 200
    time.sleep(5)
    assert all(cluster.request_once("GET", "/v1/accounts", node=node)[0] == 401 for node in range(3))
    with contextlib.suppress(OSError):
        connection.send(body)
        print("action under the rotated token:", connection.getresponse().status)
    status = cluster.request_once("GET", "/v1/accounts", "second-operator")[0]
    print("GET /v1/accounts as the account that it adds:", status)
    assert status != 200
