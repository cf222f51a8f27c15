"""YA8: a `learning_rate` that an empty round has replaced hides an outlier (CORE-28, docs/merge.md).

One round has 100 times the usual rate, which the operator corrects in the next, empty round. One site then sends 2,500
times the RMS of its five peers. With `--control` the correction precedes the close of the earlier round.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

USUAL_RATE, HARMFUL_RATE = 1e-4, 1e-2
cluster = Cluster(enter_namespaces(), site_count=6, expert_count=2, expert_bytes=1024)


def set_rate(rate):
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')


set_rate(USUAL_RATE)
rates = [USUAL_RATE, USUAL_RATE, HARMFUL_RATE, USUAL_RATE if IS_CONTROL else HARMFUL_RATE]
for base_version in range(3):
    for site in cluster.sites:
        assert submit_delta(cluster, site, base_version, delta=rates[base_version])["status"] == "accepted"
    set_rate(rates[base_version + 1])
    close_round(cluster, base_version + 1)
cluster.require_command("round", "pause")
set_rate(USUAL_RATE)
cluster.require_command("round", "resume")
assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": USUAL_RATE}
for site in cluster.sites[1:]:
    assert submit_delta(cluster, site, 3, delta=USUAL_RATE)["status"] == "accepted"
receipt = submit_delta(cluster, "s0", 3, delta=2500 * USUAL_RATE)
close_round(cluster, 4)
problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
exit_with_result(receipt["reason"] != "outlier", f"the outlier is {receipt['status']}; the status reports {problems}")
