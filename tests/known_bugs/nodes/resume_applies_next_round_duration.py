"""RA3: `round resume` applies the next round's `round_duration` to an open round that has submissions (OPS-20).

Round 1 lasts an hour and has one submission. The operator pauses, sets a duration of 2 s for the next round, and
resumes. A second site submits 6 s later. With `--control`, the operator neither pauses nor resumes.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, max_staleness=0)
assert cluster.submit_deltas("s0", [0])["status"] == "accepted"
submission = cluster.create_submission("s1", 0, [1])
if not harness.IS_CONTROL:
    cluster.require_command("round", "pause")
cluster.require_command("settings", "set", "--round-duration", "2s")
if not harness.IS_CONTROL:
    cluster.require_command("round", "resume")
time.sleep(6)
receipt = cluster.send_submission(*submission)
harness.exit_with_result(
    receipt["status"] != "accepted",
    f"a submission 6 s into a round of 1 h is {receipt['status']}, with the reason {receipt.get('reason')}",
)
