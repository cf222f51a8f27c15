"""OA3: after a revert whose ledger entry commits late, sites keep under 80% of a period (CORE-30; remainder of TA7).

Rounds last 10 s. Every node's disk stalls for 7 s during a revert. One site submits at once after the new version
becomes visible, and another 5 s after it. With `--control` the stall ends before the revert. It needs a C compiler.
"""

import os
import threading
import time

import harness

FAULT_SOURCE = r"""
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    while (access(MARKER_PATH, F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
"""
STALL_SECONDS = 7

directory = harness.enter_namespaces()
marker_path = directory / "stall"
(directory / "fault.c").write_text(f'#define MARKER_PATH "{marker_path}"\n{FAULT_SOURCE}')
harness.run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
os.environ["LD_PRELOAD"] = str(directory / "fault.so")
cluster = harness.Cluster(directory, expert_count=2, round_duration="10s")
cluster.publish_round([0])
marker_path.touch()
threading.Timer(STALL_SECONDS, marker_path.unlink).start()
if harness.IS_CONTROL:
    time.sleep(STALL_SECONDS + 1)
cluster.require_command("model", "revert", "--version", 0)
visible_at = time.monotonic()
state = cluster.request_with_retry("GET", "/v1/round")[1]
assert state["version"] == 2, state
assert cluster.send_submission(*cluster.create_submission("s0", 2, [0]))["status"] == "accepted"
time.sleep(max(0, visible_at + 5 - time.monotonic()))
receipt = cluster.send_submission(*cluster.create_submission("s1", 2, [0]))
harness.exit_with_result(
    state["remaining_ms"] < 6000,
    f"{state['remaining_ms']} ms remain after the revert, expected about 8000 or more; the site is {receipt['status']}",
)
