"""QA4: archive records count as lost at the first transient read error, so a removal drops them (CORE-12, OPS-14).

The three nodes are replaced while reads of their archive files fail with EIO for 6 s. No byte on a disk is damaged.
The old nodes stop once the status no longer lists them. With `--control`, strace injects no error. It needs strace.
"""

import os
import subprocess
import time

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2)
manifest, chunks = cluster.create_submission("s1", 0, [0])
receipt = cluster.send_submission(manifest, chunks)
versions = [cluster.publish_round(range(2)) for _ in range(8)]
# After these entries a new node gets a snapshot, so it does not derive the records from the log.
list(harness.UPLOAD_POOL.map(lambda _: cluster.execute_action("close_round", round=9), range(2200)))

injection = [] if harness.IS_CONTROL else ["-e", "inject=read,pread64:error=EIO"]
old_nodes, tracers = list(cluster.nodes), []
new_nodes = [cluster.create_node() for _ in old_nodes]
for node in old_nodes:
    path_options = [f"--trace-path={path}" for path in node.data_directory.glob("ledger/archive/*")]
    command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=read,pread64", *injection, *path_options]
    tracers.append(subprocess.Popen([*command, "-p", str(node.process.pid)]))
time.sleep(1)
print("retry during the read errors:", cluster.send_submission(manifest, chunks, timeout=0.1))
for node in new_nodes:
    node.start_process()
    cluster.require_command("cluster", "add-node", node.name)
for node in old_nodes:
    assert cluster.execute_action("remove_node", name=node.name)[0] == 200
time.sleep(5)
for tracer in tracers:
    tracer.terminate()
    tracer.wait()
assert harness.wait_until(lambda: len(cluster.get_status()["nodes"]) == 3 and cluster.is_ready(), 20), "no removal"
time.sleep(3)
for node in old_nodes:
    node.kill_process()
repeated_receipt = cluster.send_submission(manifest, chunks, timeout=2)
lost_rounds = [version for version in versions if cluster.request_with_retry("GET", f"/v1/rounds/{version}")[0] != 200]
harness.exit_with_result(
    lost_rounds or repeated_receipt != receipt,
    f"the records of rounds {lost_rounds} are lost, and the retry of an accepted submission gets {repeated_receipt}",
)
