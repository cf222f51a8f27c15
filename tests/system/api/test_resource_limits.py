"""One client cannot exhaust a node's memory, disk or processors."""

import contextlib
import os
import socket
import ssl
import struct
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import h2.connection
import h2.events
import h2.settings
import numpy as np
import psutil

from system.harness import encode_raw, measure_wait
from system.harness.direct_cluster import DirectCluster, Submission

CONNECTION_COUNT, STREAM_COUNT, MAX_RESIDENT_MEGABYTES = 200, 256, 1500


def get_resident_megabytes(node):
    return psutil.Process(node.process.pid).memory_info().rss >> 20


def send_requests(cluster):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    context.set_alpn_protocols(["h2"])
    stream = context.wrap_socket(
        socket.create_connection(("127.0.0.1", cluster.nodes[0].api_port), 5), server_hostname="127.0.0.1"
    )
    connection = h2.connection.H2Connection()
    connection.initiate_connection()
    connection.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 0})
    connection.increment_flow_control_window(1 << 30)
    headers = [(":method", "GET"), (":scheme", "https"), (":authority", "127.0.0.1"), (":path", "/v1/openapi.json")]
    for index in range(STREAM_COUNT):
        connection.send_headers(2 * index + 1, headers, end_stream=True)
    stream.sendall(connection.data_to_send())
    final_events, response_count = (
        (h2.events.ResponseReceived, h2.events.StreamReset),
        0,
    )
    while response_count < STREAM_COUNT and (data := stream.recv(1 << 16)):
        response_count += sum(isinstance(event, final_events) for event in connection.receive_data(data))
    stream.sendall(connection.data_to_send())
    return stream


def test_unread_responses_stay_within_memory_limit():
    """Regression: Unread responses must count against a node's buffer memory (288 MiB), and a node needs at most 1.5 GB
    beyond its sums.

    An HTTP/2 client without a token requests `/v1/openapi.json` on 256 streams of each connection, and grants no stream
    window. Each response is a separate buffer outside every budget.
    """
    cluster = DirectCluster()
    with contextlib.ExitStack() as streams:
        initial_megabytes, start_time = get_resident_megabytes(cluster.nodes[0]), time.monotonic()
        for connection_count in range(1, CONNECTION_COUNT + 1):  # noqa: B007
            with contextlib.suppress(OSError):
                streams.enter_context(send_requests(cluster))
            megabytes = get_resident_megabytes(cluster.nodes[0])
            if megabytes > MAX_RESIDENT_MEGABYTES or cluster.list_exited_nodes() or time.monotonic() - start_time > 100:
                break
        print(
            f"{initial_megabytes} MB before, {megabytes} MB after {connection_count} connections and"
            f" {time.monotonic() - start_time:.0f} s;",
            "exited nodes:",
            cluster.list_exited_nodes(),
        )
        assert megabytes <= MAX_RESIDENT_MEGABYTES and not cluster.list_exited_nodes()


PERIOD_SECONDS, ROUND_COUNT, COPY_COUNT, MAX_CLOSE_DELAY_MS = 8, 4, 1000, 1000


def encode_invalid_chunk(parameter_count):
    zero_count, exact_values = parameter_count - 1, encode_raw([np.nan])
    block_count = -(-zero_count // 65535)
    body = b"".join(
        struct.pack("<HH", zero_count * (index + 1) // block_count - zero_count * index // block_count, 0)
        for index in range(block_count)
    )
    body += struct.pack("<HHI", 1, 0xFFFF, len(exact_values)) + exact_values
    header = struct.pack("<BBI", 1, 6, parameter_count)
    return header + struct.pack("<I", zlib.crc32(header + body)) + body


def repeat_chunks(cluster, stop, latest_version, sent_sizes):
    chunks = {
        stripe: encode_invalid_chunk(end - start)
        for stripe, (group, start, end) in enumerate(cluster.stripes)
        if group <= 0
    }
    for _ in range(120):
        submission = Submission(cluster, "s0", latest_version[0], {0: 10}, chunks)
        for _ in range(COPY_COUNT):
            cluster.request_once("PUT", f"/v1/early-chunks/{submission.manifest['nonce']}/1", "s0", chunks[1])
            sent_sizes.append(len(chunks[1]))
        submission.send_begin()
        if stop.wait(0.7):
            return


def test_flood_of_small_chunks_delays_no_round():
    """Regression: a site that floods exhausts only its own share, and cannot delay a healthy cluster's round.

    One site sends many copies of an 80-byte quantized chunk whose last delta is NaN, as early chunks, and then begins.
    Each replica decodes, adds and subtracts 2 MiB for each copy.
    """
    # The three nodes share three cores on any machine.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
    cluster = DirectCluster(
        site_count=4, expert_count=4, expert_row_count=32768, settings={"round_duration": f"{PERIOD_SECONDS}s"}
    )
    stop, latest_version, sent_sizes, delays_ms, start_time = threading.Event(), [0], [], [], time.monotonic()
    thread = threading.Thread(target=repeat_chunks, args=(cluster, stop, latest_version, sent_sizes))
    thread.start()
    try:
        for version in range(ROUND_COUNT):
            schedule = cluster.get_json_once("/v1/round", "s1").get("schedule")
            for site in cluster.sites[1:]:
                assert cluster.prepare_submission(site, version, {1: 10}).submit_all(1).get("status") == "accepted"
            latest_version[0] = cluster.get_json_once(f"/v1/round?min_version={version + 1}&wait_ms=18000")["version"]
            record = cluster.get_json_once(f"/v1/rounds/{version + 1}")
            delays_ms.append(record["closed_at_ms"] - record["due_at_ms"])
            print(f"round {version + 1}: schedule={schedule}, closed {delays_ms[-1]} ms late")
    finally:
        stop.set()
        thread.join()
    print(f"the faulty site's chunks: {sum(sent_sizes) / (time.monotonic() - start_time) / 1000:.0f} KB/s")
    assert sum(delay_ms > MAX_CLOSE_DELAY_MS for delay_ms in delays_ms) < 2


DISK_MEGABYTES, REQUEST_COUNT, TRAINED_EXPERTS = 500, 2500, range(7)


def request_downloads(cluster, node, weights_hashes):
    for index in range(REQUEST_COUNT):
        offset = index % len(weights_hashes)
        stripe, weights_hash = len(cluster.stripes) - len(weights_hashes) + offset, weights_hashes[offset]
        query = f"held={weights_hash}&held_precision=4&precision={index}"
        cluster.request_once("GET", f"/v1/weights/{stripe}/{weights_hash}?{query}", "s0", node=node)


def submit_with_retries(cluster, site, base_version):
    submission = cluster.prepare_submission(site, base_version, dict.fromkeys(TRAINED_EXPERTS, 10))
    measure_wait(lambda: "status" in submission.submit_all(), 6, 0.5)
    result = submission.submit_all()
    return result.get("status", result.get("http_status"))


def test_stored_downloads_take_no_space_from_submissions():
    """Regression: one site's download requests must not take the disk space of the other sites' submissions, or release
    old versions.

    Each distinct `precision` is a distinct stored download, which stays until its stripe changes. The site requests the
    stripes of an expert that nobody trains. Each node gets a 500 MB tmpfs.
    """
    cluster = DirectCluster(
        disk_mib=DISK_MEGABYTES, site_count=7, expert_row_count=8192, resources={"reserved_disk_bytes": 16 << 20}
    )
    for version in range(3):
        assert cluster.prepare_submission("s1", version, {0: 10}).submit_all()["status"] == "accepted"
        assert cluster.close_round() == version + 1
    weights_hashes = cluster.get_json_once("/v1/versions/latest", "s0")["experts"]["7"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: request_downloads(cluster, node, weights_hashes), range(len(cluster.nodes))))
    results = []
    for version in (3, 4):
        sizes = [
            sum(path.stat().st_size for path in cluster.nodes[node].data_directory.rglob("*.downloads")) >> 20
            for node in range(3)
        ]
        round_results = [submit_with_retries(cluster, site, version) for site in cluster.sites[1:]]
        print(f"round {version + 1}: stored downloads {sizes} MB, submissions {round_results}")
        results += round_results
        if "accepted" not in round_results:
            break
        cluster.close_round()
    version_status = cluster.request_once("GET", "/v1/versions/0")[0]
    print("GET /v1/versions/0:", version_status)
    assert set(results) == {"accepted"} and version_status == 200
