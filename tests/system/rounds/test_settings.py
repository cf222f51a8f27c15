"""Changes of the settings while a round is open."""

import time

from system.harness import ApiCluster, create_directory


def test_partial_update_keeps_other_settings():
    """Regression: `update_settings` with one setting resets `retained_rounds`, which releases auditable rounds."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory, expert_count=2, settings={"retained_rounds": 10, "version_history": "5days"}
    )
    for _ in range(8):
        cluster.publish_round([0])
    before = cluster.get_status()
    settings = ({}) | {"round_duration": "2h"}
    status, _ = cluster.execute_action("update_settings", settings=settings, timeout=5)
    assert status in (200, 400), status
    after = cluster.get_status()
    changes = {name: value for name, value in after["settings"].items() if value != before["settings"][name]}
    assert not set(changes) - {"round_duration"}, (
        f"an update of round_duration changed {changes}; the retained versions went from "
        f"{before['retained_versions']} to {after['retained_versions']}"
    )


def test_resume_keeps_duration_of_open_round():
    """Regression: `round resume` applies the next round's `round_duration` to an open round that has submissions.

    Round 1 lasts an hour and has one submission. The operator pauses, sets a duration of 2 s for the next round, and
    resumes. A second site submits 6 s later.
    """
    cluster = ApiCluster(expert_count=2, settings={"max_staleness": 0})
    assert cluster.submit_deltas("s0", [0])["status"] == "accepted"
    submission = cluster.create_submission("s1", 0, [1])
    cluster.request_json("round", "pause")
    cluster.request_json("settings", "set", "--round-duration", "2s")
    cluster.request_json("round", "resume")
    time.sleep(6)
    receipt = cluster.send_submission(*submission)
    assert receipt["status"] == "accepted", (
        f"a submission 6 s into a round of 1 h is {receipt['status']}, with the reason {receipt.get('reason')}"
    )


def test_shorter_next_round_marks_no_site_as_idle():
    """Regression: a shorter `round_duration` for the next round makes the status name punctual sites as idle.

    A site has contributed to round 1, and has synced for round 2, which lasts an hour.
    """
    cluster = ApiCluster(expert_count=2)
    cluster.publish_round([0])
    cluster.request_json("site", "sync", "--config", "sites/s0.toml", "--output", "synced.safetensors")
    cluster.request_json("settings", "set", "--round-duration", "2s")
    time.sleep(6)
    status = cluster.get_status()
    assert status["remaining_ms"] > 3_000_000, status
    assert not status["idle_sites"], f"6 s into a round of 1 h, the problems are {status['problems']}"
