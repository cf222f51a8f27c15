"""YA2: full disks release the best version while a later one leads with as many reporters (OPS-27, CORE-17).

Every version has two reporters when another file fills the disks. A third site's report then makes version 4
worse than version 1, which it reported too. With `--control` that report precedes the shortage.
"""

import harness
from metric_reports import get_best_version, report_loss

EXPERTS = range(8)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    site_count=8,
    expert_bytes=harness.MIB // 2,
    disk_mib=64,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    best_metric="min:loss",
)
for loss in (1.0, 2.0, 2.0):
    report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": loss, "s1": loss})
assert get_best_version(cluster) == 1
report_loss(cluster, cluster.publish_round(EXPERTS), {"s0": 0.9, "s2": 0.9})
if harness.IS_CONTROL:
    report_loss(cluster, 4, {"s1": 5.0})
for node in cluster.nodes:
    (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - 3 * harness.MIB))
for site in cluster.sites:
    receipt = cluster.submit_deltas(site, EXPERTS, timeout=12)
    if "error" in receipt or cluster.get_status()["retained_versions"] != [0, 1, 2, 3, 4]:
        break
else:
    raise AssertionError("expected a shortage of disk space")
report_loss(cluster, 4, {"s1": 5.0})
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != 1,
    f"the best version is {best_version}, expected 1; retained versions: {cluster.get_status()['retained_versions']}",
)
