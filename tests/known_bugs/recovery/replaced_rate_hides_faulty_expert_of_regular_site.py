"""OC4: PD1 remains for a site that has missed no round (CORE-28).

One round has 100 times the usual rate, which the operator corrects in the next, empty round. A site that took part in
every round then sends 1,000 times its peers' RMS in one of 32 experts, and its peers' values in all others. With
`--control` the correction precedes the close.
"""

from unittest.mock import patch

import numpy as np
from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

USUAL_RATE, HARMFUL_RATE = 1e-4, 1e-2
cluster = Cluster(enter_namespaces(), site_count=6, expert_count=32, expert_bytes=1024)


def set_rate(rate):
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')


def generate_faulty_delta(_, group):
    return np.full_like(cluster.initial_weights[group], USUAL_RATE * (1000 if group == 0 else 1))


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
for site in cluster.sites[1:]:
    assert submit_delta(cluster, site, 3, delta=USUAL_RATE)["status"] == "accepted"
with patch.object(cluster, "generate_values", generate_faulty_delta):
    submission = cluster.create_submission("s0", 3, range(cluster.expert_count))
receipt = cluster.send_submission(*submission)
close_round(cluster, 4)
problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem]
exit_with_result(receipt["reason"] != "outlier", f"the outlier is {receipt['status']}; the status reports {problems}")
