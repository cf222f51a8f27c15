"""XA9: the best version in a site's list of metrics reveals another site's value (SEC-03, OPS-26).

Site s4 replaces its own report of an open version, and observes at which value `best` disappears from its answer.
Given the record count of s3, that threshold gives its value. With `--control` the setting `best_metric` is off.
"""

import harness
from metric_reports import report_loss

OTHER_LOSS, OTHER_RECORD_COUNT, BEST_MEAN = 1.37, 100, 1.0

cluster = harness.Cluster(
    harness.enter_namespaces(), site_count=5, best_metric="off" if harness.IS_CONTROL else "min:loss"
)


def find_threshold(version, record_count):
    low, high = -10.0, 10.0
    for _ in range(14):
        loss = (low + high) / 2
        report = {"version": version, "record_count": record_count, "metrics": {"loss": loss}}
        assert cluster.request_with_retry("POST", "/v1/evaluations", "s4", report)[0] == 200
        best = cluster.request_with_retry("GET", "/v1/evaluations", "s4")[1]["best"]
        low, high = (loss, high) if best is None else (low, loss)
    return low


report_loss(cluster, 0, dict.fromkeys(cluster.sites[:3], BEST_MEAN))
for _ in range(4):
    version = cluster.publish_round([0])
report_loss(cluster, version, {"s3": OTHER_LOSS})
estimate = 2 * BEST_MEAN - find_threshold(version, OTHER_RECORD_COUNT)
harness.exit_with_result(abs(estimate - OTHER_LOSS) < 0.01, f"s4 computes {estimate:.3f}, and s3 reported {OTHER_LOSS}")
