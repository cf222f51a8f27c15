"""SB1: a transient read error discards the only ledger with an acknowledged submission (CORE-01, CORE-12).

Two of three voters store a submission, and all nodes stop. One of the two returns with an older image of its disk. The
other has an intact disk, on which reads of the log fail with EIO for 6 s. It is restarted if it exits.
With `--control` no read fails. It needs strace.
"""

import os
import shutil
import signal
import subprocess
import time

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2)
intact_node, restored_node, lagging_node = cluster.nodes
cluster.publish_round(range(2))
time.sleep(1)
restored_node.process.send_signal(signal.SIGSTOP)
shutil.copytree(restored_node.data_directory, directory / "image")
restored_node.process.send_signal(signal.SIGCONT)
lagging_node.kill_process()
receipt = cluster.submit_deltas("s1", range(2))
assert receipt.get("status") == "accepted", receipt
for node in cluster.nodes:
    node.kill_process()
restored_node.wipe_disk()
shutil.copytree(directory / "image", restored_node.data_directory)
restored_node.start_process()
lagging_node.start_process()
if not harness.IS_CONTROL:
    command = ["strace", "-Dfq", "-o", os.devnull, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    command += [f"--trace-path={path}" for path in intact_node.data_directory.glob("ledger/raft-0/log-*")]
    command += [intact_node.binary, "node", "--config", directory / "nodes" / intact_node.name / "node.toml"]
    with intact_node.log_path.open("w") as log:
        intact_node.process = subprocess.Popen(command, stderr=log)
    assert harness.wait_until(lambda: intact_node.find_log_lines("Input/output error"), 30), "no read has failed"
    time.sleep(6)
    intact_node.kill_process()
    print("log of the intact node:", intact_node.find_log_lines("Input/output error")[-1:])
intact_node.start_process()
assert harness.wait_until(cluster.is_ready, 40), cluster.get_status()["problems"]
cluster.publish_round(range(2), sites=["s2"])
status, record = cluster.request_with_retry("GET", f"/v1/rounds/{receipt['round']}")
assert status == 200, record
sites = [contribution["site"] for contribution in record["contributions"]]
print("problems:", cluster.get_status()["problems"])
harness.exit_with_result("s1" not in sites, f"s1 was accepted in round {receipt['round']}, which has the sites {sites}")
