"""TA9: full disks keep two reverted, unpinned versions that are worse than the best, and rounds stop (CORE-17).

Versions 1 and 3 are each the best until a revert undoes them. Version 9 is better. Another file then fills the
disks. With `--control`, `best_metric` is then turned off and on again, which releases versions 1 and 3.
"""

import time

import harness
from metric_reports import get_best_version, report_loss, revert_model

EXPERTS = range(8)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    expert_bytes=harness.MIB // 2,
    disk_mib=96,
    resources={"reserved_disk_bytes": 12 * harness.MIB},
    best_metric="min:loss",
    retained_rounds=1,
    version_history="0s",
)


def publish_version(loss):
    report_loss(cluster, cluster.publish_round(EXPERTS), dict.fromkeys(cluster.sites, loss))


for loss in (9.0, 8.0):
    publish_version(loss)
    revert_model(cluster, cluster.get_version() - 1)
for _ in range(4):
    cluster.publish_round(EXPERTS)
publish_version(1.0)
assert get_best_version(cluster) == 9
time.sleep(6)  # The nodes delete released chunks every 5 s.
# Without the latest round's chunks and version 7, each node still has no space for a submission of 4 MiB.
for node, state in zip(cluster.nodes, cluster.get_status()["nodes"], strict=True):
    remaining_bytes = state["shard"]["unreserved_bytes"] + 10 * harness.MIB
    with (node.disk / "other-file").open("ab", buffering=0) as file:
        while remaining_bytes > 0:
            assert harness.wait_until(lambda node=node: node.get_free_bytes() > 4 * harness.MIB, 20), "no compaction"
            remaining_bytes -= file.write(bytes(min(remaining_bytes, harness.MIB)))
if harness.IS_CONTROL:
    for criterion in ("off", "min:loss"):
        cluster.require_command("settings", "set", "--best-metric", criterion)
time.sleep(2)
receipt = cluster.submit_deltas("s0", EXPERTS, timeout=25)
status = cluster.get_status()
harness.exit_with_result(
    "error" in receipt,
    f"with versions {status['retained_versions']} retained and {status['pinned_versions']} pinned, the submission "
    f"gives {receipt}; problems: {status['problems']}",
)
