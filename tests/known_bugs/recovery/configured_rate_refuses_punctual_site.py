"""UA6: after a configured rise of `learning_rate`, a punctual site is refused as an outlier beside deferred ones.

Every site's deltas equal the `learning_rate` of the round in which it began to train. Two of five sites are on time,
and three are always one round late. With `--control` all are on time.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=5, expert_count=2, expert_bytes=4096)
rates_by_base, refusals, false_reports = {}, [], []
for round_number in range(1, 7):
    round_info = get_json(cluster, "/v1/round")
    rates_by_base[round_info["version"]] = round_info.get("training_config", {}).get("learning_rate", 1e-4)
    for index, site in enumerate(cluster.sites):
        base_version = round_number - (1 if IS_CONTROL or index < 2 else 2)
        if base_version >= 0:
            receipt = submit_delta(cluster, site, base_version, delta=rates_by_base[base_version])
            if receipt["status"] == "refused":
                assert receipt["reason"] == "outlier", receipt
                refusals.append((round_number, site))
    next_rate = 1e-4 if round_number < 3 else 1e-2
    cluster.require_command("settings", "set", "--training-config", f'{{"learning_rate": {next_rate}}}')
    close_round(cluster, round_number)
    if round_number == 4:
        false_reports = [problem for problem in cluster.get_status()["problems"] if "OutlierMerged" in problem]
exit_with_result(refusals or false_reports, f"refused as outliers: {refusals}; reported as merged: {false_reports}")
