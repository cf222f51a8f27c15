"""Pending submissions that take disk space and make little or no progress."""

import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from system.harness import MIB, ApiCluster, compute_submission_id, create_directory, measure_wait

EXPERT_COUNT = 8


def test_abandoned_uploads_of_one_site_cost_no_version():
    """A site begins its four permitted submissions, and sends one chunk of each."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=EXPERT_COUNT,
        expert_bytes=MIB,
        disk_mib=60,
        resources={"reserved_disk_bytes": MIB},
    )
    for _ in range(4):
        version = cluster.publish_round([0])
    versions_before = cluster.get_status()["retained_versions"]
    for base_version in [version - 1, version] * 2:
        manifest, chunks = cluster.create_submission("s1", base_version, range(EXPERT_COUNT))
        status, _ = cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, timeout=0)
        if status == 200:
            path = f"/v1/submissions/{compute_submission_id(manifest)}/chunks/0"
            assert cluster.request_with_retry("PUT", path, "s1", chunks[0])[0] == 204
        time.sleep(1)
    free_mib = [node.get_free_bytes() // MIB for node in cluster.nodes]

    receipt = cluster.submit_deltas("s2", range(6), timeout=20)
    versions_after = cluster.get_status()["retained_versions"]
    assert versions_after == versions_before, (
        f"with {free_mib} of 60 MiB free, the retained versions went from {versions_before} to {versions_after}, "
        f"and another site's 6 MiB got {receipt.get('status', receipt)}"
    )


EXPERTS = range(4)


def test_abandoned_upload_yields_to_a_publication_before_old_versions():
    """A site uploads 8 MiB and crashes. Another program then takes the free space, and the round closes."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=32,
        expert_bytes=MIB // 4,
        disk_mib=100,
        resources={"reserved_disk_bytes": 8 * MIB},
    )
    for _ in range(12):
        cluster.publish_round(EXPERTS)
    round_number = cluster.submit_deltas("s0", range(12))["round"]
    assert cluster.send_submission(*cluster.create_submission("s1", 12, range(32)), should_commit=False) == {}
    time.sleep(12)
    initial_versions = cluster.get_status()["retained_versions"]
    # The nodes compact their segments after each step.
    for index, free_mib in enumerate([10, 1]):
        for node in cluster.nodes:
            (node.disk / f"other-file-{index}").write_bytes(bytes(node.get_free_bytes() - free_mib * MIB))
        time.sleep(2)
    assert cluster.execute_action("close_round", round=round_number)[0] == 200
    assert measure_wait(lambda: cluster.get_version() == round_number, 25), "the round is not published"
    pending_count = cluster.request_with_retry("GET", "/v1/round")[1]["pending_count"]
    releases = [line for node in cluster.nodes for line in node.find_log_lines("released_version_count")]
    assert releases and all("released_version_count=0" in line for line in releases), (
        f"the retained versions went from {initial_versions} to {cluster.get_status()['retained_versions']}, "
        f"and {pending_count} abandoned upload remains"
    )


def test_stalled_begins_defer_no_punctual_site():
    """Shortly before the deadline, one site reserves the remaining space with four begins."""
    EXPERT_COUNT, period_seconds = 8, 15

    cluster = ApiCluster(
        expert_count=EXPERT_COUNT, expert_bytes=MIB, disk_mib=60, resources={"reserved_disk_bytes": MIB}
    )
    for _ in range(3):
        cluster.publish_round([0], timeout=120)
    cluster.request_json("settings", "set", "--round-duration", f"{period_seconds}s")
    version = cluster.publish_round([0], timeout=120)
    deadline = time.monotonic() + period_seconds
    submission = cluster.create_submission("s2", version, range(EXPERT_COUNT))
    cluster.submit_deltas("s0", [0])
    for index, base_version in enumerate([version - 1, version] * 2):
        time.sleep(max(0, deadline - 8 + index - time.monotonic()))
        manifest, _ = cluster.create_submission("s1", base_version, range(EXPERT_COUNT))
        cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, timeout=0)
    time.sleep(max(0, deadline - 4 - time.monotonic()))
    begin_status, _ = cluster.request_with_retry("POST", "/v1/submissions", "s2", submission[0], timeout=0)
    receipt = cluster.send_submission(*submission)
    assert begin_status != 507 or receipt.get("status") != "deferred", (
        f"the punctual site's begin got HTTP {begin_status}, and its submission {receipt.get('status', receipt)}"
    )


UPLOAD_SECONDS = 14


def test_slow_uploads_keep_their_leases():
    """The disks have space for one submission beside the history, and the chunks of two sites take 14 s."""
    experts, part_count = range(4), 50

    def upload_slowly(site, path, data):
        def generate_parts():
            for index in range(part_count):
                time.sleep(UPLOAD_SECONDS / part_count)
                yield data[len(data) * index // part_count : len(data) * (index + 1) // part_count]

        connection = http.client.HTTPSConnection("127.0.0.1", cluster.nodes[0].api_port, context=cluster.tls_context)
        headers = {"Authorization": "Bearer " + cluster.tokens[site], "Content-Length": str(len(data))}
        connection.request("PUT", path, generate_parts(), headers)
        response = connection.getresponse()
        return response.status, response.read()[:120]

    def run_site(site):
        manifest, chunks = cluster.create_submission(site, version, experts)
        path = f"/v1/submissions/{compute_submission_id(manifest)}"
        while site not in receipts:
            status, state = cluster.request_with_retry("POST", "/v1/submissions", site, manifest, timeout=0)
            if status != 200:
                time.sleep(0.5)
                continue
            with ThreadPoolExecutor(len(chunks)) as pool:
                stripes = state["missing_stripes"]
                answers = set(pool.map(lambda it: upload_slowly(site, f"{path}/chunks/{it}", chunks[it]), stripes))
            status, state = cluster.request_with_retry("POST", f"{path}/commit?base_version={version}", site, timeout=2)
            print(f"{time.monotonic() - start_time:.0f} s, {site}: chunks {answers}, commit {status}")
            if "receipt" in state:
                receipts[site] = state["receipt"]["status"]

    directory = create_directory()
    cluster = ApiCluster(
        directory=directory, expert_count=4, expert_bytes=MIB, disk_mib=60, resources={"reserved_disk_bytes": MIB}
    )
    for _ in range(3):
        version = cluster.publish_round(experts)
    time.sleep(1)
    for _ in range(2):  # The first file makes the store compact its segments.
        for node in cluster.nodes:
            with (node.disk / "other-file").open("ab") as file:
                file.write(bytes(max(0, node.get_free_bytes() - 9 * MIB - MIB // 2)))
        time.sleep(1.5)
    receipts, start_time = {}, time.monotonic()
    for site in ("s1", "s2"):
        threading.Thread(target=run_site, args=[site], daemon=True).start()
        time.sleep(1)
    measure_wait(lambda: len(receipts) == 2, 42)
    assert len(receipts) >= 2, (
        f"receipts after {time.monotonic() - start_time:.0f} s: {receipts}; "
        f"{sum(len(node.find_log_lines('evicted_upload_count=1')) for node in cluster.nodes)} evictions; "
        f"retained versions: {cluster.get_status()['retained_versions']}"
    )


def test_slow_uploads_of_one_site_cost_no_version():
    """A site begins its four permitted submissions, and sends one chunk of each every two seconds."""

    def upload_chunks_slowly(manifest, chunks):
        path = f"/v1/submissions/{compute_submission_id(manifest)}/chunks"
        for stripe, chunk in chunks.items():
            cluster.request_with_retry("PUT", f"{path}/{stripe}", "s1", chunk)
            time.sleep(2)

    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=EXPERT_COUNT,
        expert_bytes=MIB,
        init_options=["--stripe-bytes", 65536],
        disk_mib=60,
        resources={"reserved_disk_bytes": MIB},
    )
    for _ in range(4):
        version = cluster.publish_round([0], timeout=120)
    versions_before = cluster.get_status()["retained_versions"]
    for base_version in [version - 1, version] * 2:
        manifest, chunks = cluster.create_submission("s1", base_version, range(EXPERT_COUNT))
        print("begin:", cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, timeout=0)[0])
        threading.Thread(target=upload_chunks_slowly, args=(manifest, chunks), daemon=True).start()
        time.sleep(1.5)  # The nodes report each reservation before the next begin.

    receipt = cluster.submit_deltas("s2", range(6), timeout=25)
    free_mib = [node.get_free_bytes() // MIB for node in cluster.nodes]
    versions_after = cluster.get_status()["retained_versions"]
    assert versions_after == versions_before, (
        f"with {free_mib} of 60 MiB free, the retained versions went from {versions_before} to {versions_after}, "
        f"and another site's 6 MiB got {receipt.get('status', receipt)}"
    )


def test_stalled_begins_of_one_site_cost_no_version():
    """A site begins its four permitted submissions, and sends no chunk."""
    directory = create_directory()
    cluster = ApiCluster(
        directory=directory,
        expert_count=EXPERT_COUNT,
        expert_bytes=MIB,
        disk_mib=60,
        resources={"reserved_disk_bytes": MIB},
    )
    for _ in range(4):
        version = cluster.publish_round([0])
    versions_before = cluster.get_status()["retained_versions"]
    for base_version in [version - 1, version] * 2:
        manifest, _ = cluster.create_submission("s1", base_version, range(EXPERT_COUNT))
        print("stalled begin:", cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, timeout=0)[0])
        time.sleep(1.5)  # Longer than the burst of D2.
    free_mib = [node.get_free_bytes() // MIB for node in cluster.nodes]

    receipt = cluster.submit_deltas("s2", range(6), timeout=15)
    versions_after = cluster.get_status()["retained_versions"]
    assert versions_after == versions_before, (
        f"with {free_mib} of 60 MiB free, the retained versions went from {versions_before} to {versions_after}, "
        f"and another site's 6 MiB got {receipt.get('status', receipt)}"
    )
