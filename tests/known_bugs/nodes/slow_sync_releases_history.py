"""ZC2: one slow sync beside a full node releases the old versions (CORE-10, OPS-12).

One node of three has no space for a submission. On another, strace delays the syncs for 12 s in all, while two
sites submit. With `--control`, no sync is delayed.
"""

import subprocess
import threading
import time

from harness import IS_CONTROL, MIB, Cluster, enter_namespaces, exit_with_result

EXPERTS = range(4)

cluster = Cluster(
    enter_namespaces(),
    expert_count=4,
    expert_bytes=MIB,
    disk_mib=120,
    resources={"reserved_disk_bytes": MIB},
    retained_rounds=1,
)
for _ in range(4):
    cluster.publish_round(EXPERTS)
leader = cluster.get_leader()
full_node, slow_node = [node for node in cluster.nodes if node is not leader]
for _ in range(2):  # The first file makes the store compact its segments.
    with (full_node.disk / "other-file").open("ab") as file:
        file.write(bytes(max(0, full_node.get_free_bytes() - 7 * MIB)))
    time.sleep(1.5)
assert cluster.submit_deltas("s0", EXPERTS).get("status") == "accepted"
time.sleep(1.5)
with (full_node.disk / "other-file").open("ab") as file:
    file.write(bytes(max(0, full_node.get_free_bytes() - 7 * MIB)))
versions_before = cluster.get_status()["retained_versions"]
options = ["--trace=fsync,fdatasync", "--output=/dev/null", f"--attach={slow_node.process.pid}"]
options += [] if IS_CONTROL else ["--inject=fsync,fdatasync:delay_enter=12s"]
tracer = subprocess.Popen(["strace", "-f", *options], stderr=subprocess.PIPE)
assert b"attached" in (line := tracer.stderr.readline()), line
threading.Timer(12, tracer.kill).start()
threading.Thread(target=cluster.submit_deltas, args=("s1", EXPERTS)).start()
time.sleep(6)
receipt = cluster.submit_deltas("s2", EXPERTS)
versions_after = cluster.get_status()["retained_versions"]
print(*leader.find_log_lines("disks are full"), sep="\n")
exit_with_result(
    versions_after != versions_before,
    f"the retained versions went from {versions_before} to {versions_after}; s2 got {receipt.get('status', receipt)}",
)
