"""Requests with values at the limits of their types."""

import time

from system.harness import ApiCluster, create_directory


def test_duration_at_integer_limit_is_a_bad_request():
    """Regression: a duration at the limit of 64 bits panics the request's handler instead of getting a 400."""
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    duration = "18446744073709551615s 1000000000ns"
    settings = cluster.get_status()["settings"] | {"round_duration": duration}
    status, _ = cluster.execute_action("update_settings", settings=settings, timeout=0)
    panic_count = sum(len(node.find_log_lines("panicked at")) for node in cluster.nodes)
    assert status == 400, f"round_duration {duration!r} gets status {status}, with {panic_count} panics"


def test_node_survives_maximum_base_version():
    """Regression: a begin with `base_version` 2^64 - 1 stops a node that is built with overflow checks.

    A client that converts -1 to an unsigned integer sends that value. A release build wraps instead.
    """
    cluster = ApiCluster(expert_count=2, settings={"round_duration": "1s"})
    manifest, _ = cluster.create_submission("s0", 2**64 - (1), [0])
    for node in cluster.nodes:
        print(cluster.send_request(node, "POST", "/v1/submissions", "s0", manifest))
    time.sleep(5)
    stopped_names = [node.name for node in cluster.nodes if not node.is_running()]
    assert not stopped_names, f"stopped nodes: {stopped_names}"
