"""Durability and output directories of exports."""

import fcntl
import os
import struct
import subprocess

from safetensors.numpy import save_file

from system.harness import BINARY, Cluster, create_directory, create_random_tensors, run_command

SHUTDOWN_REQUEST, NO_LOG_FLUSH = 0x8004587D, 2
"""EXT4_IOC_SHUTDOWN, and its flag that discards everything that is not yet durable."""


def test_audit_export_survives_power_loss():
    """Regression: a power loss after `audit --export` has succeeded leaves round.json beside empty stripe files.

    Promise: OPS-15, and CHANGELOG.md: exports survive a power loss. The round's chunks are retained for two rounds, so
    the export soon is their only copy.

    The output directory is on an ext4 loop device, which needs root.
    """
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
    cluster = Cluster()
    cluster.run_round(cluster.open_sites(3))
    cluster.run_command("audit", "--version", "1", "--export", mount_point / "round-1", check=True)
    expected_files = read_export()
    simulate_power_loss()
    files = read_export()
    sizes = {name: len(content) for name, content in sorted(files.items())}
    assert files == expected_files, f"the finished export has the file sizes {sizes}"


def test_export_works_below_unreadable_parent():
    """Regression: an export into a writable directory fails if its parent may be entered but not listed, as /home with
    mode 0711.
    """
    cluster, parent_directory = Cluster(create_random_tensors(0, scale=0.02), site_count=2), create_directory() / "home"
    (output_directory := parent_directory / "operator").mkdir(parents=True)
    launcher_path = create_directory() / "moefed"
    prefix = "setpriv --bounding-set=-dac_override,-dac_read_search" if os.geteuid() == 0 else ""
    launcher_path.write_text(f'#!/bin/sh\nexec {prefix} "{BINARY}" "$@"\n')
    launcher_path.chmod(0o700)
    parent_directory.chmod(0o100)
    result = run_command(
        "model", "export", "--output", output_directory, directory=cluster.directory, binary=launcher_path
    )
    parent_directory.chmod(0o700)
    assert result.returncode == 0 or "/.." in result.text, result.text
    assert result.returncode == 0, f"the export exited with {result.returncode}: {result.text.strip()!r}"


def export_model(files, output_directory):
    """Import a model with `files` beside it into a new cluster, and return the result of its export."""
    directory = create_directory()
    save_file(create_random_tensors(0), directory / "model.safetensors")
    for name, text in {"config.json": '{"model_type": "ours"}', **files}.items():
        (directory / name).write_text(text)
    cluster = Cluster(directory, site_count=2)
    result = cluster.run_command("model", "export", "--output", output_directory)
    cluster.stop_nodes()
    return result


def test_export_does_not_silently_keep_files_of_another_model():
    """Regression: an export into an earlier export's directory silently keeps the other model's tokenizer files.

    The first model has `chat_template.jinja`, and the second has its template in `tokenizer_config.json`. transformers
    prefers the leftover file. A refusal, or a warning with the name, passes.
    """
    first_directory = create_directory() / "trained"
    assert export_model({"chat_template.jinja": "first"}, first_directory).returncode == 0
    second_directory = first_directory
    result = export_model({"tokenizer_config.json": '{"chat_template": "second"}'}, second_directory)
    names = sorted(path.name for path in second_directory.iterdir())
    is_silent = result.returncode == 0 and "chat_template.jinja" not in result.text
    assert not is_silent or "chat_template.jinja" not in names, (
        f"the second export has {names}, expected no chat_template.jinja"
    )


def test_model_export_survives_power_loss():
    """Regression: a power loss after `model export` has succeeded leaves the weights without configuration and
    tokenizer.

    The output directory is on an ext4 loop device, which needs root.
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
    files, model_directory = {"config.json": '{"model_type": "ours"}', "vocab.txt": "word\n"}, create_directory()
    save_file(create_random_tensors(0), model_directory / "model.safetensors")
    for name, text in files.items():
        (model_directory / name).write_text(text)
    cluster = Cluster(model_directory, site_count=2)
    cluster.run_command("model", "export", "--output", mount_point / "trained", check=True)
    cut_power()
    sizes = {path.name: path.stat().st_size for path in mount_point.glob("trained/*")}
    is_complete = all(sizes.get(name) == len(text) for name, text in files.items())
    assert is_complete, f"the finished export has the file sizes {sizes}, expected also {list(files)}"


def test_export_without_files_refuses_directory_of_another_model():
    """Regression: an export of a model without files is accepted into a directory with another model's configuration
    and tokenizer.

    docs/checkpoints.md says that such a directory is refused.
    """
    source_directory, output_directory = create_directory(), create_directory()
    save_file(create_random_tensors(0), source_directory / "model.safetensors")
    save_file(create_random_tensors(1), output_directory / "model.safetensors")
    (output_directory / "config.json").write_text('{"model_type": "other"}')
    (output_directory / "tokenizer.json").write_text("{}")
    result = Cluster(source_directory, site_count=2).run_command("model", "export", "--output", output_directory)
    names = sorted(path.name for path in output_directory.iterdir())
    assert result.returncode != 0, f"the export exited with {result.returncode} beside {names}"
