"""VB10: abandoned submissions block the replacement of a stripe without a majority (docs/guarantees.md).

Two of five nodes die, and sites begin submissions and give up. The moves that begin after 30 s never complete.
`--control` omits the begins.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=5,
    site_count=10,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=33,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
)
version, leader = cluster.publish_round(EXPERTS), cluster.get_leader()
for node in [node for node in cluster.nodes if node is not leader][:2]:
    node.kill_process()
for site in [] if harness.IS_CONTROL else cluster.sites[1:]:
    manifest, _ = cluster.create_submission(site, version, list(EXPERTS))
    cluster.request_with_retry("POST", "/v1/submissions", site, manifest, timeout=1)
receipt = cluster.submit_deltas("s0", EXPERTS, timeout=55)
harness.exit_with_result(
    "error" in receipt, f"a submission gets {receipt.get('status', receipt)}: {cluster.get_status()['problems'][-1:]}"
)
