"""Byte limit."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import ApiCluster, enable_write_stalls, measure_wait, run_shell
from system.harness.constant_submissions import STALL_PATTERN, get_json, submit_delta, wait_for_version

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
