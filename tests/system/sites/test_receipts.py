"""The receipts that a site keeps, and its log of what it sent."""

import fcntl
import os
import struct
import subprocess

from system.harness import Cluster, create_directory, create_random_tensors

SHUTDOWN_REQUEST, NO_LOG_FLUSH = 0x8004587D, 2
"""EXT4_IOC_SHUTDOWN, and its flag that discards everything that is not yet durable."""


def test_receipt_survives_power_loss():
    """After `site submit` has printed "Accepted" and the site has lost power, a sync of the study's last version
    restores the receipt.
    """
    directory = create_directory()
    image_path, mount_point = directory / "disk.img", directory / "disk"

    def mount_disk():
        subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)

    def cut_power():
        assert mount_point.is_mount(), f"{mount_point} is not a mount point"
        descriptor = os.open(mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        subprocess.run(["umount", mount_point], check=True)
        mount_disk()

    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True, capture_output=True)
    mount_disk()
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    cluster.get_state_directory(0).symlink_to(mount_point)
    cluster.sync_site(0, check=True)
    assert cluster.submit_files(0, 0, create_random_tensors(1, [0]), {0: 100}).json["status"] == "accepted"
    cut_power()
    cluster.request_json("study", "finish")
    cluster.sync_site(0, "--min-version", 1, check=True)
    receipts = cluster.request_json("site", "receipts", "--config", cluster.get_kit(0))["receipts"]
    spool_file_count = len(list((mount_point / "spool").iterdir()))
    assert len(receipts) == 1, (
        f"after its sync the site has {len(receipts)} of 1 receipts, and {spool_file_count} spool files"
    )
