"""QA11: after the leader restarts beside one full disk, the ledger has no leader (CORE-10, CORE-15).

One follower of three has a full disk, and commits go on. The leader is down for 3 s and returns with its disk intact,
so every voter runs and a majority has free space. With `--control` the disk is not full.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), disk_mib=100, resources={"reserved_disk_bytes": 2 * harness.MIB})
cluster.publish_round([0])
leader = cluster.get_leader()
full_node = next(node for node in cluster.nodes if node is not leader)
cluster.nodes.remove(full_node)  # Requests avoid the full node, as those of sites do.
time.sleep(2)
if not harness.IS_CONTROL:
    full_node.fill_disk()
for site in cluster.sites[1:]:
    assert cluster.submit_deltas(site, range(8)).get("status") == "accepted"

leader.kill_process()
time.sleep(3)
leader.start_process()
submission = cluster.create_submission("s0", 1, [0])
receipt = cluster.send_submission(*submission, timeout=20)
if "error" in receipt:
    cluster.print_status()
    print("cluster resume:", cluster.run_command("--timeout", "5s", "cluster", "resume", "--no-disk-was-restored"))
    print("after the resume:", cluster.send_submission(*submission, timeout=5))
harness.exit_with_result(
    "error" in receipt,
    f"20 s after the restart of {leader.name}, all voters run and a submission gets {receipt.get('status', receipt)}",
)
