"""A round whose submissions began on the previous release, which keeps chunk hashes in the ledger, and on this one."""

import shutil

import numpy as np
import pytest

from system.harness import BINARY, ApiCluster, Cluster, compute_submission_id, measure_wait, wait_until

EXPERTS = list(range(8))


def start_mixed_round(previous_binary):
    """Round 2 has a submission from before the upgrade, one that spans it and one from after it."""
    cluster = ApiCluster(binary=previous_binary, node_count=5)
    cluster.publish_round(EXPERTS)
    assert cluster.submit_deltas("s0", EXPERTS)["round"] == 2
    manifest, chunks = cluster.create_submission("s1", 1, EXPERTS)
    assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest)[0] == 200
    for stripe in list(chunks)[::2]:
        path = f"/v1/submissions/{compute_submission_id(manifest)}/chunks/{stripe}"
        assert cluster.request_with_retry("PUT", path, "s1", chunks[stripe])[0] == 204
    cluster.upgrade_nodes()
    assert cluster.send_submission(manifest, chunks)["round"] == 2
    assert cluster.submit_deltas("s2", EXPERTS)["round"] == 2
    return cluster


def test_round_that_spans_an_upgrade_publishes_without_two_nodes_and_passes_both_audits(previous_binary):
    cluster = start_mixed_round(previous_binary)
    cluster.wait_until_ready()
    cluster.stop_nodes("n1", "n2")
    assert cluster.publish_round(EXPERTS, ["s3"]) == 2
    assert cluster.verify_versions() == []
    for submission_id, (manifest, _) in cluster.acknowledged.items():
        assert cluster.get_json(f"/v1/submissions/{submission_id}/manifest", "auditor")["chunks"] == manifest["chunks"]
    for index, binary in enumerate([BINARY, previous_binary]):
        assert cluster.request_json("audit", "--version", 1, binary=binary)["matches"]
        audit = cluster.request_json("audit", "--version", 2, "--export", f"export-{index}", binary=binary)
        assert audit["matches"] and len(audit["submission_ids"]) == 4
    exports = [{it.name: it.read_bytes() for it in cluster.directory.glob(f"export-{index}/*.f32")} for index in (0, 1)]
    assert exports[0] and exports[0] == exports[1]


def test_round_that_spans_an_upgrade_survives_a_revert_and_a_restore(previous_binary):
    cluster = start_mixed_round(previous_binary)
    expected_weights = cluster.export_model(1)
    version = cluster.request_json("model", "revert", "--version", 1)["version"]
    assert version == 3 and cluster.verify_versions() == []
    assert cluster.request_json("audit", "--version", 2)["matches"]
    assert cluster.submit_deltas("s0", EXPERTS)["round"] == 4
    cluster.request_json("backup", "create", "backup")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    weights = cluster.export_model(cluster.get_version())
    assert all(np.array_equal(weights[name], expected_weights[name]) for name in expected_weights)
    assert cluster.request_json("audit", "--version", cluster.publish_round(EXPERTS, ["s1", "s2"]))["matches"]


@pytest.mark.parametrize("has_lists", [True, False])
@pytest.mark.parametrize("release", ["previous", "current"])
def test_site_sends_lost_chunks_again(previous_binary, release, has_lists):
    """If the chunks' hashes are lost too, a site of the previous release keeps its spool and repeats `site submit`."""
    cluster, binary = Cluster(), previous_binary if release == "previous" else BINARY
    assert cluster.sync_and_submit(0, binary=binary).json["status"] == "accepted"
    wait_until(lambda: all(list(node.data_directory.glob("chunk-lists/*")) for node in cluster.nodes))
    cluster.stop_nodes()
    for node in cluster.nodes:
        for path in node.data_directory.glob("store/*.chunks"):
            path.unlink()
        if not has_lists:
            shutil.rmtree(node.data_directory / "chunk-lists")
    cluster.start_nodes()
    close = cluster.start_command("round", "close", "--timeout", "120s")
    wait_until(lambda: any("s0" in problem for problem in cluster.get_status().get("problems", [])))

    def is_published_after_sync():
        result = cluster.sync_site(0, "--timeout", "10s", binary=binary)
        assert result.returncode == 0, result.text
        return result.json["version"] == 1

    if release == "previous" and not has_lists and not measure_wait(is_published_after_sync, 3):
        assert cluster.sync_and_submit(0, binary=binary).json["status"] == "accepted"
    wait_until(is_published_after_sync)
    assert close.wait() == 0
    assert all(np.all(tensor == 0.125) for tensor in cluster.export_model(1).values())
