"""Interrupted and repeated syncs, their cache and their output."""

import signal
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

import moefed
from system.harness import Cluster, create_random_tensors, wait_until

SHAPE = (512, 512)


def test_cached_expert_has_one_version_after_interrupted_download():
    """Regression: after an interrupted download, a cached expert is a mixture of two versions' stripes.

    `Snapshot.read_cached_expert`, with which the PyTorch loop loads every expert outside its working set, returns that
    mixture instead of the newest version in the cache.
    """
    cluster = Cluster(
        create_random_tensors(0, scale=0.02, shape=SHAPE), init_options=["--stripe-bytes", 65536], site_count=2
    )
    cluster.sync_site(0, check=True)
    cluster.submit_files(1, 0, create_random_tensors(1, [0], shape=SHAPE), {0: 100}, check=True)
    versions = [
        cluster.export_model(version, "--dtype", "f32")["experts.0.w"].copy() for version in (0, cluster.close_round())
    ]
    cluster.sync_site(0, "--experts", "", check=True)
    cache_directory = cluster.get_state_directory(0) / "cache-1"
    initial_paths = set(cache_directory.iterdir())
    process = cluster.start_command(
        "site", "sync", "--config", cluster.get_kit(0), "--output", "s0.safetensors", "--downlink-mbps", 1
    )
    wait_until(lambda: len(set(cache_directory.iterdir()) - initial_paths) >= 4, interval=0.02)
    process.terminate()
    process.wait()
    with moefed.Site(cluster.get_kit(0)) as site:
        weights = site.sync([]).read_cached_expert(0)["experts.0.w"]
    shares = [float(np.mean(weights == version)) for version in versions]
    assert max(shares) >= 1, f"expert 0 is {shares[0]:.0%} version 0 and {shares[1]:.0%} version 1"


def test_interrupted_sync_leaves_no_hidden_file():
    """Regression: each `site sync` that is interrupted while it writes --output leaves a hidden file of up to the
    model's size, for ever.

    The signals are SIGINT, SIGTERM and SIGKILL, and a complete sync follows.
    """
    cluster = Cluster(create_random_tensors(0, shape=(4096, 2048)), site_count=2)
    cluster.sync_site(0, check=True)
    (directory := cluster.directory / "output").mkdir()
    arguments = ["site", "sync", "--config", cluster.get_kit(0), "--output", directory / "model.safetensors"]
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
        names, process = {path.name for path in directory.iterdir()}, cluster.start_command(*arguments)
        while process.poll() is None and not {path.name for path in directory.iterdir()} - names:
            pass
        time.sleep(0.02)
        process.send_signal(signal_number)
        process.wait()
    cluster.run_command(*arguments, check=True)
    sizes = {path.name: path.stat().st_blocks * 512 for path in directory.iterdir() if path.name != "model.safetensors"}
    assert not sizes, f"other files beside the output, with their bytes: {sizes}"


def test_sync_resends_lost_chunk_of_open_round():
    """Regression: `site sync` does not resend a chunk that the cluster reports as lost, unless the round has already
    closed.

    One chunk of an acknowledged submission is overwritten on every replica. The site syncs once and goes offline, and
    the round cannot publish.
    """
    cluster, deltas = (
        Cluster(create_random_tensors(0, shape=SHAPE), site_count=2),
        create_random_tensors(1, [0], shape=SHAPE),
    )
    cluster.sync_site(0, check=True)
    cluster.submit_files(0, 0, deltas, {0: 100}, "--encoding", "raw", check=True)
    time.sleep(1)
    cluster.stop_nodes()
    marker = deltas["experts.0.w"][3, :8].tobytes()
    for path in (cluster.directory / "data").rglob("*"):
        if path.is_file() and (offset := path.read_bytes().find(marker)) >= 0:
            with Path(path).open("r+b") as file:
                file.seek(offset), file.write(bytes(len(marker)))
    cluster.start_nodes()
    wait_until(lambda: "MoefedChunksLost" in cluster.run_command("status").text, 60, interval=0.02)
    time.sleep(3)
    cluster.sync_site(0, check=True)
    cluster.run_command("round", "close", "--timeout", "10s")
    time.sleep(3)
    version = cluster.sync_site(1, check=True).json["version"]
    assert version == 1, f"after the site's sync and the close, the latest version is {version}, expected 1"


def test_snapshot_keeps_its_weights_after_format_switch():
    """Regression: a quantized `Snapshot` silently returns other weights after an f32 sync and another quantized one.

    A delta against its second read therefore includes the copy's rounding error. An `InvalidInputError` from the second
    read also passes.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02, shape=(256, 256)), site_count=2)
    cluster.submit_files(1, 0, create_random_tensors(1, [0], shape=(256, 256)), {0: 100}, check=True)
    cluster.close_round()
    with moefed.Site(cluster.get_kit(0), weights_format="quantized") as site:
        snapshot = site.sync([0])
        first_weights = snapshot.read_expert(0)["experts.0.w"]
        site.sync([0], weights_format="f32")
        site.sync([0])
        try:
            difference = (snapshot.read_expert(0)["experts.0.w"] - first_weights).std()
        except moefed.InvalidInputError:
            difference = 0
    assert difference <= 0, f"two reads of one snapshot differ by {difference / 1e-3:.0%} of a round's update"


def test_sync_leaves_no_stale_target_of_output_link():
    """Regression: `site sync --output LINK` replaces a symbolic link, and its target silently keeps the older version.

    A refusal also passes.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    target_path, link_path = cluster.directory / "s0.safetensors", cluster.directory / "link.safetensors"
    cluster.sync_site(0, check=True)
    link_path.symlink_to(target_path)
    cluster.submit_files(0, 0, create_random_tensors(1, [0]), {0: 100}, check=True)
    expected = cluster.export_model(cluster.close_round(), "--dtype", "f32")["experts.0.w"]
    output_path = link_path
    result = cluster.run_command("site", "sync", "--config", cluster.get_kit(0), "--output", output_path)
    is_current = np.array_equal(load_file(target_path)["experts.0.w"], expected)
    assert result.returncode != 0 or is_current, (
        f"sync exited with {result.returncode}; target has version 1: {is_current}; link exists:"
        f" {link_path.is_symlink()}"
    )
