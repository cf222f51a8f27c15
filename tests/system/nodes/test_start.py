"""Starting a node on a damaged or foreign data directory."""

import contextlib
import os
import shutil
import subprocess

import pytest

from system.harness import ApiCluster, create_directory, expect_failure, measure_wait


def test_node_leaves_foreign_data_directory_unchanged():
    """A node that is started on another node's data directory refuses to start before it writes to the store."""
    cluster = ApiCluster()
    cluster.publish_round(range(8))
    node, owner = cluster.nodes[:2]
    node.kill_process()
    owner.kill_process()
    node.wipe_disk()
    shutil.copytree(owner.data_directory, node.data_directory)
    node.start_process()
    assert node.process.wait(20) != 0
    differences = subprocess.run(
        ["diff", "-rq", f"{node.name}/data", f"{owner.name}/data"], cwd=node.disk.parent, capture_output=True, text=True
    ).stdout
    assert not differences, f"{len(differences.splitlines())} files changed\n{differences}"


def test_node_starts_with_unreadable_segment():
    """Regression: one unreadable segment keeps its node from starting, so a power loss stops the ledger.

    All nodes restart. On one of them, `pread64` of one segment of chunks always fails with EIO, as on a bad sector.
    Both other nodes hold those chunks.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    version = cluster.publish_round(range(2))
    faulty_node = cluster.nodes[2]
    assert measure_wait(lambda: faulty_node.count_store_bytes("chunks"), 10)
    for node in cluster.nodes:
        node.kill_process()
    for node in cluster.nodes[:2]:
        node.start_process()
    segment_path = next(faulty_node.data_directory.glob("store/*.chunks"))
    command = [
        "strace",
        "-fq",
        "--seccomp-bpf",
        "-o",
        os.devnull,
        "-e",
        "trace=pread64",
        f"--trace-path={segment_path}",
    ]
    command += ["-e", "inject=pread64:error=EIO"]
    command += [faulty_node.binary, "node", "--config", directory / "nodes/n2/node.toml"]
    with faulty_node.log_path.open("w") as log:
        faulty_node.process = subprocess.Popen(command, stderr=log)
    has_resumed = cluster.get_version(timeout=25) == version
    print(faulty_node.find_log_lines("error:"))
    assert has_resumed, f"the node is running: {faulty_node.is_running()}; the ledger has resumed: {has_resumed}"


@pytest.mark.parametrize("is_reboot", [False, True])
def test_node_starts_with_unreadable_ledger_log(is_reboot):
    """Known issue: after a power loss, one unreadable file of the ledger's log prevents a node's start.

    All nodes stop. On one node, each read of a log segment then fails with EIO.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    version = cluster.publish_round(range(2))
    for node in cluster.nodes:
        node.kill_process()
    if is_reboot:
        cluster.remove_boot_records(*cluster.nodes)
    faulty_node, *healthy_nodes = cluster.nodes
    segment_path = max(faulty_node.data_directory.glob("ledger/raft-0/*"), key=lambda path: path.stat().st_size)
    injection = ["-e", "inject=read,pread64:error=EIO"]
    command = [
        "strace",
        "-fq",
        "-o",
        os.devnull,
        "-e",
        "trace=read,pread64",
        *injection,
        f"--trace-path={segment_path}",
    ]
    command += [faulty_node.binary, "node", "--config", directory / "nodes" / faulty_node.name / "node.toml"]
    with faulty_node.log_path.open("w") as log:
        faulty_node.process = subprocess.Popen(command, stderr=log)
    for node in healthy_nodes:
        node.start_process()
    resumed_version = cluster.get_version(timeout=15)
    print("log of the faulty node:", faulty_node.find_log_lines("rror", "ERROR")[-1:])
    with expect_failure("QA2") if is_reboot else contextlib.nullcontext():
        assert resumed_version == version, (
            f"with one damaged log segment, {faulty_node.name} has exit status {faulty_node.process.poll()}, "
            f"and the cluster serves version {resumed_version}, expected {version}"
        )
