"""YA1: a revert that is undone at once releases the version that an earlier revert published (OPS-13).

Round 32 is bad and is reverted. At version 46 the operator reverts to version 0 by mistake, and undoes that. At version
56, round 40 is found to be bad. With `--control` the mistaken revert is omitted.
"""

import harness
from metric_reports import revert_model

BAD_ROUND, LATEST_VERSION = 40, 56

cluster = harness.Cluster(harness.enter_namespaces())
while (version := cluster.publish_round([0])) < LATEST_VERSION:
    if version == 32:
        assert revert_model(cluster, 31) == 33
    if version == 46 and not harness.IS_CONTROL:
        assert [revert_model(cluster, 0), revert_model(cluster, 46)] == [47, 48]
retained_versions = cluster.get_status()["retained_versions"]
target = max(it for it in retained_versions if it < BAD_ROUND and it != 32)
discarded_rounds = set(range(target + 1, BAD_ROUND)) - {32, 33}
harness.exit_with_result(
    len(discarded_rounds) > LATEST_VERSION - BAD_ROUND,
    f"a revert past round {BAD_ROUND} must use version {target} of {retained_versions}, which discards "
    f"{len(discarded_rounds)} good rounds, expected at most {LATEST_VERSION - BAD_ROUND}",
)
