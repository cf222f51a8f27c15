"""OC5: the fix of PD1 reopens YD3 for a new site with one expert at three times the RMS of the others.

Promise: docs/merge.md, rule 7. The replaced rate applies if the site's RMS is at most twice its reference at that rate.

`learning_rate` falls 100 times in an empty round. The site began before the fall, and its RMS is 1.1 times that of its
peers' earlier deltas. With `--control` all of its experts have the same RMS.
"""

from unittest.mock import patch

import numpy as np
from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=6, expert_count=32, expert_bytes=1024)
initial_rate, new_rate = 1e-2, 1e-4


def generate_uneven_delta(_, group):
    return np.full_like(cluster.initial_weights[group], initial_rate * (3 if group == 0 and not IS_CONTROL else 1))


def set_open_round_rate(rate):
    cluster.require_command("round", "pause")
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {rate}}}')
    cluster.require_command("round", "resume")
    assert get_json(cluster, "/v1/round")["training_config"]["learning_rate"] == rate


set_open_round_rate(initial_rate)
for base_version in range(4):
    for site in cluster.sites[:-1]:
        assert submit_delta(cluster, site, base_version, delta=initial_rate)["status"] == "accepted"
    close_round(cluster, base_version + 1)
set_open_round_rate(new_rate)
for site in cluster.sites[:-1]:
    assert submit_delta(cluster, site, 4, delta=new_rate)["status"] == "accepted"
with patch.object(cluster, "generate_values", generate_uneven_delta):
    submission = cluster.create_submission(cluster.sites[-1], 4, range(cluster.expert_count))
receipt = cluster.send_submission(*submission)
exit_with_result(receipt["status"] == "refused", f"the receipt of the site with the initial rate is {receipt}")
