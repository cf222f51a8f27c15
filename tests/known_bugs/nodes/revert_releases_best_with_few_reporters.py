"""XA2: a revert releases the best version if that won after most sites had left (OPS-27).

Five sites report version 0, and three of them leave. Version 1 becomes the best, and a revert undoes it. With
`--control` all sites stay.
"""

import harness
from metric_reports import get_best_version, report_loss, revert_model

cluster = harness.Cluster(harness.enter_namespaces(), site_count=5, best_metric="min:loss")
report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0))
remaining_sites = cluster.sites if harness.IS_CONTROL else cluster.sites[:2]
for loss in (1.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0, 2.0):
    report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(remaining_sites, loss))
assert get_best_version(cluster) == 1
revert_model(cluster, 0)
revert_model(cluster, 8)
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != 1,
    f"after the revert is undone, the best version is {best_version}, expected 1; versions "
    f"{cluster.get_status()['retained_versions']} are retained",
)
