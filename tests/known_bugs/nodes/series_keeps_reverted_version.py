"""XA5: the series of old versions retains a reverted version in place of a good one (OPS-13).

Round 32 is bad and is reverted at once. At version 56, round 40 is found to be bad too. With `--control` round 32 is
good, and is not reverted.
"""

import harness
from metric_reports import revert_model

BAD_ROUND, LATEST_VERSION = 40, 56

cluster = harness.Cluster(harness.enter_namespaces())
while (version := cluster.publish_round([0])) < LATEST_VERSION:
    if version == 32 and not harness.IS_CONTROL:
        assert revert_model(cluster, 31) == 33
retained_versions = cluster.get_status()["retained_versions"]
target = max(it for it in retained_versions if it < BAD_ROUND and (harness.IS_CONTROL or it != 32))
discarded_rounds = set(range(target + 1, BAD_ROUND)) - (set() if harness.IS_CONTROL else {32, 33})
harness.exit_with_result(
    len(discarded_rounds) > LATEST_VERSION - BAD_ROUND,
    f"a revert past round {BAD_ROUND} must use version {target} of {retained_versions}, which discards "
    f"{len(discarded_rounds)} good rounds, expected at most {LATEST_VERSION - BAD_ROUND}",
)
