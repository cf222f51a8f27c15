"""YA7: a version whose only reporter has left keeps every later version from becoming the best (OPS-27).

Five sites report version 0. Site s4, whose losses are low, reports version 1, and leaves with two others. The remaining
two report ten ever better versions. With `--control` s4 leaves without that report.
"""

import harness
from metric_reports import get_best_version, report_loss

cluster = harness.Cluster(harness.enter_namespaces(), site_count=5, best_metric="min:loss")
report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0) | {"s4": 2.0})
report_loss(cluster, cluster.publish_round([0]), {} if harness.IS_CONTROL else {"s4": 1.9})
for index in range(10):
    latest_version = cluster.publish_round([0])
    report_loss(cluster, latest_version, dict.fromkeys(cluster.sites[:2], 8.0 - index / 2))
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != latest_version, f"the best version is {best_version}, expected {latest_version}"
)
