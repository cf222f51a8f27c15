"""YA4: full disks keep two worse versions for their additional reporters, and no round is published again (CORE-17).

Each version is better than its predecessor for every site. Versions 1 to 4 have five, four, three and three reporters,
and then another file fills the disks. With `--control` all have three reporters.
"""

import time

import harness
from metric_reports import get_best_version, report_loss

EXPERTS = range(8)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    site_count=5,
    expert_bytes=harness.MIB // 2,
    disk_mib=64,
    resources={"reserved_disk_bytes": 12 * harness.MIB},
    best_metric="min:loss",
    retained_rounds=1,
)
for loss, site_count in [(4.0, 5), (3.0, 4), (2.0, 3), (1.0, 3)]:
    reporters = cluster.sites[: 3 if harness.IS_CONTROL else site_count]
    report_loss(cluster, cluster.publish_round(EXPERTS), dict.fromkeys(reporters, loss))
assert get_best_version(cluster) == 4
time.sleep(6)  # The nodes delete released chunks every 5 s.
for node in cluster.nodes:
    (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 4 * harness.MIB))
receipt = cluster.submit_deltas("s0", EXPERTS, timeout=30)
status = cluster.get_status()
harness.exit_with_result(
    "error" in receipt,
    f"with versions {status['retained_versions']} retained and {status['pinned_versions']} pinned, the submission "
    f"gives {receipt}; problems: {status['problems']}",
)
