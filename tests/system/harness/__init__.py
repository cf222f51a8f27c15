"""Clusters of real processes, their clients and faults. The modules that import PyTorch are not imported here."""

from system.harness.api_cluster import ApiCluster
from system.harness.cluster import Cluster
from system.harness.commands import (
    BINARY,
    PROJECT_DIRECTORY,
    allocate_ports,
    build_previous_binary,
    create_directory,
    run_command,
    run_shell,
)
from system.harness.expectations import expect_failure, measure_wait, sleep_until, wait_until
from system.harness.network import ForwardProxy, block_ports, start_nginx, start_proxy, unblock_ports
from system.harness.node import MIB, Node, enable_write_stalls
from system.harness.tensors import create_constant_tensors, create_random_tensors
from system.harness.wire import GATE, compute_submission_id, encode_raw

__all__ = [
    "BINARY",
    "GATE",
    "MIB",
    "PROJECT_DIRECTORY",
    "ApiCluster",
    "Cluster",
    "ForwardProxy",
    "Node",
    "allocate_ports",
    "block_ports",
    "build_previous_binary",
    "compute_submission_id",
    "create_constant_tensors",
    "create_directory",
    "create_random_tensors",
    "enable_write_stalls",
    "encode_raw",
    "expect_failure",
    "measure_wait",
    "run_command",
    "run_shell",
    "sleep_until",
    "start_nginx",
    "start_proxy",
    "unblock_ports",
    "wait_until",
]
