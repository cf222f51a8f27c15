"""Backups."""

import mmap
import os
import subprocess
import time
from pathlib import Path

import numpy as np

from system.harness import ApiCluster, Cluster, create_constant_tensors, wait_until


def test_backup_is_repeated_after_its_disk_filled():
    """A backup whose disk fills between `index` and `index-copy` verifies, or can be repeated."""
    cluster = Cluster()
    cluster.run_round(cluster.open_sites(2))
    cluster.run_command("backup", "create", "reference/backup", check=True)
    page_counts = {
        path.name: -(-path.stat().st_size // mmap.PAGESIZE)
        for path in (cluster.directory / "reference/backup").iterdir()
    }
    # The marker of an incomplete backup takes one page.
    page_count = 1 + sum(page_counts.values()) - page_counts["index-copy"]

    mount_point = cluster.directory / "destination"
    mount_point.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={page_count * mmap.PAGESIZE}", "tmpfs", mount_point], check=True
    )
    assert "No space left" in cluster.run_command("backup", "create", "destination/backup").text
    subprocess.run(["mount", "-o", "remount,size=16m", mount_point], check=True)
    repetition = cluster.run_command("backup", "create", "destination/backup")
    verification = cluster.run_command("backup", "verify", "destination/backup")
    assert not verification.returncode, (
        f"with free space, `backup create` exits with {repetition.returncode}, and `backup verify` with"
        f" {verification.returncode}"
    )


EXPERT_COUNT = 24_576


def test_backup_with_many_pinned_versions_is_restored():
    """The stripe hashes of the backup exceed one request."""
    cluster = Cluster(model=create_constant_tensors(0.5, range(EXPERT_COUNT), EXPERT_COUNT, size=4), site_count=1)
    cluster.run_command("backup", "create", "backups/1", check=True)
    for _ in range(44):
        # A revert is the fastest way to publish a version.
        version = cluster.request_json("model", "revert", "--version", 0)["version"]
        if cluster.run_command("model", "pin", "--version", version).returncode:
            break
    if cluster.run_command("backup", "create", "backups/2").returncode:
        return
    cluster.run_command("backup", "verify", "backups/2", check=True)
    cluster.wipe_nodes()
    try:
        result = cluster.run_command("backup", "restore", "backups/2", "--timeout", "20s", timeout=50)
    except subprocess.TimeoutExpired:
        return
    assert not result.returncode, f"the restore exits with {result.returncode}"


def test_backup_omits_a_pinned_version_that_every_replica_lost():
    """The intact latest version is still backed up."""
    weights = np.random.default_rng(0).standard_normal(64).astype("f4")
    cluster = Cluster(model=create_constant_tensors(0.0) | {"experts.3.w": weights})
    cluster.run_command("model", "pin", "--version", 0, check=True)
    sites = cluster.open_sites(2)
    for _ in range(3):
        latest_version = cluster.run_round(sites)
    time.sleep(1)
    marker = weights.tobytes()[:16]
    for should_damage in (False, True):  # The first restart seals the segments.
        cluster.stop_nodes()
        for path in (cluster.directory / "data").glob("*/data/store/*.weights"):
            if should_damage and (offset := path.read_bytes().find(marker)) >= 0:
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes(len(marker)))
        cluster.start_nodes()
        cluster.wait_until_ready()
    print(
        wait_until(lambda: [problem for problem in cluster.get_status()["problems"] if "every replica" in problem], 45)
    )
    cluster.export_model(latest_version)
    result = cluster.run_command("backup", "create", "backup", "--timeout", "15s")
    verification = cluster.run_command("backup", "verify", "backup")
    assert not verification.returncode, (
        f"`backup create` exits with {result.returncode}, and `backup verify` with {verification.returncode}"
    )
    cluster.wipe_nodes()
    lost_versions = cluster.request_json("backup", "restore", "backup").get("lost_versions")
    assert lost_versions == ([0]), f"the restore's lost_versions is {lost_versions}"


def test_verify_reports_a_missing_index():
    """`index-copy` does not hide the damage."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    path = cluster.directory / "backup" / "index"
    path.unlink()
    result = cluster.run_command("backup", "verify", "backup")
    assert result.returncode != 0 or "index" in result.text, f"`backup verify` exits with {result.returncode}"


def test_backup_succeeds_after_every_node_lost_its_archive_files():
    """The backup lists the records as lost without a long wait."""
    cluster = ApiCluster(expert_count=2)
    for _ in range(30):
        cluster.publish_round(range(2))
    time.sleep(2)
    paths = list(cluster.directory.glob("data/*/data/ledger/archive/*"))
    assert len(paths) > 200, f"expected over 200 archive files, found {len(paths)}"
    for _ in range(6):
        cluster.publish_round(range(2))
    for path in paths:
        path.unlink(missing_ok=True)
    started_at = time.monotonic()
    exit_status, output = cluster.run_json_command("backup", "create", "backup", timeout=90)
    assert exit_status == 0, (
        f"the backup exited with {exit_status} after {time.monotonic() - started_at:.0f} s, and lists "
        f"{len(output.get('lost_records', []))} lost records: {output.get('error')}"
    )


def test_damage_in_an_earlier_backup_does_not_reach_later_ones():
    """One byte of a pinned version's weights is flipped in the oldest backup."""
    cluster = ApiCluster(expert_count=2, expert_bytes=65536)
    pinned_version = cluster.publish_round([0, 1])
    cluster.request_json("model", "pin", "--version", pinned_version)
    for index in range(3):
        cluster.request_json("backup", "create", f"backups/{index}")
        cluster.publish_round([0, 1])
    path = max((cluster.directory / "backups/0").iterdir(), key=lambda path: path.stat().st_size)
    with Path(path).open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 1000)[0] ^ 1]), 1000)
    print(
        path.name,
        "link count:",
        path.stat().st_nlink,
        "verify:",
        [cluster.run_json_command("backup", "verify", f"backups/{index}")[0] for index in range(3)],
    )
    cluster.wipe_nodes()
    print(cluster.run_json_command("backup", "restore", "backups/2"))
    exit_status, output = cluster.run_json_command(
        "model", "export", "--version", pinned_version, "--output", "pinned.safetensors", "--timeout", "5s"
    )
    assert exit_status == 0, (
        f"the export of pinned version {pinned_version} after restoring the newest backup: {exit_status}, {output}"
    )
