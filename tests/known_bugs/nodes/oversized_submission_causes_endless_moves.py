"""OA4: one site's submission that fits no node makes equally full nodes exchange stripes without end (CORE-17, OPS-12).

Four nodes have 3 MiB each for submissions. A large site needs 12 MiB on each, which no release or move can provide, and
retries. The useless moves take the free space, so a small site that needs 2.7 MiB is refused, and history is released
for it. A low `repair_bytes_per_second` makes the moves last as long as those of a large model.
With `--control` the large site does not submit.
"""

import threading
import time

import harness
from harness import MIB

EXPERT_COUNT, SPARE_BYTES = 32, 3 * MIB

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=4,
    expert_count=EXPERT_COUNT,
    expert_bytes=MIB // 2,
    disk_mib=64,
    resources={"reserved_disk_bytes": 8 * MIB, "repair_bytes_per_second": MIB // 16},
)
for _ in range(6):
    version = cluster.publish_round([0])
time.sleep(6)  # The nodes delete released chunks every 5 s.
for node, state in zip(cluster.nodes, cluster.get_status()["nodes"], strict=True):
    remaining_bytes = state["shard"]["unreserved_bytes"] - SPARE_BYTES
    with (node.disk / "other-file").open("ab", buffering=0) as file:
        while remaining_bytes > 0:
            assert harness.wait_until(lambda node=node: node.get_free_bytes() > 3 * MIB, 20), "no compaction"
            remaining_bytes -= file.write(bytes(min(remaining_bytes, MIB)))
time.sleep(1)
initial_versions = cluster.get_status()["retained_versions"]
if not harness.IS_CONTROL:
    large_submission = cluster.create_submission("s1", version, range(EXPERT_COUNT))
    threading.Thread(target=cluster.send_submission, args=(*large_submission, 300), daemon=True).start()


def count_log_lines(text):
    return sum(len(node.find_log_lines(text)) for node in cluster.nodes)


def list_spare_mib():
    return [round(node["shard"]["unreserved_bytes"] / MIB, 1) for node in cluster.get_status()["nodes"]]


harness.wait_until(lambda: max(list_spare_mib()) < 2.3, 30)
spare_mib, started_at = list_spare_mib(), time.monotonic()
receipt = cluster.submit_deltas("s2", range(7), timeout=10)
duration = time.monotonic() - started_at
plan_count, release_count = count_log_lines("changing the placement"), count_log_lines("releasing history")
harness.exit_with_result(
    release_count or "error" in receipt,
    f"after {plan_count} plans of moves the nodes have {spare_mib} MiB; the small site gets "
    f"{receipt.get('status', receipt)} after {duration:.1f} s, with {release_count} releases of history; the retained "
    f"versions were {initial_versions} and are {cluster.get_status()['retained_versions']}",
)
