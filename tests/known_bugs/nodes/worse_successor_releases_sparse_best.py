"""XA12: a retained version with few reporters is released for a new best version that it beats (OPS-27).

Five sites report version 0, and two of them leave. Two sites report version 1, which is the best for both, and three
report the later versions. With `--control` the third site reports version 1 too.
"""

import harness
from metric_reports import get_best_version, report_loss

cluster = harness.Cluster(harness.enter_namespaces(), site_count=5, best_metric="min:loss")
report_loss(cluster, 0, dict.fromkeys(cluster.sites, 9.0))
report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(cluster.sites[: 3 if harness.IS_CONTROL else 2], 1.0))
for _ in range(7):
    report_loss(cluster, cluster.publish_round([0]), dict.fromkeys(cluster.sites[:3], 2.0))
best_version = get_best_version(cluster)
harness.exit_with_result(
    best_version != 1,
    f"the best version is {best_version}, expected 1; retained versions: {cluster.get_status()['retained_versions']}",
)
