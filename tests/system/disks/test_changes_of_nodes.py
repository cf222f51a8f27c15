"""Changes of nodes."""

import shutil
import subprocess
import time

from system.harness.small_submissions import (
    EXPERT_COUNT,
    WIDTH,
    start_small_cluster,
    submit_experts,
)


def submit_round(cluster, version):
    return submit_experts(
        cluster, "s0", version, experts=range(EXPERT_COUNT), options=["--encoding", "quantized", "--timeout", "40s"]
    )


def test_move_to_full_node_is_aborted():
    """Regression: a move onto a node without space is never aborted, so the loss of one replica blocks submissions.

    A fourth node, whose disk is too small, is added to three healthy ones. Its moves cannot complete. One of the
    original nodes then crashes, so every stripe still has two healthy replicas of three. Expected: submissions are
    acknowledged.
    """
    cluster = start_small_cluster(row_count=4096, disk_mib=200, resources={"reserved_disk_bytes": 16 << 20})
    for version in range(2):
        assert submit_round(cluster, version)["status"] == "accepted"
        cluster.request_json("round", "close")
    cluster.create_node(disk_mib=8).start_process()
    cluster.request_json("cluster", "add-node", "n3")
    time.sleep(10)
    stripe_replicas = cluster.get_json("/v1/cluster")["stripe_replicas"]
    print(f"n3 is a replica of {sum(3 in replicas for replicas in stripe_replicas)} of {len(stripe_replicas)} stripes")
    assert submit_round(cluster, 2)["status"] == "accepted"
    cluster.request_json("round", "close")
    cluster.stop_nodes("n1")
    receipt = submit_round(cluster, 3)
    assert receipt.get("status") == "accepted", f"the submission failed: {receipt}"


ROW_COUNT, ROUND_COUNT, RESERVED_BYTES = 8192, 17, 24 << 20
MODEL_BYTES = EXPERT_COUNT * ROW_COUNT * WIDTH * 4


def select_experts(version):
    """Experts 0 to 4 are trained in every round, expert 5 once, and the others never."""
    return [0, 1, 2, 3, 4] + [5] * (version == 10)


def describe_disks(cluster):
    usages = [shutil.disk_usage(node.disk) for node in cluster.nodes if node.process]
    return (
        f"free MiB {[round(usage.free / 2**20, 1) for usage in usages]} of {usages[0].total >> 20}, "
        f"retained versions {cluster.get_json('/v1/status')['retained_versions']}"
    )


def test_round_is_published_after_replacement_on_nearly_full_disks():
    """Regression: replacing a dead node fills the other disks completely, and the cluster never frees that space.

    Four nodes have disks that are about 80% full, and the status shows no problem. A submission is acknowledged, and
    one node dies. After `replace_node_after`, the moves consume `reserved_disk_bytes` too. The leader releases the old
    versions, but compaction has no space for its copies, so no segment is deleted. No version is pinned. Expected: the
    round publishes. It needs `unshare` and tmpfs mounts.
    """

    def submit_round(cluster, version):
        receipt = submit_experts(
            cluster, "s0", version, experts=select_experts(version), options=["--encoding", "quantized"]
        )
        assert receipt.get("status") == "accepted", f"receipt is {receipt}, expected the status accepted"

    cluster = start_small_cluster(
        node_count=4,
        row_count=ROW_COUNT,
        disk_mib=2000,
        resources={"reserved_disk_bytes": RESERVED_BYTES},
        settings={"retained_rounds": 16, "replace_node_after": "5s"},
    )
    for version in range(ROUND_COUNT):
        submit_round(cluster, version)
        cluster.request_json("round", "close")
    time.sleep(2)
    disk_bytes = (
        max(shutil.disk_usage(path).used for path in [node.disk for node in cluster.nodes])
        + RESERVED_BYTES
        + MODEL_BYTES
    )
    for path in [node.disk for node in cluster.nodes]:
        subprocess.run(["mount", "-o", f"remount,size={disk_bytes}", path], check=True)
    submit_round(cluster, ROUND_COUNT)
    time.sleep(1)
    print(f"before the failure: {describe_disks(cluster)}, problems {cluster.get_json('/v1/status')['problems']}")
    cluster.stop_nodes("n3")
    time.sleep(15)
    exit_status, output = cluster.run_json_command("--timeout", "60s", "round", "close", timeout=100)
    print(f"after round close: {describe_disks(cluster)}")
    assert not exit_status, f"the acknowledged round is not published after 60 s: {str(output)[:400]}"
