"""SB2: after a configured rise of `learning_rate`, deferred submissions are refused as outliers (docs/merge.md).

Every site's deltas equal the `learning_rate` of the round in which it began to train. Each submission arrives one round
late, and is deferred. With `--control` each arrives on time.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=10, expert_count=2, expert_bytes=4096)
rates_by_base, refusals = {}, []
for round_number in range(1, 7):
    round_info = get_json(cluster, "/v1/round")
    rates_by_base[round_info["version"]] = round_info.get("training_config", {}).get("learning_rate", 1e-4)
    base_version = round_number - 1 if IS_CONTROL else max(round_number - 2, 0)
    # In round 1 and 2, half of the sites each submit for base 0.
    sites = cluster.sites if IS_CONTROL or round_number > 2 else cluster.sites[round_number - 1 :: 2]
    for site in sites:
        receipt = submit_delta(cluster, site, base_version, delta=rates_by_base[base_version])
        if receipt["status"] == "refused":
            assert receipt["reason"] == "outlier", receipt
            refusals.append((round_number, site))
    next_rate = 1e-4 if round_number < 3 else 1e-2
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
    close_round(cluster, round_number)
assert rates_by_base[4] == 100 * rates_by_base[2], rates_by_base
exit_with_result(
    refusals, f"with the rates {rates_by_base} by base version, these were refused as outliers: {refusals}"
)
