"""YD3: after `learning_rate` falls 100 times in an empty round, a new site that began before the fall is refused.

Its deltas have the size of its peers' earlier ones, and it commits after five sites with the new rate. With `--control`
the rate does not change.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=6, expert_count=2, expert_bytes=1024)
initial_rate, new_rate = 1e-2, 1e-2 if IS_CONTROL else 1e-4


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
receipt = submit_delta(cluster, cluster.sites[-1], 4, delta=initial_rate)
exit_with_result(receipt["status"] == "refused", f"the receipt of the site with the initial rate is {receipt}")
