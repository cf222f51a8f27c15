"""RA6: the byte limit of short, overloaded rounds stays after the operator has lengthened them (CORE-09, CORE-31).

The links between the nodes carry 64 Mbit/s. Eight sites follow the schedule, and would each send 2.5 MiB. Once rounds
of 3 s have a byte limit, the operator sets a duration of 20 s. With `--control`, all rounds have that duration.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import harness

EXPERT_COUNT, EXPERT_BYTES, UPLOAD_SECONDS, LONG_SECONDS = 20, 1 << 17, 1.5, 20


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


rounds, harness.UPLOAD_POOL = {}, ThreadPoolExecutor(32)
cluster = harness.Cluster(
    harness.enter_namespaces(),
    site_count=8,
    expert_count=EXPERT_COUNT,
    expert_bytes=EXPERT_BYTES,
    round_duration=f"{LONG_SECONDS}s" if harness.IS_CONTROL else "3s",
)
harness.run_shell("tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 64mbit")
for node in cluster.nodes:
    harness.run_shell(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.peer_port} 0xffff flowid 1:1"
    )
for site in cluster.sites:
    threading.Thread(target=run_site, args=[site], daemon=True).start()
if not harness.IS_CONTROL:
    assert harness.wait_until(lambda: (cluster.get_status().get("load") or {}).get("max_upload_bytes"), 40), "no limit"
    cluster.require_command("settings", "set", "--round-duration", f"{LONG_SECONDS}s")
assert harness.wait_until(lambda: len(list_long_rounds()) >= 3, 100), rounds
print(f"(seconds, experts sent) by round: {rounds}; the plan: {cluster.get_status()['load']}")
harness.exit_with_result(
    list_long_rounds()[2] < EXPERT_COUNT,
    f"in rounds of {LONG_SECONDS} s, each site may send {list_long_rounds()} of its {EXPERT_COUNT} experts",
)
