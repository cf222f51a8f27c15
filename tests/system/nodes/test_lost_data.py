"""Segments and chunks that are deleted or damaged on every replica."""

import json
import time
from pathlib import Path

from system.harness import GATE, MIB, ApiCluster, measure_wait


def test_deleted_segment_takes_no_writes():
    """Regression: after its open segment file is deleted, a node keeps confirming chunks that it writes to the unlinked
    file.

    The node notices the loss, repairs it and is ready. Another node then crashes, and a submission is acknowledged.
    Expected: its chunks are on two disks.
    """
    cluster = ApiCluster()
    damaged_node, crashed_node = cluster.nodes[1:]
    cluster.publish_round(range(8))
    for path in list(damaged_node.data_directory.glob("store/*.chunks")):
        path.unlink()
    time.sleep(18)  # One pass of the scrubber.
    if not damaged_node.is_running():
        damaged_node.start_process()
    assert measure_wait(cluster.is_ready, 30)
    print("blobs that the node has found to be missing:", len(damaged_node.find_log_lines("dropping a corrupt blob")))
    crashed_node.kill_process()
    manifest, chunks = cluster.create_submission("s0", 1, [0])
    assert cluster.send_submission(manifest, chunks).get("status") == "accepted"
    for node in cluster.nodes:
        node.kill_process()
    holders = [
        node.name
        for node in cluster.nodes
        if any(chunks[1] in path.read_bytes() for path in node.data_directory.glob("store/*.chunks"))
    ]
    assert len(holders) >= 2, f"the acknowledged chunk is on the disks of {holders}"


def test_drain_ends_despite_deleted_old_weights():
    """Regression: old weights that are deleted on every running replica are never reported as lost, and block a drain.

    The segments of versions 0 and 1 are deleted. The latest version is intact.
    """

    def is_loss_reported():
        return any("cannot be downloaded or reverted to" in problem for problem in cluster.get_status()["problems"])

    cluster = ApiCluster(expert_count=2, resources={"scrub_bytes_per_second": 64 * MIB})
    cluster.publish_round(range(2))
    time.sleep(1)
    paths = [path for node in cluster.nodes for path in node.data_directory.glob("store/*.weights")]
    for round_count in (4, 0):  # The first restart seals the segments, and the second empties the caches.
        for node in cluster.nodes:
            node.kill_process()
            node.start_process()
        for _ in range(round_count):
            cluster.publish_round(range(2))
    assert measure_wait(cluster.is_ready, 20)
    for path in filter(lambda path: path.exists(), paths):
        path.unlink()
    assert measure_wait(lambda: cluster.get_status()["problems"], 40), "no scrub has found the damage"
    new_node = cluster.create_node()
    new_node.start_process()
    cluster.request_json("cluster", "add-node", new_node.name)
    cluster.request_json("cluster", "drain-node", "n0")
    measure_wait(is_loss_reported, 45)
    assert is_loss_reported(), f"the problems are {cluster.get_status()['problems']}"


def test_lost_stripe_of_old_version_blocks_no_drain_or_round():
    """Regression: one lost stripe of an old version keeps nodes unready and a drain unfinished, and a revert to it
    stops all rounds.

    Each node in turn returns with one stripe of version 0 corrupted, and the next is stopped only once all are ready.
    The latest version is intact, so docs/guarantees.md does not list the fault as not survived. Expected: the drain
    ends, and a revert to version 0 works, is refused or can be undone.
    """
    cluster = ApiCluster(node_count=5, resources={"scrub_bytes_per_second": 64 * MIB})
    for _ in range(6):
        intact_version = cluster.publish_round(range(8))
    time.sleep(1)
    replicas, prefix = [], cluster.initial_weights[3][:16].tobytes()
    for should_corrupt in (False, True):  # The first restart seals the segments, as 64 MiB of further data would.
        for node in cluster.nodes:
            node.kill_process()
            for path in node.data_directory.glob("store/*.weights"):
                if should_corrupt and (offset := path.read_bytes().find(prefix)) >= 0:
                    replicas.append(node)
                    with Path(path).open("r+b") as file:
                        file.seek(offset)
                        file.write(bytes(len(prefix)))
            node.start_process()
            assert measure_wait(cluster.is_ready, 30)
    time.sleep(12)  # One pass of the scrubber.
    cluster.request_json("cluster", "remove-node", replicas[0].name)
    is_drained = bool(measure_wait(lambda: len(cluster.get_status()["nodes"]) == 4 and cluster.is_ready(), 25))
    cluster.nodes.remove(replicas[0])
    cluster.run_command("status", timeout=30)
    print("revert to version 0:", cluster.run_json_command("model", "revert", "--version", 0, timeout=15))
    cluster.submit_deltas("s0", [3])
    exit_status, _ = cluster.run_json_command("model", "revert", "--version", intact_version, timeout=25)
    cluster.run_command("status", timeout=30)
    assert is_drained and exit_status == 0, (
        f"the drain ended with all nodes ready: {is_drained}; exit status of the revert to intact version"
        f" {intact_version}: {exit_status}"
    )


def test_resubmission_uploads_every_lost_chunk():
    """Regression: Runbook MoefedChunksLost: repeating `moefed site submit` exits 0 but uploads only 100 of the lost
    chunks.

    An acknowledged submission of 513 chunks, as many as 25 experts of 40 MB have, loses every copy. The site repeats
    its command.
    """
    cluster = ApiCluster(expert_count=32, init_options=["--stripe-bytes", 4096])
    experts = range(32)
    cluster.write_tensors(
        cluster.directory / "deltas.safetensors",
        {group: cluster.generate_values(1, group) for group in [GATE, *experts]},
    )
    (cluster.directory / "tokens.json").write_text(json.dumps(dict.fromkeys(experts, 70)))
    arguments = [
        "site",
        "submit",
        "--config",
        "sites/s0.toml",
        "--base-version",
        "0",
        "--deltas",
        "deltas.safetensors",
        "--tokens",
        "tokens.json",
    ]
    assert cluster.request_json(*arguments)["status"] == "accepted"
    for node in cluster.nodes:
        node.kill_process()
    for node in cluster.nodes:
        for path in node.data_directory.glob("store/*.chunks"):
            path.unlink()
        node.start_process()
    assert cluster.execute_action("close_round", round=1)[0] == 200
    assert measure_wait(lambda: any("MoefedChunksLost" in problem for problem in cluster.get_status()["problems"]), 30)
    time.sleep(3)
    print("repeated `site submit`:", cluster.request_json(*arguments)["status"])
    seconds = measure_wait(lambda: cluster.get_version() >= 1, 25)
    cluster.run_command("status", timeout=30)
    assert seconds is not None, f"seconds from the repeated command until the publication: {seconds}"
