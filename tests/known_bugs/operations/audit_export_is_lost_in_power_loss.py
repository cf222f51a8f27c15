"""OC6: a power loss after `audit --export` has succeeded leaves round.json beside empty stripe files.

Promise: OPS-15, and CHANGELOG.md: exports survive a power loss. The round's chunks are retained for two rounds, so the
export soon is their only copy.

The output directory is on an ext4 loop device, which needs root. With --control there is no power loss.
"""

import atexit
import fcntl
import os
import struct
import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result

SHUTDOWN_REQUEST, NO_LOG_FLUSH = 0x8004587D, 2
"""EXT4_IOC_SHUTDOWN, and its flag that discards everything that is not yet durable."""

directory = create_directory()
image_path, mount_point = directory / "disk.img", directory / "disk"


def mount_disk():
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)


def simulate_power_loss():
    assert mount_point.is_mount(), f"{mount_point} is not a mount point"
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    subprocess.run(["umount", mount_point], check=True)
    mount_disk()


def read_export():
    return {path.name: path.read_bytes() for path in mount_point.glob("round-1/*")}


mount_point.mkdir()
subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True, capture_output=True)
mount_disk()
atexit.register(subprocess.run, ["umount", mount_point])
cluster = Cluster()
cluster.run_round(cluster.open_sites(3))
cluster.run_command("audit", "--version", "1", "--export", mount_point / "round-1", check=True)
expected_files = read_export()
if not IS_CONTROL:
    simulate_power_loss()
files = read_export()
sizes = {name: len(content) for name, content in sorted(files.items())}
report_result(files != expected_files, f"the finished export has the file sizes {sizes}")
