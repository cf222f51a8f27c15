"""QA9: the status says that rounds continue while a down and a read-only replica block them (OPS-30, OPS-31).

The `store/` of one node of three becomes read-only, and another node crashes.
With `--control` the store stays writable.
"""

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2)
crashed_node, _, faulty_node = cluster.nodes
store_directory = faulty_node.data_directory / "store"
if not harness.IS_CONTROL:
    harness.run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
cluster.publish_round([0])
crashed_node.kill_process()
receipt = cluster.submit_deltas("s1", [0], timeout=8)
cluster.print_status()
claims = [problem for problem in cluster.get_status()["problems"] if "Rounds continue" in problem]
harness.exit_with_result(
    "error" in receipt and claims,
    f"a submission gets {receipt.get('status', receipt)}, and the status says {claims}",
)
