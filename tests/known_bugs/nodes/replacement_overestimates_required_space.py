"""UA3: a dead node is never replaced, although a release of unpinned history would make room (CORE-13, CORE-17).

History fills four equal disks, and versions 0 and 8 are pinned. One node dies, and keeps its stripes.
With `--control`, the operator releases the same history by hand, and the replacement completes.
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
for version in (0, 8):
    cluster.require_command("model", "pin", "--version", version)
if harness.IS_CONTROL:
    cluster.require_command("settings", "set", "--version-history", "0s", "--retained-rounds", "1")
cluster.nodes[0].kill_process()


def count_dead_node_stripes():
    return cluster.get_status()["nodes"][0]["stripe_count"]


is_replaced = harness.wait_until(lambda: count_dead_node_stripes() == 0, 30)
if is_replaced:
    cluster.publish_round(EXPERTS)
harness.exit_with_result(
    not is_replaced,
    f"the dead node holds {count_dead_node_stripes()} stripes, and versions "
    f"{cluster.get_status()['retained_versions']} are retained",
)
