"""N26b: during an upgrade, a node of release 0.1.0 ignores `expected_settings`, so one of two changes is lost.

Two operators read the settings before either sends its change. The second change goes to a node that still runs
MOEFED_PREVIOUS_BINARY. The control sends it to the upgraded node.
"""

import os
import random
from pathlib import Path

from harness import IS_CONTROL, RETRYABLE_STATUSES, Cluster, enter_namespaces, exit_with_result, wait_until
from submissions import TIMEOUT_SECONDS, get_json

previous_binary = str(Path(os.environ["MOEFED_PREVIOUS_BINARY"]).absolute())
cluster = Cluster(enter_namespaces(), expert_count=2, expert_bytes=4096, binary=previous_binary)
upgraded_node, old_node = cluster.nodes[:2]
upgraded_node.kill_process()
upgraded_node.binary = os.environ["MOEFED_BINARY"]
upgraded_node.start_process()
assert wait_until(lambda: cluster.send_request(upgraded_node, "GET", "/readyz")[0] == 200, TIMEOUT_SECONDS)
settings = get_json(cluster, "/v1/round")["settings"]


def update_settings(node, changes):
    """Sends the request of `moefed settings set` to `node`, and returns the final HTTP status."""
    action = {"action": "update_settings", "settings": settings | changes}
    body = {"request_id": random.getrandbits(52), "action": action, "expected_settings": settings}
    statuses = []

    def has_final_status():
        statuses.append(cluster.send_request(node, "POST", "/v1/actions", body=body)[0])
        return statuses[-1] not in RETRYABLE_STATUSES

    assert wait_until(has_final_status, TIMEOUT_SECONDS), statuses
    return statuses[-1]


assert update_settings(upgraded_node, {"max_token_count": 2000}) == 200
status = update_settings(upgraded_node if IS_CONTROL else old_node, {"max_abs_delta": 100})
assert status in (200, 409), status
actual = get_json(cluster, "/v1/round")["settings"]["max_token_count"]
exit_with_result(actual != 2000, f"the second update got status {status}; max_token_count is {actual}, expected 2000")
