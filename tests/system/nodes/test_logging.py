"""Nodes whose standard error is blocked or full."""

import contextlib
import fcntl
import os
import socket
import subprocess

import pytest

from system.harness import MIB, ApiCluster, create_directory, measure_wait, run_shell


def test_rounds_close_while_log_of_leader_is_blocked():
    """Regression: a leader whose log reader stalls stays the leader, and closes no further round.

    Each node's standard error is a pipe. That of the leader becomes full, and sites use the other nodes.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2, settings={"round_duration": "2s"})
    pipe_descriptors = {}
    for node in cluster.nodes:
        node.kill_process()
        node.log_path = directory / f"{node.name}.pipe"
        os.mkfifo(node.log_path)
        pipe_descriptors[node] = os.open(node.log_path, os.O_RDWR | os.O_NONBLOCK)
        node.start_process()
    assert measure_wait(cluster.is_ready, 30), "the restarted cluster is not ready"

    leader = cluster.get_leader()
    cluster.nodes.remove(leader)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe_descriptors[leader], b"\n")

    for site in cluster.sites[:3]:
        round_number = cluster.submit_deltas(site, range(2))["round"]
        if not measure_wait(lambda expected=round_number: cluster.get_version() >= expected, 20):
            status = cluster.get_status()
            pytest.fail(
                f"round {round_number} of 2 s is unpublished after 20 s; the leader is {status['ledger_leader']} "
                f"(was {leader.name}), and the problems are {status['problems']}"
            )


def test_failed_start_exits_while_log_is_blocked():
    """Regression: a node that fails to start never exits while its standard error is stalled (docs/configuration.md).

    Its API port is in use, and its log is a full pipe. A supervisor therefore never restarts it.
    """
    directory = create_directory()
    node = ApiCluster(directory=directory).nodes[2]
    node.kill_process()
    _, log_pipe = os.pipe()
    os.write(log_pipe, bytes(fcntl.fcntl(log_pipe, fcntl.F_GETPIPE_SZ)))
    with socket.create_server(("127.0.0.1", node.api_port)):
        process = subprocess.Popen([node.binary, "node", "--config", directory / "nodes/n2/node.toml"], stderr=log_pipe)
        measure_wait(lambda: process.poll() is not None, 15)
    assert process.poll() is not None, f"15 s after a failed start, the exit status is {process.poll()}"


def test_rounds_close_while_log_of_leader_is_full():
    """Regression: a leader that cannot write its log stays the leader, and closes no further round.

    Each node's standard error is a file on a small file system of its own, apart from the data directory. That of the
    leader fills up.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2, settings={"round_duration": "2s"})
    for node in cluster.nodes:
        node.kill_process()
        log_directory = directory / f"{node.name}-logs"
        log_directory.mkdir()
        run_shell(f"mount -t tmpfs -o size=1m tmpfs {log_directory}")
        node.log_path = log_directory / "node.log"
        node.start_process()
    assert measure_wait(cluster.is_ready, 30), "the restarted cluster is not ready"

    leader = cluster.get_leader()
    with contextlib.suppress(OSError), leader.log_path.open("ab") as log:
        log.write(b"\n" * MIB)

    for site in cluster.sites[:3]:
        receipt = cluster.submit_deltas(site, range(2))
        assert receipt.get("round"), receipt
        if not measure_wait(lambda receipt=receipt: cluster.get_version() >= receipt["round"], 10):
            leader.log_path.write_bytes(b"")
            is_published = measure_wait(lambda receipt=receipt: cluster.get_version() >= receipt["round"], 10)
            status = cluster.get_status()
            assert is_published, (
                f"round {receipt['round']} of 2 s is acknowledged; 20 s later, with space for the log"
                " again, the version "
                f"is {status['version']}, the leader {status['ledger_leader']} (was {leader.name}), "
                f"and the problems are {status['problems']}"
            )
            return
