"""YA6: undoing a revert does not raise the outlier figures if a revert published its target (CORE-28).

After a warm-up, the operator reverts the last round, then reverts to version 0 by mistake, and undoes that by naming
the version that the first revert published. With `--control` it names that revert's target, which has the same weights.
"""

import harness

cluster = harness.Cluster(harness.enter_namespaces(), site_count=6)
generate_values = cluster.generate_values
for scale in (1 / 64, 1 / 16, 1 / 4, 1, 1, 1):
    cluster.generate_values = lambda seed, group, scale=scale: scale * generate_values(seed, group)
    latest_version = cluster.publish_round([0], cluster.sites)
for target in (latest_version - 1, 0, latest_version - 1 if harness.IS_CONTROL else latest_version + 1):
    cluster.require_command("model", "revert", "--version", target)
receipts = [cluster.submit_deltas(site, [0]) for site in cluster.sites]
verdicts = [receipt["reason"] or receipt["status"] for receipt in receipts]
harness.exit_with_result("outlier" in verdicts, f"the next round's verdicts are {verdicts}")
