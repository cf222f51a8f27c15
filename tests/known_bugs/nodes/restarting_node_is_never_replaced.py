"""QA7: a node that exits at its first write and is restarted, as by systemd, is never replaced (CORE-13).

On one node of five, every `pwrite64` fails with EIO. The node is restarted every 2 s, as by moefed's unit. Three times
`replace_node_after` later, another replica of the gate crashes. With `--control` the node stays down. It needs strace.
"""

import os
import subprocess
import time

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, node_count=5, expert_count=4, replace_node_after="12s")
gate_replicas = cluster.get_status()["gate"][0]["replicas"]
leader = cluster.get_leader()
faulty_node, crashed_node = [node for node in cluster.nodes if node.name in gate_replicas and node is not leader][:2]
cluster.publish_round(range(4))
faulty_node.kill_process()
command = ["strace", "-fq", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=pwrite64"]
command += ["-e", "inject=pwrite64:error=EIO", faulty_node.binary, "node"]
command += ["--config", directory / "nodes" / faulty_node.name / "node.toml"]
deadline, start_count, process = time.monotonic() + 36, 0, None
while time.monotonic() < deadline:
    if not harness.IS_CONTROL and (process is None or process.poll() is not None):
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        start_count += 1
    time.sleep(2)

stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
crashed_node.kill_process()
receipt = cluster.submit_deltas("s1", range(4), timeout=3)
harness.exit_with_result(
    "error" in receipt,
    f"after {start_count} starts in 36 s, {faulty_node.name} holds {stripe_count} stripes; "
    f"{crashed_node.name} crashes, and a submission gets {receipt.get('status', receipt)}",
)
