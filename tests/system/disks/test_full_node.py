"""One node whose disk is full or read-only."""

import time

from system.harness import MIB, ApiCluster, create_directory, measure_wait, run_shell
from system.harness.api_cluster import UPLOAD_POOL


def test_node_with_the_smallest_disk_recovers_after_an_unpin():
    """Pinned versions fill the disk of one node of three."""
    cluster = ApiCluster(
        expert_count=32, expert_bytes=MIB, disk_mib=[1000, 1000, 400], resources={"reserved_disk_bytes": 64 * MIB}
    )
    small_node = cluster.nodes[2]
    cluster.nodes = cluster.nodes[:2]  # Requests avoid the small node, as those of sites do.
    for _ in range(13):
        last_pinned_version = cluster.publish_round(range(cluster.expert_count))
        cluster.execute_action("pin_version", version=last_pinned_version)
    for _ in range(4):
        cluster.publish_round([0])
    # Ledger entries without an effect, as many as a few rounds of 400 sites have.
    list(UPLOAD_POOL.map(lambda _: cluster.execute_action("pin_version", version=10**9), range(4000)))
    print("free bytes of the small node:", small_node.get_free_bytes())
    for version in range(1, last_pinned_version + 1):
        cluster.execute_action("unpin_version", version=version)
    cluster.request_json("settings", "set", "--version-history", "0s", "--retained-rounds", 1)
    seconds = measure_wait(cluster.is_ready, 45)
    if seconds is None:
        small_node.kill_process()
        small_node.start_process()
        print("ready within 15 s of a restart:", bool(measure_wait(cluster.is_ready, 15)))
    cluster.run_command("status", timeout=30)
    assert seconds is not None, (
        f"seconds from the release until every node is ready: {seconds}; "
        f"MiB of weights: {[node.count_store_bytes('weights') // MIB for node in cluster.all_nodes]}"
    )


def test_full_node_reports_no_lost_chunks():
    """Two other replicas hold the chunks."""
    cluster = ApiCluster(disk_mib=[400, 400, 250])
    manifest, chunks = cluster.create_submission("s0", 0, [0, 1])
    receipt = cluster.send_submission(manifest, chunks)
    time.sleep(3)
    metrics = cluster.send_request(cluster.nodes[2], "GET", "/metrics")[1].decode()
    lost_count = float(metrics.split("\nmoefed_lost_chunks ")[1].split()[0])
    problems = [problem for problem in cluster.get_status()["problems"] if "MoefedChunksLost" in problem]
    lost_stripes = cluster.request_with_retry("POST", "/v1/submissions", "s0", manifest)[1].get("lost_stripes")
    print(*problems, sep="\n")
    cluster.request_json("round", "close")
    cluster.request_json("audit", "--version", receipt["round"])
    assert not lost_count and not problems and not lost_stripes, (
        f"moefed_lost_chunks was {lost_count} and lost_stripes {lost_stripes}; the round published without any upload"
    )


def test_ledger_has_a_leader_after_its_restart_beside_a_full_disk():
    """One voter of three cannot write."""
    cluster = ApiCluster(disk_mib=100, resources={"reserved_disk_bytes": 2 * MIB})
    cluster.publish_round([0])
    leader = cluster.get_leader()
    full_node = next(node for node in cluster.nodes if node is not leader)
    cluster.nodes.remove(full_node)  # Requests avoid the full node, as those of sites do.
    time.sleep(2)
    full_node.fill_disk()
    for site in cluster.sites[1:]:
        assert cluster.submit_deltas(site, range(8)).get("status") == "accepted"

    leader.kill_process()
    time.sleep(3)
    leader.start_process()
    submission = cluster.create_submission("s0", 1, [0])
    receipt = cluster.send_submission(*submission, timeout=20)
    if "error" in receipt:
        cluster.run_command("status", timeout=30)
        print(
            "cluster resume:",
            cluster.run_json_command("--timeout", "5s", "cluster", "resume", "--no-disk-was-restored"),
        )
        print("after the resume:", cluster.send_submission(*submission, timeout=5))
    assert "error" not in receipt, (
        f"20 s after the restart of {leader.name}, all voters run and a submission gets"
        f" {receipt.get('status', receipt)}"
    )


EXPERTS = range(16)


def test_segments_released_on_a_read_only_disk_are_deleted_later():
    """The disk becomes writable again."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[200, 200, 60],
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"version_history": "0s"},
    )
    crashed_node, _, faulty_node = cluster.nodes
    store_directory = faulty_node.data_directory / "store"
    for _ in range(6):
        cluster.publish_round(EXPERTS)
    run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
    for _ in range(8):
        cluster.publish_round(EXPERTS)
    time.sleep(2)
    run_shell(f"umount --lazy {store_directory}")
    time.sleep(10)
    cluster.run_command("status", timeout=30)
    file_bytes = faulty_node.count_store_bytes("weights") + faulty_node.count_store_bytes("chunks")
    reported_bytes = cluster.get_status()["nodes"][faulty_node.index]["shard"]["stored_bytes"]

    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=15)
    assert "error" not in receipt and file_bytes <= reported_bytes + 16 * MIB, (
        f"{faulty_node.name} reports {reported_bytes} of its {file_bytes} stored bytes; "
        f"after the crash of {crashed_node.name}, a submission gets {receipt.get('status', receipt)}"
    )


def test_restarted_voter_rejoins_beside_a_full_disk():
    """One voter of three cannot write."""
    cluster = ApiCluster(disk_mib=400)
    cluster.publish_round([0])
    leader = cluster.get_leader()
    restarted_node, full_node = [node for node in cluster.nodes if node is not leader]
    cluster.nodes.remove(full_node)  # Requests avoid the full node, as those of sites do.
    time.sleep(2)
    full_node.fill_disk()
    for site in cluster.sites[1:]:
        assert cluster.submit_deltas(site, range(8)).get("status") == "accepted"
    restarted_node.process.terminate()
    restarted_node.process.wait()
    restarted_node.start_process()
    submission = cluster.create_submission("s0", 1, [0])
    receipt = cluster.send_submission(*submission, timeout=25)
    if "error" in receipt:
        cluster.run_command("status", timeout=30)
        print(
            "cluster resume:",
            cluster.run_json_command("--timeout", "10s", "cluster", "resume", "--no-disk-was-restored"),
        )
        receipt = cluster.send_submission(*submission, timeout=25)
    assert "error" not in receipt, f"the submission's result is {receipt}"
