"""XA8: after a revert is undone, sites whose deltas have not changed are refused as outliers (CORE-28).

Six sites' deltas grow four times in each of three rounds of warm-up, and then stay. The operator reverts to version 0
and undoes that at once. With `--control` both reverts name the latest version.
"""

import harness

cluster = harness.Cluster(harness.enter_namespaces(), site_count=6)
generate_values = cluster.generate_values
for scale in (1 / 64, 1 / 16, 1 / 4, 1, 1, 1):
    cluster.generate_values = lambda seed, group, scale=scale: scale * generate_values(seed, group)
    latest_version = cluster.publish_round([0], cluster.sites)
for target in (latest_version if harness.IS_CONTROL else 0, latest_version):
    cluster.require_command("model", "revert", "--version", target)
receipts = [cluster.submit_deltas(site, [0]) for site in cluster.sites]
verdicts = [receipt["reason"] or receipt["status"] for receipt in receipts]
harness.exit_with_result("outlier" in verdicts, f"the next round's verdicts are {verdicts}")
