"""UA8: the space that abandoned submissions reserve blocks the replacement of a dead node (CORE-13).

Three sites begin a submission and upload nothing. A node then dies. Its stripes fit on the other disks, but their moves
neither complete nor cause an eviction. `--control` omits the begins.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=33,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    replace_node_after="4s",
)
for _ in range(2):
    version = cluster.publish_round(EXPERTS)
for site in [] if harness.IS_CONTROL else cluster.sites[1:]:
    manifest, _ = cluster.create_submission(site, version, list(EXPERTS))
    assert cluster.request_with_retry("POST", "/v1/submissions", site, manifest)[0] == 200
cluster.nodes[0].kill_process()
is_replaced = harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 35)
status = cluster.get_status()
harness.exit_with_result(
    not is_replaced, f"the dead node holds {status['nodes'][0]['stripe_count']} stripes: {status['problems']}"
)
