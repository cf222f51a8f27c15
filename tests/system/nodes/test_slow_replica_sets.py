"""Slow replica sets."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from system.harness import ApiCluster, compute_submission_id, create_directory, enable_write_stalls, measure_wait
from system.harness.constant_submissions import (
    STALL_PATTERN,
    create_submission,
    get_json,
    submit_delta,
    wait_for_version,
)

STALL_SECONDS = 2.5


def repeat_gate_chunk(cluster, site):
    manifest, chunks = create_submission(cluster, site, 0)
    assert cluster.send_submission(manifest, chunks, should_commit=False) == {}
    path = f"/v1/submissions/{compute_submission_id(manifest)}/chunks/0"

    def upload_chunks():
        while cluster.request_with_retry("PUT", path, site, chunks[0])[0] == 204:
            time.sleep(0.04)

    threading.Thread(target=upload_chunks, daemon=True).start()


def test_stalls_of_one_replica_set_cause_no_byte_limit():
    """Another set keeps storing chunks."""
    directory = create_directory()
    enable_write_stalls()
    cluster = ApiCluster(
        directory=directory,
        node_count=6,
        site_count=8,
        expert_count=2,
        disk_mib=2048,
        settings={"round_duration": "20s"},
    )
    gate_replicas = get_json(cluster, "/v1/cluster")["stripe_replicas"][0]
    stalled_nodes = [node for node in cluster.nodes if node.index not in gate_replicas]
    repeat_gate_chunk(cluster, cluster.sites[0])
    with ThreadPoolExecutor(1) as executor:
        for site in cluster.sites[1:]:
            for node in stalled_nodes:
                node.stall_writes(STALL_PATTERN)
            receipt = executor.submit(submit_delta, cluster, site, 0)
            time.sleep(STALL_SECONDS)
            assert not receipt.done(), "expected the submission to wait for stalled_nodes"
            for node in stalled_nodes:
                node.resume_writes()
            receipt.result()
    wait_for_version(cluster, 1)
    plan = {}
    assert measure_wait(lambda: plan.update(get_json(cluster, "/v1/status").get("load") or {}) or plan, 10), (
        "no load plan"
    )
    assert not plan.get("max_upload_bytes"), f"the load plan is {plan}"


def test_status_names_a_node_if_two_replicas_are_slow():
    """Two of a stripe's three replicas are slow."""
    stall_seconds = 0.8

    directory = create_directory()
    enable_write_stalls()
    cluster = ApiCluster(directory=directory, site_count=16, expert_count=16, expert_bytes=1024, disk_mib=2048)
    slow_nodes = cluster.nodes[:2]
    with ThreadPoolExecutor(1) as executor:
        for site in cluster.sites:
            for node in slow_nodes:
                node.stall_writes(STALL_PATTERN)
            receipt = executor.submit(submit_delta, cluster, site, 0)
            time.sleep(stall_seconds)
            for node in slow_nodes:
                node.resume_writes()
            receipt.result()
            problems = [str(problem) for problem in get_json(cluster, "/v1/status")["problems"]]
            if all(any(f"{node.name} stores chunks later" in problem for problem in problems) for node in slow_nodes):
                return
    pytest.fail(f"{[node.name for node in slow_nodes]} are slow, and the status reports {problems}")
