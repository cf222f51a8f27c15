"""UA11: a drain silently places two replicas in one zone, whose loss then blocks all rounds (OPS-18, CORE-10).

Each of three zones has two nodes. One node is drained, and the other in its zone lacks disk space for its stripes
with their history. With `--control` that node has enough.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    node_count=6,
    zones=list("aabbcc"),
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=[100, 100 if harness.IS_CONTROL else 28, 100, 100, 100, 100],
    resources={"reserved_disk_bytes": 2 * harness.MIB},
)
for _ in range(4):
    cluster.publish_round(EXPERTS)
exit_status, _ = cluster.run_command("cluster", "drain-node", "n0", timeout=30)
harness.wait_until(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 15)
harness.wait_until(lambda: not cluster.get_status()["problems"], 10)
problems = cluster.get_status()["problems"]
for node in cluster.nodes[2:4]:
    node.kill_process()
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=20)
harness.exit_with_result(
    "error" in receipt,
    f"the drain exited with {exit_status}, and the status had the problems {problems}; without zone b, a submission "
    f"gets {receipt.get('status', receipt)}",
)
