"""TA3b: moves begin repeatedly onto a node that exits on an fsync error at each write (CORE-13, docs/consensus.md).

On one node of five, `fdatasync` fails with EIO for each file of over 8 KiB in `store/`, and succeeds for the ledger.
For 30 s, the node is restarted every 2 s, as by moefed's unit. With `--control` it stays down. It needs a C compiler.
"""

import os
import time

import harness

FAULT_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/") && lseek(descriptor, 0, SEEK_END) > 8192) {
        ftruncate(descriptor, 0); /* The data of a failed fsync is lost. */
        usleep(700000);           /* The disk retries the write. */
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
"""

directory = harness.enter_namespaces()
(directory / "fault.c").write_text(FAULT_SOURCE)
harness.run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
cluster = harness.Cluster(directory, node_count=5, expert_count=4, replace_node_after="8s")
faulty_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
faulty_node.kill_process()
faulty_node.start_process()  # This seals the segments, so that no later start exits before its catch-up.
assert harness.wait_until(cluster.is_ready, 30), f"{faulty_node.name} is not ready"
faulty_node.kill_process()
cluster.publish_round(range(4))
os.environ["LD_PRELOAD"] = str(directory / "fault.so")
deadline, start_count = time.monotonic() + 30, 0
while time.monotonic() < deadline:
    if not harness.IS_CONTROL and not faulty_node.is_running():
        faulty_node.start_process()
        start_count += 1
    time.sleep(2)

stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
error_count = len(faulty_node.find_log_lines("fsync of"))
assert harness.IS_CONTROL or error_count > 0, "no fsync failed"
harness.exit_with_result(
    stripe_count > 0,
    f"after {start_count} starts and {error_count} fsync errors, {faulty_node.name} holds {stripe_count} stripes",
)
