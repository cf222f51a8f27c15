"""Draining and removing nodes while disks or other nodes fail."""

import os
import signal
import subprocess
import time

from system.harness import ApiCluster, create_directory, measure_wait
from system.harness.api_cluster import UPLOAD_POOL


def test_drain_keeps_version_whose_segments_are_temporarily_absent():
    """Regression: a drain while segment files are temporarily absent loses a pinned version.

    Three nodes are drained onto three new ones while a pinned version's segments are in another directory. They return
    intact.
    """

    def restore_segments():
        while temporary_paths:
            path, temporary_path = temporary_paths.popitem()
            temporary_path.rename(path)

    cluster = ApiCluster(expert_count=2)
    old_nodes, pinned_version = list(cluster.nodes), cluster.publish_round(range(2))
    assert cluster.execute_action("pin_version", version=pinned_version)[0] == 200
    time.sleep(1)
    temporary_paths = {
        path: node.disk / path.name for node in old_nodes for path in node.data_directory.glob("store/*.weights")
    }
    for round_count in (4, 0):  # The first restart seals the segments, and the second empties the caches.
        for node in old_nodes:
            node.kill_process()
            node.start_process()
        for _ in range(round_count):
            cluster.publish_round(range(2))
    assert measure_wait(cluster.is_ready, 20)
    for path, temporary_path in temporary_paths.items():
        path.rename(temporary_path)
    for node in [cluster.create_node() for _ in old_nodes]:
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    for node in old_nodes:
        cluster.request_json("cluster", "drain-node", node.name)
    measure_wait(lambda: not any(node.count_store_bytes("weights") for node in old_nodes), 30)
    restore_segments()
    time.sleep(6)
    exit_status, _ = cluster.run_json_command(
        "model", "export", "--version", pinned_version, "--output", "export", timeout=8
    )
    print(cluster.get_status()["problems"])
    assert exit_status == 0, (
        f"after the files returned, the export of version {pinned_version} has exit status {exit_status}"
    )


def test_drain_keeps_temporarily_unreadable_version():
    """Regression: a drain during transient read errors deletes every intact copy of a pinned version.

    Three nodes are drained onto three new ones while the segments of a pinned version fail with EIO. No stored byte is
    damaged, and the errors end.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    old_nodes = list(cluster.nodes)
    pinned_version = cluster.publish_round(range(2))
    assert cluster.execute_action("pin_version", version=pinned_version)[0] == 200
    time.sleep(1)
    for node in old_nodes:  # A restart seals the segments, as reaching their size limit does.
        node.kill_process()
    paths = [path for node in old_nodes for path in node.data_directory.glob("store/*.weights")]
    for node in old_nodes:
        node.start_process()
    for _ in range(4):
        cluster.publish_round(range(2))
    for node in old_nodes:  # Empties the caches.
        node.kill_process()
        node.start_process()
    assert measure_wait(cluster.is_ready, 20)

    command = ["strace", "-fq", "-o", os.devnull, "-e", "trace=pread64", *[f"--trace-path={path}" for path in paths]]
    command += ["-e", "inject=pread64:error=EIO"]
    tracer = subprocess.Popen([*command, *[f"--attach={node.process.pid}" for node in old_nodes]])
    time.sleep(1)
    for _ in old_nodes:
        node = cluster.create_node()
        node.start_process()
        cluster.request_json("cluster", "add-node", node.name)
    for node in old_nodes:
        cluster.request_json("cluster", "drain-node", node.name)
    measure_wait(lambda: not any(node.count_store_bytes("weights") for node in old_nodes), 30)
    tracer.send_signal(signal.SIGTERM)
    tracer.wait()
    time.sleep(6)
    arguments = ["model", "export", "--version", pinned_version, "--output", "export.safetensors"]
    exit_status, _ = cluster.run_json_command(*arguments, timeout=8)
    print(cluster.get_status()["problems"])
    assert exit_status == 0, (
        "after the errors, the drained nodes store"
        f" {[node.count_store_bytes('weights') for node in old_nodes]} bytes of "
        f"weights, and the export of pinned version {pinned_version} has exit status {exit_status}"
    )


def test_removal_keeps_temporarily_unreadable_archive():
    """Regression: archive records count as lost at the first transient read error, so a removal drops them.

    The three nodes are replaced while reads of their archive files fail with EIO for 6 s. No byte on a disk is damaged.
    The old nodes stop once the status no longer lists them.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    manifest, chunks = cluster.create_submission("s1", 0, [0])
    receipt = cluster.send_submission(manifest, chunks)
    versions = [cluster.publish_round(range(2)) for _ in range(8)]
    # After these entries a new node gets a snapshot, so it does not derive the records from the log.
    list(UPLOAD_POOL.map(lambda _: cluster.execute_action("close_round", round=9), range(2200)))

    injection = ["-e", "inject=read,pread64:error=EIO"]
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
        cluster.request_json("cluster", "add-node", node.name)
    for node in old_nodes:
        assert cluster.execute_action("remove_node", name=node.name)[0] == 200
    time.sleep(5)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    assert measure_wait(lambda: len(cluster.get_status()["nodes"]) == 3 and cluster.is_ready(), 20), "no removal"
    time.sleep(3)
    for node in old_nodes:
        node.kill_process()
    repeated_receipt = cluster.send_submission(manifest, chunks, timeout=2)
    lost_rounds = [
        version for version in versions if cluster.request_with_retry("GET", f"/v1/rounds/{version}")[0] != 200
    ]
    assert not lost_rounds and repeated_receipt == receipt, (
        f"the records of rounds {lost_rounds} are lost, and the retry of an accepted submission gets {repeated_receipt}"
    )


def test_remaining_nodes_are_ready_after_drain_and_loss():
    """Regression: Four of seven nodes are drained, and one of the remaining three is lost. The other two must be
    ready.
    """
    cluster = ApiCluster(node_count=7, expert_count=8, expert_bytes=65536, settings={"replace_node_after": "5s"})
    cluster.nodes[6].kill_process()
    # Otherwise n5 may become a voter between two of the commands.
    cluster.nodes[5].process.send_signal(signal.SIGSTOP)
    for node in cluster.nodes[1:5]:
        if cluster.run_json_command("cluster", "drain-node", node.name)[0] != 0:
            break
    cluster.nodes[5].process.send_signal(signal.SIGCONT)

    def list_unready_nodes():
        return [node["name"] for node in cluster.get_status()["nodes"] if not node["ready"]]

    time.sleep(10)
    cluster.publish_round([0, 1])
    duration = measure_wait(lambda: not {"n0", "n5"} & set(list_unready_nodes()), 50, 1)
    cluster.run_command("status", timeout=30)
    assert duration is not None, (
        f"n0 and n5 are in service; the status shows these as not ready: {list_unready_nodes()}"
    )
