"""UA4: the replacement of a dead node releases every old version, although some would fit (CORE-17, OPS-12).

History fills four equal disks, and one node dies. Version 0 must be released last, and only if its space is needed.
`--control` shows that it fits: the operator releases the other old versions before the node dies.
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
for _ in range(10):
    cluster.publish_round(EXPERTS)
if harness.IS_CONTROL:
    cluster.require_command("settings", "set", "--version-history", "1ms", "--retained-rounds", "1")
initial_versions = cluster.get_status()["retained_versions"]
assert 0 in initial_versions, initial_versions
cluster.nodes[0].kill_process()
assert harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 90), "n0 is not replaced"
versions = cluster.get_status()["retained_versions"]
free_mib = [node.get_free_bytes() // harness.MIB for node in cluster.nodes[1:]]
cluster.publish_round(EXPERTS)
harness.exit_with_result(
    0 not in cluster.get_status()["retained_versions"],
    f"of versions {initial_versions}, the replacement kept {versions}; each has 4 MiB, and {free_mib} MiB were free",
)
