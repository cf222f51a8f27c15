"""The replacement of a node whose disk refuses some or all writes."""

import os
import subprocess
import time

from system.harness import ApiCluster, create_directory, measure_wait, run_shell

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


def test_node_whose_large_writes_fail_is_replaced():
    """Regression: a node that can store no expert is never replaced if it can write a test file of one block.

    On one node of five, writes of over 4 KiB in `store/` fail with EIO. Rounds are published until it has no stripes,
    for up to 120 s.
    """
    directory = create_directory()
    (directory / "fault.c").write_text(f"#define IS_CONTROL {0}\n{FAULT_SOURCE}")
    run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=4, settings={"replace_node_after": "5s"})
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
    assert stripe_count <= 0, (
        f"at version {version}, {faulty_node.name} has {stripe_count} stripes; problems: {status['problems']}"
    )


def test_moves_do_not_repeat_onto_node_with_fsync_errors():
    """Regression: moves begin repeatedly onto a node that exits on an fsync error at each write.

    On one node of five, `fdatasync` fails with EIO for each file of over 8 KiB in `store/`, and succeeds for the
    ledger. For 30 s, the node is restarted every 2 s, as by moefed's unit.
    """
    fault_source = r"""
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

    directory = create_directory()
    (directory / "fault.c").write_text(fault_source)
    run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=4, settings={"replace_node_after": "8s"})
    faulty_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
    faulty_node.kill_process()
    faulty_node.start_process()  # This seals the segments, so that no later start exits before its catch-up.
    assert measure_wait(cluster.is_ready, 30), f"{faulty_node.name} is not ready"
    faulty_node.kill_process()
    cluster.publish_round(range(4))
    os.environ["LD_PRELOAD"] = str(directory / "fault.so")
    deadline, start_count = time.monotonic() + 30, 0
    while time.monotonic() < deadline:
        if not faulty_node.is_running():
            faulty_node.start_process()
            start_count += 1
        time.sleep(2)

    stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
    error_count = len(faulty_node.find_log_lines("fsync of"))
    assert error_count > 0, "no fsync failed"
    assert stripe_count <= 0, (
        f"after {start_count} starts and {error_count} fsync errors, {faulty_node.name} holds {stripe_count} stripes"
    )


def test_node_with_read_only_store_is_replaced():
    """Regression: a node whose store refuses every write keeps its stripes, so one later crash blocks all submissions.

    The `store/` of one node of five is a mount that becomes read-only. Three times `replace_node_after` later, another
    replica of the gate crashes.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=4, settings={"replace_node_after": "4s"})
    gate_replicas = cluster.get_status()["gate"][0]["replicas"]
    faulty_node, crashed_node = [node for node in cluster.nodes if node.name in gate_replicas][:2]
    store_directory = faulty_node.data_directory / "store"
    run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
    cluster.publish_round(range(4))
    time.sleep(12)
    cluster.run_command("status", timeout=30)
    print("log of the faulty node:", faulty_node.find_log_lines("WARN", "ERROR")[-2:])

    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", range(4), timeout=3)
    assert "error" not in receipt, (
        f"12 s after the store of {faulty_node.name} failed, {crashed_node.name} crashes; the submission gets {receipt}"
    )


def test_node_that_exits_at_each_first_write_is_replaced():
    """Regression: a node that exits at its first write and is restarted, as by systemd, is never replaced.

    On one node of five, every `pwrite64` fails with EIO. The node is restarted every 2 s, as by moefed's unit. Three
    times `replace_node_after` later, another replica of the gate crashes.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=4, settings={"replace_node_after": "12s"})
    gate_replicas = cluster.get_status()["gate"][0]["replicas"]
    leader = cluster.get_leader()
    faulty_node, crashed_node = [node for node in cluster.nodes if node.name in gate_replicas and node is not leader][
        :2
    ]
    cluster.publish_round(range(4))
    faulty_node.kill_process()
    command = ["strace", "-fq", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=pwrite64"]
    command += ["-e", "inject=pwrite64:error=EIO", faulty_node.binary, "node"]
    command += ["--config", directory / "nodes" / faulty_node.name / "node.toml"]
    deadline, start_count, process = time.monotonic() + 36, 0, None
    while time.monotonic() < deadline:
        if process is None or process.poll() is not None:
            process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            start_count += 1
        time.sleep(2)

    stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", range(4), timeout=3)
    assert "error" not in receipt, (
        f"after {start_count} starts in 36 s, {faulty_node.name} holds {stripe_count} stripes; "
        f"{crashed_node.name} crashes, and a submission gets {receipt.get('status', receipt)}"
    )


def test_node_whose_segment_writes_fail_is_replaced():
    """Regression: a node whose segment writes all fail is never replaced if it can write a small test file.

    On one node of five, writes of at least 4 KiB in `store/` fail with EIO. Rounds are published for five times
    `replace_node_after`.
    """
    fault_source = r"""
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
    if (is_in_store && (IS_CONTROL || length >= 4096)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
}
"""

    directory = create_directory()
    (directory / "fault.c").write_text(f"#define IS_CONTROL {0}\n{fault_source}")
    run_shell(f"cc -shared -fPIC -o {directory}/fault.so {directory}/fault.c")
    cluster = ApiCluster(directory=directory, node_count=5, expert_count=4, settings={"replace_node_after": "5s"})
    leader = cluster.get_leader()
    faulty_node = next(node for node in cluster.nodes if node is not leader)
    faulty_node.kill_process()
    os.environ["LD_PRELOAD"] = str(directory / "fault.so")
    faulty_node.start_process()
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        version = cluster.publish_round(range(4))
        time.sleep(2)
    assert faulty_node.find_log_lines("cannot write to the store"), "no write failed"
    status = cluster.get_status()
    stripe_count = status["nodes"][faulty_node.index]["stripe_count"]
    assert stripe_count <= 0, (
        f"at version {version}, {faulty_node.name} has {stripe_count} stripes; problems: {status['problems']}"
    )
