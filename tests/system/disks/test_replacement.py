"""The replacement of a failed node on small disks."""

import threading
import time

from system.harness import MIB, ApiCluster, create_directory, measure_wait, run_shell

EXPERTS = range(16)


def test_abandoned_begins_yield_to_a_stripe_without_a_majority():
    """Two of five nodes die, and sites begin submissions and give up. The moves that begin after 30 s complete."""
    cluster = ApiCluster(
        node_count=5,
        site_count=10,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=33,
        resources={"reserved_disk_bytes": 2 * MIB},
    )
    version, leader = cluster.publish_round(EXPERTS), cluster.get_leader()
    for node in [node for node in cluster.nodes if node is not leader][:2]:
        node.kill_process()
    for site in cluster.sites[1:]:
        manifest, _ = cluster.create_submission(site, version, list(EXPERTS))
        cluster.request_with_retry("POST", "/v1/submissions", site, manifest, timeout=1)
    receipt = cluster.submit_deltas("s0", EXPERTS, timeout=55)
    assert "error" not in receipt, (
        f"a submission gets {receipt.get('status', receipt)}: {cluster.get_status()['problems'][-1:]}"
    )


def test_abandoned_begins_yield_to_a_replacement():
    """Three sites begin and upload nothing. The stripes of a dead node still move."""
    cluster = ApiCluster(
        node_count=4,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=33,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(2):
        version = cluster.publish_round(EXPERTS)
    for site in cluster.sites[1:]:
        manifest, _ = cluster.create_submission(site, version, list(EXPERTS))
        assert cluster.request_with_retry("POST", "/v1/submissions", site, manifest)[0] == 200
    cluster.nodes[0].kill_process()
    is_replaced = measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 35)
    status = cluster.get_status()
    assert is_replaced, f"the dead node holds {status['nodes'][0]['stripe_count']} stripes: {status['problems']}"


def test_latest_round_yields_to_a_stripe_with_a_failed_and_a_full_replica():
    """One of five nodes dies, and another's disk is full. A submission is still acknowledged."""
    cluster = ApiCluster(
        node_count=5,
        site_count=6,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=64,
        resources={"reserved_disk_bytes": 24 * MIB},
        settings={"replace_node_after": "3s", "retained_rounds": 1},
    )
    cluster.publish_round(EXPERTS, sites=cluster.sites)
    time.sleep(2)
    for node, free_mib in zip(cluster.nodes[1:], [3, 37, 37, 37], strict=True):
        (node.disk / "other-file").write_bytes(bytes(node.get_free_bytes() - free_mib * MIB))
    time.sleep(1)
    cluster.nodes[0].kill_process()
    receipt = cluster.submit_deltas("s0", EXPERTS, timeout=30)
    status = cluster.get_status()
    assert "error" not in receipt, (
        f"the submission gives {receipt}; the stripe counts are {[node['stripe_count'] for node in status['nodes']]}; "
        f"problems: {status['problems']}"
    )


def test_history_yields_to_a_replacement():
    """History fills five disks. One node dies, and the cluster survives the crash of a second."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        node_count=5,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=36,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s", "retained_rounds": 8},
    )
    for _ in range(7):
        cluster.publish_round(EXPERTS)
    dead_node, crashed_node = [node for node in cluster.nodes if node is not cluster.get_leader()][:2]
    dead_node.kill_process()
    deadline = time.monotonic() + 22
    while time.monotonic() < deadline:
        time.sleep(2)
    status = cluster.get_status()
    cluster.run_command("status", timeout=30)
    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", EXPERTS, timeout=12)
    assert "error" not in receipt, (
        f"22 s after {dead_node.name} died, versions {status['retained_versions']} are retained and"
        f" {crashed_node.name} "
        f"crashes; a submission gets {receipt.get('status', receipt)}"
    )


def test_rounds_continue_if_a_replacement_does_not_fit():
    """One node of four crashes, and the other disks have little space for its stripes."""
    cluster = ApiCluster(
        node_count=4,
        site_count=12,
        expert_count=256,
        expert_bytes=65536,
        disk_mib=700,
        resources={"reserved_disk_bytes": 16 * MIB},
        settings={"replace_node_after": "5s"},
    )
    for _ in range(16):
        version = cluster.publish_round(range(cluster.expert_count))
        cluster.execute_action("pin_version", version=version)
    for _ in range(2):
        cluster.publish_round([0])
    # About as many unpinned versions as the default series keeps after a month.
    cluster.request_json("settings", "set", "--retained-rounds", 100, "--round-duration", "2s")
    for pinned_version in range(1, version + 1):
        cluster.execute_action("unpin_version", version=pinned_version)
    cluster.publish_round([0])
    time.sleep(1)
    for node in cluster.nodes:  # Equivalent to a smaller disk.
        run_shell(f"fallocate -l {node.get_free_bytes() - 56 * MIB} {node.disk}/other-file")

    def run_site(site):
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            if (base_version := cluster.get_version()) >= 0:
                cluster.send_submission(*cluster.create_submission(site, base_version, [0]))
                measure_wait(lambda: cluster.get_version() > base_version, 30, 0.3)

    def append_ledger_entries():
        """Appends up to 50 entries without an effect each second, in place of the large manifests of 400 sites."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            cluster.execute_action("pin_version", version=10**9)
            time.sleep(0.02)

    def count_published_rounds(seconds):
        first_version = cluster.get_status()["version"]
        measure_wait(lambda: cluster.get_status()["version"] >= first_version + 3, seconds, 1)
        status = cluster.get_status()
        print(
            f"version {first_version} -> {status['version']}, {len(status['retained_versions'])} retained versions, "
            f"free bytes {[node.get_free_bytes() for node in cluster.nodes]}"
        )
        return status["version"] - first_version

    for site in cluster.sites:
        threading.Thread(target=run_site, args=[site], daemon=True).start()
    threading.Thread(target=append_ledger_entries, daemon=True).start()
    assert count_published_rounds(20) >= 3 and measure_wait(lambda: not cluster.get_status()["problems"], 5), (
        cluster.get_status()["problems"]
    )
    cluster.nodes[3].kill_process()
    time.sleep(15)
    round_count = count_published_rounds(40)
    cluster.run_command("status", timeout=30)
    if round_count == 0:
        cluster.nodes[3].start_process()
        print("after the node's return:", count_published_rounds(10), "rounds")
        print(
            "exit status of `settings set`:",
            cluster.run_json_command("settings", "set", "--retained-rounds", 1, timeout=10)[0],
        )
    assert round_count != 0, f"{round_count} rounds of 2 s were published from 15 s to 55 s after the crash of one node"


def test_replacement_leaves_space_for_later_rounds():
    """Two sites take part in every round on four equal disks, also after a node has died."""
    experts, SITES = range(16), ("s0", "s1")

    cluster = ApiCluster(
        node_count=4,
        expert_count=len(experts),
        expert_bytes=MIB // 4,
        disk_mib=28,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s", "retained_rounds": 1},
    )
    for _ in range(2):
        cluster.publish_round(experts, sites=SITES)
    cluster.nodes[0].kill_process()
    measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 20)
    try:
        outcome = [cluster.publish_round(experts, sites=SITES, timeout=20) for _ in range(4)]
    except AssertionError as error:
        outcome = error
    status = cluster.get_status()
    assert not isinstance(outcome, AssertionError), (
        f"four rounds give {outcome!r}; versions {status['retained_versions']} are retained, and the stripe counts are "
        f"{[node['stripe_count'] for node in status['nodes']]}"
    )


def test_unpinned_history_yields_to_a_replacement_beside_pins():
    """History fills four equal disks, and versions 0 and 8 are pinned. A dead node is replaced."""
    cluster = ApiCluster(
        node_count=4,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=33,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(10):
        cluster.publish_round(EXPERTS)
    for version in (0, 8):
        cluster.request_json("model", "pin", "--version", version)
    cluster.nodes[0].kill_process()

    def count_dead_node_stripes():
        return cluster.get_status()["nodes"][0]["stripe_count"]

    is_replaced = measure_wait(lambda: count_dead_node_stripes() == 0, 30)
    if is_replaced:
        cluster.publish_round(EXPERTS)
    assert is_replaced, (
        f"the dead node holds {count_dead_node_stripes()} stripes, and versions "
        f"{cluster.get_status()['retained_versions']} are retained"
    )


def test_stalled_uploads_yield_to_a_replacement_before_old_versions():
    """Four sites upload their chunks and never commit. A node then dies."""
    cluster = ApiCluster(
        node_count=4,
        site_count=5,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=42,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s", "retained_rounds": 1},
    )
    for _ in range(4):
        version = cluster.publish_round(EXPERTS)
    for site in cluster.sites[1:]:
        submission = cluster.create_submission(site, version, list(EXPERTS))
        assert cluster.send_submission(*submission, should_commit=False) == {}
    time.sleep(11)
    initial_versions = cluster.get_status()["retained_versions"]
    cluster.nodes[0].kill_process()
    is_replaced = measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 30)
    versions = cluster.get_status()["retained_versions"]
    assert is_replaced and versions == initial_versions, f"of versions {initial_versions}, {versions} remain"


def test_replacement_keeps_version_0_if_it_fits():
    """History fills four equal disks, and one node dies. Version 0 is released last."""
    cluster = ApiCluster(
        node_count=4,
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=33,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "4s"},
    )
    for _ in range(10):
        cluster.publish_round(EXPERTS)
    initial_versions = cluster.get_status()["retained_versions"]
    assert 0 in initial_versions, initial_versions
    cluster.nodes[0].kill_process()
    assert measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 90), "n0 is not replaced"
    versions = cluster.get_status()["retained_versions"]
    free_mib = [node.get_free_bytes() // MIB for node in cluster.nodes[1:]]
    cluster.publish_round(EXPERTS)
    assert 0 in cluster.get_status()["retained_versions"], (
        f"of versions {initial_versions}, the replacement kept {versions}; each has 4 MiB, and {free_mib} MiB were free"
    )


def test_restart_during_a_blocked_replacement_does_not_stop_rounds():
    """The others lack the space to replace a dead node, and one of them is down for 8 s."""
    experts, SITES = range(16), ("s0", "s1")

    cluster = ApiCluster(
        node_count=4,
        expert_count=len(experts),
        expert_bytes=MIB // 4,
        disk_mib=28,
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "15s", "retained_rounds": 1},
    )
    for _ in range(2):
        cluster.publish_round(experts, sites=SITES)
    cluster.nodes[0].kill_process()
    assert measure_wait(lambda: "n0 is out of service" in " ".join(cluster.get_status()["problems"]), 60)
    follower = next(node for node in cluster.nodes[1:] if node is not cluster.get_leader())
    follower.kill_process()
    time.sleep(8)
    follower.start_process()
    time.sleep(6)
    try:
        outcome = [cluster.publish_round(experts, sites=SITES, timeout=20) for _ in range(4)]
    except AssertionError as error:
        outcome = error
    status = cluster.get_status()
    assert not isinstance(outcome, AssertionError), (
        f"four rounds give {outcome!r}; versions {status['retained_versions']} are retained, and the stripe counts are "
        f"{[node['stripe_count'] for node in status['nodes']]}"
    )


def test_replacement_waits_for_a_restarting_node_with_space():
    """The only node with space is down for 8 s when `replace_node_after` ends. No version is released."""
    cluster = ApiCluster(
        node_count=6,
        zones=list("aabbcc"),
        expert_count=len(EXPERTS),
        expert_bytes=MIB // 4,
        disk_mib=[100, 100, 27, 27, 27, 27],
        resources={"reserved_disk_bytes": 2 * MIB},
        settings={"replace_node_after": "12s"},
    )
    # A new leader would restart the timer of `replace_node_after`.
    while (leader := cluster.get_leader()) in cluster.nodes[:2]:
        leader.kill_process()
        time.sleep(3)
        leader.start_process()
        assert measure_wait(cluster.is_ready, 30), "the cluster is not ready"
    for _ in range(8):
        cluster.publish_round(EXPERTS)
    initial_versions = cluster.get_status()["retained_versions"]
    cluster.nodes[0].kill_process()
    time.sleep(11)
    cluster.nodes[1].kill_process()
    time.sleep(8)
    cluster.nodes[1].start_process()
    assert measure_wait(lambda: cluster.get_status()["nodes"][0]["stripe_count"] == 0, 40), "n0 is not replaced"
    versions = cluster.get_status()["retained_versions"]
    assert versions == initial_versions, f"of versions {initial_versions}, {versions} remain"
