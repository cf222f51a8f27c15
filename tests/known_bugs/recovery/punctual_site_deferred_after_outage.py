"""All nodes are isolated for 6.5 s just before a deadline. Sites that submit before it must count in that round.

TCP retransmits a lost heartbeat just after such an outage, which is much shorter than `max_close_delay`. The control
has no outage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, block_ports, enter_namespaces, exit_with_result, unblock_ports, wait_until

OUTAGE_SECONDS, LEAD_SECONDS = 6.5, 5.3
cluster = Cluster(
    enter_namespaces(), site_count=9, expert_count=2, expert_bytes=4096, round_duration="10s", max_close_delay="60s"
)
ports = [node.peer_port for node in cluster.nodes] + [node.api_port for node in cluster.nodes]


def submit_before_deadline(index):
    time.sleep(index * (LEAD_SECONDS - 1.2) / 8)
    started_at = time.monotonic() - deadline
    output = cluster.submit_with_cli(f"s{index}", version, timeout=60)[1]
    return (
        f"s{index}",
        output.get("receipt", output).get("status"),
        round(started_at, 1),
        round(time.monotonic() - deadline, 1),
    )


def prepare_round():
    """Returns the base version and the deadline of a round whose set-up has ended `LEAD_SECONDS` before that."""
    while True:
        version = cluster.get_version()
        assert cluster.submit_deltas("s0", [0, 1])["status"] == "accepted"
        assert all(status == 0 for status, *_ in ThreadPoolExecutor(8).map(cluster.sync_site, cluster.sites[1:]))
        state = cluster.request_with_retry("GET", "/v1/round")[1]
        if state["open_round"] == version + 1 and state["remaining_ms"] / 1000 > LEAD_SECONDS:
            return version, state["remaining_ms"] / 1000 + time.monotonic()
        print(f"the set-up of round {version + 1} ended too late for a trial")
        assert wait_until(lambda: cluster.get_version() > version, 70, 0.05)  # noqa: B023


for _ in range(3 if IS_CONTROL else 10):
    version, deadline = prepare_round()
    time.sleep(max(0, deadline - LEAD_SECONDS - time.monotonic()))
    if not IS_CONTROL:
        block_ports(ports)
    results = ThreadPoolExecutor(8).map(submit_before_deadline, range(1, 9))
    if not IS_CONTROL:
        time.sleep(OUTAGE_SECONDS)
        unblock_ports()
    assert wait_until(lambda: cluster.get_version() > version, 70, 0.05)  # noqa: B023
    close_delay, results = time.monotonic() - deadline, list(results)
    print(f"published {close_delay:.1f} s after the deadline; (site, status, start, end): {results}")
    deferred_sites = [site for site, status, *_ in results if status != "accepted"]
    if deferred_sites:
        break
exit_with_result(
    deferred_sites,
    f"punctual sites that missed their round: {deferred_sites}; the close waited {close_delay:.1f} s of 60 s",
)
