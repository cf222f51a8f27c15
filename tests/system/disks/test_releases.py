"""What full disks release, and when."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import MIB, ApiCluster, create_directory, measure_wait, run_shell
from system.harness.api_cluster import convert_to_tensors
from system.harness.wire import GATE

EXPERTS = range(8)
REFUSAL_LIFETIME_SECONDS = 5


def test_nothing_is_released_after_the_acknowledgement():
    """The release of one round's chunks admits a submission, and no site then waits."""
    cluster = ApiCluster(expert_bytes=MIB // 4, disk_mib=64, resources={"reserved_disk_bytes": 2 * MIB})
    for _ in range(6):
        cluster.publish_round(EXPERTS)
    time.sleep(2)
    status = cluster.get_status()
    for node, node_status in zip(cluster.nodes, status["nodes"], strict=True):
        remaining_bytes = node_status["shard"]["unreserved_bytes"] - MIB
        with (node.disk / "other-file").open("ab", buffering=0) as file:
            # `unreserved_bytes` includes dead records, which the node compacts as its disk fills.
            while remaining_bytes:
                remaining_bytes -= file.write(bytes(min(remaining_bytes, max(0, node.get_free_bytes() - 2 * MIB))))
                time.sleep(0.2)
    time.sleep(2)
    submission = cluster.create_submission("s0", status["version"], list(EXPERTS))
    assert cluster.send_submission(*submission).get("status") == "accepted"
    expected_versions = cluster.get_status()["retained_versions"]
    assert any(node.find_log_lines("released_round_count=1") for node in cluster.nodes), (
        "expected a shortage of disk space"
    )
    time.sleep(REFUSAL_LIFETIME_SECONDS + 1)
    retained_versions = cluster.get_status()["retained_versions"]
    assert retained_versions == expected_versions, (
        f"versions {expected_versions} were retained at the acknowledgement, and {retained_versions} remain"
    )


def test_acknowledged_round_is_published_into_the_reserve():
    """Another program's file leaves less than a quarter of `reserved_disk_bytes` on two of three disks."""
    directory = create_directory()
    cluster = ApiCluster(directory=directory, disk_mib=64, resources={"reserved_disk_bytes": 40 * MIB})
    receipt = cluster.submit_deltas("s0", range(8))
    assert receipt.get("status") == "accepted", receipt
    free_mib = 9
    for node in cluster.nodes[:2]:
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - free_mib * MIB))
    assert cluster.execute_action("close_round", round=1)[0] == 200
    is_published = measure_wait(lambda: cluster.get_version() >= 1, 20)
    print(cluster.get_status()["problems"])
    assert is_published, (
        f"with {free_mib} MiB free, the acknowledged round of 0.5 MiB is published: {bool(is_published)}"
    )


def test_burst_of_begins_costs_no_history():
    """The disks are mostly free."""
    cluster = ApiCluster(site_count=81, expert_count=40, expert_bytes=MIB, disk_mib=1300)
    for _ in range(4):
        version = cluster.publish_round([0, 1])
    submissions = [
        cluster.create_submission(site, version, [index % 40]) for index, site in enumerate(cluster.sites[1:])
    ]
    large_submission = cluster.create_submission("s0", version, list(range(40)))
    expected_versions = cluster.get_status()["retained_versions"]
    cluster.request_json("audit", "--version", version)
    time.sleep(2)

    def begin_submission(submission):
        return cluster.send_request(cluster.nodes[0], "POST", "/v1/submissions", submission[0]["site"], submission[0])

    with ThreadPoolExecutor(16) as pool:
        assert all(status == 200 for status, _ in pool.map(begin_submission, submissions))
        status, result = begin_submission(large_submission)
        print(
            f"begin of 40 MiB with {cluster.nodes[0].get_free_bytes() // MIB} MiB free: HTTP {status}",
            result.get("message", ""),
        )
        time.sleep(3)  # The first chunks are in transit.
        receipts = list(
            pool.map(lambda submission: cluster.send_submission(*submission), [large_submission, *submissions])
        )
    assert all(receipt.get("status") == "accepted" for receipt in receipts), receipts
    print("MiB free with all 81 submissions stored:", [node.get_free_bytes() // MIB for node in cluster.nodes])
    print(*(line for node in cluster.nodes for line in node.find_log_lines("disks are full")), sep="\n")
    actual_versions = cluster.get_status()["retained_versions"]
    audit_status, audit_output = cluster.run_json_command("audit", "--version", version)
    assert actual_versions == expected_versions and audit_status == 0, (
        f"retained versions {actual_versions}, expected {expected_versions}; "
        f"audit of version {version} exits {audit_status} {audit_output if audit_status else ''}"
    )


def test_released_versions_make_room_for_a_closed_round():
    """The closed round waits for disk space."""
    cluster = ApiCluster(expert_count=32, expert_bytes=MIB, disk_mib=700)
    all_experts = range(cluster.expert_count)
    for _ in range(6):
        cluster.request_json("model", "pin", "--version", cluster.publish_round(all_experts))
    for _ in range(2):
        cluster.publish_round([0])
    for version in range(1, 7):
        cluster.request_json("model", "unpin", "--version", version)
    receipt = cluster.submit_deltas("s0", all_experts)
    assert receipt.get("status") == "accepted", receipt
    time.sleep(6)  # One release interval, so that no earlier deletion is outstanding.

    def describe_disks():
        return (
            f"retained versions {cluster.get_status()['retained_versions']}, "
            f"MiB of weights {[node.count_store_bytes('weights') // MIB for node in cluster.nodes]}, "
            f"MiB free {[node.get_free_bytes() // MIB for node in cluster.nodes]}"
        )

    for node in cluster.nodes:
        run_shell(f"fallocate -l {node.get_free_bytes() - 4 * MIB} {node.disk}/other-file")
    print("before the close:", describe_disks())
    assert cluster.execute_action("close_round", round=receipt["round"])[0] == 200
    seconds = measure_wait(lambda: cluster.get_version() >= receipt["round"], 60)
    print("after the close: ", describe_disks())
    cluster.run_command("status", timeout=30)
    assert seconds is not None, f"acknowledged round {receipt['round']} is not published 60 s after its close"
    assert not cluster.verify_versions(), f"round {receipt['round']} was published after {seconds:.1f} s"


def test_versions_within_max_staleness_yield_so_that_rounds_continue():
    """The disks are too small for a `max_staleness` of 6."""
    experts = range(16)

    cluster = ApiCluster(
        expert_count=len(experts),
        expert_bytes=MIB // 4,
        disk_mib=30,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"max_staleness": 6},
    )
    try:
        for _ in range(6):
            outcome = cluster.publish_round(experts, timeout=25)
    except AssertionError as error:
        outcome = error
    status = cluster.get_status()
    assert not isinstance(outcome, AssertionError), (
        f"with versions {status['retained_versions']} retained and {status['pinned_versions']} pinned, the last round "
        f"gives {outcome!r}; problems: {status['problems']}"
    )


def test_no_version_is_released_for_a_node_that_stays_full():
    """Another program has filled one disk of three, and another node is down for 30 s while a site submits."""
    experts = range(16)

    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=len(experts),
        disk_mib=[400, 400, 100],
        resources={"reserved_disk_bytes": 2 * MIB},
    )
    restarted_node, _, full_node = cluster.nodes
    other_path = full_node.disk / "other-file"
    other_path.write_bytes(bytes(full_node.get_free_bytes() - MIB))
    for _ in range(24):
        cluster.publish_round(experts)
    initial_versions = cluster.get_status()["retained_versions"]

    restarted_node.kill_process()
    receipt = cluster.submit_deltas("s1", [0], timeout=30)
    restarted_node.start_process()
    retained_versions = cluster.get_status()["retained_versions"]
    assert "error" not in receipt or retained_versions == initial_versions, (
        f"the retained versions went from {initial_versions} to {retained_versions}, "
        f"and the submission got {receipt.get('status', receipt)}"
    )


def test_slow_sync_beside_a_full_node_costs_no_version():
    """One node of three has no space, and the syncs of another take 12 s while two sites submit."""
    experts = range(4)

    cluster = ApiCluster(
        expert_count=4,
        expert_bytes=MIB,
        disk_mib=120,
        resources={"reserved_disk_bytes": MIB},
        settings={"retained_rounds": 1},
    )
    for _ in range(4):
        cluster.publish_round(experts)
    leader = cluster.get_leader()
    full_node, slow_node = [node for node in cluster.nodes if node is not leader]
    for _ in range(2):  # The first file makes the store compact its segments.
        with (full_node.disk / "other-file").open("ab") as file:
            file.write(bytes(max(0, full_node.get_free_bytes() - 7 * MIB)))
        time.sleep(1.5)
    assert cluster.submit_deltas("s0", experts).get("status") == "accepted"
    time.sleep(1.5)
    with (full_node.disk / "other-file").open("ab") as file:
        file.write(bytes(max(0, full_node.get_free_bytes() - 7 * MIB)))
    versions_before = cluster.get_status()["retained_versions"]
    options = ["--trace=fsync,fdatasync", "--output=/dev/null", f"--attach={slow_node.process.pid}"]
    options += ["--inject=fsync,fdatasync:delay_enter=12s"]
    tracer = subprocess.Popen(["strace", "-f", *options], stderr=subprocess.PIPE)
    assert b"attached" in (line := tracer.stderr.readline()), line
    threading.Timer(12, tracer.kill).start()
    threading.Thread(target=cluster.submit_deltas, args=("s1", experts)).start()
    time.sleep(6)
    receipt = cluster.submit_deltas("s2", experts)
    versions_after = cluster.get_status()["retained_versions"]
    print(*leader.find_log_lines("disks are full"), sep="\n")
    assert versions_after == versions_before, (
        f"the retained versions went from {versions_before} to {versions_after}; s2 got"
        f" {receipt.get('status', receipt)}"
    )


def test_submission_that_can_never_fit_is_refused_at_once_and_releases_nothing():
    """The disks hold two versions of 4 MiB, and 2 MiB more. The site can then submit fewer experts."""
    cluster = ApiCluster(
        expert_count=16, expert_bytes=MIB // 4, disk_mib=13, resources={"reserved_disk_bytes": 2 * MIB}
    )
    version = cluster.publish_round([0])
    time.sleep(2)
    exit_status, output = cluster.submit_with_cli("s1", version, timeout=60)
    assert exit_status != 0 and "even without any history" in str(output), output
    assert not any(node.find_log_lines("freed space") for node in cluster.nodes)
    deltas = convert_to_tensors({group: cluster.generate_values(1, group) for group in (GATE, 0)})
    cluster.submit_files("s1", version, deltas, {0: 100}, check=True)
    assert cluster.get_json("/v1/round")["acknowledged_count"] == 1
