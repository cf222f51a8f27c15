"""A close waits for sites that the cluster delayed, and otherwise keeps its deadline."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

from system.harness import (
    ApiCluster,
    block_ports,
    create_directory,
    enable_write_stalls,
    expect_failure,
    measure_wait,
    run_shell,
    unblock_ports,
)
from system.harness.constant_submissions import (
    STALL_PATTERN,
    TIMEOUT_SECONDS,
    close_round,
    create_submission,
    get_json,
    submit_delta,
    wait_for_version,
)

EXPERTS = [0, 1]


def test_close_waits_for_unwritable_replicas():
    """Regression: the close does not wait while two replicas cannot write, and a punctual site is deferred.

    Rounds last 16 s, so the close may wait 8 s. The stores of two of three nodes are read-only from 6 s before the
    deadline until 1 s after it. A site begins 5 s before the deadline.
    """
    cluster = ApiCluster(expert_count=2, settings={"round_duration": "16s"})
    assert cluster.execute_action("pause_rounds")[0] == 200
    assert cluster.submit_deltas("s0", EXPERTS)["status"] == "accepted"
    leader = cluster.get_leader()
    followers = [node for node in cluster.nodes if node is not leader]
    for node in followers:  # A restart closes the segments, whose descriptors would stay writable.
        node.kill_process()
        node.start_process()
        assert measure_wait(cluster.is_ready, 30), f"{node.name} is not ready"
    assert cluster.execute_action("resume_rounds")[0] == 200
    deadline = time.monotonic() + cluster.request_with_retry("GET", "/v1/round")[1]["remaining_ms"] / 1000

    def set_fault(is_active):
        for node in followers:
            store = node.data_directory / "store"
            run_shell(f"mount --bind -o ro {store} {store}" if is_active else f"umount --lazy {store}")

    time.sleep(deadline - 6 - time.monotonic())
    set_fault(True)
    threading.Timer(deadline + 1 - time.monotonic(), set_fault, [False]).start()
    time.sleep(1)
    receipt = cluster.send_submission(*cluster.create_submission("s1", 0, EXPERTS))
    assert "error" not in receipt, receipt
    assert measure_wait(lambda: cluster.get_version() >= 1, 20), "round 1 is not published"
    record = cluster.request_with_retry("GET", "/v1/rounds/1")[1]
    close_delay_ms = record["closed_at_ms"] - record["due_at_ms"]
    assert receipt["status"] == "accepted", (
        f"the site is {receipt['status']}; round 1 closed {close_delay_ms} ms after its deadline"
    )


def test_stopped_drained_node_delays_no_close():
    """Regression: a drained node that is off delays every close, and lets one site delay it by `max_close_delay`.

    The node holds no stripe and no vote. One site begins a submission in each round and sends nothing.
    """
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory, node_count=4, expert_count=2, settings={"round_duration": "6s", "replace_node_after": "4s"}
    )
    cluster.request_json("cluster", "drain-node", "n3")
    assert measure_wait(lambda: cluster.get_status()["nodes"][3]["stripe_count"] == 0, 20), "n3 has stripes"
    cluster.nodes[3].kill_process()
    time.sleep(8)

    delays_ms = []
    for _ in range(3):
        round_number = cluster.submit_deltas("s0", [0])["round"]
        time.sleep(max(cluster.request_with_retry("GET", "/v1/round")[1]["remaining_ms"] / 1000 - 1, 0))
        manifest, _ = cluster.create_submission("s1", cluster.get_version(), [0])
        assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest)[0] == 200
        assert measure_wait(lambda expected=round_number: cluster.get_version() >= expected, 20)
        record = cluster.request_with_retry("GET", f"/v1/rounds/{round_number}")[1]
        delays_ms.append(record["closed_at_ms"] - record["due_at_ms"])
    assert min(delays_ms) <= 1000, f"three rounds of 6 s closed {delays_ms} ms after their deadlines"


PERIOD_SECONDS = 12


def test_close_waits_for_api_outage():
    """Regression: the close does not wait for nodes that only sites have lost, so a punctual site is deferred.

    The site has begun its submission when the API ports become unreachable until 3 s after the deadline, which is
    within `max_close_delay`.
    """
    settings = {"round_duration": f"{PERIOD_SECONDS}s", "max_close_delay": "30s"}
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings=settings)
    submit_delta(cluster, "s0", 0)
    close_round(cluster, 1)
    outage_end_time = time.monotonic() + PERIOD_SECONDS + 3
    manifest, chunks = create_submission(cluster, "s1", 1)
    assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, TIMEOUT_SECONDS)[0] == 200
    submit_delta(cluster, "s0", 1)
    block_ports([node.api_port for node in cluster.nodes])
    time.sleep(max(0, outage_end_time - time.monotonic()))
    unblock_ports()
    status = cluster.send_submission(manifest, chunks, TIMEOUT_SECONDS)["status"]
    assert status != "deferred", f"the punctual site's status is {status}"


FIRST_GROUP_ID = 20000


def test_close_waits_for_site_delayed_by_one_way_partition():
    """Regression: the close does not wait for sites that a node with a one-way partition delays.

    A follower cannot connect to its peers, but answers their requests. A site runs `site submit` 0.9 s before the
    deadline.
    """
    settings = {"round_duration": "8s", "max_close_delay": "30s"}
    cluster = ApiCluster(
        first_group_id=FIRST_GROUP_ID, site_count=40, expert_count=2, expert_bytes=1024, settings=settings
    )
    leader = cluster.get_leader()
    follower = next(node for node in cluster.nodes if node is not leader)

    def get_first_node(site):
        """The hash of a site's token selects the address that it tries first."""
        return cluster.nodes[int.from_bytes(blake3(cluster.tokens[site].encode()).digest(2), "little") % 3]

    site = next(site for site in cluster.sites[1:] if get_first_node(site) is follower)
    assert cluster.sync_with_cli(site, timeout=50)[0] == 0
    rules = "".join(
        f"meta skgid {FIRST_GROUP_ID + follower.index} tcp dport {it.peer_port} drop;" for it in cluster.nodes
    )
    run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
    cluster.nodes = [leader]
    submit_delta(cluster, "s0", 0)
    close_round(cluster, 1)
    submit_delta(cluster, "s0", 1)
    time.sleep(max(0, get_json(cluster, "/v1/round")["remaining_ms"] / 1000 - 0.9))
    status = cluster.submit_with_cli(site, 1, timeout=50)[1]["status"]
    wait_for_version(cluster, 2)
    record = get_json(cluster, "/v1/rounds/2")
    close_delay_ms = record["closed_at_ms"] - record["due_at_ms"]
    assert status != "deferred", f"the site's status is {status}, and the close waited {close_delay_ms} ms"


def test_punctual_site_is_accepted_after_long_overload():
    """Known issue: a site that began on time is deferred if a saturation outlasts
    `max_close_delay`.

    Chunk writes on every node stall for two periods, from before the site's begin request.
    """
    period_seconds = 10

    enable_write_stalls()
    cluster = ApiCluster(
        site_count=2,
        expert_count=2,
        expert_bytes=1024,
        settings={"round_duration": f"{period_seconds}s"},
    )
    cluster.request_json("round", "pause")
    assert submit_delta(cluster, "s0", 0, delta=1e-3)["status"] == "accepted"
    for node in cluster.nodes:
        node.stall_writes(STALL_PATTERN)
    manifest, chunks = create_submission(cluster, "s1", 0)
    assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, TIMEOUT_SECONDS)[0] == 200
    with ThreadPoolExecutor(1) as executor:
        receipt = executor.submit(cluster.send_submission, manifest, chunks, TIMEOUT_SECONDS)
        cluster.request_json("round", "resume")
        measure_wait(lambda: receipt.done() or get_json(cluster, "/v1/round")["open_round"] > 1, 2 * period_seconds)
        for node in cluster.nodes:
            node.resume_writes()
    status = receipt.result()["status"]
    with expect_failure("N15"):
        assert status != "deferred", f"the punctual site's status is {status}"


PROBE_INTERVAL_SECONDS, DETECTION_SECONDS = 5.2, 0.95


def test_unreachable_api_addresses_of_peers_delay_no_close():
    """Regression: after a short loss of both followers, a healthy cluster closes its round `max_close_delay` late.

    A firewall rejects the nodes' connections to each other's API ports, as behind a load balancer. The followers are
    paused for 1.3 s early in a round in which one site is absent, just before the leader's next probe of the API
    addresses.
    """
    first_group_id, pause_seconds, max_delay_ms = 61000, 1.3, 8000

    def reject_other_api_ports():
        run_shell("nft add table inet firewall")
        run_shell("nft 'add chain inet firewall output { type filter hook output priority 0; }'")
        for source, target in ((source, target) for source in range(3) for target in range(3) if source != target):
            match = f"meta skgid {first_group_id + source} tcp dport {28000 + 2 * target}"
            run_shell(f"nft add rule inet firewall output {match} counter reject with tcp reset")

    reject_other_api_ports()
    cluster = ApiCluster(
        first_group_id=first_group_id,
        site_count=2,
        expert_count=2,
        expert_bytes=1024,
        settings={"round_duration": "30s"},
    )
    for site in cluster.sites:
        submit_delta(cluster, site, 0)
    close_round(cluster, 1)
    submit_delta(cluster, "s0", 1)
    leader = cluster.get_leader()
    followers = [node for node in cluster.nodes if node is not leader]
    time.sleep(1)
    counters = run_shell("nft list ruleset")
    measure_wait(lambda: run_shell("nft list ruleset") != counters, timeout=6, interval=0.02)
    time.sleep(PROBE_INTERVAL_SECONDS - DETECTION_SECONDS)
    for signal_number in signal.SIGSTOP, signal.SIGCONT:
        for node in followers:
            os.kill(node.process.pid, signal_number)
        time.sleep(pause_seconds)
    print(f"the leader was {leader.name}, and is {cluster.get_leader().name}")
    wait_for_version(cluster, 2)
    record = get_json(cluster, "/v1/rounds/2")
    delay_ms = record["closed_at_ms"] - record["due_at_ms"]
    assert delay_ms <= max_delay_ms, f"round 2 closed {delay_ms} ms after its deadline"


OUTAGE_SECONDS, LEAD_SECONDS = 6.5, 5.3


def test_close_waits_for_sites_after_short_outage():
    """Regression: all nodes are isolated for 6.5 s just before a deadline. Sites that submit before it must count in
    that round.

    TCP retransmits a lost heartbeat just after such an outage, which is much shorter than `max_close_delay`.
    """
    cluster = ApiCluster(
        site_count=9, expert_count=2, expert_bytes=4096, settings={"round_duration": "10s", "max_close_delay": "60s"}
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
            assert all(
                status == 0 for status, *_ in ThreadPoolExecutor(8).map(cluster.sync_with_cli, cluster.sites[1:])
            )
            state = cluster.request_with_retry("GET", "/v1/round")[1]
            if state["open_round"] == version + 1 and state["remaining_ms"] / 1000 > LEAD_SECONDS:
                return version, state["remaining_ms"] / 1000 + time.monotonic()
            print(f"the set-up of round {version + 1} ended too late for a trial")
            assert measure_wait(lambda: cluster.get_version() > version, 70, 0.05)  # noqa: B023

    for _ in range(10):
        version, deadline = prepare_round()
        time.sleep(max(0, deadline - LEAD_SECONDS - time.monotonic()))
        block_ports(ports)
        results = ThreadPoolExecutor(8).map(submit_before_deadline, range(1, 9))
        time.sleep(OUTAGE_SECONDS)
        unblock_ports()
        assert measure_wait(lambda: cluster.get_version() > version, 70, 0.05)  # noqa: B023
        close_delay, results = time.monotonic() - deadline, list(results)
        print(f"published {close_delay:.1f} s after the deadline; (site, status, start, end): {results}")
        deferred_sites = [site for site, status, *_ in results if status != "accepted"]
        if deferred_sites:
            break
    assert not deferred_sites, (
        f"punctual sites that missed their round: {deferred_sites}; the close waited {close_delay:.1f} s of 60 s"
    )


def test_close_waits_for_api_outage_before_shorter_round():
    """Regression: once a shorter `round_duration` is set for the next round, the open round's close ignores an API
    outage.

    The site has begun its submission when the API ports become unreachable until 3 s after the deadline, which is
    within `max_close_delay`.
    """
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": "20s"})
    submit_delta(cluster, "s0", 0)
    close_round(cluster, 1)
    outage_end_time = time.monotonic() + get_json(cluster, "/v1/round")["remaining_ms"] / 1000 + 3
    cluster.request_json("settings", "set", "--round-duration", "4s")
    manifest, chunks = create_submission(cluster, "s1", 1)
    assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, TIMEOUT_SECONDS)[0] == 200
    submit_delta(cluster, "s0", 1)
    time.sleep(1)
    block_ports([node.api_port for node in cluster.nodes])
    time.sleep(max(0, outage_end_time - time.monotonic()))
    unblock_ports()
    status = cluster.send_submission(manifest, chunks, TIMEOUT_SECONDS)["status"]
    assert status != "deferred", f"the punctual site's status is {status}"
