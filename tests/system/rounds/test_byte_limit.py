"""The upload limit that the cluster plans under overload."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import ApiCluster, enable_write_stalls, measure_wait, run_shell, wait_until
from system.harness.constant_submissions import STALL_PATTERN, get_json, submit_delta, wait_for_version
from system.harness.small_submissions import (
    build_submission,
    start_small_cluster,
    submit_experts,
    wait_for_leader,
)

EXPERT_COUNT, EXPERT_BYTES, UPLOAD_SECONDS, LONG_SECONDS = 20, 1 << 17, 1.5, 20


def test_byte_limit_rises_with_longer_rounds(monkeypatch):
    """Regression: the byte limit of short, overloaded rounds stays after the operator has lengthened them.

    The links between the nodes carry 64 Mbit/s. Eight sites follow the schedule, and would each send 2.5 MiB. Once
    rounds of 3 s have a byte limit, the operator sets a duration of 20 s.
    """

    def run_site(site):
        version = -1
        while True:
            info = cluster.request_with_retry("GET", f"/v1/round?min_version={version + 1}&wait_ms=5000", site)[1]
            if info.get("version", -1) <= version:
                continue
            version, schedule = info["version"], info.get("schedule") or {}
            start_at = time.monotonic() + (info["remaining_ms"] - schedule.get("finish_before_deadline_ms", 0)) / 1e3
            expert_count = min(EXPERT_COUNT, max(1, (schedule.get("max_upload_bytes") or 1 << 40) // EXPERT_BYTES))
            rounds[version + 1] = info["duration_ms"] // 1000, expert_count
            submission = cluster.create_submission(site, version, range(expert_count))
            time.sleep(max(0, start_at - UPLOAD_SECONDS - time.monotonic()))
            cluster.send_submission(*submission)

    def list_long_rounds():
        return [expert_count for seconds, expert_count in list(rounds.values()) if seconds == LONG_SECONDS]

    monkeypatch.setattr("system.harness.api_cluster.UPLOAD_POOL", ThreadPoolExecutor(32))
    rounds = {}
    cluster = ApiCluster(
        site_count=8, expert_count=EXPERT_COUNT, expert_bytes=EXPERT_BYTES, settings={"round_duration": "3s"}
    )
    run_shell("tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 64mbit")
    for node in cluster.nodes:
        run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.peer_port} 0xffff flowid 1:1")
    for site in cluster.sites:
        threading.Thread(target=run_site, args=[site], daemon=True).start()
    assert measure_wait(lambda: (cluster.get_status().get("load") or {}).get("max_upload_bytes"), 40), "no limit"
    cluster.request_json("settings", "set", "--round-duration", f"{LONG_SECONDS}s")
    assert measure_wait(lambda: len(list_long_rounds()) >= 3, 100), rounds
    print(f"(seconds, experts sent) by round: {rounds}; the plan: {cluster.get_status()['load']}")
    assert list_long_rounds()[2] >= EXPERT_COUNT, (
        f"in rounds of {LONG_SECONDS} s, each site may send {list_long_rounds()} of its {EXPERT_COUNT} experts"
    )


STALL_SECONDS = 0.7


def get_byte_limit(cluster):
    return (get_json(cluster, "/v1/round", "s0").get("schedule") or {}).get("max_upload_bytes")


def test_transient_disk_stalls_cause_no_byte_limit():
    """Regression: intermittent disk stalls in a round of under 40 kB give the next round, on healthy disks, a byte
    limit.

    Each submission's writes stall for `STALL_SECONDS`, whatever their size.
    """
    enable_write_stalls()
    cluster = ApiCluster(site_count=16, expert_count=2, expert_bytes=1024, settings={"round_duration": "12s"})
    with ThreadPoolExecutor(1) as executor:
        for site in cluster.sites:
            for node in cluster.nodes:
                node.stall_writes(STALL_PATTERN)
            receipt = executor.submit(submit_delta, cluster, site, 0)
            time.sleep(STALL_SECONDS)
            for node in cluster.nodes:
                node.resume_writes()
            receipt.result()
    wait_for_version(cluster, 1)
    has_limit = measure_wait(lambda: get_byte_limit(cluster), 3)
    assert not has_limit, f"the load plan is {get_json(cluster, '/v1/status').get('load')}"


ROUND_COUNT = 3
OTHER_SITES = [f"s{index}" for index in range(1, 13)]


def send_commit(cluster, node, submission_id, version):
    time.sleep(random.uniform(0, 0.001))
    cluster.send_request(node, "POST", f"/v1/submissions/{submission_id}/commit?base_version={version}", "s0", b"")


def read_next_limit(cluster, executor):
    version, leader, submission_ids = cluster.get_json("/v1/round")["version"], wait_for_leader(cluster), []
    receipts = executor.submit(lambda: [submit_experts(cluster, site, version) for site in OTHER_SITES])
    while cluster.get_json("/v1/round")["open_round"] == version + 1:
        submission_id, manifest, chunks = build_submission(cluster, "s0", version)
        submission_ids.append(submission_id)
        begin = executor.submit(cluster.send_request, leader, "POST", "/v1/submissions", "s0", manifest)
        for node in cluster.nodes * 2 * (len(submission_ids) > 2):
            executor.submit(send_commit, cluster, node, submission_ids[-3], version)
        begin.result()
        cluster.send_request(leader, "PUT", f"/v1/submissions/{submission_id}/chunks/0", "s0", chunks[0])
        time.sleep(0.25)
    assert {receipt["status"] for receipt in receipts.result()} <= {"accepted", "deferred"}
    wait_until(lambda: cluster.get_version() >= version + 1, 60, 0.05)
    time.sleep(0.3)
    schedule = cluster.get_json("/v1/round", OTHER_SITES[0]).get("schedule") or {}
    print(f"after round {version + 1}: schedule {schedule}, load {cluster.get_json('/v1/status')['load']}")
    return schedule.get("max_upload_bytes")


def test_superseding_site_causes_no_byte_limit():
    """Regression: one site makes an idle cluster plan a byte limit for every other site.

    One site supersedes its submissions while their commits are in flight, and uploads one chunk of 2 kB a few times a
    second. Twelve other sites send 17 kB each in a round of 6 s. Expected: no `max_upload_bytes` in their schedule.
    """
    cluster = start_small_cluster(site_count=13, settings={"round_duration": "6s"})
    with ThreadPoolExecutor(64) as executor:
        limits = [read_next_limit(cluster, executor) for _ in range(ROUND_COUNT)]
    assert not any(limits), f"the other sites received the byte limits {limits}, expected none"
