"""Transient read errors, which must delete no intact data."""

import os
import shutil
import signal
import subprocess
import time

from system.harness import ApiCluster, create_directory, measure_wait
from system.harness.api_cluster import UPLOAD_POOL


def test_archive_is_read_again_after_errors_at_start():
    """Regression: archive packs that cannot be read at the start are never read again, and count as lost.

    All nodes restart while `pread64` of their packs fails with EIO for 3 s. Afterwards the disks work, and the operator
    replaces the three nodes.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    manifest, chunks = cluster.create_submission("s1", 0, [0])
    receipt = cluster.send_submission(manifest, chunks)
    for _ in range(30):
        cluster.publish_round(range(2))
    # After 2,048 entries the ledger has a snapshot, so a start no longer derives the records from the log.
    list(UPLOAD_POOL.map(lambda _: cluster.execute_action("close_round", round=31), range(2200)))
    # A node writes packs when it catches up, and otherwise every three weeks.
    for node in cluster.nodes:
        node.kill_process()
        node.wipe_disk()
        node.start_process()
        assert measure_wait(cluster.is_ready, 20), f"{node.name} did not catch up"

    injection = ["-e", "inject=pread64:error=EIO"]
    old_nodes, tracers = list(cluster.nodes), []
    for node in old_nodes:
        node.kill_process()
    for node in old_nodes:
        path_options = [f"--trace-path={path}" for path in node.data_directory.glob("ledger/archive/pack-*")]
        assert path_options, f"{node.name} has no pack"
        command = (
            f"sleep 1; exec {node.binary} node --config {directory}/nodes/{node.name}/node.toml 2>>{node.log_path}"
        )
        node.process = subprocess.Popen(command, shell=True)
        command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=pread64", *injection, *path_options]
        tracers.append(subprocess.Popen([*command, "-p", str(node.process.pid)]))
    time.sleep(4)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    time.sleep(10)
    print("10 s after the read errors ended:")
    cluster.run_command("status", timeout=30)

    for node in [cluster.create_node() for _ in old_nodes]:
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    for node in old_nodes:
        cluster.request_json("cluster", "remove-node", node.name)
    assert measure_wait(lambda: len(cluster.get_status()["nodes"]) == 3 and cluster.is_ready(), 20), "no removal"
    for node in old_nodes:
        node.kill_process()
    repeated_receipt = cluster.send_submission(manifest, chunks, timeout=2)
    lost_rounds = [
        index for index in range(1, 31) if cluster.request_with_retry("GET", f"/v1/rounds/{index}")[0] != 200
    ]
    assert not lost_rounds and repeated_receipt == receipt, (
        f"{len(lost_rounds)} of 30 round records are lost, and the retry of an accepted submission gets"
        f" {repeated_receipt}"
    )


def test_read_errors_at_start_delete_no_segment():
    """Regression: a start during transient read errors deletes every intact segment.

    All nodes stop, as in a power loss, and start once while `pread64` of their segments fails with EIO. They then
    restart on working disks.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    version = cluster.publish_round(range(2))
    injection = ["-e", "inject=pread64:error=EIO"]
    for node in cluster.nodes:
        node.kill_process()

    tracers = []
    for node in cluster.nodes:
        path_options = [f"--trace-path={path}" for path in node.data_directory.glob("store/*.*")]
        command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=pread64", *injection, *path_options]
        command += [node.binary, "node", "--config", directory / "nodes" / node.name / "node.toml"]
        tracers.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True))
    time.sleep(5)  # Shorter than the pause before the scrubber's first pass, which causes K1.
    for tracer in tracers:
        if tracer.poll() is None:
            os.killpg(tracer.pid, signal.SIGKILL)
            tracer.wait()
    time.sleep(1)

    for node in cluster.nodes:
        node.start_process()
    assert cluster.get_version() == version, "the ledger did not resume"
    exit_status, _ = cluster.run_json_command("model", "export", "--output", "export.safetensors", timeout=10)
    stored_bytes = [node.count_store_bytes("weights") for node in cluster.nodes]
    assert exit_status == 0, (
        f"after one start with read errors, the nodes store {stored_bytes} bytes of weights, "
        f"and the export of version {version} has exit status {exit_status}"
    )


def test_read_errors_discard_no_last_copy_of_ledger():
    """Regression: a transient read error discards the only ledger with an acknowledged submission.

    Two of three voters store a submission, and all nodes stop. One of the two returns with an older image of its disk.
    The other has an intact disk, on which reads of the log fail with EIO for 6 s. It is restarted if it exits.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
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
    command = ["strace", "-Dfq", "-o", os.devnull, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    command += [f"--trace-path={path}" for path in intact_node.data_directory.glob("ledger/raft-0/log-*")]
    command += [intact_node.binary, "node", "--config", directory / "nodes" / intact_node.name / "node.toml"]
    with intact_node.log_path.open("w") as log:
        intact_node.process = subprocess.Popen(command, stderr=log)
    assert measure_wait(lambda: intact_node.find_log_lines("Input/output error"), 30), "no read has failed"
    time.sleep(6)
    intact_node.kill_process()
    print("log of the intact node:", intact_node.find_log_lines("Input/output error")[-1:])
    intact_node.start_process()
    assert measure_wait(cluster.is_ready, 40), cluster.get_status()["problems"]
    cluster.publish_round(range(2), sites=["s2"])
    status, record = cluster.request_with_retry("GET", f"/v1/rounds/{receipt['round']}")
    assert status == 200, record
    sites = [contribution["site"] for contribution in record["contributions"]]
    print("problems:", cluster.get_status()["problems"])
    assert "s1" in sites, f"s1 was accepted in round {receipt['round']}, which has the sites {sites}"


def test_read_errors_during_scrub_delete_no_weights():
    """Regression: read errors that end by themselves make the nodes delete every intact copy of the model.

    strace makes each node's `pread64` fail with EIO during one pass of the scrubber, as a short outage of shared
    storage does. No stored byte is damaged.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    version = cluster.publish_round(range(2))
    print("bytes of weights before:", [node.count_store_bytes("weights") for node in cluster.nodes])

    injection = ["-e", "inject=pread64:error=EIO"]
    trace_path = directory / "strace.log"
    process_options = [f"--attach={node.process.pid}" for node in cluster.nodes]
    tracer = subprocess.Popen(["strace", "-fqy", "-o", trace_path, "-e", "trace=pread64", *injection, *process_options])

    def has_every_node_read():
        trace = trace_path.read_text() if trace_path.exists() else ""
        return all(f"{node.data_directory}/store" in trace for node in cluster.nodes)

    def has_every_node_read_weights():
        lines = [line for line in trace_path.read_text().splitlines() if ".weights>" in line]
        return all(not node.is_running() or any(str(node.disk) in line for line in lines) for node in cluster.nodes)

    assert measure_wait(has_every_node_read, 30), "no scrubber read within 30 s"
    measure_wait(has_every_node_read_weights, 12)
    time.sleep(1)
    tracer.send_signal(signal.SIGTERM)
    tracer.wait()
    time.sleep(6)  # Longer than the interval of the release task.
    for node in cluster.nodes:
        node.kill_process()
        node.start_process()
    stored_bytes = [node.count_store_bytes("weights") for node in cluster.nodes]
    assert cluster.get_version() == version, "the ledger did not resume"
    exit_status, output = cluster.run_json_command("model", "export", "--output", "export.safetensors", timeout=10)
    print("export:", exit_status, output)
    assert exit_status == 0, (
        f"after transient read errors, the nodes store {stored_bytes} bytes of weights, "
        f"and the export of version {version} has exit status {exit_status}"
    )
