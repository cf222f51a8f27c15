"""UA1: after a revert, sites that follow the `learning_rate` of `training_config` are refused as outliers.

Every site's deltas equal the configured rate. The operator raises it, and reverts to version 2 to repeat the training.
With `--warm-up` the rate has risen over three rounds before that revert. `--control` omits the revert.
"""

import sys

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=10, expert_count=2, expert_bytes=4096)


def submit_round():
    """Returns the sites that are refused as outliers."""
    round_info = get_json(cluster, "/v1/round")
    rate = round_info.get("training_config", {}).get("learning_rate", 1e-5)
    receipts = [submit_delta(cluster, site, round_info["version"], delta=rate) for site in cluster.sites]
    return [receipt["site"] for receipt in receipts if receipt["reason"] == "outlier"]


next_rates = [1e-5, 5e-5, 2e-4, 1e-3, 1e-3] if "--warm-up" in sys.argv else [1e-5, 1e-5, 1e-3]
for round_number, next_rate in enumerate(next_rates, 1):
    assert not submit_round(), f"round {round_number} refused a site before the revert"
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
    close_round(cluster, round_number)
if not IS_CONTROL:
    cluster.require_command("model", "revert", "--version", "2")
refused_sites = submit_round()
exit_with_result(refused_sites, f"at the configured rate, these sites were refused as outliers: {refused_sites}")
