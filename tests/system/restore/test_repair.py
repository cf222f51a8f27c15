"""Repair."""

import shutil
import struct

from system.harness import Cluster, wait_until


def test_repair_supplies_the_records_that_a_restore_skipped():
    """The restore used a damaged copy of the backup."""
    cluster = Cluster()
    sites = cluster.open_sites(3)
    for _ in range(8):
        cluster.run_round(sites, 1.0)
    submission_id = bytes.fromhex(sites[0].list_receipts()[0].submission_id)
    for name in ["damaged", "intact"]:
        cluster.run_command("backup", "create", f"backups/{name}", "--full", check=True)
    archive = cluster.directory / "backups" / "damaged" / "archive"
    assert submission_id in archive.read_bytes()
    archive.write_bytes(archive.read_bytes().replace(submission_id, bytes(32)))
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backups/damaged", check=True)
    cluster.request_json("backup", "confirm")
    cluster.wait_until_ready()
    print(cluster.run_command("status").text.splitlines()[-1])
    repair = cluster.run_command("backup", "repair", "backups/intact")
    receipts = cluster.run_command("receipts", "s0")
    cluster.run_command("backup", "create", "backups/next", "--previous", "backups/intact")
    assert repair.returncode != 0 or not receipts.returncode, (
        f"`backup repair` exits with {repair.returncode}, and `receipts s0` then with {receipts.returncode}:"
        f" {receipts.stderr.strip()}"
    )


def test_repaired_metrics_count_for_the_best_version():
    """A revert follows the repair."""
    cluster = Cluster()
    cluster.run_command("settings", "set", "--best-metric", "min:loss", check=True)
    sites = cluster.open_sites(3)
    for loss in [0.9, 0.312345, 0.8, 0.1, 0.7, 0.7, 0.7, 0.7]:
        version = cluster.run_round(sites, loss)
        if version <= 2:
            cluster.run_command("model", "pin", "--version", version, check=True)
    cluster.run_command("backup", "create", "intact", check=True)
    archive_path = shutil.copytree(cluster.directory / "intact", cluster.directory / "copy") / "archive"
    archive = bytearray(archive_path.read_bytes())
    archive[archive.index(struct.pack(">d", 0.312345))] ^= 1
    archive_path.write_bytes(archive)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "copy", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command("backup", "repair", "intact", check=True)
    cluster.run_command("model", "revert", "--version", 2, check=True)
    cluster.run_command("metrics")
    best = cluster.request_json("metrics")["best"]
    assert best["version"] == 1, f"the best version is {best}, expected version 1 with loss 0.312345"


def test_repair_supplies_the_metrics_of_the_last_versions_of_a_backup():
    """Those versions still accepted reports when the backup was taken."""
    cluster = Cluster()
    sites, marker = cluster.open_sites(1), b"marked_metric"
    sites[0].report_metrics({marker.decode(): 0.25}, version=0, record_count=100)
    for index in range(6):
        cluster.run_round(sites)
        if index == (1):
            cluster.run_command("backup", "create", "backups/1", check=True)
    # A snapshot must follow, or a restarted node writes the record again from its log.
    for _ in range(300):
        cluster.run_round(sites)
    cluster.stop_nodes()
    for path in (cluster.directory / "data").glob("*/data/ledger/archive/*"):
        if path.is_file() and marker in path.read_bytes():
            path.write_bytes(path.read_bytes().replace(marker, marker.upper()))
    cluster.start_nodes()
    cluster.wait_until_ready()
    print(wait_until(lambda: [problem for problem in cluster.get_status()["problems"] if "record" in problem]))
    assert marker in (cluster.directory / "backups" / "1" / "archive").read_bytes()
    cluster.run_command("backup", "create", "backups/2")
    cluster.run_command("backup", "repair", "backups/1")
    result = cluster.run_command("metrics", "--version", 0)
    assert not result.returncode, f"after the repair, `metrics --version 0` exits with {result.returncode}"


def test_repair_supplies_a_record_that_the_restored_backup_lists_as_lost():
    """An earlier backup has its intact copy."""
    cluster = Cluster()
    sites, marker = cluster.open_sites(1), b"marked_metric"
    sites[0].report_metrics({marker.decode(): 0.25}, version=0, record_count=100)
    for _ in range(6):
        cluster.run_round(sites)
    cluster.run_command("backup", "create", "backups/1", check=True)
    shutil.copytree(cluster.directory / "backups/1", cluster.directory / "offsite/1")
    archive_path = cluster.directory / "backups/1/archive"
    archive_path.write_bytes(archive_path.read_bytes().replace(marker, marker.upper()))
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backups/1", check=True)
    cluster.request_json("backup", "confirm")
    assert cluster.request_json("backup", "create", "backups/2")["lost_records"] == ["metrics-0"]
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backups/2")
    cluster.request_json("backup", "confirm")
    print(cluster.get_status()["problems"])
    cluster.run_command("backup", "repair", "offsite/1")
    result = cluster.run_command("metrics", "--version", 0)
    assert not result.returncode, f"after the repair, `metrics --version 0` exits with {result.returncode}"


def test_restore_that_is_repeated_with_an_intact_copy_leaves_no_unreported_loss():
    """The first run used a damaged copy."""
    cluster = Cluster()
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.close_round()
    cluster.run_command("backup", "create", "backup", check=True)
    shutil.copytree(cluster.directory / "backup", cluster.directory / "copy")
    archive_path = cluster.directory / "copy/archive"
    archive_path.write_bytes(archive_path.read_bytes().replace(b"accepted", b"Accepted"))
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "copy", check=True)
    cluster.request_json("backup", "confirm")
    restore = cluster.run_command("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    receipts = cluster.run_command("receipts", "s0")
    is_reported_complete = restore.returncode == 0 and "lost" not in restore.text
    assert not is_reported_complete or receipts.returncode == 0, (
        f"the restore of the intact backup exits with {restore.returncode}, and `receipts` with {receipts.returncode}"
    )
