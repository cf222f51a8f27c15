"""TA7: after a publication whose ledger entry commits late, the next round closes at once (CORE-30, CORE-09).

Rounds last 6 s. Each node's disk stalls for 10 s after it has synced the weights of round 1, as in an outage of shared
storage. A late site commits meanwhile. Another site submits 2 s after version 1 becomes visible. With `--control`, the
stall begins before that sync. With `--kill-leader`, the leader is killed during the stall. It needs a C compiler.
"""

import os
import sys
import threading
import time

import harness

FAULT_SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int is_stalled;

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_weights = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".weights");
    if (is_weights && access(MARKER_PATH, F_OK) == 0) is_stalled = 1;
    while (is_stalled && (IS_CONTROL || !is_weights) && access(MARKER_PATH, F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
"""
EXPERTS = [0]

directory = harness.enter_namespaces()
marker_path = directory / "stall"
(directory / "fault.c").write_text(
    f'#define MARKER_PATH "{marker_path}"\n#define IS_CONTROL {int(harness.IS_CONTROL)}\n{FAULT_SOURCE}'
)
harness.run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
os.environ["LD_PRELOAD"] = str(directory / "fault.so")
cluster = harness.Cluster(directory, expert_count=2, round_duration="6s")
assert cluster.execute_action("pause_rounds")[0] == 200
assert cluster.submit_deltas("s0", EXPERTS)["status"] == "accepted"
late_submission = cluster.create_submission("s1", 0, EXPERTS)
assert cluster.send_submission(*late_submission, should_commit=False) == {}
leader = cluster.get_leader()
marker_path.touch()
assert cluster.execute_action("resume_rounds")[0] == 200
deadline = time.monotonic() + 6

time.sleep(deadline + 7 - time.monotonic())
threading.Thread(target=cluster.send_submission, args=late_submission, daemon=True).start()
assert cluster.get_version(timeout=0) < 1, "version 1 was published during the stall"
time.sleep(max(0, deadline + 10 - time.monotonic()))
if "--kill-leader" in sys.argv:
    leader.kill_process()
stall_end_ms = int(time.time() * 1000)
marker_path.unlink()
assert harness.wait_until(lambda: cluster.get_version() >= 1, 20, 0.05), "version 1 is not published"
time.sleep(2)
receipt = cluster.send_submission(*cluster.create_submission("s0", 1, EXPERTS))
assert harness.wait_until(lambda: cluster.get_version() >= 2, 20), "version 2 is not published"
open_ms = cluster.request_with_retry("GET", "/v1/rounds/2")[1]["closed_at_ms"] - stall_end_ms
harness.exit_with_result(
    open_ms < 4800,
    f"round 2 closed {open_ms} ms after the stall, expected at least 4800; the site is {receipt['status']}",
)
