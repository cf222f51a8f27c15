"""TA2: the close does not wait while two replicas cannot write, and a punctual site is deferred (CORE-09, CORE-30).

Rounds last 16 s, so the close may wait 8 s. The stores of two of three nodes are read-only from 6 s before the
deadline until 1 s after it. A site begins 5 s before the deadline. With `--control`, both nodes are paused instead.
"""

import signal
import threading
import time

import harness

EXPERTS = [0, 1]

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, round_duration="16s")
assert cluster.execute_action("pause_rounds")[0] == 200
assert cluster.submit_deltas("s0", EXPERTS)["status"] == "accepted"
leader = cluster.get_leader()
followers = [node for node in cluster.nodes if node is not leader]
for node in followers:  # A restart closes the segments, whose descriptors would stay writable.
    node.kill_process()
    node.start_process()
    assert harness.wait_until(cluster.is_ready, 30), f"{node.name} is not ready"
assert cluster.execute_action("resume_rounds")[0] == 200
deadline = time.monotonic() + cluster.request_with_retry("GET", "/v1/round")[1]["remaining_ms"] / 1000


def set_fault(is_active):
    for node in followers:
        store = node.data_directory / "store"
        if harness.IS_CONTROL:
            node.process.send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        else:
            harness.run_shell(f"mount --bind -o ro {store} {store}" if is_active else f"umount --lazy {store}")


time.sleep(deadline - 6 - time.monotonic())
set_fault(True)
threading.Timer(deadline + 1 - time.monotonic(), set_fault, [False]).start()
time.sleep(1)
receipt = cluster.send_submission(*cluster.create_submission("s1", 0, EXPERTS))
assert "error" not in receipt, receipt
assert harness.wait_until(lambda: cluster.get_version() >= 1, 20), "round 1 is not published"
record = cluster.request_with_retry("GET", "/v1/rounds/1")[1]
close_delay_ms = record["closed_at_ms"] - record["due_at_ms"]
harness.exit_with_result(
    receipt["status"] != "accepted",
    f"the site is {receipt['status']}; round 1 closed {close_delay_ms} ms after its deadline",
)
