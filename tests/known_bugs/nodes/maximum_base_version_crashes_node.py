"""TA6: a begin with `base_version` 2^64 - 1 stops a node that is built with overflow checks (API-10, CORE-20).

A client that converts -1 to an unsigned integer sends that value. A release build wraps instead. With `--control`,
`base_version` is 2^64 - 2.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, round_duration="1s")
manifest, _ = cluster.create_submission("s0", 2**64 - (2 if harness.IS_CONTROL else 1), [0])
for node in cluster.nodes:
    print(cluster.send_request(node, "POST", "/v1/submissions", "s0", manifest))
time.sleep(5)
stopped_names = [node.name for node in cluster.nodes if not node.is_running()]
harness.exit_with_result(stopped_names, f"stopped nodes: {stopped_names}")
