"""XA3: a revert releases the best version while a later one leads on its first report (OPS-27).

Version 1 has the best mean. One of two sites has reported version 8 when the operator reverts. The other site's report
makes version 8 the worst, and the operator undoes the revert. With `--control` both reports precede the revert.
"""

import harness
from metric_reports import get_best_version, report_loss, revert_model

cluster = harness.Cluster(harness.enter_namespaces(), best_metric="min:loss")
for loss in (1.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0):
    report_loss(cluster, cluster.publish_round([0]), {"s0": loss, "s1": loss})
assert get_best_version(cluster) == 1
report_loss(cluster, cluster.publish_round([0]), {"s0": 0.9})
if harness.IS_CONTROL:
    report_loss(cluster, 8, {"s1": 5.0})
revert_model(cluster, 0)
report_loss(cluster, 8, {"s1": 5.0})
revert_model(cluster, 8)
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != 1,
    f"after the revert is undone, the best version is {best_version}, expected 1; versions "
    f"{cluster.get_status()['retained_versions']} are retained",
)
