"""Reports and reads the metric `loss` of a `harness.Cluster`."""


def report_loss(cluster, version, losses_by_site):
    for site, loss in losses_by_site.items():
        report = {"version": version, "record_count": 100, "metrics": {"loss": loss}}
        result = cluster.request_with_retry("POST", "/v1/evaluations", site, report)
        assert result == (200, {"status": "accepted"}), result


def get_best_version(cluster):
    return cluster.request_json("model", "export", "--version", "best", "--output", "best.safetensors")["version"]


def revert_model(cluster, version):
    status, record = cluster.execute_action("revert_model", version=version)
    assert status == 200, record
    return record["version"]
