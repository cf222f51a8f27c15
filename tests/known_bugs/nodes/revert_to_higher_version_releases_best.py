"""XA4: a revert to another branch releases the best version that it undoes, if the target is higher (OPS-27).

The operator reverts version 4 to 0, which gives 5, then to 3, which becomes the best, and then to 5 again. With
`--control` the last revert names version 0, which has the same weights as 5.
"""

import harness
from metric_reports import get_best_version, report_loss, revert_model

cluster = harness.Cluster(harness.enter_namespaces(), best_metric="min:loss")
for loss in (4.0, 3.0, 2.0, 1.0):
    report_loss(cluster, cluster.publish_round([0]), {"s0": loss})
assert revert_model(cluster, 0) == 5
cluster.require_command("model", "pin", "--version", 5)
revert_model(cluster, 3)
for _ in range(4):
    report_loss(cluster, cluster.publish_round([0]), {"s0": 5.0})
assert get_best_version(cluster) == 3
revert_model(cluster, 0 if harness.IS_CONTROL else 5)
revert_model(cluster, 10)
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != 3,
    f"after the revert is undone, the best version is {best_version}, expected 3; versions "
    f"{cluster.get_status()['retained_versions']} are retained",
)
