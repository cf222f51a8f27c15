"""A round keeps its whole period when its base version is published late."""

import os
import threading
import time

import pytest

from system.harness import ApiCluster, create_directory, measure_wait, run_shell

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
    while (is_stalled && !is_weights && access(MARKER_PATH, F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
"""
EXPERTS = [0]


@pytest.mark.parametrize("kills_leader", [False, True], ids=["same_leader", "new_leader"])
def test_round_after_stalled_publication_has_its_period(kills_leader):
    """Regression: after a publication whose ledger entry commits late, the next round closes at once.

    Rounds last 6 s. Each node's disk stalls for 10 s after it has synced the weights of round 1, as in an outage of
    shared storage. A late site commits meanwhile. Another site submits 2 s after version 1 becomes visible. With
    `kills_leader`, the leader is killed during the stall.
    """
    directory = create_directory()
    marker_path = directory / "stall"
    (directory / "fault.c").write_text(f'#define MARKER_PATH "{marker_path}"\n{FAULT_SOURCE}')
    run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
    os.environ["LD_PRELOAD"] = str(directory / "fault.so")
    cluster = ApiCluster(directory=directory, expert_count=2, settings={"round_duration": "6s"})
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
    if kills_leader:
        leader.kill_process()
    stall_end_ms = int(time.time() * 1000)
    marker_path.unlink()
    assert measure_wait(lambda: cluster.get_version() >= 1, 20, 0.05), "version 1 is not published"
    time.sleep(2)
    receipt = cluster.send_submission(*cluster.create_submission("s0", 1, EXPERTS))
    assert measure_wait(lambda: cluster.get_version() >= 2, 20), "version 2 is not published"
    open_ms = cluster.request_with_retry("GET", "/v1/rounds/2")[1]["closed_at_ms"] - stall_end_ms
    assert open_ms >= 4800, (
        f"round 2 closed {open_ms} ms after the stall, expected at least 4800; the site is {receipt['status']}"
    )


STALL_SECONDS = 7


def test_round_after_stalled_revert_has_its_period():
    """Known issue: after a revert whose ledger entry commits late, sites keep under 80% of a period.

    Rounds last 10 s. Every node's disk stalls for 7 s during a revert. One site submits at once after the new version
    becomes visible, and another 5 s after it.
    """
    fault_source = r"""
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    while (access(MARKER_PATH, F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
"""

    directory = create_directory()
    marker_path = directory / "stall"
    (directory / "fault.c").write_text(f'#define MARKER_PATH "{marker_path}"\n{fault_source}')
    run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
    os.environ["LD_PRELOAD"] = str(directory / "fault.so")
    cluster = ApiCluster(directory=directory, expert_count=2, settings={"round_duration": "10s"})
    cluster.publish_round([0])
    marker_path.touch()
    threading.Timer(STALL_SECONDS, marker_path.unlink).start()
    cluster.request_json("model", "revert", "--version", 0)
    visible_at = time.monotonic()
    state = cluster.request_with_retry("GET", "/v1/round")[1]
    assert state["version"] == 2, state
    assert cluster.send_submission(*cluster.create_submission("s0", 2, [0]))["status"] == "accepted"
    time.sleep(max(0, visible_at + 5 - time.monotonic()))
    receipt = cluster.send_submission(*cluster.create_submission("s1", 2, [0]))
    assert state["remaining_ms"] >= 6000, (
        f"{state['remaining_ms']} ms remain, expected about 8000 or more; the site is {receipt['status']}"
    )
