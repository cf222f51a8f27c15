"""QA2: one unreadable file of the ledger's log prevents a node's start (CORE-12, CORE-16).

All nodes stop, as in a power loss. On one node, each read of a log segment then fails with EIO.
With `--control` that segment is readable but has wrong bytes. It needs strace.
"""

import os
import subprocess

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2)
version = cluster.publish_round(range(2))
for node in cluster.nodes:
    node.kill_process()
faulty_node, *healthy_nodes = cluster.nodes
segment_path = max(faulty_node.data_directory.glob("ledger/raft-0/*"), key=lambda path: path.stat().st_size)
injection = ["-e", "inject=read,pread64:error=EIO"]
if harness.IS_CONTROL:
    injection = []
    segment_path.write_bytes(os.urandom(segment_path.stat().st_size))
command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=read,pread64", *injection, f"--trace-path={segment_path}"]
command += [faulty_node.binary, "node", "--config", directory / "nodes" / faulty_node.name / "node.toml"]
with faulty_node.log_path.open("w") as log:
    faulty_node.process = subprocess.Popen(command, stderr=log)
for node in healthy_nodes:
    node.start_process()
resumed_version = cluster.get_version(timeout=15)
print("log of the faulty node:", faulty_node.find_log_lines("rror", "ERROR")[-1:])
harness.exit_with_result(
    resumed_version != version,
    f"with one damaged log segment, {faulty_node.name} has exit status {faulty_node.process.poll()}, "
    f"and the cluster serves version {resumed_version}, expected {version}",
)
