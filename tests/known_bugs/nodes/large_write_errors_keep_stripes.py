"""PA2: a node that can store no expert is never replaced if it can write a test file of one block (CORE-13).

On one node of five, writes of over 4 KiB in `store/` fail with EIO. Rounds are published until it has no
stripes, for up to 120 s. With `--control`, shorter writes there fail too. It needs a C compiler.
"""

import os
import time

import harness

FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_in_store = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/");
    if (is_in_store && (IS_CONTROL || length > 4096)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
}
"""

directory = harness.enter_namespaces()
(directory / "fault.c").write_text(f"#define IS_CONTROL {int(harness.IS_CONTROL)}\n{FAULT_SOURCE}")
harness.run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
cluster = harness.Cluster(directory, node_count=5, expert_count=4, replace_node_after="5s")
leader = cluster.get_leader()
faulty_node = next(node for node in cluster.nodes if node is not leader)
faulty_node.kill_process()
os.environ["LD_PRELOAD"] = str(directory / "fault.so")
faulty_node.start_process()
deadline = time.monotonic() + 120
while True:
    version = cluster.publish_round(range(4))
    time.sleep(2)
    status = cluster.get_status()
    stripe_count = status["nodes"][faulty_node.index]["stripe_count"]
    if stripe_count == 0 or time.monotonic() > deadline:
        break
assert faulty_node.find_log_lines("cannot write to the store"), "no write failed"
harness.exit_with_result(
    stripe_count > 0,
    f"at version {version}, {faulty_node.name} has {stripe_count} stripes; problems: {status['problems']}",
)
