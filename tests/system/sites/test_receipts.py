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


def test_refused_input_is_accepted_after_its_cause_is_removed():
    """Regression: an input that was refused once can never be submitted, although the operator removed the cause.

    Cases: `outlier` followed by the runbook's `settings set --outlier-rms-factor`; `study_finished` followed by `round
    resume`.
    """
    cluster, failures = Cluster(create_random_tensors(0, scale=0.02), site_count=7), []
    for index in range(5):
        cluster.submit_files(index, 0, create_random_tensors(index, [0]), {0: 100}, check=True)

    def check_resubmission(reason, arguments, remedy):
        assert cluster.run_command(*arguments).json["reason"] == reason
        cluster.run_command(*remedy, check=True)
        receipt = cluster.run_command(*arguments).json
        print(f"after `moefed {' '.join(remedy)}`: {receipt['status']}, reason {receipt['reason']}")
        failures.extend([reason] * (receipt["status"] == "refused"))

    arguments = cluster.build_submit_arguments(5, 0, create_random_tensors(5, [0], scale=0.05), {0: 100})
    check_resubmission("outlier", arguments, ["settings", "set", "--outlier-rms-factor", "100"])
    version = cluster.request_json("study", "finish")["version"]
    check_resubmission(
        "study_finished",
        cluster.build_submit_arguments(6, version, create_random_tensors(6, [0]), {0: 100}),
        ["round", "resume"],
    )
    assert not failures, f"refusals whose cause no longer exists: {failures}"


def test_repeated_submit_prints_stored_receipt_offline():
    """Regression: with the cluster down, a repeated `site submit` exits with 4 instead of printing its stored receipt
    after 10 s.

    Cases: the site has not synced since the acknowledgement; the encoding is `quantized`.
    """
    cluster, commands = Cluster(create_random_tensors(0, scale=0.02), site_count=2), {}
    cases = {
        "no sync since the acknowledgement": ("lossless", False),
        "quantized": ("quantized", True),
    }
    for index, (name, (encoding, _)) in enumerate(cases.items()):
        cluster.sync_site(index, check=True)
        commands[name] = [
            *cluster.build_submit_arguments(index, 0, create_random_tensors(index, [0]), {0: 100}),
            "--encoding",
            encoding,
        ]
        cluster.run_command(*commands[name], check=True)
    cluster.close_round()
    for index, (_, must_sync) in enumerate(cases.values()):
        if must_sync:
            cluster.sync_site(index, check=True)
    cluster.stop_nodes()
    processes = {name: cluster.start_command(*arguments, "--timeout", "30s") for name, arguments in commands.items()}
    for name, process in processes.items():
        output = process.communicate(timeout=90)[0]
        print(f"{name}: exit status {process.returncode}: {output[:200].strip()}")
    assert not any(process.returncode for process in processes.values()), (
        "expected exit status 0 and the stored receipt in both cases"
    )
