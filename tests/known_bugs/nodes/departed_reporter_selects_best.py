"""XA6: a version whose only reporter has left beats one that every site has reported (OPS-27).

Five sites report version 0. One of them reports version 1 and is revoked, and two others leave. With `--control`
those two stay.
"""

import harness
from metric_reports import get_best_version, report_loss

cluster = harness.Cluster(harness.enter_namespaces(), site_count=5, best_metric="min:loss")
report_loss(cluster, 0, dict.fromkeys(cluster.sites, 1.0))
report_loss(cluster, cluster.publish_round([0]), {"s4": 0.9})
cluster.require_command("account", "revoke", "s4")
remaining_sites = cluster.sites[: 4 if harness.IS_CONTROL else 2]
for _ in range(6):
    report_loss(cluster, cluster.publish_round([0], remaining_sites), dict.fromkeys(remaining_sites, 2.0))
best_version = get_best_version(cluster)
harness.exit_with_result(best_version != 0, f"the best version is {best_version}, expected 0")
