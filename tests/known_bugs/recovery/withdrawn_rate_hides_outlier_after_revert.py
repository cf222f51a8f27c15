"""VA6: a harmful `learning_rate` that is corrected during a pause still raises the outlier limit after the revert.

The operator pauses, reverts the harmful round, corrects the rate and resumes. One site's optimizer keeps the harmful
rate. With `--control` the correction precedes the revert.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

USUAL_RATE, HARMFUL_RATE = 1e-4, 1e-2
cluster = Cluster(enter_namespaces(), site_count=10, expert_count=2, expert_bytes=4096)
sites = list(cluster.sites)


def set_rate(rate):
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')


set_rate(USUAL_RATE)
for base_version, rate in enumerate([USUAL_RATE, USUAL_RATE, HARMFUL_RATE]):
    for site in sites:
        assert submit_delta(cluster, site, base_version, delta=rate)["status"] == "accepted"
    if base_version == 1:
        set_rate(HARMFUL_RATE)
    close_round(cluster, base_version + 1)
cluster.require_command("round", "pause")
if IS_CONTROL:
    set_rate(USUAL_RATE)
cluster.require_command("model", "revert", "--version", "2")
set_rate(USUAL_RATE)
cluster.require_command("round", "resume")
assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": USUAL_RATE}
for site in sites[1:]:
    assert submit_delta(cluster, site, 4, delta=USUAL_RATE)["status"] == "accepted"
receipt = submit_delta(cluster, sites[0], 4, delta=HARMFUL_RATE)
close_round(cluster, 5)
problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem.lower()]
exit_with_result(
    receipt["reason"] != "outlier",
    f"100 times the RMS of all nine peers is {receipt['status']}, and the status reports {problems}",
)
