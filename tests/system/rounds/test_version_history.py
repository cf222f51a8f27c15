"""Which old versions the history retains."""

import time

from system.harness import ApiCluster
from system.rounds.metric_reports import revert_model

OLD_HISTORY = "1500ms"


def test_longer_history_keeps_oldest_version():
    """Regression: raising `version_history` releases the oldest version of the series at once.

    The history is 15 rounds. After 21 rounds the operator raises it to 30 days.
    """
    cluster = ApiCluster(expert_count=2, settings={"round_duration": "100ms", "version_history": OLD_HISTORY})
    cluster.request_json("round", "pause")
    for _ in range(21):
        time.sleep(0.15)  # Each round then counts as exactly one round_duration.
        cluster.publish_round([0])
    before = cluster.get_status()["retained_versions"]
    cluster.request_json("settings", "set", "--version-history", "30days")
    after = cluster.get_status()["retained_versions"]
    _, result = cluster.run_json_command("model", "revert", "--version", before[1])
    assert after == before, f"retained {before}, then {after}; the revert to {before[1]} gave {result}"


BAD_ROUND, LATEST_VERSION = 40, 56


def test_history_keeps_good_version_instead_of_reverted_one():
    """Regression: the series of old versions retains a reverted version in place of a good one.

    Round 32 is bad and is reverted at once. At version 56, round 40 is found to be bad too.
    """
    cluster = ApiCluster()
    while (version := cluster.publish_round([0])) < LATEST_VERSION:
        if version == 32:
            assert revert_model(cluster, 31) == 33
    retained_versions = cluster.get_status()["retained_versions"]
    target = max(it for it in retained_versions if it < BAD_ROUND and (it != 32))
    discarded_rounds = set(range(target + 1, BAD_ROUND)) - ({32, 33})
    assert len(discarded_rounds) <= LATEST_VERSION - BAD_ROUND, (
        f"a revert past round {BAD_ROUND} must use version {target} of {retained_versions}, which discards "
        f"{len(discarded_rounds)} good rounds, expected at most {LATEST_VERSION - BAD_ROUND}"
    )


def test_undone_revert_keeps_republished_version():
    """Regression: a revert that is undone at once releases the version that an earlier revert published.

    Round 32 is bad and is reverted. At version 46 the operator reverts to version 0 by mistake, and undoes that. At
    version 56, round 40 is found to be bad.
    """
    cluster = ApiCluster()
    while (version := cluster.publish_round([0])) < LATEST_VERSION:
        if version == 32:
            assert revert_model(cluster, 31) == 33
        if version == 46:
            assert [revert_model(cluster, 0), revert_model(cluster, 46)] == [47, 48]
    retained_versions = cluster.get_status()["retained_versions"]
    target = max(it for it in retained_versions if it < BAD_ROUND and it != 32)
    discarded_rounds = set(range(target + 1, BAD_ROUND)) - {32, 33}
    assert len(discarded_rounds) <= LATEST_VERSION - BAD_ROUND, (
        f"a revert past round {BAD_ROUND} must use version {target} of {retained_versions}, which discards "
        f"{len(discarded_rounds)} good rounds, expected at most {LATEST_VERSION - BAD_ROUND}"
    )
