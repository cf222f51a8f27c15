"""The build backend: maturin's, with the `moefed` command added to the wheel.

With the setting `glibc`, as in `pip wheel -C glibc=2.28 .`, zig links both binaries against that release of glibc.
"""

import os
import platform
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import build_editable, build_sdist, prepare_metadata_for_build_wheel  # noqa: F401

DATA_DIRECTORY = Path("moefed._native.data")
"""maturin puts the files in its `scripts` subdirectory on the PATH."""


def get_requires_for_build_wheel(config_settings: dict[str, str] | None = None) -> list[str]:
    return ["cargo-zigbuild", "maturin[zig]"] if "glibc" in (config_settings or {}) else []


def build_wheel(
    wheel_directory: str, config_settings: dict[str, str] | None = None, metadata_directory: str | None = None
) -> str:
    command, target = ["cargo", "build"], ""
    if glibc_version := (config_settings or {}).get("glibc"):
        target, tag = f"{platform.machine()}-unknown-linux-gnu", f"manylinux_{glibc_version.replace('.', '_')}"
        command = ["cargo-zigbuild", "zigbuild", f"--target={target}.{glibc_version}"]
        config_settings = {"maturin.build-args": f"--locked --zig --target={target} --compatibility {tag}"}
    subprocess.run([*command, "--release", "--locked"], check=True)
    (DATA_DIRECTORY / "scripts").mkdir(parents=True, exist_ok=True)
    try:
        binary_path = Path(os.environ.get("CARGO_TARGET_DIR", "target"), target, "release", "moefed")
        shutil.copy(binary_path, DATA_DIRECTORY / "scripts")
        return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)
    finally:
        shutil.rmtree(DATA_DIRECTORY)
