"""QA3: archive packs that cannot be read at the start are never read again, and count as lost (CORE-12, CORE-02).

All nodes restart while `pread64` of their packs fails with EIO for 3 s. Afterwards the disks work, and the operator
replaces the three nodes. With `--control`, strace injects no error. It needs strace.
"""

import os
import subprocess
import time

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2)
manifest, chunks = cluster.create_submission("s1", 0, [0])
receipt = cluster.send_submission(manifest, chunks)
for _ in range(30):
    cluster.publish_round(range(2))
# After 2,048 entries the ledger has a snapshot, so a start no longer derives the records from the log.
list(harness.UPLOAD_POOL.map(lambda _: cluster.execute_action("close_round", round=31), range(2200)))
# A node writes packs when it catches up, and otherwise every three weeks.
for node in cluster.nodes:
    node.kill_process()
    node.wipe_disk()
    node.start_process()
    assert harness.wait_until(cluster.is_ready, 20), f"{node.name} did not catch up"

injection = [] if harness.IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
old_nodes, tracers = list(cluster.nodes), []
for node in old_nodes:
    node.kill_process()
for node in old_nodes:
    path_options = [f"--trace-path={path}" for path in node.data_directory.glob("ledger/archive/pack-*")]
    assert path_options, f"{node.name} has no pack"
    command = f"sleep 1; exec {node.binary} node --config {directory}/nodes/{node.name}/node.toml 2>>{node.log_path}"
    node.process = subprocess.Popen(command, shell=True)
    command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=pread64", *injection, *path_options]
    tracers.append(subprocess.Popen([*command, "-p", str(node.process.pid)]))
time.sleep(4)
for tracer in tracers:
    tracer.terminate()
    tracer.wait()
time.sleep(10)
print("10 s after the read errors ended:")
cluster.print_status()

for node in [cluster.create_node() for _ in old_nodes]:
    node.start_process()
    cluster.require_command("cluster", "add-node", node.name)
for node in old_nodes:
    cluster.require_command("cluster", "remove-node", node.name)
assert harness.wait_until(lambda: len(cluster.get_status()["nodes"]) == 3 and cluster.is_ready(), 20), "no removal"
for node in old_nodes:
    node.kill_process()
repeated_receipt = cluster.send_submission(manifest, chunks, timeout=2)
lost_rounds = [index for index in range(1, 31) if cluster.request_with_retry("GET", f"/v1/rounds/{index}")[0] != 200]
harness.exit_with_result(
    lost_rounds or repeated_receipt != receipt,
    f"{len(lost_rounds)} of 30 round records are lost, and the retry of an accepted submission gets {repeated_receipt}",
)
