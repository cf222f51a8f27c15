"""QA5: segments that are released while a store is read-only are never deleted (CORE-12, CORE-17).

The `store/` of one node of three is read-only for eight rounds, and then writable again. Ten seconds later, another
node crashes. With `--control` the store stays writable.
"""

import time

import harness

EXPERTS = range(16)

directory = harness.enter_namespaces()
cluster = harness.Cluster(
    directory,
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[200, 200, 60],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    version_history="0s",
)
crashed_node, _, faulty_node = cluster.nodes
store_directory = faulty_node.data_directory / "store"
for _ in range(6):
    cluster.publish_round(EXPERTS)
if not harness.IS_CONTROL:
    harness.run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
for _ in range(8):
    cluster.publish_round(EXPERTS)
time.sleep(2)
if not harness.IS_CONTROL:
    harness.run_shell(f"umount --lazy {store_directory}")
time.sleep(10)
cluster.print_status()
file_bytes = faulty_node.count_store_bytes("weights") + faulty_node.count_store_bytes("chunks")
reported_bytes = cluster.get_status()["nodes"][faulty_node.index]["shard"]["stored_bytes"]

crashed_node.kill_process()
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=15)
harness.exit_with_result(
    "error" in receipt or file_bytes > reported_bytes + 16 * harness.MIB,
    f"{faulty_node.name} reports {reported_bytes} of its {file_bytes} stored bytes; "
    f"after the crash of {crashed_node.name}, a submission gets {receipt.get('status', receipt)}",
)
